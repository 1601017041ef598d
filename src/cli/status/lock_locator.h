#pragma once

// Finds the directory that a lock belongs to, by reading the volume without locks. The pages can
// lag behind the nodes, so the result is for operators only.

#include <map>

#include "block/block_device.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "lock/lock_types.h"

namespace tandemfs {

// Such as "bucket" or "file".
std::string_view get_lock_kind(ResourceId resource);

struct LockLocation {
  std::optional<uint64_t> inode_number;  // Of the directory or the file.
  std::optional<std::string> path;       // Of a directory, from the volume's root.
};

class LockLocator {
 public:
  LockLocator(BlockDevice& device, const Superblock& superblock)
      : device_(device), superblock_(superblock) {}

  // Sets the fields of `location` as it finds them, so the task may be cancelled. Fails with ENOENT
  // if a page has been freed or a name has moved.
  Task<Status> locate_lock(ResourceId resource, LockLocation& location);

 private:
  using NamesByInodeAddress = std::map<uint64_t, std::string>;

  template <typename PageT>
  Result<PageT> decode_page(ByteSpan page, uint64_t address) const;
  template <typename PageT>
  Task<Result<PageT>> read_page(uint64_t address);
  Task<Result<std::string>> find_path(uint64_t inode_address);
  Task<Result<NamesByInodeAddress>> list_subdirectories(uint64_t root_page_address);

  BlockDevice& device_;
  const Superblock& superblock_;
  std::map<uint64_t, NamesByInodeAddress> subdirectories_;  // By the parent's inode address.
};

}  // namespace tandemfs
