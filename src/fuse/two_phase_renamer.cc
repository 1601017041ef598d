#include "fuse/two_phase_renamer.h"

#include <algorithm>
#include <csignal>

#include "base/counter.h"
#include "fuse/system_call.h"

namespace tandemfs {
namespace {

// A killed thread's ID must not be reused within two of these.
constexpr Duration kSweepInterval = std::chrono::milliseconds(50);

Counter begun_rename_count("fuse.two_phase_renames");
Counter replayed_directory_count("fuse.replayed_directory_lookups");
Counter abandoned_rename_count("fuse.abandoned_two_phase_renames");

}  // namespace

TwoPhaseRenamer::Call::~Call() {
  for (const auto& [name, inode] : entries) {
    file_system.drop_references(inode, 1);
  }
}

TwoPhaseRenamer::TwoPhaseRenamer(FileSystem& file_system, const NodeTable& nodes)
    : file_system_(file_system), nodes_(nodes) {
  tasks_.spawn(remove_abandoned_calls());
}

bool TwoPhaseRenamer::try_begin_rename(pid_t thread_id, Credentials caller, Request request,
                                       const RenameGuard::RenameLookups& lookups,
                                       NodeId target_parent) {
  // After a directory's rename, the node table may no longer have the names that were walked.
  if (!lookups.allows_two_phases || request.mode == RenameMode::kExchange ||
      lookups.directory_rename_count != nodes_.get_directory_rename_count()) {
    return false;
  }
  begun_rename_count.add();
  const auto call = std::make_shared<Call>(file_system_, std::move(request));
  call->last_walked_directory = nodes_.get_node(lookups.last_walked_directory).inode;
  record_path(*call, lookups.source);
  record_path(*call, target_parent);
  calls_[thread_id] = call;
  has_calls_.set();
  tasks_.spawn(run_rename(call, std::move(caller)));
  return true;
}

void TwoPhaseRenamer::record_path(Call& call, NodeId id) {
  for (const KernelNode* node = nodes_.find_node(id); node != nullptr;) {
    const KernelNode* parent = nodes_.find_node(node->parent);
    if (parent == nullptr) {
      return;
    }
    std::pair entry(Name{parent->inode, node->name}, node->inode);
    if (std::ranges::find(call.entries, entry) != call.entries.end()) {
      return;
    }
    file_system_.add_reference(node->inode);
    call.entries.push_back(std::move(entry));
    node = parent;
  }
}

Task<> TwoPhaseRenamer::run_rename(std::shared_ptr<Call> call, Credentials caller) {
  const auto& [uid, source, target, mode] = call->request;
  const auto result = co_await file_system_.rename(caller, source.directory, source.name,
                                                   target.directory, target.name, mode);
  if (!result) {
    call->result = tl::unexpected(result.error());
  }
  call->result_time = get_time();
  call->has_result.set();
}

bool TwoPhaseRenamer::is_pending(pid_t thread_id, uint32_t uid) const {
  const auto found = calls_.find(thread_id);
  return found != calls_.end() && found->second->request.uid == uid;
}

Task<std::optional<Result<Attributes>>> TwoPhaseRenamer::replay_lookup(pid_t thread_id, Name name) {
  const std::shared_ptr<Call> call = calls_.at(thread_id);
  co_await call->has_result.wait();
  // Out of order, these lookups belong to a later call, and must see the rename.
  const bool follows_source = call->last_replayed_inode == call->entries.front().second;
  const bool follows_walk = call->last_replayed_inode == call->last_walked_directory;
  if (!follows_source &&
      (name == call->request.source ? !follows_walk : name == call->request.target)) {
    abandoned_rename_count.add();
    calls_.erase(thread_id);
    co_return std::nullopt;
  }
  const auto entry = std::ranges::find(call->entries, name, &std::pair<Name, InodeId>::first);
  if (entry == call->entries.end()) {
    co_return name == call->request.target ? std::optional<Result<Attributes>>(make_error(ENOENT))
                                           : std::nullopt;
  }
  const InodeId inode = entry->second;
  call->last_replayed_inode = inode;
  // For a directory, get_attributes also collects the times, which costs more than a lookup.
  if (inode.is_directory) {
    const Credentials root_credentials;
    const Result<Attributes> current =
        co_await file_system_.lookup(root_credentials, name.directory, name.name);
    if (current && current->id == inode) {
      co_return current;
    }
    if (current) {
      file_system_.drop_references(current->id, 1);
    }
    replayed_directory_count.add();
  }
  const Result<Attributes> attributes = co_await file_system_.get_attributes(inode);
  if (attributes) {
    file_system_.add_reference(attributes->id);
  }
  co_return attributes;
}

Task<std::optional<Status>> TwoPhaseRenamer::finish_rename(pid_t thread_id, Request request) {
  const std::shared_ptr<Call> call = calls_.at(thread_id);
  calls_.erase(thread_id);
  co_await call->has_result.wait();
  if (request != call->request) {
    abandoned_rename_count.add();
    co_return std::nullopt;
  }
  co_return call->result;
}

// A thread that is killed, or whose restarted call fails, sends no second RENAME.
Task<> TwoPhaseRenamer::remove_abandoned_calls() {
  while (co_await has_calls_.wait()) {
    co_await sleep_for(kSweepInterval);
    std::vector<std::pair<pid_t, std::shared_ptr<Call>>> overdue_calls;
    std::ranges::copy_if(calls_, std::back_inserter(overdue_calls), [](const auto& entry) {
      return entry.second->result_time < get_time() - kSweepInterval;
    });
    for (const auto& [thread_id, call] : overdue_calls) {
      const SystemCall::Kind kind = (co_await inspect_system_call(thread_id)).kind;
      const bool has_ended = kind == SystemCall::Kind::kUnknown
                                 ? kill(thread_id, 0) != 0 && errno == ESRCH
                                 : kind != SystemCall::Kind::kRename;
      if (const auto found = calls_.find(thread_id);
          has_ended && found != calls_.end() && found->second == call) {
        abandoned_rename_count.add();
        calls_.erase(found);
      }
    }
    if (calls_.empty()) {
      has_calls_.reset();
    }
  }
}

}  // namespace tandemfs
