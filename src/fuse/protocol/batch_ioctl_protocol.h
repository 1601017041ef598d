#pragma once

// The interface between libtandemfs and a node: an ioctl on a directory's control file. See
// fuse/handlers/control_channel.h.
//
// The request is a BatchHeader and its operations, without padding. Each operation is a
// BatchOperationHeader, the name, the attributes, and an inline body. The attributes are empty, or
// BatchAttributes and for each extended attribute a BatchXattrHeader, its name and its value. The
// reply overwrites the request with one BatchResult for each operation.
//
// A get with kHasCopyLock has a CopyLock after its name.

#include <sys/ioctl.h>

#include <cstddef>
#include <cstdint>

namespace tandemfs {

inline constexpr size_t kMaxBatchRequestBytes = _IOC_SIZEMASK;
inline constexpr size_t kMaxBatchRequestOperationCount = 128;
inline constexpr uint64_t kMaxPutBytes = uint64_t{1} << 30;

constexpr unsigned make_batch_ioctl_command(size_t request_bytes) {
  return _IOC(_IOC_READ | _IOC_WRITE, 't', 0xf6, request_bytes);
}

struct BatchHeader {
  uint32_t operation_count = 0;
  uint32_t umask = 0;  // No FUSE_IOCTL has it, and the caller may choose it freely.
};

enum class BatchOperationKind : uint8_t { kPut = 1, kGet, kRemove };

struct BatchOperationHeader {
  static constexpr uint8_t kNoReplace = 1;
  static constexpr uint8_t kHasInlineBody = 2;
  static constexpr uint8_t kHasCopyLock = 4;

  BatchOperationKind kind{};
  uint8_t flags = 0;
  uint16_t name_bytes = 0;
  uint16_t mode = 0;
  uint16_t attribute_bytes = 0;
  uint64_t address = 0;  // Of a body or buffer in the caller's memory.
  uint64_t size = 0;     // Of the body or buffer.
};

// An abort of the connection ends the ioctl while the node may be writing to a get's buffer. The
// caller therefore names a memfd. The node takes a shared OFD lock of it, at the offsets that equal
// the buffer's addresses, and then copies only if it has no seal. After an abort the caller seals
// it, and then waits for that lock.
struct CopyLock {
  int32_t descriptor = -1;
  uint32_t inode_number = 0;  // Its low half. The descriptor can be reused after an abort.
};

struct BatchAttributes {
  static constexpr uint32_t kUnchangedId = UINT32_MAX;

  uint32_t uid = kUnchangedId;
  uint32_t gid = kUnchangedId;
  int64_t access_time_ns = 0;
  int64_t modification_time_ns = 0;
};

struct BatchXattrHeader {
  uint16_t name_bytes = 0;
  uint16_t value_bytes = 0;
};

struct BatchResult {
  // The values of `error` other than 0 and an errno. The operation has had no effect.
  static constexpr int32_t kNeedsSystemCalls = -1;
  static constexpr int32_t kNeedsRepetition = -2;  // The node has restarted, or is busy.

  int32_t error = 0;
  uint32_t padding = 0;
  uint64_t file_size = 0;  // Of a get.
};

static_assert(sizeof(BatchResult) <= sizeof(BatchOperationHeader));

}  // namespace tandemfs
