#include "fs/inode/inode_loader.h"

#include "fs/inode/xattr_store.h"

namespace tandemfs {
namespace {

// Returns false unless `image` is an inode of the class that `id` names.
bool decode_inode(ByteSpan image, InodeId id, Inode& inode) {
  if (!inode.decode_from(image) || S_ISDIR(inode.mode) != id.is_directory) {
    return false;
  }
  inode.id = {id.number, inode.generation, id.is_directory};
  return true;
}

Result<ByteSpan> read_inode_image(Transaction& transaction, InodeId id, LockMode mode) {
  return transaction.read_locked_image(get_inode_resource(id), mode, kSectorBytes);
}

constexpr uint16_t kFlagsWithLoadingStep =
    kInodeFlagHasAcl | kInodeFlagBuffered | kInodeFlagDataLost;

// For an inode with one of kFlagsWithLoadingStep.
[[gnu::noinline]] Status finish_loading(Transaction& transaction, Inode& inode, InodeUse use) {
  if (transaction.has_caller && use != InodeUse::kUnchecked &&
      (inode.flags & kInodeFlagBuffered) != 0) {
    return transaction.restart_after([&node = transaction.get_session().node, id = inode.id] {
      return node.end_write_buffering(id);
    });
  }
  if (transaction.has_caller && use == InodeUse::kContent) {
    TRY(require_complete_data(inode));
  }
  if ((inode.flags & kInodeFlagHasAcl) != 0) {
    const Xattrs xattrs = TRY(load_xattrs(transaction, inode));
    extract_acls(inode, xattrs);
  }
  return {};
}

// A reference that outlived its inode during an absence would keep each later inode at its address,
// because all generations have one lock.
tl::unexpected<Error> report_freed_inode(NodeContext& node, InodeId id) {
  if (node.has_rejoined) {
    node.references.drop_references(id, UINT64_MAX);
  }
  return make_error(ESTALE);
}

Status read_inode(Transaction& transaction, InodeId id, LockMode mode, Inode& inode) {
  NodeContext& node = transaction.get_session().node;
  const ByteSpan image = TRY(read_inode_image(transaction, id, mode));
  if (decode_inode(image, id, inode) && inode.id == id) {
    if (!is_valid_inode(node.superblock, inode)) {
      return report_corrupt_page(get_inode_address(id));
    }
    // A node that rejoins may still have it open.
    if (inode.link_count == 0 && inode.change_time_ns == kFreeingChangeTimeNs) {
      return report_freed_inode(node, id);
    }
    return (inode.flags & kFlagsWithLoadingStep) != 0
               ? finish_loading(transaction, inode, transaction.inode_use)
               : Status();
  }
  // A freed inode's chunk may since hold anything. That needs a lost or missing reference.
  const bool is_protected =
      !node.has_rejoined && node.references.find_referenced_inode(get_inode_resource(id));
  if (image.empty() && is_protected) {
    return report_corrupt_page(get_inode_address(id));
  }
  return report_freed_inode(node, id);
}

Status read_linked_inode(Transaction& transaction, InodeId id, LockMode mode, Inode& inode) {
  const ByteSpan image = TRY(read_inode_image(transaction, id, mode));
  if (!decode_inode(image, id, inode) || inode.link_count == 0 ||
      !is_valid_inode(transaction.get_session().superblock, inode)) {
    return report_corrupt_page(get_inode_address(id));
  }
  // A file with lost data can still be looked up, replaced and removed.
  return (inode.flags & kFlagsWithLoadingStep) != 0
             ? finish_loading(transaction, inode, InodeUse::kMetadata)
             : Status();
}

// Decodes into the caller's result, because an Inode is expensive to move.
template <auto kRead>
[[gnu::flatten]] Result<Inode> load_in_place(Transaction& transaction, InodeId id, LockMode mode) {
  Result<Inode> inode(tl::in_place);
  if (Status status = kRead(transaction, id, mode, *inode); !status) {
    inode = tl::unexpected(std::move(status.error()));
  }
  return inode;
}

}  // namespace

Result<Inode> load_inode(Transaction& transaction, InodeId id, LockMode mode) {
  return load_in_place<read_inode>(transaction, id, mode);
}

Status load_inode_into(Transaction& transaction, InodeId id, LockMode mode, Inode& inode) {
  return read_inode(transaction, id, mode, inode);
}

Result<Inode> load_linked_inode(Transaction& transaction, uint64_t address, bool is_directory,
                                LockMode mode) {
  return load_in_place<read_linked_inode>(
      transaction, {.number = address / kSectorBytes, .is_directory = is_directory}, mode);
}

}  // namespace tandemfs
