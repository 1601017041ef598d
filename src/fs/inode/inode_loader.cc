#include "fs/inode/inode_loader.h"

#include "fs/inode/xattr_store.h"

namespace tandemfs {
namespace {

// Returns nullopt unless `image` is an inode of the class that `id` names.
std::optional<Inode> decode_inode(ByteSpan image, InodeId id) {
  auto page = InodePage::decode(image);
  if (!page || S_ISDIR(page->mode) != id.is_directory) {
    return std::nullopt;
  }
  id.generation = page->generation;
  return Inode{std::move(*page), id};
}

Result<ByteSpan> read_inode_image(Transaction& transaction, InodeId id, LockMode mode) {
  const ResourceId resource = get_inode_resource(id);
  TRY(transaction.acquire_lock(resource, mode));
  return transaction.read_image(resource, get_inode_address(id), kSectorBytes);
}

Status load_acls(Transaction& transaction, Inode& inode) {
  const Xattrs xattrs = TRY(load_xattrs(transaction, inode));
  extract_acls(inode, xattrs);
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

}  // namespace

Result<Inode> load_inode(Transaction& transaction, InodeId id, LockMode mode) {
  NodeContext& node = transaction.get_session().node;
  const ByteSpan image = TRY(read_inode_image(transaction, id, mode));
  auto inode = decode_inode(image, id);
  if (inode && inode->id == id) {
    if (!is_valid_inode(node.superblock, *inode)) {
      return report_corrupt_page(get_inode_address(id));
    }
    // A node that rejoins may still have it open.
    if (inode->link_count == 0 && inode->change_time_ns == kFreeingChangeTimeNs) {
      return report_freed_inode(node, id);
    }
    if ((inode->flags & kInodeFlagHasAcl) != 0) {
      TRY(load_acls(transaction, *inode));
    }
    return std::move(*inode);
  }
  // A freed inode's chunk may since hold anything. That needs a lost or missing reference.
  const bool is_protected =
      !node.has_rejoined && node.references.find_referenced_inode(get_inode_resource(id));
  if (image.empty() && is_protected) {
    return report_corrupt_page(get_inode_address(id));
  }
  return report_freed_inode(node, id);
}

Result<Inode> load_linked_inode(Transaction& transaction, uint64_t address, bool is_directory,
                                LockMode mode) {
  const InodeId id{.number = address / kSectorBytes, .is_directory = is_directory};
  const ByteSpan image = TRY(read_inode_image(transaction, id, mode));
  auto inode = decode_inode(image, id);
  if (!inode || inode->link_count == 0 ||
      !is_valid_inode(transaction.get_session().superblock, *inode)) {
    return report_corrupt_page(address);
  }
  if ((inode->flags & kInodeFlagHasAcl) != 0) {
    TRY(load_acls(transaction, *inode));
  }
  return std::move(*inode);
}

}  // namespace tandemfs
