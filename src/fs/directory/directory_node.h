#pragma once

// The two forms of a directory page that a transaction has locked and read.

#include "format/directory_page.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {

// A copy of the fields, and a view of the items that is valid as long as Transaction::read_image's.
// Operations on a name use only these.
struct DirectoryView : DirectoryFields {
  ResourceId resource = 0;
  ByteSpan items;

  // Returns nullopt unless `image` is a directory page.
  static std::optional<DirectoryView> decode(ByteSpan image, ResourceId resource);

  uint64_t get_address() const { return get_resource_address(resource); }
  // Their order is not verified, so check the range of the child that you follow.
  std::span<const DirectoryChild> get_children() const {
    return {reinterpret_cast<const DirectoryChild*>(items.data()),
            items.size() / sizeof(DirectoryChild)};
  }
  Result<EntryPosition> find_position(HashedName name) const;
  // Returns an unsealed image, with capacity for `added_bytes` more.
  Bytes encode(Transaction& transaction, size_t added_bytes = 0) const;
  // Stores the changed fields. That invalidates `items`.
  void store_page(Transaction& transaction) const;
};

// A whole copy, for listings and for the splits and merges that rewrite it.
struct DirectoryNode : DirectoryPage {
  DirectoryNode() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a copy can stand wherever its view can.
  DirectoryNode(const DirectoryView& view)
      : DirectoryPage{view, {view.items.begin(), view.items.end()}}, resource(view.resource) {}

  uint64_t get_address() const { return get_resource_address(resource); }
  void store_page(Transaction& transaction) const;
  Result<std::vector<DirectoryEntry>> get_entries() const;
  Result<std::vector<DirectoryChild>> get_children() const;

  ResourceId resource = 0;
};

inline ResourceId get_child_resource(const DirectoryChild& child) {
  return make_resource(child.is_index ? ResourceClass::kIndex : ResourceClass::kBucket,
                       child.address);
}

// Requires that `children` is not empty.
size_t find_child_index(std::span<const DirectoryChild> children, uint64_t hash);

// The changes of a bucket in the last shared period in which it had any.
inline ChangeSummary get_bucket_changes(const DirectoryFields& bucket) {
  return {bucket.change_time_ns, bucket.modification_time_ns, bucket.change_count};
}
void set_bucket_changes(DirectoryFields& bucket, const ChangeSummary& changes);

}  // namespace tandemfs
