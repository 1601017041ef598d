#pragma once

// Keeps a node a member of the cluster: opens a session, and joins again whenever it ends.
// SessionRunner hides the gaps from callers.

#include "fs/coherence/session_provider.h"
#include "fs/node/session.h"
#include "fs/operations/space_manager.h"

namespace tandemfs {

class SessionSupervisor : public SessionProvider {
 public:
  SessionSupervisor(Network& network, MountOptions options);
  ~SessionSupervisor();

  // Waits for the first session, or a permanent refusal.
  Task<Status> start();
  // Closes the journal and leaves the cluster.
  Task<> stop();
  // See FileSystem.
  Task<> suspend_membership();
  void resume_membership();

 private:
  Task<> supervise();
  // Requires node_.superblock.
  void start_membership_client();
  // Fails with ESTALE if the volume has been restored since the earlier sessions.
  Task<Status> verify_incarnation(BlockDevice& device, const Superblock& superblock);
  // Fails unless `device` holds the volume of the earlier sessions, with their durable records.
  Task<Result<Superblock>> read_verified_superblock(BlockDevice& device);
  Task<Result<std::unique_ptr<BlockClient>>> connect_to_array();
  // Returns why the session ended. Fails only for a permanent refusal.
  Task<Result<Error>> run_session();
  Task<Error> wait_for_suspension();
  Task<Status> open_session(Registration admission);
  Task<Status> read_previous_outcome();
  Task<> fail_as_crashed(Error error);
  // This node's part of the recovery from a block-server restart: verifies and trims its journal.
  Task<Status> restore_journal(BlockDevice& device);
  void end_session();
  // Sets JournalHeader::has_unmounted whenever there is no session that could close the journal.
  Task<> record_unmount_between_sessions();
  Task<Status> record_unmount();

  Network& network_;
  Registration last_admission_;
  // Of the last journal that this process has had, other than that of session_.
  std::optional<JournalTail> previous_tail_;
  DurableView inherited_view_;
  std::optional<NodeIdentity> inherited_identity_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<SpaceManager> space_manager_;
  WaitQueue session_ended_;
  bool is_suspended_ = false;
  bool has_admission_ = false;    // From the start of a session until it has been abandoned.
  WaitQueue suspension_changed_;  // For both of those.
  TaskScope scope_;
};

}  // namespace tandemfs
