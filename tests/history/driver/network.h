#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "history/fault_file.h"

namespace tandemfs::history {

// Packets from `first` to `second`.
using Link = std::pair<Target, Target>;

// One network namespace for each host, joined by a bridge in a namespace of its own. The
// namespaces have no names and no route to the outside, and vanish with their last process.
class PrivateNetwork {
 public:
  // Needs CAP_SYS_ADMIN, ip and nft, whose output is appended to `log_path`.
  static Result<std::unique_ptr<PrivateNetwork>> create(const std::vector<Target>& hosts,
                                                        const std::string& log_path);
  ~PrivateNetwork();

  static std::string get_address(Target host);
  int get_namespace(Target host) const { return namespaces_.at(host); }

  // Packets are dropped at the receiver, so the sender gets no error. Calls may nest.
  Status block_links(const std::vector<Link>& links);
  Status unblock_links(const std::vector<Link>& links);
  // Limits both directions of the host's link, with a queue of 2 s. A rate of 0 removes the limit.
  // Needs tc.
  Status limit_bandwidth(Target host, uint32_t kilobits_per_second) const;

 private:
  Status add_host(Target host);
  Status run_command_line(int network_namespace, const std::string& command_line) const;
  Status update_filters(const std::vector<Link>& changed_links) const;

  std::string log_path_;
  int bridge_namespace_ = -1;
  std::map<Target, int> namespaces_;
  std::multiset<Link> blocked_links_;
};

}  // namespace tandemfs::history
