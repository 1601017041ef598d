#include "fs/operations/set_attributes.h"

#include <unistd.h>

#include "fs/coherence/data_change.h"
#include "fs/data/file_data.h"
#include "fs/directory/directory_times.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/get_attributes.h"
#include "fs/operations/xattr_operations.h"

namespace tandemfs {
namespace {

Status check_attribute_permissions(const Credentials& caller, const Inode& inode,
                                   const AttributeChanges& changes) {
  if (changes.size) {
    TRY(require_regular_file(inode));
    if (!changes.is_open_for_writing) {
      TRY(check_permission(caller, inode, W_OK));
    }
  }
  if (caller.uid == 0) {
    return {};
  }
  const auto is_explicit = [](const std::optional<int64_t>& time_ns) {
    return time_ns && *time_ns != AttributeChanges::kCurrentTime;
  };
  const bool has_time = changes.access_time_ns || changes.modification_time_ns;
  // With a size, the times are the ones that truncation sets anyway.
  const bool needs_ownership = changes.uid || changes.gid || is_explicit(changes.access_time_ns) ||
                               is_explicit(changes.modification_time_ns) ||
                               (!changes.size && changes.access_time_ns.has_value() !=
                                                     changes.modification_time_ns.has_value());
  if (caller.uid != inode.uid) {
    if (needs_ownership || changes.mode) {
      return make_error(EPERM);
    }
    return has_time && !changes.size ? check_permission(caller, inode, W_OK) : Status();
  }
  if (changes.uid.value_or(inode.uid) != inode.uid ||
      (changes.gid.value_or(inode.gid) != inode.gid && !is_group_member(caller, *changes.gid))) {
    return make_error(EPERM);
  }
  return {};
}

// Adds the mode change that `changes` implies.
Status add_implied_mode(const Credentials& caller, const Inode& inode, AttributeChanges& changes) {
  if (changes.mode) {
    changes.mode =
        restrict_setgid_bit(caller, {inode.uid, changes.gid.value_or(inode.gid)}, *changes.mode);
    return {};
  }
  const uint32_t chown_bits =
      changes.uid || changes.gid ? get_bits_cleared_by_chown(caller, inode) : 0;
  // The rules of chmod apply, which the kernel skips because of FUSE_HANDLE_KILLPRIV.
  if (chown_bits != 0 && caller.uid != inode.uid &&
      !find_root_capability(caller, CAP_FOWNER, InodeOwner{inode.uid, inode.gid}).value_or(true)) {
    return make_error(EPERM);
  }
  const uint32_t cleared_bits =
      chown_bits | (changes.size ? get_bits_cleared_by_write(caller, inode) : 0);
  if (cleared_bits != 0) {
    changes.mode = restrict_setgid_bit(caller, {inode.uid, changes.gid.value_or(inode.gid)},
                                       inode.mode & ~cleared_bits);
  }
  return {};
}

Status apply_attribute_changes(Transaction& transaction, Inode& inode,
                               const AttributeChanges& changes) {
  if (changes.size) {
    TRY(resize_file(transaction, inode, *changes.size));
  }
  if (!inode.id.is_directory && (changes.size || changes.uid || changes.gid)) {
    TRY(remove_capabilities(transaction, inode));
  }
  if (changes.uid.value_or(inode.uid) != inode.uid ||
      changes.gid.value_or(inode.gid) != inode.gid) {
    prepare_owner_change(transaction, inode.id);
  }
  const bool is_touch = changes.modification_time_ns == AttributeChanges::kCurrentTime;
  TRY(update_change_time(transaction, inode, /*may_reset=*/is_touch));
  const auto resolve_time = [&](int64_t time_ns) {
    return time_ns == AttributeChanges::kCurrentTime ? inode.change_time_ns : time_ns;
  };
  inode.mode = (inode.mode & S_IFMT) | (changes.mode.value_or(inode.mode) & 07777);
  inode.uid = changes.uid.value_or(inode.uid);
  inode.gid = changes.gid.value_or(inode.gid);
  if (changes.access_time_ns) {
    inode.access_time_ns = resolve_time(*changes.access_time_ns);
  }
  if (changes.modification_time_ns) {
    inode.modification_time_ns = resolve_time(*changes.modification_time_ns);
    if (inode.id.is_directory) {
      TRY(set_directory_modification_time(Directory(transaction, inode),
                                          inode.modification_time_ns));
    }
  }
  inode.store_page(transaction);
  return {};
}

}  // namespace

Result<Attributes> set_inode_attributes(Transaction& transaction, const Credentials& caller,
                                        InodeId id, AttributeChanges changes) {
  Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
  TRY(check_attribute_permissions(caller, inode, changes));
  TRY(add_implied_mode(caller, inode, changes));
  TRY(apply_attribute_changes(transaction, inode, changes));
  return collect_attributes(transaction, std::move(inode));
}

}  // namespace tandemfs
