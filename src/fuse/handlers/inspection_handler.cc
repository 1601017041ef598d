#include "fuse/handlers/inspection_handler.h"

#include <linux/capability.h>

#include "fs/inode/permissions.h"
#include "fs/operations/volume_inspector.h"
#include "fuse/handlers/credentials.h"
#include "fuse/protocol/inspection_ioctl_protocol.h"

namespace tandemfs {
namespace {

Bytes encode_volume_location(const MountOptions& options, const Endpoint& block_server,
                             InodeId directory) {
  VolumeLocationIoctl location{get_inode_address(directory), directory.generation};
  options.key_file.copy(location.key_file.data(), location.key_file.size() - 1);
  block_server.to_string().copy(location.block_server.data(), location.block_server.size() - 1);
  Bytes encoded;
  append_struct(encoded, location);
  return encoded;
}

}  // namespace

bool is_inspection_command(uint32_t command) {
  return command == kVolumeLocationIoctlCommand || command == kWriteHomeIoctlCommand ||
         command == kLockedReadIoctlCommand;
}

Task<Status> serve_inspection(MountContext& context, Request& request) {
  const fuse_ioctl_in arguments = request.get_argument<fuse_ioctl_in>();
  if ((arguments.flags & FUSE_IOCTL_DIR) == 0) {
    co_return make_error(ENOTTY);
  }
  if (!find_root_capability(get_credentials(request), CAP_SYS_ADMIN).value_or(false)) {
    co_return make_error(EPERM);
  }
  VolumeInspector& inspector = context.file_system.get_inspector();
  Bytes reply(sizeof(fuse_ioctl_out));
  if (arguments.cmd == kVolumeLocationIoctlCommand) {
    const Endpoint block_server = CO_TRY(co_await inspector.find_block_server());
    append_bytes(reply, encode_volume_location(inspector.get_options(), block_server,
                                               context.get_inode(request)));
  } else if (arguments.cmd == kWriteHomeIoctlCommand) {
    CO_TRY(co_await inspector.write_all_changes_home());
  } else {
    const auto read =
        *ByteReader(request.get_payload<fuse_ioctl_in>()).read_struct<LockedReadIoctl>();
    if (read.range_count > read.ranges.size()) {
      co_return make_error(EINVAL);
    }
    const Bytes content =
        CO_TRY(co_await inspector.read_under_locks(std::span(read.ranges).first(read.range_count)));
    append_bytes(reply, content);
  }
  co_return request.reply(reply);
}

}  // namespace tandemfs
