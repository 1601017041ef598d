#include "fsck/xattr_check.h"

#include "format/xattr_page.h"

namespace tandemfs {

Task<Result<uint64_t>> check_xattrs(CheckContext& context, SpaceMap& space, uint64_t inode_address,
                                    const InodePage& inode) {
  Bytes content;
  uint64_t page_count = 0;
  for (uint64_t address = inode.xattr_address; address != 0;) {
    ++page_count;
    // A page is claimed at most once, so a cycle ends here.
    if (!space.claim_run({address, 1, ChunkKind::kPages}, {"inode", inode_address})) {
      co_return page_count;
    }
    const Bytes block = CO_TRY(co_await context.device.read(address, kBlockBytes));
    const auto page = space.decode_unit<XattrPage>(block, address, "xattr page");
    if (!page) {
      co_return page_count;
    }
    if (page->inode_address != inode_address || page_count > kMaxXattrPageCount) {
      context.add_error(
          "xattr page {:#x} is page {} of inode {:#x}, expected at most page {} of "
          "inode {:#x}",
          address, page_count, page->inode_address, kMaxXattrPageCount, inode_address);
      co_return page_count;
    }
    append_bytes(content, page->items);
    address = page->next_address;
  }
  const auto xattrs = decode_xattrs(content);
  if (!xattrs) {
    context.add_error("inode {:#x} has malformed extended attributes", inode_address);
  } else if (has_acl(*xattrs) != ((inode.flags & kInodeFlagHasAcl) != 0)) {
    context.add_error("inode {:#x} has an ACL flag that contradicts its attributes", inode_address);
  } else if (page_count > 0 && (context.superblock.required_features & kFeatureXattrs) == 0) {
    context.add_error("inode {:#x} has extended attributes, but the superblock lacks that feature",
                      inode_address);
  }
  co_return page_count;
}

}  // namespace tandemfs
