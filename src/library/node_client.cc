#include "library/node_client.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs::library {
namespace {

static_assert(TANDEMFS_MAX_FILE_SIZE == kMaxPutBytes);

// Returns nullopt for UTIME_NOW, UTIME_OMIT, and a time that the request cannot hold.
std::optional<int64_t> convert_to_nanoseconds(timespec time) {
  constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
  constexpr int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
  if (time.tv_nsec < 0 || time.tv_nsec >= kNanosecondsPerSecond || time.tv_sec > kMaxSeconds ||
      time.tv_sec < -kMaxSeconds) {
    return std::nullopt;
  }
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

std::span<const tandemfs_xattr> get_xattrs(const tandemfs_attributes& attributes) {
  return {attributes.xattrs, attributes.xattr_count};
}

const tandemfs_attributes* find_attributes(const Operation& operation) {
  return operation.kind == TANDEMFS_PUT ? operation.attributes : nullptr;
}

// Exceeds kMaxBatchRequestBytes if the attributes cannot be encoded.
size_t count_attribute_bytes(const Operation& operation) {
  const tandemfs_attributes* const attributes = find_attributes(operation);
  if (attributes == nullptr) {
    return 0;
  }
  size_t byte_count = sizeof(BatchAttributes);
  for (const tandemfs_xattr& xattr : get_xattrs(*attributes)) {
    byte_count += sizeof(BatchXattrHeader) + std::strlen(xattr.name) +
                  std::min(xattr.size, kMaxBatchRequestBytes);
  }
  const bool has_valid_times = convert_to_nanoseconds(attributes->access_time) &&
                               convert_to_nanoseconds(attributes->modification_time);
  return has_valid_times ? byte_count : kMaxBatchRequestBytes + 1;
}

// Waits until the node no longer writes to the buffer of `get`.
void wait_for_copy(const FileDescriptor& copy_lock, const Operation& get) {
  struct flock64 range{
      .l_type = F_WRLCK,
      .l_whence = SEEK_SET,
      .l_start = static_cast<off64_t>(reinterpret_cast<uintptr_t>(get.buffer)),
      .l_len = static_cast<off64_t>(std::clamp<uint64_t>(get.size, 1, INT64_MAX / 2))};
  TEMP_FAILURE_RETRY(fcntl64(copy_lock.get(), F_OFD_SETLKW, &range));
  range.l_type = F_UNLCK;
  fcntl64(copy_lock.get(), F_OFD_SETLK, &range);
}

class Request {
 public:
  explicit Request(const NodeConnection& node) : node_(node) {}

  bool empty() const { return operation_count_ == 0; }

  // Returns false if `operation` does not fit.
  bool add_operation(Operation& operation) {
    const bool is_get = operation.kind == TANDEMFS_GET;
    const size_t byte_count = sizeof(BatchOperationHeader) + std::strlen(operation.name) +
                              count_attribute_bytes(operation) + (is_get ? sizeof(CopyLock) : 0);
    if ((is_get && !node_.copy_lock_file) || operation_count_ == kMaxBatchRequestOperationCount ||
        header_bytes_ + byte_count > kMaxBatchRequestBytes) {
      return false;
    }
    operations_[operation_count_++] = &operation;
    header_bytes_ += byte_count;
    body_bytes_ += operation.kind == TANDEMFS_PUT ? operation.size : 0;
    return true;
  }

  void send(uint32_t umask) {
    append_struct(BatchHeader{static_cast<uint32_t>(operation_count_), umask});
    const std::span operations(operations_, operation_count_);
    for (const Operation* const operation : operations) {
      // The node needs one helper thread for any number of other bodies.
      append_operation(*operation,
                       /*is_inline=*/header_bytes_ + body_bytes_ <= kMaxBatchRequestBytes);
    }
    const int error =
        get_error(ioctl(node_.control.get(), make_batch_ioctl_command(length_), buffer_));
    if (error == ECONNABORTED && node_.copy_lock_file) {
      fcntl(node_.copy_lock_file.get(), F_ADD_SEALS, F_SEAL_SEAL);
    }
    for (size_t index = 0; index < operations.size(); ++index) {
      BatchResult result{.error = error};
      if (error == 0) {
        std::memcpy(&result, &buffer_[index * sizeof(result)], sizeof(result));
      }
      // A node that stops declines a get whose copy lasts.
      if ((result.error == ECONNABORTED || result.error == kNeedsSystemCalls) &&
          operations[index]->kind == TANDEMFS_GET) {
        wait_for_copy(node_.copy_lock_file, *operations[index]);
      }
      operations[index]->error =
          needs_system_calls(result.error) ? kNeedsSystemCalls : result.error;
      operations[index]->file_size = std::min<uint64_t>(result.file_size, SIZE_MAX);
    }
  }

 private:
  // These errors mean that nothing has changed. The kernel may permit more than the node, by a
  // capability, and its EBUSY and EINVAL are the exact ones.
  static bool needs_system_calls(int error) {
    return error == EACCES || error == EPERM || error == EBUSY || error == EINVAL ||
           error == ENOTTY;
  }

  void append_bytes(const void* data, size_t size) {
    std::copy_n(static_cast<const char*>(data), size, buffer_ + length_);
    length_ += size;
  }

  void append_struct(const auto& value) { append_bytes(&value, sizeof(value)); }

  void append_attributes(const tandemfs_attributes& attributes) {
    append_struct(BatchAttributes{attributes.uid, attributes.gid,
                                  *convert_to_nanoseconds(attributes.access_time),
                                  *convert_to_nanoseconds(attributes.modification_time)});
    for (const tandemfs_xattr& xattr : get_xattrs(attributes)) {
      const BatchXattrHeader header{static_cast<uint16_t>(std::strlen(xattr.name)),
                                    static_cast<uint16_t>(xattr.size)};
      append_struct(header);
      append_bytes(xattr.name, header.name_bytes);
      append_bytes(xattr.value, header.value_bytes);
    }
  }

  void append_operation(const Operation& operation, bool is_inline) {
    BatchOperationHeader header{
        .kind = static_cast<BatchOperationKind>(operation.kind),
        .name_bytes = static_cast<uint16_t>(std::strlen(operation.name)),
        .attribute_bytes = static_cast<uint16_t>(count_attribute_bytes(operation))};
    if (operation.kind == TANDEMFS_PUT) {
      header.flags =
          (operation.flags == TANDEMFS_NOREPLACE ? BatchOperationHeader::kNoReplace : 0) |
          (is_inline ? BatchOperationHeader::kHasInlineBody : 0);
      header.mode = operation.mode & ALLPERMS;
      header.address = reinterpret_cast<uintptr_t>(operation.data);
      header.size = operation.size;
    } else if (operation.kind == TANDEMFS_GET) {
      header.flags = BatchOperationHeader::kHasCopyLock;
      header.address = reinterpret_cast<uintptr_t>(operation.buffer);
      header.size = operation.size;
    }
    append_struct(header);
    append_bytes(operation.name, header.name_bytes);
    if (operation.kind == TANDEMFS_GET) {
      append_struct(node_.copy_lock);
    }
    if (const tandemfs_attributes* const attributes = find_attributes(operation)) {
      append_attributes(*attributes);
    }
    if (operation.kind == TANDEMFS_PUT && is_inline) {
      append_bytes(operation.data, operation.size);
    }
  }

  const NodeConnection& node_;
  Operation* operations_[kMaxBatchRequestOperationCount];
  size_t operation_count_ = 0;
  size_t header_bytes_ = sizeof(BatchHeader);  // All but the inline bodies.
  uint64_t body_bytes_ = 0;
  char buffer_[kMaxBatchRequestBytes];
  size_t length_ = 0;
};

std::optional<uint32_t> select_umask(const NodeConnection& node, Operations operations) {
  mode_t masked_bits = 0;
  for (const Operation& operation : operations) {
    masked_bits |= operation.kind == TANDEMFS_PUT && operation.attributes == nullptr
                       ? operation.mode & ACCESSPERMS
                       : 0;
  }
  if (masked_bits == 0) {
    return 0;
  }
  return node.owner_umask && (masked_bits & ~S_IRWXU) == 0 ? node.owner_umask : read_umask();
}

}  // namespace

// umask(2) cannot read the value without changing it for all threads.
std::optional<uint32_t> read_umask() {
  constexpr std::string_view kKey = "\nUmask:\t";
  const FileDescriptor file(open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC));
  char text[256] = {};  // It is the second line.
  const char* const line =
      read(file.get(), text, sizeof(text) - 1) > 0 ? std::strstr(text, "\nUmask:\t") : nullptr;
  return line != nullptr ? std::optional<uint32_t>(std::strtoul(line + kKey.size(), nullptr, 8))
                         : std::nullopt;
}

FileDescriptor open_control_file(int directory) {
  char path[kControlPath.size() + 1] = {};
  std::ranges::copy(kControlPath, path);
  return FileDescriptor(
      openat(directory, path, O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY));
}

void create_copy_lock(NodeConnection& node) {
  FileDescriptor file(
      node.control ? memfd_create("tandemfs-copy-lock", MFD_CLOEXEC | MFD_ALLOW_SEALING) : -1);
  if (struct stat status{}; file && fstat(file.get(), &status) == 0) {
    node.copy_lock = {file.get(), static_cast<uint32_t>(status.st_ino)};
    node.copy_lock_file = std::move(file);
  }
}

void send_operations(const NodeConnection& node, Operations operations) {
  const std::optional<uint32_t> umask =
      node.control ? select_umask(node, operations) : std::nullopt;
  // A node asks for the repetition of an operation only if another one has finished.
  while (true) {
    Request request(node);
    for (Operation& operation : operations) {
      if (operation.error != kNeedsRequest || (umask && request.add_operation(operation))) {
        continue;
      }
      if (!request.empty()) {
        break;
      }
      operation.error = kNeedsSystemCalls;
    }
    if (request.empty()) {
      return;
    }
    request.send(*umask);
  }
}

}  // namespace tandemfs::library
