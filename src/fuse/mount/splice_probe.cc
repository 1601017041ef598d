#include "fuse/mount/splice_probe.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include "fuse/protocol/handshake.h"
#include "fuse/protocol/kernel_protocol.h"
#include "fuse/restart/kernel_mount.h"

namespace tandemfs {
namespace {

[[noreturn]] void splice_and_exit(const std::string& path) {
  int pipe_ends[2];
  if (pipe(pipe_ends) == 0) {
    splice(open(path.c_str(), O_RDONLY), nullptr, pipe_ends[1], nullptr, 1, 0);
  }
  _exit(EXIT_SUCCESS);
}

// Serves a file of one byte, and returns whether its first READ is a page fill.
Result<bool> serve_until_read(int device) {
  Bytes buffer(kRequestBufferBytes);
  while (TEMP_FAILURE_RETRY(read(device, buffer.data(), buffer.size())) > 0) {
    ByteReader reader(buffer);
    const fuse_in_header request = *reader.read_struct<fuse_in_header>();
    Bytes body;
    if (request.opcode == FUSE_READ) {
      return reader.read_struct<fuse_read_in>()->lock_owner == 0;  // A direct read has one.
    }
    if (request.opcode == FUSE_INIT) {
      append_struct(body, make_init_reply(decode_init_request(buffer)));
    } else if (request.opcode == FUSE_GETATTR) {
      append_struct(body, fuse_attr_out{.attr = {.size = 1, .mode = S_IFREG | 0444, .nlink = 1}});
    } else if (request.opcode == FUSE_OPEN) {
      append_struct(body, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    }
    fuse_out_header header{static_cast<uint32_t>(sizeof(header) + body.size()),
                           body.empty() ? -ENOSYS : 0, request.unique};
    const iovec parts[] = {{&header, sizeof(header)}, {body.data(), body.size()}};
    writev(device, parts, std::size(parts));
  }
  return make_system_error(errno, "the splice probe got no READ");
}

}  // namespace

Result<bool> is_splice_cached() {
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  FileDescriptor mount = create_detached_mount(device.get(), S_IFREG, /*flags=*/{});
  const std::string path = "/proc/self/fd/" + std::to_string(mount.get());
  const pid_t child_id = mount ? fork() : -1;
  if (child_id < 0) {
    return make_system_error(errno, "cannot start the splice probe");
  }
  // The connection ends when the child exits, or when this process closes the device.
  if (child_id == 0) {
    device = FileDescriptor();
    splice_and_exit(path);
  }
  mount = FileDescriptor();
  Result<bool> is_cached = serve_until_read(device.get());
  device = FileDescriptor();
  TEMP_FAILURE_RETRY(waitpid(child_id, nullptr, 0));
  return is_cached;
}

}  // namespace tandemfs
