#include "fs/inode/inode_loader.h"

#include "fs/inode/xattr_store.h"

namespace tandemfs {
namespace {

// Returns nullopt unless `image` is an inode of the class that `id` names.
std::optional<Inode> decode_inode(const SharedBytes& image, InodeId id) {
  auto page = image ? InodePage::decode(*image) : std::nullopt;
  if (!page || S_ISDIR(page->mode) != id.is_directory) {
    return std::nullopt;
  }
  id.generation = page->generation;
  return Inode{std::move(*page), id};
}

Task<Result<SharedBytes>> read_inode_image(Transaction& transaction, InodeId id, LockMode mode) {
  const ResourceId resource = get_inode_resource(id);
  CO_TRY(co_await transaction.lock(resource, mode));
  co_return co_await transaction.read_image(resource, get_inode_address(id), kSectorBytes);
}

Task<Status> load_acls(Transaction& transaction, Inode& inode) {
  const Xattrs xattrs = CO_TRY(co_await load_xattrs(transaction, inode));
  extract_acls(inode, xattrs);
  co_return {};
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

Task<Result<Inode>> load_inode(Transaction& transaction, InodeId id, LockMode mode) {
  NodeContext& node = transaction.get_session().node;
  const SharedBytes image = CO_TRY(co_await read_inode_image(transaction, id, mode));
  auto inode = decode_inode(image, id);
  if (inode && inode->id == id) {
    if (!is_valid_inode(node.superblock, *inode)) {
      co_return report_corrupt_page(get_inode_address(id));
    }
    // A node that rejoins may still have it open.
    if (inode->link_count == 0 && inode->change_time_ns == kFreeingChangeTimeNs) {
      co_return report_freed_inode(node, id);
    }
    if ((inode->flags & kInodeFlagHasAcl) != 0) {
      CO_TRY(co_await load_acls(transaction, *inode));
    }
    co_return std::move(*inode);
  }
  // A freed inode's chunk may since hold anything. That needs a lost or missing reference.
  const bool is_protected =
      !node.has_rejoined && node.references.find_referenced_inode(get_inode_resource(id));
  if (!image && is_protected) {
    co_return report_corrupt_page(get_inode_address(id));
  }
  co_return report_freed_inode(node, id);
}

Task<Result<Inode>> load_linked_inode(Transaction& transaction, uint64_t address, bool is_directory,
                                      LockMode mode) {
  const InodeId id{.number = address / kSectorBytes, .is_directory = is_directory};
  const SharedBytes image = CO_TRY(co_await read_inode_image(transaction, id, mode));
  auto inode = decode_inode(image, id);
  if (!inode || inode->link_count == 0 ||
      !is_valid_inode(transaction.get_session().superblock, *inode)) {
    co_return report_corrupt_page(address);
  }
  if ((inode->flags & kInodeFlagHasAcl) != 0) {
    CO_TRY(co_await load_acls(transaction, *inode));
  }
  co_return std::move(*inode);
}

}  // namespace tandemfs
