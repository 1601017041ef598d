#include "library/system_calls.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <optional>

#include "base/file_descriptor.h"
#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs::library {
namespace {

// A value of Operation::error within run_by_system_calls.
constexpr int kNeedsDirectorySync = -3;
// Linux shortens a read of about twice this size.
constexpr size_t kMaxSingleReadBytes = size_t{1} << 30;

int write_all(const FileDescriptor& file, const char* data, size_t size) {
  while (size > 0) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(file.get(), data, size));
    if (byte_count < 0) {
      return errno;
    }
    data += byte_count;
    size -= byte_count;
  }
  return 0;
}

// A change of the owner clears set-ID bits and capabilities, and a user's attribute needs write
// permission.
int set_attributes(const FileDescriptor& file, mode_t mode, const tandemfs_attributes& attributes) {
  if (fchown(file.get(), attributes.uid, attributes.gid) != 0) {
    return errno;
  }
  for (const tandemfs_xattr& xattr : std::span(attributes.xattrs, attributes.xattr_count)) {
    if (fsetxattr(file.get(), xattr.name, xattr.value, xattr.size, 0) != 0) {
      return errno;
    }
  }
  const timespec times[] = {attributes.access_time, attributes.modification_time};
  return fchmod(file.get(), mode) != 0 ? errno : get_error(futimens(file.get(), times));
}

int fill_file(const FileDescriptor& file, const Operation& put) {
  int error = write_all(file, static_cast<const char*>(put.data), put.size);
  if (error == 0 && put.attributes != nullptr) {
    error = set_attributes(file, put.mode, *put.attributes);
  }
  return error != 0 ? error : get_error(fsync(file.get()));
}

int publish_file(int directory, const char* temporary_name, const Operation& put) {
  const unsigned flags = put.flags == TANDEMFS_NOREPLACE ? RENAME_NOREPLACE : 0;
  int error = get_error(renameat2(directory, temporary_name, directory, put.name, flags));
  if (error == EINVAL && flags != 0) {  // NFS has no RENAME_NOREPLACE.
    error = get_error(linkat(directory, temporary_name, directory, put.name, 0));
    unlinkat(directory, temporary_name, 0);
  }
  return error;
}

int put_file(int directory, const Operation& put) {
  uint64_t random_value = 0;
  if (TEMP_FAILURE_RETRY(getrandom(&random_value, sizeof(random_value), 0)) < 0) {
    return errno;
  }
  // Maildir readers ignore a name that starts with a dot.
  char temporary_name[32];
  std::snprintf(temporary_name, sizeof(temporary_name), ".tandemfs-put-%016" PRIx64, random_value);
  const FileDescriptor file(static_cast<int>(
      TEMP_FAILURE_RETRY(openat(directory, temporary_name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                put.attributes != nullptr ? S_IRUSR | S_IWUSR : put.mode))));
  if (!file) {
    return errno;
  }
  int error = fill_file(file, put);
  error = error != 0 ? error : publish_file(directory, temporary_name, put);
  if (error != 0) {
    unlinkat(directory, temporary_name, 0);
  }
  return error;
}

// Returns the result of read. One that passes the end of the buffer shows that the file is larger.
ssize_t read_part(const FileDescriptor& file, const Operation& get, size_t offset) {
  char excess_byte = 0;
  const iovec segments[] = {{static_cast<char*>(get.buffer) + offset, get.size - offset},
                            {&excess_byte, 1}};
  return TEMP_FAILURE_RETRY(
      preadv(file.get(), segments, std::size(segments), static_cast<off_t>(offset)));
}

// The size comes from the same read as the data, unless that ends before the size in `status`.
// Returns nullopt if further reads may then have joined the parts of two contents.
std::optional<int> try_read_content(const FileDescriptor& file, const struct stat& status,
                                    Operation& get) {
  const auto expected_size = static_cast<size_t>(status.st_size);
  size_t part_count = 0;
  ssize_t byte_count = 0;
  get.file_size = 0;
  do {
    byte_count = read_part(file, get, get.file_size);
    if (byte_count < 0) {
      return errno;
    }
    part_count += byte_count > 0 ? 1 : 0;
    get.file_size += byte_count;
  } while (byte_count > 0 && get.file_size < expected_size);
  if (get.file_size <= get.size && (part_count <= 1 || expected_size > kMaxSingleReadBytes)) {
    return 0;
  }
  struct stat new_status{};
  if (fstat(file.get(), &new_status) != 0) {
    return errno;
  }
  if (get.file_size > get.size) {
    get.file_size = std::max<size_t>(get.file_size, new_status.st_size);
    return ERANGE;
  }
  const bool is_unchanged = new_status.st_ctim.tv_sec == status.st_ctim.tv_sec &&
                            new_status.st_ctim.tv_nsec == status.st_ctim.tv_nsec;
  return is_unchanged ? std::optional(0) : std::nullopt;
}

int get_file(int directory, Operation& get) {
  const FileDescriptor file(static_cast<int>(TEMP_FAILURE_RETRY(
      openat(directory, get.name, O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY))));
  std::optional<int> error;
  while (!error) {
    struct stat status{};
    if (!file || fstat(file.get(), &status) != 0) {
      return errno;
    }
    if (!S_ISREG(status.st_mode)) {
      return S_ISDIR(status.st_mode) ? EISDIR : EINVAL;
    }
    get.file_size = status.st_size;
    error = get.file_size > get.size ? ERANGE : try_read_content(file, status, get);
  }
  return *error;
}

// fsync needs a readable descriptor, which the writers of a drop directory cannot get.
int sync_directory(int directory) {
  const FileDescriptor readable(openat(directory, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!readable && errno == EACCES) {
    sync();
    return 0;
  }
  if (readable && fsync(readable.get()) == 0) {
    return 0;
  }
  return is_outcome_unknown(errno) ? errno : EIO;  // The change has taken effect.
}

}  // namespace

void run_by_system_calls(int directory, Operations operations) {
  bool has_change = false;
  for (Operation& operation : operations) {
    if (operation.error != kNeedsSystemCalls) {
      continue;
    }
    if (operation.kind == TANDEMFS_GET) {
      operation.error = get_file(directory, operation);
      continue;
    }
    const int error = operation.kind == TANDEMFS_PUT
                          ? put_file(directory, operation)
                          : get_error(unlinkat(directory, operation.name, 0));
    operation.error = error != 0 ? error : kNeedsDirectorySync;
    has_change |= error == 0;
  }
  const int error = has_change ? sync_directory(directory) : 0;
  for (Operation& operation : operations) {
    operation.error = operation.error == kNeedsDirectorySync ? error : operation.error;
  }
}

}  // namespace tandemfs::library
