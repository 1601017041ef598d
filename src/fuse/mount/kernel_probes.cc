#include "fuse/mount/kernel_probes.h"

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

// No other step of a probe gives this error.
constexpr int kNewFileGetattrError = EDQUOT;

struct ProbeResult {
  std::optional<fuse_read_in> first_read;
  int call_error = 0;
};

// Serves a root of `root_type` and one byte, in which CREATE succeeds. Returns once the child has
// exited or sent a READ.
std::optional<fuse_read_in> serve_probe(int device, mode_t root_type) {
  Bytes buffer(kRequestBufferBytes);
  while (TEMP_FAILURE_RETRY(read(device, buffer.data(), buffer.size())) > 0) {
    ByteReader reader(buffer);
    const fuse_in_header request = *reader.read_struct<fuse_in_header>();
    Bytes body;
    int error = 0;
    if (request.opcode == FUSE_READ) {
      return reader.read_struct<fuse_read_in>();
    }
    if (request.opcode == FUSE_INIT) {
      append_struct(body, make_init_reply(decode_init_request(buffer)));
    } else if (request.opcode == FUSE_GETATTR && request.nodeid == FUSE_ROOT_ID) {
      append_struct(body, fuse_attr_out{.attr = {.size = 1, .mode = root_type | 0777, .nlink = 1}});
    } else if (request.opcode == FUSE_GETATTR) {
      error = kNewFileGetattrError;
    } else if (request.opcode == FUSE_OPEN || request.opcode == FUSE_CREATE) {
      if (request.opcode == FUSE_CREATE) {
        append_struct(body, fuse_entry_out{.nodeid = FUSE_ROOT_ID + 1,
                                           .attr = {.mode = S_IFREG | 0600, .nlink = 1}});
      }
      append_struct(body, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
    } else {
      error = request.opcode == FUSE_LOOKUP ? ENOENT : ENOSYS;
    }
    fuse_out_header header{static_cast<uint32_t>(sizeof(header) + body.size()), -error,
                           request.unique};
    const iovec parts[] = {{&header, sizeof(header)}, {body.data(), body.size()}};
    writev(device, parts, std::size(parts));
  }
  return std::nullopt;
}

// Runs `call` in a child process, with the path of the root. It returns 0 or errno.
Result<ProbeResult> run_probe(mode_t root_type, int (*call)(const std::string& root_path)) {
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  FileDescriptor mount = create_detached_mount(device.get(), root_type, /*flags=*/{});
  const std::string path = "/proc/self/fd/" + std::to_string(mount.get());
  const pid_t child_id = mount ? fork() : -1;
  if (child_id < 0) {
    return make_system_error(errno, "cannot start a probe of the kernel");
  }
  // The connection ends when the child exits, or when this process closes the device.
  if (child_id == 0) {
    device = FileDescriptor();
    _exit(call(path));
  }
  mount = FileDescriptor();
  const std::optional<fuse_read_in> first_read = serve_probe(device.get(), root_type);
  device = FileDescriptor();
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child_id, &status, 0));
  return ProbeResult{first_read, WEXITSTATUS(status)};
}

int splice_one_byte(const std::string& path) {
  int pipe_ends[2];
  const bool is_spliced = pipe(pipe_ends) == 0 && splice(open(path.c_str(), O_RDONLY), nullptr,
                                                         pipe_ends[1], nullptr, 1, 0) >= 0;
  return is_spliced ? 0 : errno;
}

int create_file(const std::string& directory_path) {
  const int directory = open(directory_path.c_str(), O_PATH);
  return openat(directory, "file", O_WRONLY | O_CREAT | O_EXCL, 0600) >= 0 ? 0 : errno;
}

}  // namespace

Result<bool> is_splice_cached() {
  const ProbeResult result = TRY(run_probe(S_IFREG, splice_one_byte));
  if (!result.first_read) {
    return make_system_error(result.call_error, "the splice probe got no READ");
  }
  return result.first_read->lock_owner == 0;  // A direct read has one.
}

Status verify_getattr_after_create() {
  const int error = TRY(run_probe(S_IFDIR, create_file)).call_error;
  if (error == 0) {
    return make_error(ENOTSUP, "this kernel sends no GETATTR after CREATE");
  }
  return error == kNewFileGetattrError ? Status()
                                       : make_system_error(error, "the create probe failed");
}

}  // namespace tandemfs
