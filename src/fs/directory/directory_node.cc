#include "fs/directory/directory_node.h"

#include <algorithm>

#include "fs/directory/context.h"

namespace tandemfs {
namespace {

constexpr size_t kItemsOffset = sizeof(PageHeader) + sizeof(DirectoryFields);

}  // namespace

std::optional<DirectoryView> DirectoryView::decode(ByteSpan image, ResourceId resource) {
  if (image.size() < kItemsOffset || image.size() > kBlockBytes ||
      get_page_header(image).type != DirectoryPage::kType) {
    return std::nullopt;
  }
  return DirectoryView{
      *ByteReader(image.subspan(sizeof(PageHeader))).read_struct<DirectoryFields>(), resource,
      image.subspan(kItemsOffset)};
}

Result<EntryPosition> DirectoryView::find_position(HashedName name) const {
  const auto position = locate_entry(items, name);
  if (!position) {
    return report_corrupt_page(get_address());
  }
  return *position;
}

Bytes DirectoryView::encode(Transaction& transaction, size_t added_bytes) const {
  Bytes image = transaction.take_image_buffer();
  image.reserve(kItemsOffset + items.size() + added_bytes);
  append_struct(image, PageHeader{.type = DirectoryPage::kType});
  append_struct<DirectoryFields>(image, *this);
  append_bytes(image, items);
  return image;
}

void DirectoryView::store_page(Transaction& transaction) const {
  transaction.write_image(resource, get_address(), encode(transaction));
}

void DirectoryNode::store_page(Transaction& transaction) const {
  transaction.write_image(resource, get_address(), encode());
  if (role == DirectoryRole::kIndex) {
    transaction.get_session<DirectoryContext>().hints.erase_index(get_address());
  }
}

Result<std::vector<DirectoryEntry>> DirectoryNode::get_entries() const {
  auto entries = decode_entries(*this);
  if (!entries) {
    return report_corrupt_page(get_address());
  }
  return std::move(*entries);
}

Result<std::vector<DirectoryChild>> DirectoryNode::get_children() const {
  auto children = decode_children(*this);
  if (!children) {
    return report_corrupt_page(get_address());
  }
  return std::move(*children);
}

size_t find_child_index(std::span<const DirectoryChild> children, uint64_t hash) {
  const auto successors = children.subspan(1);
  return std::ranges::upper_bound(successors, hash, {}, &DirectoryChild::first_hash) -
         successors.begin();
}

void set_bucket_changes(DirectoryFields& bucket, const ChangeSummary& changes) {
  bucket.change_time_ns = changes.period_id;
  bucket.modification_time_ns = changes.latest_time_ns;
  bucket.change_count = changes.change_count;
}

}  // namespace tandemfs
