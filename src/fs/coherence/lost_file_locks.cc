#include "fs/coherence/lost_file_locks.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"

namespace tandemfs {
namespace {

// An unrelated thread becomes a former holder only if it receives the descriptor over a socket, or
// if its ID is reused.
constexpr Duration kRelationLifetime = std::chrono::seconds(1);
constexpr Duration kExitPollInterval = std::chrono::seconds(1);
constexpr size_t kScanTaskCount = 3;
constexpr uint32_t kInitProcessId = 1;

Counter refused_call_count("fs.writes_refused_after_lock_loss");
Counter killed_process_count("fs.killed_processes");

bool is_locker(const FileLockHolder& holder, uint32_t process_id,
               const std::set<uint32_t>& thread_ids) {
  return holder.process_id != 0 ? holder.process_id == process_id
                                : thread_ids.contains(holder.thread_id);
}

bool may_signal(const FileLockHolder& holder, const ProcessSnapshot& snapshot) {
  return holder.uid == 0 || snapshot.uids.contains(holder.uid);
}

}  // namespace

void LostFileLocks::add_lock(const FileLockOwner& owner, const FileLockHolder& holder) {
  locks_[owner] = {holder, owner.kind == FileLockKind::kFlock};
  handles_.insert(holder.handles.begin(), holder.handles.end());
  owner_ids_.insert(owner.id);
  uids_.insert(holder.uid);
  ++loss_count_;
}

void LostFileLocks::remove_lock(const FileLockOwner& owner) {
  if (const auto lock = locks_.extract(owner)) {
    for (const uint64_t handle : lock.mapped().holder.handles) {
      handles_.extract(handle);
    }
    owner_ids_.extract(owner.id);
    uids_.extract(lock.mapped().holder.uid);
  }
}

void LostFileLocks::record_description_owner(const FileLockOwner& owner) {
  if (const auto lock = locks_.find(owner); lock != locks_.end()) {
    lock->second.is_of_description = true;
  }
}

Task<> LostFileLocks::terminate_former_holders(Duration timeout) {
  if (!empty() && inspector_ != nullptr) {
    const uint64_t initial_pass_count = finished_pass_count_;
    scan_scope_.spawn(scan_processes());
    // Only the first pass extends the wait, so that a holder which keeps forking cannot.
    for (uint64_t process_count = scanned_process_count_;
         !co_await run_with_timeout(scan_scope_.join(), timeout) &&
         finished_pass_count_ == initial_pass_count && scanned_process_count_ != process_count;) {
      process_count = scanned_process_count_;
    }
  }
}

// Repeats the scan after it has found a holder, because that may have forked meanwhile.
Task<> LostFileLocks::scan_processes() {
  ++running_scan_count_;
  std::set<uint32_t> locker_ids;
  for (const auto& [owner, lock] : locks_) {
    locker_ids.insert(lock.holder.process_id);
  }
  const std::set<uint32_t> holder_ids = co_await inspect_processes(locker_ids);
  for (auto& [owner, lock] : locks_) {
    lock.is_detached_from_locker |=
        locker_ids.contains(lock.holder.process_id) && !holder_ids.contains(lock.holder.process_id);
  }
  uint64_t previous_holder_count = 0;
  do {
    previous_holder_count = found_holder_count_;
    co_await inspect_processes(inspector_->list_process_ids());
    ++finished_pass_count_;
  } while (found_holder_count_ != previous_holder_count);
  --running_scan_count_;
}

Task<std::set<uint32_t>> LostFileLocks::inspect_processes(std::set<uint32_t> process_ids) {
  std::set<uint32_t> holder_ids;
  const auto run_worker = [&]() -> Task<> {
    while (!process_ids.empty() && !empty()) {
      const Writer caller{.thread_id = process_ids.extract(process_ids.begin()).value()};
      if (co_await inspect_caller(caller) == Relation::kFormerHolder) {
        holder_ids.insert(caller.thread_id);
      }
      ++scanned_process_count_;
    }
  };
  TaskScope scope;
  for (size_t index = 0; index < kScanTaskCount; ++index) {
    scope.spawn(run_worker());
  }
  co_await scope.join();
  co_return holder_ids;
}

void LostFileLocks::terminate_closing_holder(uint32_t thread_id) {
  const auto process = inspector_ == nullptr ? nullptr : inspector_->open_process(thread_id);
  if (process && !is_refused(thread_id) &&
      classify_process(*process, {}) == Relation::kFormerHolder) {
    spdlog::warn("killing process {}, which has lost a file lock", process->get_id());
    terminate_process(process);
  }
}

void LostFileLocks::terminate_process(const std::shared_ptr<CallerProcess>& process) {
  if (!process->send_kill_signal()) {
    add_surviving_holder(process);
    return;
  }
  ++found_holder_count_;
  killed_process_count.add();
  refuse_calls(process);
}

void LostFileLocks::add_surviving_holder(const std::shared_ptr<CallerProcess>& process) {
  refuse_calls(process);
  // Every later service is a descendant of init.
  if (is_refused(process->get_id()) && process->get_id() != kInitProcessId) {
    add_surviving_holder({process->get_id(), process->get_open_ticks()}, process);
  }
}

void LostFileLocks::add_surviving_holder(const SurvivingHolderRecord& record,
                                         const std::shared_ptr<CallerProcess>& process) {
  start_exit_polling();
  surviving_holders_[record.get_key()] = {record, process};
  ++found_holder_count_;
  if (process) {
    refuse_calls(process);
  }
  for (SurvivingHolderRecorder* const recorder : {restart_recorder_, mount_recorder_}) {
    if (recorder != nullptr) {
      recorder->record_surviving_holder(record);
    }
  }
}

bool LostFileLocks::is_descendant_of_surviving_holder(const CallerProcess& process) const {
  return std::ranges::any_of(surviving_holders_, [&](const auto& entry) {
    const SurvivingHolder& holder = entry.second;
    return holder.process && holder.process->has_later_descendant(process.get_id());
  });
}

// Precedes each insertion into refused_threads_ or surviving_holders_.
void LostFileLocks::start_exit_polling() {
  if (refused_threads_.empty() && surviving_holders_.empty()) {
    cleanup_scope_.spawn(erase_exited_threads());
  }
}

void LostFileLocks::refuse_calls(const std::shared_ptr<CallerProcess>& process) {
  for (const uint32_t thread_id : process->list_thread_ids()) {
    start_exit_polling();
    refused_threads_[thread_id] = process;
  }
}

bool LostFileLocks::is_refused(uint32_t thread_id) const {
  const auto entry = refused_threads_.find(thread_id);
  return entry != refused_threads_.end() && entry->second->has_thread(thread_id);
}

void LostFileLocks::erase_exited_holders() {
  std::erase_if(surviving_holders_, [this](const auto& entry) {
    const SurvivingHolder& holder = entry.second;
    if (holder.process && holder.process->has_thread(holder.record.process_id)) {
      return false;
    }
    for (SurvivingHolderRecorder* const recorder : {restart_recorder_, mount_recorder_}) {
      if (recorder != nullptr) {
        recorder->erase_surviving_holder(holder.record);
      }
    }
    return true;
  });
}

Task<> LostFileLocks::erase_exited_threads() {
  while (!refused_threads_.empty() || !surviving_holders_.empty()) {
    co_await sleep_for(kExitPollInterval);
    erase_exited_holders();
    std::erase_if(refused_threads_,
                  [](const auto& entry) { return !entry.second->has_thread(entry.first); });
  }
}

void LostFileLocks::record_page_read(InodeId inode, const Writer& writer) {
  page_readers_[{inode, writer.file.handle}] = writer.thread_id;
}

// A process of root may have changed its user ID since it set the lock.
bool LostFileLocks::may_be_former_holder(uint32_t uid) const {
  return uids_.contains(uid) || uids_.contains(0);
}

LostFileLocks::Relation LostFileLocks::classify_process(const CallerProcess& process,
                                                        const ProcessSnapshot& snapshot) const {
  // The kernel removes a descriptor from its table before it reports the close.
  const std::set<uint32_t> thread_ids = process.list_thread_ids();
  std::set<uint64_t> handles = snapshot.handles;
  for (const auto& [thread_id, handle] : closing_descriptors) {
    if (thread_ids.contains(thread_id)) {
      handles.insert(handle);
    }
  }
  Relation relation = Relation::kUnrelated;
  for (const auto& [owner, lock] : locks_) {
    const FileLockHolder& holder = lock.holder;
    const bool has_set_lock = is_locker(holder, process.get_id(), thread_ids);
    if ((lock.is_of_description || has_set_lock) &&
        std::ranges::any_of(holder.handles,
                            [&](uint64_t handle) { return handles.contains(handle); })) {
      if (has_set_lock || may_signal(holder, snapshot)) {
        return Relation::kFormerHolder;
      }
      relation = Relation::kPossibleHolder;
    }
  }
  return relation;
}

// A mapping keeps a description, and its locks, without a descriptor. procfs names only its inode.
Task<LostFileLocks::Relation> LostFileLocks::classify_mappings(const CallerProcess& process,
                                                               uint32_t thread_id,
                                                               ProcessSnapshot snapshot) {
  const std::set<uint32_t> thread_ids = process.list_thread_ids();
  std::set<uint64_t> inode_numbers;
  bool has_used_description = false;
  for (const auto& [owner, lock] : locks_) {
    // A process with a descriptor of its own is taken to have mapped the file through that.
    const bool may_have_inherited_mapping =
        (lock.is_of_description || lock.is_detached_from_locker) && snapshot.handles.empty() &&
        may_signal(lock.holder, snapshot);
    for (const uint64_t handle : lock.holder.handles) {
      if (snapshot.handles.contains(handle)) {
        continue;
      }
      const auto reader = page_readers_.find({owner.inode, handle});
      const bool has_used_handle =
          is_locker(lock.holder, process.get_id(), thread_ids) ||
          (reader != page_readers_.end() && thread_ids.contains(reader->second));
      has_used_description |= has_used_handle;
      if (has_used_handle || may_have_inherited_mapping) {
        inode_numbers.insert(owner.inode.number);
      }
    }
  }
  const std::optional<bool> has_mapping =
      co_await inspector_->has_mapping(thread_id, std::move(inode_numbers));
  if (has_mapping.value_or(has_used_description)) {
    co_return Relation::kPossibleHolder;
  }
  co_return has_mapping.has_value() ? Relation::kUnrelated : Relation::kUnknown;
}

// Whether the node could not identify a descriptor that may be a lock's.
bool LostFileLocks::may_be_unidentified_holder(const CallerProcess& process,
                                               const std::optional<ProcessSnapshot>& snapshot,
                                               bool is_scanning) const {
  if (snapshot && !snapshot->has_unknown_handle) {
    return false;
  }
  const std::set<uint32_t> thread_ids = process.list_thread_ids();
  return std::ranges::any_of(locks_, [&](const auto& entry) {
    const FileLockHolder& holder = entry.second.holder;
    return is_locker(holder, process.get_id(), thread_ids) ||
           (is_scanning && snapshot && may_signal(holder, *snapshot));
  });
}

Task<LostFileLocks::Relation> LostFileLocks::inspect_caller(Writer caller) {
  const std::shared_ptr<CallerProcess> process =
      inspector_ == nullptr ? nullptr : inspector_->open_process(caller.thread_id);
  if (!process) {
    co_return Relation::kUnknown;
  }
  if (is_refused(process->get_id())) {
    co_return Relation::kFormerHolder;
  }
  if (is_descendant_of_surviving_holder(*process)) {
    refuse_calls(process);
    co_return Relation::kPossibleHolder;
  }
  // A process that receives a descriptor only after the scan has never had its lock.
  const bool is_scanning = running_scan_count_ > 0;
  std::optional<ProcessSnapshot> snapshot;
  if (classify_process(*process, {}) != Relation::kFormerHolder) {
    std::set<uint64_t> inode_numbers;
    for (const auto& [owner, lock] : locks_) {
      inode_numbers.insert(owner.inode.number);
    }
    snapshot = co_await inspector_->inspect_process(caller.thread_id, std::move(inode_numbers));
  }
  if (!process->has_thread(caller.thread_id)) {
    co_return Relation::kUnknown;
  }
  const Relation relation = classify_process(*process, snapshot.value_or(ProcessSnapshot()));
  if (relation == Relation::kFormerHolder) {
    spdlog::warn("killing process {}, which has lost a file lock", process->get_id());
    terminate_process(process);
    co_return relation;
  }
  bool may_be_holder = (is_scanning && relation == Relation::kPossibleHolder) ||
                       may_be_unidentified_holder(*process, snapshot, is_scanning);
  Relation mapping_relation = Relation::kUnknown;
  if (!may_be_holder) {
    mapping_relation = co_await classify_mappings(*process, caller.thread_id,
                                                  snapshot.value_or(ProcessSnapshot()));
    may_be_holder = mapping_relation == Relation::kPossibleHolder;
  }
  if (may_be_holder) {
    spdlog::warn("process {} may have lost a file lock; its calls fail with EIO until it exits",
                 process->get_id());
    add_surviving_holder(process);
    co_return Relation::kPossibleHolder;
  }
  if (relation == Relation::kPossibleHolder || (snapshot && snapshot->has_disconnected_file)) {
    co_return Relation::kPossibleHolder;
  }
  const bool is_identified =
      snapshot && !snapshot->has_unknown_handle && mapping_relation == Relation::kUnrelated &&
      (!handles_.contains(caller.file.handle) || snapshot->handles.contains(caller.file.handle));
  co_return is_identified ? Relation::kUnrelated : Relation::kUnknown;
}

Task<LostFileLocks::Relation> LostFileLocks::classify_writer(Writer writer) {
  if (is_refused(writer.thread_id) || owner_ids_.contains(writer.file.lock_owner)) {
    co_return Relation::kFormerHolder;
  }
  if (handles_.contains(writer.file.handle)) {
    const Relation relation = co_await inspect_caller(writer);
    co_return relation == Relation::kUnknown ? Relation::kPossibleHolder : relation;
  }
  CachedRelation& cached = cached_relations_[writer.thread_id % cached_relations_.size()];
  if (cached.thread_id == writer.thread_id && cached.loss_count == loss_count_ &&
      get_time() < cached.expiry) {
    co_return cached.relation;
  }
  const uint64_t loss_count = loss_count_;
  const Relation relation = co_await inspect_caller(writer);
  if (relation <= Relation::kUnknown) {
    cached = {writer.thread_id, relation, loss_count, get_time() + kRelationLifetime};
  }
  co_return relation;
}

Task<Status> LostFileLocks::check_call(Writer caller) {
  if (!must_check_calls()) {
    co_return {};
  }
  const Relation relation = co_await classify_writer(caller);
  if (relation >= Relation::kPossibleHolder ||
      (relation == Relation::kUnknown && may_be_former_holder(caller.uid))) {
    refused_call_count.add();
    co_return make_error(EIO);
  }
  co_return {};
}

}  // namespace tandemfs
