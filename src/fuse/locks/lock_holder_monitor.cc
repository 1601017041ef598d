#include "fuse/locks/lock_holder_monitor.h"

#include <spdlog/spdlog.h>

namespace tandemfs {
namespace {

constexpr Duration kClosePollInterval = std::chrono::seconds(1);
// One scan can miss a descriptor that passes from an exiting parent to its child.
constexpr int kRequiredEmptyScanCount = 2;
// A holder that keeps forking must not prevent the mount.
constexpr int kMaxHolderScanCount = 8;
constexpr Duration kUnresponsiveMountTimeout = std::chrono::seconds(5);

// A paused predecessor kills no holder, and its mount would block each inspection of one.
Task<Status> check_running_writers(FileSet files) {
  if (files.inode_numbers.empty()) {
    co_return {};
  }
  for (const uint32_t process_id : list_process_ids()) {
    if (co_await has_disconnected_file(process_id, files, get_time() + kUnresponsiveMountTimeout)) {
      co_return make_error(
          EBUSY,
          fmt::format("process {} has a locked file open through an earlier "
                      "daemon of this node, which does not answer; kill that daemon, "
                      "or run `tandemfs restore` on this image if it is another copy of the volume",
                      process_id));
    }
  }
  co_return {};
}

void inherit_surviving_holder(LostFileLocks& lost_locks, const SurvivingHolderRecord& holder) {
  lost_locks.add_surviving_holder(holder, reopen_process(holder.process_id, holder.open_ticks));
}

void terminate_locker(LostFileLocks& lost_locks, const std::shared_ptr<CallerProcess>& process) {
  spdlog::warn("killing process {}, which lost a file lock when the node's last process ended",
               process->get_id());
  lost_locks.terminate_process(process);
}

}  // namespace

LockHolderMonitor::LockHolderMonitor(FileLocks& locks, SupervisorLink& link)
    : locks_(locks),
      link_(link),
      holder_file_(locks.get_node_name(), inspector_.get_devices(),
                   link.get_file_lock_store().get_lockers()) {
  locks.get_lost_locks().set_process_inspector(inspector_);
  locks.get_lost_locks().set_mount_recorder(holder_file_);
  locks.set_recorder(holder_file_);
}

Task<Status> LockHolderMonitor::inherit_holders(std::function<Task<>()> wait_for_requests) {
  CO_TRY(co_await terminate_abandoned_holders());
  // This precedes the removal of the previous process's file.
  if (const Status status = holder_file_.inherit_records(locks_); !status) {
    spdlog::error("the next mount may not kill the holders of inherited file locks: {}",
                  status.error().to_string());
  }
  for (const SurvivingHolderRecord* const holder : link_.list_surviving_holders()) {
    inherit_surviving_holder(locks_.get_lost_locks(), *holder);
  }
  scope_.spawn(locks_.get_lost_locks().terminate_former_holders(Duration::zero()));
  scope_.spawn(report_inherited_releases(std::move(wait_for_requests)));
  co_return {};
}

Task<> LockHolderMonitor::report_inherited_releases(std::function<Task<>()> wait_for_requests) {
  co_await wait_for_requests();
  locks_.record_inherited_releases();
}

Task<Status> LockHolderMonitor::terminate_abandoned_holders() {
  AbandonedLocks abandoned = CO_TRY(read_abandoned_locks(locks_.get_node_name()));
  // A resumed mount is not disconnected, and does not answer yet.
  for (const dev_t device : inspector_.get_devices()) {
    abandoned.files.devices.erase(device);
    abandoned.files_of_running_writers.devices.erase(device);
  }
  CO_TRY(co_await check_running_writers(abandoned.files_of_running_writers));
  for (const SurvivingHolderRecord& holder : abandoned.surviving_holders) {
    inherit_surviving_holder(locks_.get_lost_locks(), holder);
  }
  if (abandoned.paths.empty()) {
    co_return {};
  }
  for (const auto& [thread_id, inode_numbers] : abandoned.inode_numbers_by_locker) {
    const std::shared_ptr<CallerProcess> process = open_process(thread_id);
    const FileSet files{abandoned.files.devices, inode_numbers};
    if (process && co_await has_disconnected_file(thread_id, files)) {
      terminate_locker(locks_.get_lost_locks(), process);
      std::erase_if(abandoned.lockers,
                    [&](auto locker) { return locker.first == process->get_id(); });
    }
  }
  // The lockers of a resumed mount keep their locks, or are killed by inherit_holders.
  if (inspector_.get_devices().empty()) {
    for (const auto& [process_id, start_ticks] : abandoned.lockers) {
      if (const auto process = open_process(process_id);
          process && read_start_ticks(process_id) == start_ticks) {
        terminate_locker(locks_.get_lost_locks(), process);
      }
    }
  }
  co_await refuse_possible_holders(abandoned.files);
  inspector_.set_disconnected_files(abandoned.files);
  locks_.get_lost_locks().set_has_disconnected_files(true);
  scope_.spawn(wait_for_last_close(std::move(abandoned)));
  co_return {};
}

// Repeats the scan for the new processes after it has found one, because that may have forked.
Task<> LockHolderMonitor::refuse_possible_holders(FileSet files) {
  std::set<uint32_t> inspected_ids;
  bool is_complete = files.devices.empty() || files.inode_numbers.empty();
  for (int scan_count = 0; scan_count < kMaxHolderScanCount && !std::exchange(is_complete, true);
       ++scan_count) {
    for (const uint32_t id : list_process_ids()) {
      const auto process = inspected_ids.insert(id).second ? open_process(id) : nullptr;
      if (process &&
          co_await has_disconnected_file(id, files, get_time() + kUnresponsiveMountTimeout)) {
        spdlog::warn(
            "process {} has a locked file of an earlier mount open; its calls fail with EIO until "
            "it exits",
            id);
        locks_.get_lost_locks().add_surviving_holder(process);
        is_complete = false;
      }
    }
  }
}

Task<> LockHolderMonitor::wait_for_last_close(AbandonedLocks abandoned) {
  for (int empty_scan_count = 0; empty_scan_count < kRequiredEmptyScanCount;) {
    ++empty_scan_count;
    for (const uint32_t process_id : list_process_ids()) {
      for (bool is_logged = false; co_await has_disconnected_file(process_id, abandoned.files);) {
        if (!std::exchange(is_logged, true)) {
          spdlog::warn(
              "process {} has a locked file of an earlier mount open; its calls fail with EIO",
              process_id);
        }
        empty_scan_count = 0;
        co_await sleep_for(kClosePollInterval);
      }
    }
  }
  locks_.get_lost_locks().set_has_disconnected_files(false);
  inspector_.set_disconnected_files({});
  for (const std::filesystem::path& path : abandoned.paths) {
    unlink(path.c_str());
  }
}

}  // namespace tandemfs
