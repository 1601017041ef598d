#pragma once

#include <functional>

#include "membership/mark_keeper.h"
#include "membership/member_report.h"
#include "membership/view_tracker.h"

namespace tandemfs {

// The membership role of one lock-server process. It follows the coordinator's views, and becomes
// the coordinator when there is none. It runs on the current scheduler from creation until it is
// destroyed, and reconnects to the block server indefinitely.
class MembershipServer {
 public:
  // `server_id` is an index into config.lock_servers. Bind that endpoint first. `mark_store`
  // must outlive the server.
  static std::unique_ptr<MembershipServer> create(Network& network, ClusterConfig config,
                                                  uint32_t server_id, MarkStore& mark_store);
  virtual ~MembershipServer() = default;

  // Serves a connection for which accept_service returned Service::kMembership, until it closes.
  // The task must not outlive the server.
  virtual Task<> serve_connection(std::unique_ptr<Stream> stream) = 0;
  // The same for Service::kAdmissionReport.
  virtual Task<> serve_admission_reports(std::unique_ptr<Stream> stream) = 0;

  virtual ViewTracker& get_view_tracker() = 0;

  // The random, nonzero identity of this process. The process owns a shard only if the view names
  // its id as the owner and has this value in lock_server_instances[id].
  virtual uint64_t get_instance() const = 0;

  // `counter` returns how many lock messages this process has received. See SlownessMonitor.
  virtual void set_message_counter(std::function<uint64_t()> counter) = 0;

  virtual std::vector<MemberReport> report_members() = 0;
  // Includes the nodes that wait for admission.
  virtual uint32_t count_responsive_nodes() = 0;
  // Whether this process can admit nodes and renew their leases now.
  virtual bool has_coordinator_lease() const = 0;
  // A node that prevents all admissions, because it knows a later state of the volume.
  virtual std::optional<uint32_t> find_refusing_node() const = 0;
  virtual const std::optional<MarkProblem>& get_mark_problem() const = 0;

  // Passes this server's shards, and the coordinator's role, to the other lock servers without a
  // timeout on their side. Then saves its final mark. The server must keep serving until this
  // returns, and should then exit.
  virtual Task<> hand_over() = 0;

  // Waits for a permanent error, after which the process should exit: EACCES for a wrong key,
  // EEXIST if a live process has this server id, EINVAL for a configuration that differs from the
  // coordinator's, or the error of decode_superblock for a foreign or newer image.
  virtual Task<Error> wait_for_failure() = 0;
};

}  // namespace tandemfs
