#include "fuse/handlers/rename_channel.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <cstdio>
#include <cstring>

#include "base/counter.h"
#include "fs/inode/permissions.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/request.h"
#include "fuse/process/caller_mounts.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

// A control file never changes, and says nothing about the volume.
constexpr uint64_t kControlTimeoutSeconds = 86400;

Counter ioctl_rename_count("fuse.ioctl_renames");
Counter declined_rename_count("fuse.declined_ioctl_renames");

// Returns whether the kernel accepted the reply.
bool write_reply(int device, const fuse_in_header& request, int error, void* body = nullptr,
                 size_t body_bytes = 0) {
  fuse_out_header header{static_cast<uint32_t>(sizeof(header) + body_bytes), -error,
                         request.unique};
  const iovec parts[] = {{&header, sizeof(header)}, {body, body_bytes}};
  return writev(device, parts, 2) >= 0;
}

bool is_control_directory(NodeId node) {
  return (node & kControlNodeBit) != 0 && (node & RenameChannel::kControlDirectoryBit) != 0;
}

fuse_attr make_control_attributes(const fuse_in_header& request, NodeId node) {
  return {.ino = node & ~kControlNodeBit,
          .mode = is_control_directory(node) ? S_IFDIR | 0111U : S_IFREG | 0222U,
          .nlink = 1,
          .uid = request.uid,
          .gid = request.gid};
}

void reply_with_control_entry(int device, const fuse_in_header& request, NodeId node) {
  fuse_entry_out entry{.nodeid = node,
                       .entry_valid = kControlTimeoutSeconds,
                       .attr_valid = kControlTimeoutSeconds,
                       .attr = make_control_attributes(request, node)};
  write_reply(device, request, 0, &entry, sizeof(entry));
}

// Returns a node of `request` that has kControlNodeBit, or 0.
NodeId find_control_node(ByteSpan request) {
  ByteReader reader(request);
  const fuse_in_header header = *reader.read_struct<fuse_in_header>();
  NodeId node = header.nodeid;
  if ((node & kControlNodeBit) == 0) {
    if (header.opcode == FUSE_LINK) {
      node = reader.read_struct<fuse_link_in>()->oldnodeid;
    } else if (header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2) {
      node = reader.read_struct<fuse_rename_in>()->newdir;  // fuse_rename2_in starts with it too.
    }
  }
  return (node & kControlNodeBit) != 0 ? node : 0;
}

std::string_view get_name(const char (&name)[NAME_MAX + 1]) {
  return {name, strnlen(name, sizeof(name))};
}

}  // namespace

bool RenameChannel::answer_control_request(int device, ByteSpan request) {
  ByteReader reader(request);
  const fuse_in_header header = *reader.read_struct<fuse_in_header>();
  if (header.opcode == FUSE_LOOKUP) {
    const ByteSpan name = request.subspan(sizeof(header), request.size() - sizeof(header) - 1);
    if ((header.nodeid & kControlNodeBit) == 0) {
      const bool is_control =
          mount_device_ && std::ranges::equal(name, as_byte_span(kControlDirectoryName));
      if (is_control) {
        reply_with_control_entry(device, header,
                                 header.nodeid | kControlNodeBit | kControlDirectoryBit);
      }
      return is_control;
    }
    if (is_control_directory(header.nodeid) &&
        std::ranges::equal(name, as_byte_span(kControlFileName))) {
      reply_with_control_entry(device, header, header.nodeid & ~kControlDirectoryBit);
      return true;
    }
  }
  const NodeId node = find_control_node(request);
  if (node == 0 || header.opcode == FUSE_IOCTL || header.opcode == FUSE_FORGET) {
    return false;
  }
  if (node == kControlNodeBit && (header.opcode == FUSE_LOOKUP || header.opcode == FUSE_GETATTR)) {
    return false;  // It belongs to SizeChannel.
  }
  if (header.opcode == FUSE_GETATTR) {
    fuse_attr_out reply{.attr_valid = kControlTimeoutSeconds,
                        .attr = make_control_attributes(header, node)};
    write_reply(device, header, 0, &reply, sizeof(reply));
  } else if (header.opcode == FUSE_OPEN &&
             (reader.read_struct<fuse_open_in>()->flags & O_ACCMODE) == O_WRONLY) {
    fuse_open_out file{.fh = next_handle_++,
                       .open_flags = FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
    if (write_reply(device, header, 0, &file, sizeof(file))) {
      handles_[file.fh] = open_controls_.insert(
          {static_cast<pid_t>(header.pid), header.uid, node & ~kControlNodeBit});
    }
  } else if (header.opcode == FUSE_RELEASE) {
    const uint64_t handle = reader.read_struct<fuse_release_in>()->fh;
    // The node's previous process may have opened it.
    if (const auto control = handles_.find(handle); control != handles_.end()) {
      open_controls_.erase(control->second);
      handles_.erase(control);
    }
    write_reply(device, header, 0);
  } else if (header.opcode == FUSE_GETXATTR) {
    write_reply(device, header, ENODATA);  // The permission check reads the ACL.
  } else {
    write_reply(device, header, header.opcode == FUSE_FLUSH ? 0 : EPERM);
  }
  return true;
}

Task<Status> RenameChannel::rename_file(fuse_req_t request, NodeId control, RenameIoctl arguments) {
  const pid_t thread_id = get_thread_id(request);
  const Credentials caller = get_credentials(request, /*checked_inodes=*/{});
  const EntryName source{control & ~kControlNodeBit, get_name(arguments.source_name)};
  const EntryName target{arguments.target_control_number, get_name(arguments.target_name)};
  for (const NodeId directory : {source.parent, target.parent}) {
    // RELEASE is asynchronous, so the kernel may already have forgotten a closed file's directory.
    if (!open_controls_.contains({thread_id, caller.uid, directory}) ||
        nodes_.find_node(directory) == nullptr) {
      co_return make_error(EBADF);
    }
  }
  if ((arguments.flags & ~uint64_t{RENAME_NOREPLACE}) != 0) {
    co_return make_error(EINVAL);
  }
  const RenameMode mode = arguments.flags != 0 ? RenameMode::kNoReplace : RenameMode::kReplace;
  const RenameIoctlResult result =
      CO_TRY(co_await try_rename(thread_id, caller, source, target, mode));
  (result == kRenamed ? ioctl_rename_count : declined_rename_count).add();
  fuse_reply_ioctl(request, result, nullptr, 0);
  co_return {};
}

Task<Result<RenameIoctlResult>> RenameChannel::try_rename(pid_t thread_id, Credentials caller,
                                                          EntryName source, EntryName target,
                                                          RenameMode mode) {
  if (!has_single_uncovered_mount(thread_id, *mount_device_) ||
      (caller.uid == 0 && !find_root_capability(caller, CAP_FOWNER).value_or(false))) {
    co_return kNeedsSystemCall;
  }
  const InodeId source_directory = nodes_.get_node(source.parent).inode;
  const InodeId target_directory = nodes_.get_node(target.parent).inode;
  const Result<Attributes> file =
      co_await file_system_.lookup(caller, source_directory, source.name);
  if (!file) {
    // The system call checks both directories before it looks for the source.
    CO_TRY(co_await file_system_.check_access(caller, target_directory, X_OK));
    co_return tl::unexpected(file.error());
  }
  file_system_.drop_references(file->id, 1);
  if (!S_ISREG(file->mode) && !S_ISLNK(file->mode)) {
    co_return kNeedsSystemCall;
  }
  CO_TRY(co_await file_system_.rename(caller, source_directory, source.name, target_directory,
                                      target.name, mode));
  co_return kRenamed;
}

}  // namespace tandemfs
