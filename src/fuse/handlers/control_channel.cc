#include "fuse/handlers/control_channel.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/fuse.h>

#include <cstdio>
#include <cstring>

#include "base/counter.h"
#include "fuse/handlers/batch_handler.h"
#include "fuse/handlers/inspection_handler.h"
#include "fuse/protocol/batch_ioctl_protocol.h"
#include "fuse/protocol/kernel_protocol.h"
#include "fuse/protocol/watch_ioctl_protocol.h"

namespace tandemfs {
namespace {

// A control file never changes, and says nothing about the volume.
constexpr uint64_t kControlTimeoutSeconds = 86400;

Counter ioctl_rename_count("fuse.ioctl_renames");
Counter declined_rename_count("fuse.declined_ioctl_renames");

bool is_control_directory(NodeId node) {
  return (node & kControlNodeBit) != 0 && (node & ControlChannel::kControlDirectoryBit) != 0;
}

fuse_attr make_control_attributes(const fuse_in_header& request, NodeId node) {
  return {.ino = node & ~kControlNodeBit,
          .mode = is_control_directory(node) ? S_IFDIR | 0111U : S_IFREG | 0222U,
          .nlink = 1,
          .uid = request.uid,
          .gid = request.gid};
}

void reply_with_control_entry(Request& request, NodeId node) {
  request.try_reply(get_struct_bytes(
      fuse_entry_out{.nodeid = node,
                     .entry_valid = kControlTimeoutSeconds,
                     .attr_valid = kControlTimeoutSeconds,
                     .attr = make_control_attributes(request.get_header(), node)}));
}

// Returns a node of `request` that has kControlNodeBit, or 0.
NodeId find_control_node(const Request& request) {
  NodeId node = request.get_node_id();
  if (const uint32_t opcode = request.get_opcode(); (node & kControlNodeBit) == 0) {
    if (opcode == FUSE_LINK) {
      node = request.get_argument<fuse_link_in>().oldnodeid;
    } else if (opcode == FUSE_RENAME || opcode == FUSE_RENAME2) {
      node = request.get_argument<fuse_rename_in>().newdir;  // fuse_rename2_in starts with it too.
    }
  }
  return (node & kControlNodeBit) != 0 ? node : 0;
}

std::string_view get_name(const char (&name)[NAME_MAX + 1]) {
  return {name, strnlen(name, sizeof(name))};
}

}  // namespace

bool ControlChannel::answer_control_request(Request& request) {
  const fuse_in_header& header = request.get_header();
  if (header.opcode == FUSE_RELEASEDIR) {
    watches_.end_watch(request.get_argument<fuse_release_in>().fh);
  } else if (header.opcode == FUSE_LOOKUP) {
    if ((header.nodeid & kControlNodeBit) == 0) {
      const bool is_control = is_enabled_ && request.get_name() == kControlDirectoryName;
      if (is_control) {
        reply_with_control_entry(request, header.nodeid | kControlNodeBit | kControlDirectoryBit);
      }
      return is_control;
    }
    if (is_control_directory(header.nodeid) && request.get_name() == kControlFileName) {
      reply_with_control_entry(request, header.nodeid & ~kControlDirectoryBit);
      return true;
    }
  }
  const NodeId node = find_control_node(request);
  if (node == 0 || header.opcode == FUSE_IOCTL) {
    return false;
  }
  if (header.opcode == FUSE_GETATTR) {
    request.try_reply(get_struct_bytes(fuse_attr_out{
        .attr_valid = kControlTimeoutSeconds, .attr = make_control_attributes(header, node)}));
  } else if (header.opcode == FUSE_OPEN &&
             (request.get_argument<fuse_open_in>().flags & O_ACCMODE) == O_WRONLY) {
    const fuse_open_out file{.fh = next_handle_++,
                             .open_flags = FOPEN_DIRECT_IO | FOPEN_KEEP_CACHE | FOPEN_NOFLUSH};
    if (request.try_reply(get_struct_bytes(file))) {
      handles_[file.fh] =
          open_controls_.insert({request.get_thread_id(), header.uid, node & ~kControlNodeBit});
    }
  } else if (header.opcode == FUSE_RELEASE) {
    const uint64_t handle = request.get_argument<fuse_release_in>().fh;
    // The node's previous process may have opened it.
    if (const auto control = handles_.find(handle); control != handles_.end()) {
      open_controls_.erase(control->second);
      handles_.erase(control);
    }
    request.try_reply({});
  } else if (header.opcode == FUSE_FLUSH) {
    request.try_reply({});
  } else {
    // The permission check reads the ACL.
    request.reply_with_error(header.opcode == FUSE_GETXATTR ? ENODATA : EPERM);
  }
  return true;
}

HandlerResult ControlChannel::serve_ioctl(Request& request) {
  const NodeId control = request.get_node_id();
  const uint32_t command = request.get_argument<fuse_ioctl_in>().cmd;
  // A control file can outlive a restart that has disabled the ioctls.
  if (is_enabled_ && (control & kControlNodeBit) != 0) {
    if (command == kRenameIoctlCommand) {
      return serve_rename(request);
    }
    const KernelNode* const directory = context_.nodes.find_node(control & ~kControlNodeBit);
    if (directory != nullptr && command == make_batch_ioctl_command(_IOC_SIZE(command))) {
      return serve_batch(context_, size_limits_, request, directory->inode);
    }
  }
  if (is_enabled_ && command == kWatchIoctlCommand &&
      (request.get_argument<fuse_ioctl_in>().flags & FUSE_IOCTL_DIR) != 0) {
    return watches_.read_events(request);
  }
  if (is_inspection_command(command)) {
    return serve_inspection(context_, request);
  }
  return Status(make_error(ENOTTY));
}

Task<Status> ControlChannel::serve_rename(Request& request) {
  const NodeId control = request.get_node_id();
  const auto arguments =
      *ByteReader(request.get_payload<fuse_ioctl_in>()).read_struct<RenameIoctl>();
  const EntryName source{control & ~kControlNodeBit, get_name(arguments.source_name)};
  const EntryName target{arguments.target_control_number, get_name(arguments.target_name)};
  for (const NodeId directory : {source.parent, target.parent}) {
    // RELEASE is asynchronous, so the kernel may already have forgotten a closed file's directory.
    if (!open_controls_.contains({request.get_thread_id(), request.get_header().uid, directory}) ||
        context_.nodes.find_node(directory) == nullptr) {
      co_return make_error(EBADF);
    }
  }
  if ((arguments.flags & ~uint64_t{RENAME_NOREPLACE}) != 0) {
    co_return make_error(EINVAL);
  }
  const RenameMode mode = arguments.flags != 0 ? RenameMode::kNoReplace : RenameMode::kReplace;
  ControlCaller caller(context_, request);
  const RenameIoctlResult result = CO_TRY(co_await try_rename(caller, source, target, mode));
  (result == kRenamed ? ioctl_rename_count : declined_rename_count).add();
  co_return request.reply_with_struct(fuse_ioctl_out{.result = result});
}

Task<Result<RenameIoctlResult>> ControlChannel::try_rename(ControlCaller& control_caller,
                                                           EntryName source, EntryName target,
                                                           RenameMode mode) {
  // Two directories can be on two mounts, between which a rename fails with EXDEV.
  if ((source.parent != target.parent && control_caller.may_see_other_mounts()) ||
      !control_caller.has_assumed_capabilities({CAP_FOWNER})) {
    co_return kNeedsSystemCall;
  }
  const Credentials& caller = control_caller.get_credentials();
  const InodeId source_directory = context_.get_inode(source.parent);
  const InodeId target_directory = context_.get_inode(target.parent);
  const Result<Attributes> file =
      co_await context_.file_system.lookup(caller, source_directory, source.name);
  if (!file) {
    // The system call checks both directories before it looks for the source.
    CO_TRY(co_await context_.file_system.check_access(caller, target_directory, X_OK));
    co_return tl::unexpected(file.error());
  }
  context_.file_system.drop_references(file->id, 1);
  if (!S_ISREG(file->mode) && !S_ISLNK(file->mode)) {
    co_return kNeedsSystemCall;
  }
  const Result<RenameResult> result = co_await context_.file_system.rename(
      caller, source_directory, source.name, target_directory, target.name, mode);
  if (!result && result.error().code == EBUSY) {  // A name may be a mount point.
    co_return kNeedsSystemCall;
  }
  CO_TRY(result);
  co_return kRenamed;
}

}  // namespace tandemfs
