#include "fuse/locks/lock_holder_file.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>

#include "fuse/process/thread_files.h"

namespace tandemfs {

struct LockHolderFileRecord {
  enum class Type : uint32_t {
    kFree,
    kDevice,
    kHolder,
    kProcessLockHolder,
    kSurvivingHolder,
    kLocker = 6  // 8ce94b6 wrote records of type 5, which are ignored.
  };

  uint64_t number = 0;  // By type: of the device or the inode, or the open or start ticks.
  uint32_t process_id = 0;
  Type type = Type::kFree;
};

namespace {

using Record = LockHolderFileRecord;
using RecordType = Record::Type;

std::filesystem::path get_path_prefix(std::string_view node_name) {
  return fmt::format("/run/tandemfs-locks.{}.", node_name);
}

Status write_record(const FileDescriptor& file, const std::string& path, size_t index,
                    const Record& record) {
  if (pwrite(file.get(), &record, sizeof(record), static_cast<off_t>(index * sizeof(record))) < 0) {
    return make_system_error(errno, "cannot write " + path);
  }
  return {};
}

void parse_records(std::string_view content, bool is_abandoned, AbandonedLocks& locks) {
  FileSet& files = is_abandoned ? locks.files : locks.files_of_running_writers;
  std::map<uint32_t, SurvivingHolderRecord> surviving_holders;
  ByteReader reader(as_byte_span(content));
  while (const auto record = reader.read_struct<Record>()) {
    if (record->type == RecordType::kDevice) {
      files.devices.insert(record->number);
    } else if (record->type == RecordType::kSurvivingHolder) {
      uint64_t& open_ticks = surviving_holders[record->process_id].open_ticks;
      open_ticks = std::max(open_ticks, record->number);
    } else if (record->type == RecordType::kLocker) {
      if (is_abandoned) {
        locks.lockers.emplace(record->process_id, record->number);
      }
    } else if (record->type == RecordType::kHolder ||
               record->type == RecordType::kProcessLockHolder) {
      if (record->type == RecordType::kHolder || !is_abandoned) {
        files.inode_numbers.insert(record->number);
      }
      if (is_abandoned) {
        locks.inode_numbers_by_locker[record->process_id].insert(record->number);
      }
    }
  }
  for (auto& [process_id, holder] : surviving_holders) {
    holder.process_id = process_id;
    locks.surviving_holders.push_back(holder);
  }
}

}  // namespace

Result<AbandonedLocks> read_abandoned_locks(std::string_view node_name) {
  const std::filesystem::path prefix = get_path_prefix(node_name);
  AbandonedLocks locks;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(prefix.parent_path(), error); entry != end(entry);
       entry.increment(error)) {
    if (!entry->path().native().starts_with(prefix.native())) {
      continue;
    }
    const FileDescriptor file(
        open(entry->path().c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (struct stat status{};
        fstat(file.get(), &status) != 0 || status.st_uid != geteuid() || status.st_nlink != 1) {
      continue;
    }
    const bool is_abandoned = flock(file.get(), LOCK_SH | LOCK_NB) == 0;
    if (is_abandoned) {
      locks.paths.push_back(entry->path());
    }
    parse_records(read_thread_file(file), is_abandoned, locks);
  }
  if (error) {
    return make_system_error(error.value(), "cannot list " + prefix.parent_path().string());
  }
  return locks;
}

LockHolderFile::LockHolderFile(std::string_view node_name, const std::set<dev_t>& devices,
                               SharedTable<LockerRecord>& copies)
    : path_(fmt::format("{}{:016x}", get_path_prefix(node_name).string(), generate_random())),
      devices_(devices),
      copies_(copies) {}

LockHolderFile::~LockHolderFile() {
  if (std::ranges::all_of(record_indexes_, [](const auto& entry) {
        return std::holds_alternative<dev_t>(entry.first);
      })) {
    unlink(path_.c_str());
  }
}

Status LockHolderFile::create_file() {
  unlink(path_.c_str());  // An earlier attempt may have failed.
  FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || flock(file.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot create " + path_);
  }
  file_ = std::move(file);
  return {};
}

Status LockHolderFile::inherit_records(const FileLocks& locks) {
  for (const LockerRecord* const copy : copies_.list_records()) {
    if (locks.has_holder(copy->owner)) {
      TRY(insert_owner_record(copy->owner, copy->locker_id, std::bit_cast<Record>(copy->content)));
    } else {
      copies_.erase_record(copy->get_key());
    }
  }
  return {};
}

Status LockHolderFile::record_holder(const FileLockOwner& owner, uint32_t thread_id) {
  if (record_indexes_.contains(LockerKey(owner, 0))) {
    return {};
  }
  // The process can outlive the thread.
  const std::shared_ptr<CallerProcess> process = open_process(thread_id);
  return insert_owner_record(
      owner, /*locker_id=*/0,
      {owner.inode.number, process ? process->get_id() : thread_id,
       is_process_owner(owner, thread_id) ? RecordType::kProcessLockHolder : RecordType::kHolder});
}

void LockHolderFile::erase_holder(const FileLockOwner& owner) {
  for (auto entry = record_indexes_.lower_bound(LockerKey(owner, 0));
       entry != record_indexes_.end() && entry->first <= RecordKey(LockerKey(owner, UINT32_MAX));) {
    erase_owner_record(owner, std::get<LockerKey>((entry++)->first).second);
  }
}

void LockHolderFile::record_locker(const FileLockOwner& owner, uint32_t thread_id) {
  const std::shared_ptr<CallerProcess> process = open_process(thread_id);
  if (!process || record_indexes_.contains(LockerKey(owner, process->get_id()))) {
    return;
  }
  const uint32_t id = process->get_id();
  if (const Status status =
          insert_owner_record(owner, id, {read_start_ticks(id), id, RecordType::kLocker});
      !status) {
    spdlog::error("the next mount may not kill process {}: {}", id, status.error().to_string());
  }
}

void LockHolderFile::erase_locker(const FileLockOwner& owner, uint32_t thread_id) {
  if (const std::shared_ptr<CallerProcess> process = open_process(thread_id)) {
    erase_owner_record(owner, process->get_id());
  }
}

void LockHolderFile::record_surviving_holder(const SurvivingHolderRecord& holder) {
  const Status status = insert_record(
      holder.get_key(), {holder.open_ticks, holder.process_id, RecordType::kSurvivingHolder});
  if (!status) {
    spdlog::error("the next mount will not refuse process {}: {}", holder.process_id,
                  status.error().to_string());
  }
}

void LockHolderFile::erase_surviving_holder(const SurvivingHolderRecord& holder) {
  erase_record(holder.get_key());
}

bool LockHolderFile::is_process_owner(const FileLockOwner& owner, uint32_t thread_id) {
  const std::pair ids(thread_id, owner.id);
  auto& cached_ids = process_owners_[thread_id % process_owners_.size()];
  if (owner.kind == FileLockKind::kByteRange && cached_ids != ids) {
    const auto call =
        parse_system_call_registers(read_thread_file(static_cast<pid_t>(thread_id), "syscall"));
    if (call && !call->is_32_bit && call->number == SYS_fcntl &&
        (call->arguments[1] == F_SETLK || call->arguments[1] == F_SETLKW)) {
      cached_ids = ids;
    }
  }
  return cached_ids == ids;
}

Status LockHolderFile::insert_devices() {
  for (const dev_t device : devices_) {
    TRY(insert_record(device, {.number = device, .type = RecordType::kDevice}));
  }
  return {};
}

Status LockHolderFile::insert_owner_record(const FileLockOwner& owner, uint32_t locker_id,
                                           const Record& record) {
  TRY(insert_devices());
  TRY(insert_record(LockerKey(owner, locker_id), record));
  copies_.insert_record({owner, locker_id, std::bit_cast<decltype(LockerRecord::content)>(record)});
  return {};
}

void LockHolderFile::erase_owner_record(const FileLockOwner& owner, uint32_t locker_id) {
  erase_record(LockerKey(owner, locker_id));
  copies_.erase_record(LockerRecord{owner, locker_id}.get_key());
}

Status LockHolderFile::insert_record(const RecordKey& key, const Record& record) {
  if (record_indexes_.contains(key)) {
    return {};
  }
  if (!file_) {
    TRY(create_file());
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(record_indexes_.size());
  }
  TRY(write_record(file_, path_, free_indexes_.back(), record));
  record_indexes_.emplace(key, free_indexes_.back());
  free_indexes_.pop_back();
  return {};
}

void LockHolderFile::erase_record(const RecordKey& key) {
  if (const auto index = record_indexes_.extract(key)) {
    // An overwrite in a tmpfs needs no space.
    std::ignore = write_record(file_, path_, index.mapped(), {});
    free_indexes_.push_back(index.mapped());
  }
}

}  // namespace tandemfs
