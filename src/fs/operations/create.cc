#include "fs/operations/create.h"

#include <fcntl.h>
#include <unistd.h>

#include <climits>

#include "fs/data/file_data.h"
#include "fs/data/write_buffers.h"
#include "fs/directory/directory_times.h"
#include "fs/directory/directory_writer.h"
#include "fs/inode/permissions.h"
#include "fs/operations/context.h"
#include "fs/operations/name_resolution.h"
#include "fs/operations/set_attributes.h"
#include "fs/operations/xattr_operations.h"

namespace tandemfs {
namespace {

Status validate_new_inode(const Credentials& caller, const NewInode& request) {
  switch (request.mode & S_IFMT) {
    case S_IFLNK:
      if (request.symlink_target.empty()) {
        return make_error(ENOENT);
      }
      return request.symlink_target.size() < PATH_MAX ? Status() : make_error(ENAMETOOLONG);
    case S_IFCHR:
      // Device 0:0 is the whiteout of overlayfs, which Linux lets every user create.
      return caller.uid == 0 || request.device_number == 0 ? Status() : make_error(EPERM);
    case S_IFBLK:
      return caller.uid == 0 ? Status() : make_error(EPERM);
    case S_IFREG:
    case S_IFDIR:
    case S_IFIFO:
    case S_IFSOCK:
      return {};
    default:
      return make_error(EINVAL);
  }
}

InodeFields make_inode_fields(const Credentials& caller, const Inode& parent,
                              const NewInode& request) {
  const int64_t now_ns = get_wall_time_ns();
  InodeFields fields{.generation = static_cast<uint32_t>(generate_random()),
                     .mode = request.mode & (S_IFMT | 07777),
                     .uid = caller.uid,
                     .gid = caller.gid,
                     .link_count = 1,
                     .flags = S_ISDIR(request.mode) ? kInodeFlagHostGroups : uint16_t{0},
                     .device_number = request.device_number,
                     .access_time_ns = now_ns,
                     .modification_time_ns = now_ns,
                     .change_time_ns = now_ns,
                     .birth_time_ns = now_ns};
  if ((parent.mode & S_ISGID) != 0) {
    fields.gid = parent.gid;
    if (S_ISDIR(fields.mode)) {
      fields.mode |= S_ISGID;
    } else if ((fields.mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP) && caller.uid != 0 &&
               !is_group_member(caller, fields.gid)) {
      fields.mode &= ~S_ISGID;
    }
  }
  return fields;
}

Status create_root_page(Transaction& transaction, Inode& inode) {
  DirectoryNode root;
  root.resource = make_resource(ResourceClass::kRoot, inode.directory_root_address);
  root.inode_address = inode.get_address();
  root.inode_generation = inode.generation;
  root.modification_time_ns = root.change_time_ns = inode.birth_time_ns;
  TRY(transaction.acquire_lock(root.resource, LockMode::kExclusive));
  root.store_page(transaction);
  return {};
}

// A write to a set-ID file depends on the capabilities of its caller at that moment.
void start_write_buffering(Transaction& transaction, const Credentials& caller, Inode& inode) {
  const LocalNode& node = transaction.get_session<OperationContext>().node;
  if (node.options.buffers_writes && caller.permits_write_buffer &&
      (inode.mode & (S_IFMT | S_ISUID | S_ISGID)) == S_IFREG) {
    inode.set_flag(kInodeFlagBuffered, true);
    transaction.run_after_commit(
        [buffers = node.write_buffers, id = inode.id] { buffers->add_file(id); });
  }
}

// Requires that `name` is absent and locked.
Result<Inode> insert_new_inode(const Credentials& caller, const Directory& directory,
                               HashedName name, const NewInode& request) {
  Inode inode = TRY(allocate_inode(caller, directory, request));
  start_write_buffering(directory.get_transaction(), caller, inode);
  inode.store_page(directory.get_transaction());
  TRY(set_directory_entry(directory, name, EntryTarget::from_inode(inode),
                          EntryChangeKind::kCreation));
  TRY(record_directory_change(directory, inode.id.is_directory ? 1 : 0));
  return inode;
}

Result<Attributes> open_existing_file(Transaction& transaction, const Credentials& caller,
                                      const Inode& directory, EntryTarget target, int open_flags) {
  if (target.type != S_IFREG >> 12) {
    return make_error(target.is_directory() ? EISDIR : EEXIST);
  }
  const bool is_truncating = (open_flags & O_TRUNC) != 0;
  const Inode inode = TRY(load_entry_target(
      transaction, target, is_truncating ? LockMode::kExclusive : LockMode::kShared));
  TRY(check_sticky_open_permission(caller, directory, inode));
  const int access_mode = open_flags & O_ACCMODE;
  TRY(check_permission(
      caller, inode, (access_mode != O_WRONLY ? R_OK : 0) | (access_mode != O_RDONLY ? W_OK : 0)));
  TRY(require_complete_data(inode));
  transaction.add_reference(inode.id);
  if (is_truncating) {
    return set_inode_attributes(transaction, caller, inode.id, {.size = 0});
  }
  return inode.get_attributes();
}

}  // namespace

Result<Inode> allocate_inode(const Credentials& caller, const Directory& directory,
                             const NewInode& request) {
  Transaction& transaction = directory.get_transaction();
  InodeFields fields = make_inode_fields(caller, directory.inode, request);
  Xattrs xattrs = inherit_acls(caller, directory.inode, fields.mode);
  const uint64_t address = TRY(transaction.allocate_unit(ChunkKind::kInodes));
  Inode inode{{fields}, {address / kSectorBytes, fields.generation, S_ISDIR(fields.mode)}};
  inode.creation_admission_hash =
      transaction.get_session().node.membership->get_view_tracker().get_admission_hash();
  if (inode.id.is_directory) {
    inode.parent_address = directory.inode.get_address();
    inode.directory_root_address = TRY(transaction.allocate_unit(ChunkKind::kPages));
    transaction.get_session().locks->prefetch(
        make_resource(ResourceClass::kRoot, inode.directory_root_address), LockMode::kExclusive);
  }
  TRY(transaction.acquire_lock(inode.get_resource(), LockMode::kExclusive));
  if (inode.id.is_directory) {
    TRY(create_root_page(transaction, inode));
  } else if (S_ISLNK(inode.mode)) {
    TRY(write_file_data(transaction, inode, 0, as_byte_span(request.symlink_target)));
  }
  if (!xattrs.empty()) {
    TRY(store_xattrs(transaction, inode, xattrs));
  }
  return inode;
}

Result<Attributes> create_inode(Transaction& transaction, const Credentials& caller,
                                InodeId directory_id, std::string_view name,
                                const NewInode& request, std::optional<int> open_flags) {
  const Directory directory = TRY(open_parent(transaction, caller, directory_id, name));
  const HashedName hashed_name = directory.make_hashed_name(name);
  directory.depend_on_name_only(hashed_name);
  // A wait for an inode would waste this node's turn in the queues for the exclusive locks.
  const bool has_inode = transaction.can_claim_unit(ChunkKind::kInodes);
  if (has_inode) {
    TRY(prepare_directory_change(directory));
  }
  const auto existing =
      TRY(directory.find_entry(hashed_name, has_inode ? LockMode::kExclusive : LockMode::kShared));
  if (existing && open_flags) {
    return open_existing_file(transaction, caller, directory.inode, *existing, *open_flags);
  }
  if (existing) {
    return make_error(EEXIST);
  }
  TRY(check_permission(caller, directory.inode, W_OK | X_OK));
  TRY(validate_new_inode(caller, request));
  if (!has_inode) {
    TRY(transaction.claim_units(ChunkKind::kInodes, 1));
    return make_error(kRestart);
  }
  const Inode inode = TRY(insert_new_inode(caller, directory, hashed_name, request));
  transaction.add_reference(inode.id);
  if (inode.id.is_directory) {
    return get_directory_attributes(Directory(transaction, inode));
  }
  transaction.get_session<OperationContext>().rename_predictor.record_creation(directory.inode.id,
                                                                               hashed_name);
  return inode.get_attributes();
}

}  // namespace tandemfs
