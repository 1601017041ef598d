#pragma once

// Lets the rename of an unmodified program wait for its locks and its flush outside the kernel's
// mutex. The first RENAME starts the operation and is answered with ESTALE at once. The kernel
// releases its locks and restarts the call, whose first lookup waits for the operation. The
// lookups are then answered as they were the first time, so that the kernel sends a second RENAME,
// which gets the result.
//
// The caller gets an error although the rename took effect if the restarted call fails before that
// RENAME, which the node cannot always prevent. See journal/concurrent-renames.md.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/file_system.h"
#include "fuse/rename_guard.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class TwoPhaseRenamer {
 public:
  struct Name {
    InodeId directory;
    std::string name;

    bool operator==(const Name&) const = default;
  };
  struct Request {
    uint32_t uid = 0;
    Name source;
    Name target;
    RenameMode mode = RenameMode::kReplace;

    bool operator==(const Request&) const = default;
  };

  TwoPhaseRenamer(FileSystem& file_system, const NodeTable& nodes);

  // Starts the operation and returns true, unless the call must be served in one phase.
  bool try_begin_rename(pid_t thread_id, Credentials caller, Request request,
                        const RenameGuard::RenameLookups& lookups, NodeId target_parent);
  bool is_pending(pid_t thread_id, uint32_t uid) const;

  // These require is_pending, and wait for the operation.
  // Returns what FileSystem::lookup would have before it, or nullopt for a lookup that is not
  // part of the restarted call.
  Task<std::optional<Result<Attributes>>> replay_lookup(pid_t thread_id, Name name);
  // Returns nullopt if `request` is not the one that was begun.
  Task<std::optional<Status>> finish_rename(pid_t thread_id, Request request);

 private:
  // Holds a reference to each inode of `entries`.
  struct Call : boost::noncopyable {
    Call(FileSystem& file_system, Request request)
        : file_system(file_system), request(std::move(request)) {}
    ~Call();

    FileSystem& file_system;
    Request request;
    std::vector<std::pair<Name, InodeId>> entries;  // The source, and both parents' ancestors.
    InodeId last_walked_directory;                  // Found by the lookup before the source's.
    InodeId last_replayed_inode;
    Status result;
    Event has_result;
    Instant result_time = Instant::max();
  };

  void record_path(Call& call, NodeId id);
  Task<> run_rename(std::shared_ptr<Call> call, Credentials caller);
  Task<> remove_abandoned_calls();

  FileSystem& file_system_;
  const NodeTable& nodes_;
  boost::unordered_flat_map<pid_t, std::shared_ptr<Call>> calls_;
  Event has_calls_;
  TaskScope tasks_;
};

}  // namespace tandemfs
