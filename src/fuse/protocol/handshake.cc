#include "fuse/protocol/handshake.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

constexpr uint32_t kMinorVersion = 38;

// - DONT_MASK leaves the umask to the filesystem, which ignores it under a default ACL.
// - Without HANDLE_KILLPRIV, the kernel clears set-ID bits by a chmod that the caller may not make.
// - Without PARALLEL_DIROPS, lookups in one directory are serialized.
// - SETXATTR_EXT adds FUSE_SETXATTR_ACL_KILL_SGID.
// - ATOMIC_O_TRUNC is absent, because the kernel can refuse a truncation after OPEN.
// - AUTO_INVAL_DATA is absent, because PageCache drops the pages. With it, a reply with a new
//   modification time makes its caller wait for all fills, which lseek does under i_rwsem.
constexpr uint32_t kInitFlags =
    FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_DONT_MASK | FUSE_FLOCK_LOCKS | FUSE_HANDLE_KILLPRIV |
    FUSE_MAX_PAGES | FUSE_PARALLEL_DIROPS | FUSE_POSIX_ACL | FUSE_POSIX_LOCKS | FUSE_SETXATTR_EXT;

// Readahead that waits for a page lock must not keep RELEASE in the kernel's queue.
constexpr uint16_t kMaxBackgroundRequestCount = 8192;

}  // namespace

fuse_init_in decode_init_request(ByteSpan message) {
  fuse_init_in init{};  // Older kernels send a shorter structure.
  const ByteSpan body = message.subspan(sizeof(fuse_in_header));
  std::memcpy(&init, body.data(), std::min(body.size(), sizeof(init)));
  return init;
}

fuse_init_out make_init_reply(const fuse_init_in& init) {
  return {.major = FUSE_KERNEL_VERSION,
          .minor = kMinorVersion,
          .max_readahead = init.max_readahead,
          .flags = init.flags & kInitFlags,
          .max_background = kMaxBackgroundRequestCount,
          .congestion_threshold = kMaxBackgroundRequestCount / 4 * 3,
          .max_write = kMaxFuseWriteBytes,
          .time_gran = 1,
          .max_pages = static_cast<uint16_t>(kMaxFuseWriteBytes / getpagesize())};
}

}  // namespace tandemfs
