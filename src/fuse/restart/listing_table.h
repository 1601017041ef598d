#pragma once

// A copy of the current pass of each open directory, from which the node's next process continues
// it. A new scan could show both names of a rename, or neither.

#include "fs/node/file_system.h"
#include "fuse/restart/listing_file.h"

namespace tandemfs {

class ListingTable {
 public:
  ListingTable(SharedMemory& memory, const OverflowDescriptors& listing_files);
  // Shares its capacity with `sibling`.
  explicit ListingTable(const ListingTable* sibling)
      : chunks_(sibling->chunks_.create_sibling()), file_(&sibling->file_) {}

  // Each node process calls this first.
  void recover_state();

  // Returns a listing that copies each pass of `listing`. If `is_inherited`, it first continues the
  // pass of an earlier process, and fails with EIO if neither memory nor file had space for that.
  std::unique_ptr<DirectoryListing> wrap_listing(uint64_t handle,
                                                 std::unique_ptr<DirectoryListing> listing,
                                                 bool is_inherited);
  void erase_pass(uint64_t handle);

 private:
  class RecordedListing;

  // The one with index 0 holds no entry; see pass_records.h.
  struct Chunk {
    uint64_t handle = 0;
    uint64_t index = 0;
    uint64_t last_cookie = 0;
    size_t byte_count = 0;
    std::array<uint8_t, kKibibyte> bytes{};

    std::pair<uint64_t, uint64_t> get_key() const { return {handle, index}; }
  };

  SharedTable<Chunk> chunks_;
  ListingFile file_;
};

}  // namespace tandemfs
