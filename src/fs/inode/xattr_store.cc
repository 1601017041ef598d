#include "fs/inode/xattr_store.h"

#include "fs/allocation/features.h"
#include "fs/inode/page_content.h"

namespace tandemfs {
namespace {

struct XattrChain {
  std::vector<uint64_t> addresses;
  Bytes content;
};

Result<XattrChain> read_chain(Transaction& transaction, const Inode& inode) {
  XattrChain chain;
  for (uint64_t address = inode.xattr_address; address != 0;) {
    const auto page = TRY(transaction.read_page<XattrPage>(inode.get_resource(), address));
    if (page.inode_address != inode.get_address() || chain.addresses.size() == kMaxXattrPageCount) {
      return report_corrupt_page(address);
    }
    chain.addresses.push_back(std::exchange(address, page.next_address));
    append_bytes(chain.content, page.items);
  }
  return chain;
}

Acl find_acl(const Xattrs& xattrs, std::string_view name) {
  const auto found = xattrs.find(name);
  return found == xattrs.end() ? Acl() : decode_acl(found->second).value_or(Acl());
}

}  // namespace

Result<Xattrs> load_xattrs(Transaction& transaction, const Inode& inode) {
  const XattrChain chain = TRY(read_chain(transaction, inode));
  auto xattrs = decode_xattrs(chain.content);
  if (!xattrs) {
    return report_corrupt_page(inode.xattr_address);
  }
  return std::move(*xattrs);
}

void extract_acls(Inode& inode, const Xattrs& xattrs) {
  inode.access_acl = find_acl(xattrs, kAccessAclName);
  inode.default_acl = find_acl(xattrs, kDefaultAclName);
}

Status store_xattrs(Transaction& transaction, Inode& inode, const Xattrs& xattrs) {
  const Bytes content = encode_xattrs(xattrs);
  if (content.size() > kMaxXattrBytes) {
    return make_error(ENOSPC);
  }
  if (!content.empty()) {
    require_feature(transaction, kFeatureXattrs);
  }
  XattrChain chain = TRY(read_chain(transaction, inode));
  std::vector<uint64_t>& addresses = chain.addresses;
  const size_t page_count = divide_rounding_up(content.size(), XattrPage::kCapacity);
  for (; addresses.size() > page_count; addresses.pop_back()) {
    transaction.free_page(inode.get_resource(), addresses.back(), ChunkKind::kPages);
    --inode.block_count;
  }
  while (addresses.size() < page_count) {
    const uint64_t address = TRY(transaction.allocate_unit(ChunkKind::kPages));
    addresses.push_back(address);
    ++inode.block_count;
  }
  addresses.push_back(0);
  for (size_t index = 0; index < page_count; ++index) {
    const ByteSpan rest = ByteSpan(content).subspan(index * XattrPage::kCapacity);
    const ByteSpan part = rest.first(std::min(rest.size(), XattrPage::kCapacity));
    const XattrPage page{{inode.get_address(), addresses[index + 1]}, {part.begin(), part.end()}};
    Bytes image = page.encode();
    TRY(reject_page_content(transaction, inode, addresses[index], pad_image(image)));
    transaction.write_image(inode.get_resource(), addresses[index], std::move(image));
  }
  inode.xattr_address = addresses.front();
  inode.set_flag(kInodeFlagHasAcl, has_acl(xattrs));
  extract_acls(inode, xattrs);
  return {};
}

}  // namespace tandemfs
