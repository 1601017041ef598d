// The members of Client that set and get registers.

#include <sys/mman.h>
#include <sys/xattr.h>

#include <array>

#include "history/recorder/client.h"
#include "history/recorder/layout.h"

namespace tandemfs::history {
namespace {

using bench::check_call;
using bench::File;

constexpr const char* kXattrName = "user.value";

// The kernel makes the access, so a failed page fault gives EFAULT instead of SIGBUS.
Status copy_byte(const uint8_t* source, uint8_t* target) {
  std::array<int, 2> pipe{};
  TRY(check_call(::pipe(pipe.data()), "pipe", ""));
  const bool is_copied = ::write(pipe[1], source, 1) == 1 && ::read(pipe[0], target, 1) == 1;
  ::close(pipe[0]);
  ::close(pipe[1]);
  return is_copied ? Status{} : make_error(EFAULT);
}

Status load_mapped_byte(const File& file, uint64_t key, uint8_t& value) {
  const std::string path = get_register_path(key);
  void* mapping =
      ::mmap(nullptr, kRegisterFileBytes, PROT_READ, MAP_PRIVATE, file.get_descriptor(), 0);
  TRY(check_call(mapping == MAP_FAILED ? -1 : 0, "mmap", path));
  const uint8_t* byte = static_cast<uint8_t*>(mapping) + get_register_offset(key);
  const Status status = copy_byte(byte, &value);
  ::munmap(mapping, kRegisterFileBytes);
  // A page fault does not report that the mount has failed.
  TRY(get_attributes(path));
  return status ? status : make_error(EIO);
}

// Writes `value` for kSetRegister, and otherwise reads it.
Status transfer_byte(const File& file, const Record& record, uint8_t& value) {
  const bool is_write = record.kind == Kind::kSetRegister;
  if (record.source == kMapping) {
    return load_mapped_byte(file, record.key, value);
  }
  const int64_t offset = get_register_offset(record.key);
  const ssize_t byte_count = is_write ? ::pwrite(file.get_descriptor(), &value, 1, offset)
                                      : ::pread(file.get_descriptor(), &value, 1, offset);
  return byte_count == 0 ? make_error(ENODATA)
                         : check_call(byte_count, "transfer", get_register_path(record.key));
}

Status set_through_descriptor(const File& file, Record& record) {
  if (record.source == kDescriptor) {
    return transfer_byte(file, record, record.target);
  }
  const int descriptor = file.get_descriptor();
  return check_call(record.source == kAllocate
                        ? ::fallocate(descriptor, 0, 0, record.target * kRegisterSizeUnitBytes)
                        : ::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                      get_register_offset(record.key), 1),
                    "fallocate", get_register_path(record.key));
}

Status set_by_path(const Record& record) {
  const std::string path = get_register_path(record.key);
  const bool is_removal = record.source == kRemove;
  switch (get_register_type(record.key)) {
    case RegisterType::kMode:
      return check_call(::chmod(path.c_str(), 0600 | record.target), "chmod", path);
    case RegisterType::kXattr: {
      const int result = is_removal ? ::removexattr(path.c_str(), kXattrName)
                                    : ::setxattr(path.c_str(), kXattrName, &record.target, 1, 0);
      return result < 0 && errno == ENODATA ? make_error(ENOENT)
                                            : check_call(result, "setxattr", path);
    }
    case RegisterType::kLockFile:
      if (is_removal) {
        return bench::unlink_file(path);
      }
      TRY(File::open(path, O_WRONLY | O_CREAT | (record.source == kExclusive ? O_EXCL : O_TRUNC)));
      return {};
    case RegisterType::kLockDirectory:
      return is_removal ? check_call(::rmdir(path.c_str()), "rmdir", path)
                        : check_call(::mkdir(path.c_str(), 0700), "mkdir", path);
    default:
      return check_call(::truncate(path.c_str(), record.target * kRegisterSizeUnitBytes),
                        "truncate", path);
  }
}

Result<uint64_t> read_register(const Record& record) {
  const std::string path = get_register_path(record.key);
  uint8_t byte = 0;
  switch (get_register_type(record.key)) {
    case RegisterType::kMode:
      return TRY(get_attributes(path)).st_mode & kMaxRegisterValue;
    case RegisterType::kXattr:
      TRY(bench::ignore_error(
          check_call(::getxattr(path.c_str(), kXattrName, &byte, 1), "getxattr", path), ENODATA));
      return byte;
    case RegisterType::kSize:
      return TRY(get_attributes(path)).st_size / kRegisterSizeUnitBytes;
    case RegisterType::kLockFile:
    case RegisterType::kLockDirectory: {
      const Status status = check_call(::access(path.c_str(), F_OK), "access", path);
      TRY(bench::ignore_error(status, ENOENT));
      return status ? 1 : 0;
    }
    default: {
      const File file = TRY(File::open(path, O_RDONLY));
      TRY(transfer_byte(file, record, byte));
      return byte;
    }
  }
}

}  // namespace

void Client::set_register(uint64_t key, RegisterAccess access, uint8_t value) {
  const uint64_t log_index = log_.reserve_index();
  Record request{.kind = Kind::kSetRegister,
                 .source = access,
                 .target = value,
                 .key = key,
                 .value = make_file_id(log_.get_node(), log_index)};
  std::optional<File> file;
  record_call(log_index, request, [&](Record& record) -> Status {
    if (access < kAllocate) {
      return set_by_path(record);
    }
    file.emplace(TRY(File::open(get_register_path(key), O_WRONLY)));
    return set_through_descriptor(*file, record);
  });
  if (file && access == kDescriptor) {
    request.kind = Kind::kCloseRegister;
    record_call(request, [&](Record&) { return file->close(); });
  }
}

void Client::get_register(uint64_t key, bool use_mapping) {
  const RegisterAccess access = get_register_type(key) < RegisterType::kByte ? kByPath
                                : use_mapping                                ? kMapping
                                                                             : kDescriptor;
  record_call({.kind = Kind::kGetRegister, .source = access, .key = key},
              [](Record& record) -> Status {
                record.value = TRY(read_register(record));
                return {};
              });
}

}  // namespace tandemfs::history
