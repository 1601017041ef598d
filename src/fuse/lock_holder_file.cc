#include "fuse/lock_holder_file.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

enum class RecordType : uint32_t { kFree, kDevice, kHolder };

struct Record {
  uint64_t number = 0;  // Of the device or the inode.
  uint32_t process_id = 0;
  RecordType type = RecordType::kFree;
};

// Any user can fill /dev/shm, so only a node that cannot write to /run uses it.
std::filesystem::path get_path_prefix(std::string_view node_name) {
  return fmt::format("{}/tandemfs-locks.{}.", access("/run", W_OK) == 0 ? "/run" : "/dev/shm",
                     node_name);
}

Status write_record(const FileDescriptor& file, const std::string& path, size_t index,
                    const Record& record) {
  if (pwrite(file.get(), &record, sizeof(record), static_cast<off_t>(index * sizeof(record))) < 0) {
    return make_system_error(errno, "cannot write " + path);
  }
  return {};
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
    FileSet& files = is_abandoned ? locks.files : locks.files_of_running_writers;
    if (is_abandoned) {
      locks.paths.push_back(entry->path());
    }
    const std::string content = read_thread_file(file);
    ByteReader reader(as_byte_span(content));
    while (const auto record = reader.read_struct<Record>()) {
      if (record->type == RecordType::kDevice) {
        files.devices.insert(record->number);
      } else if (record->type == RecordType::kHolder) {
        files.inode_numbers.insert(record->number);
        if (is_abandoned) {
          locks.inode_numbers_by_locker[record->process_id].insert(record->number);
        }
      }
    }
  }
  if (error) {
    return make_system_error(error.value(), "cannot list " + prefix.parent_path().string());
  }
  return locks;
}

LockHolderFile::LockHolderFile(std::string_view node_name, const std::set<dev_t>& devices)
    : path_(fmt::format("{}{:016x}", get_path_prefix(node_name).string(), generate_random())),
      devices_(devices) {}

LockHolderFile::~LockHolderFile() {
  if (record_indexes_.empty()) {
    unlink(path_.c_str());
  }
}

Status LockHolderFile::create_file() {
  unlink(path_.c_str());  // An earlier attempt may have failed.
  FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || flock(file.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot create " + path_);
  }
  for (size_t index = 0; const dev_t device : devices_) {
    TRY(write_record(file, path_, index++, {.number = device, .type = RecordType::kDevice}));
  }
  file_ = std::move(file);
  return {};
}

Status LockHolderFile::record_holder(const FileLockOwner& owner, uint32_t thread_id) {
  if (record_indexes_.contains(owner)) {
    return {};
  }
  if (!file_) {
    TRY(create_file());
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(devices_.size() + record_indexes_.size());
  }
  // The process can outlive the thread.
  const std::shared_ptr<CallerProcess> process = open_process(thread_id);
  TRY(write_record(
      file_, path_, free_indexes_.back(),
      {owner.inode.number, process ? process->get_id() : thread_id, RecordType::kHolder}));
  record_indexes_.emplace(owner, free_indexes_.back());
  free_indexes_.pop_back();
  return {};
}

void LockHolderFile::erase_holder(const FileLockOwner& owner) {
  if (const auto index = record_indexes_.extract(owner)) {
    // An overwrite in a tmpfs needs no space.
    std::ignore = write_record(file_, path_, index.mapped(), {});
    free_indexes_.push_back(index.mapped());
  }
}

}  // namespace tandemfs
