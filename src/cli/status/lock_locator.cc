#include "cli/status/lock_locator.h"

#include <dirent.h>

#include <climits>

#include "fs/resource.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

ResourceClass get_class(ResourceId resource) {
  return static_cast<ResourceClass>(resource >> kResourceClassShift);
}

}  // namespace

std::string_view get_lock_kind(ResourceId resource) {
  static const std::map<ResourceClass, std::string_view> kinds = {
      {ResourceClass::kSlotAllocator, "ledger"},
      {ResourceClass::kSpace, "space"},
      {ResourceClass::kListing, "listing"},
      {ResourceClass::kDirectory, "directory"},
      {ResourceClass::kRoot, "root"},
      {ResourceClass::kIndex, "index"},
      {ResourceClass::kBucket, "bucket"},
      {ResourceClass::kFile, "file"},
      {ResourceClass::kRegion, "region"},
      {ResourceClass::kPageCache, "page_cache"},
      {ResourceClass::kMerge, "merge"},
      {ResourceClass::kMove, "move"}};
  const auto kind = kinds.find(get_class(resource));
  return kind == kinds.end() ? "other" : kind->second;
}

template <typename PageT>
Result<PageT> LockLocator::decode_page(ByteSpan page, uint64_t address) const {
  const auto image = extract_image(page, address, superblock_.volume_id);
  auto decoded = image ? PageT::decode(*image) : std::nullopt;
  if (!decoded) {
    return make_error(ENOENT);
  }
  return std::move(*decoded);
}

template <typename PageT>
Task<Result<PageT>> LockLocator::read_page(uint64_t address) {
  const Bytes page = CO_TRY(co_await device_.read(address, get_page_bytes(PageT::kType)));
  co_return decode_page<PageT>(page, address);
}

Task<Status> LockLocator::locate_lock(ResourceId resource, LockLocation& location) {
  using enum ResourceClass;
  const ResourceClass resource_class = get_class(resource);
  uint64_t address = get_resource_address(resource);
  if (resource_class == kRoot || resource_class == kIndex || resource_class == kBucket) {
    const DirectoryPage page = CO_TRY(co_await read_page<DirectoryPage>(address));
    address = page.inode_address;
  } else if (resource_class != kListing && resource_class != kDirectory &&
             resource_class != kFile) {
    co_return Status();
  }
  location.inode_number = address / kSectorBytes;
  if (resource_class != kFile) {  // A file does not record its directories.
    location.path = CO_TRY(co_await find_path(address));
  }
  co_return Status();
}

Task<Result<std::string>> LockLocator::find_path(uint64_t inode_address) {
  std::string path;
  // The limit also ends a cycle, which concurrent moves can make appear.
  while (inode_address != superblock_.root_inode_address && path.size() < PATH_MAX) {
    const InodePage inode = CO_TRY(co_await read_page<InodePage>(inode_address));
    if (!subdirectories_.contains(inode.parent_address)) {
      const InodePage parent = CO_TRY(co_await read_page<InodePage>(inode.parent_address));
      auto names = CO_TRY(co_await list_subdirectories(parent.directory_root_address));
      subdirectories_[inode.parent_address] = std::move(names);
    }
    const NamesByInodeAddress& names = subdirectories_[inode.parent_address];
    const auto name = names.find(inode_address);
    if (name == names.end()) {
      co_return make_error(ENOENT);
    }
    path.insert(0, "/" + name->second);
    inode_address = inode.parent_address;
  }
  if (inode_address != superblock_.root_inode_address) {
    co_return make_error(ENAMETOOLONG);
  }
  co_return path.empty() ? "/" : path;
}

Task<Result<LockLocator::NamesByInodeAddress>> LockLocator::list_subdirectories(
    uint64_t root_page_address) {
  NamesByInodeAddress names;
  std::vector<DiskRange> next_level = {{root_page_address, kBlockBytes}};
  for (size_t depth = 0; depth <= kMaxDirectoryDepth && !next_level.empty(); ++depth) {
    std::vector<DiskRange> level = std::exchange(next_level, {});
    std::ranges::sort(level, {}, &DiskRange::address);
    const auto visit = [&](size_t index, ByteSpan content) {
      const auto page = decode_page<DirectoryPage>(content, level[index].address);
      if (page && page->has_children != 0) {
        for (const auto& child : decode_children(*page).value_or(std::vector<DirectoryChild>())) {
          next_level.push_back({child.address, kBlockBytes});
        }
      } else if (page) {
        for (const auto& entry : decode_entries(*page).value_or(std::vector<DirectoryEntry>())) {
          if (entry.type == DT_DIR) {
            names[entry.inode_address] = entry.name;
          }
        }
      }
    };
    CO_TRY(co_await read_ranges(device_, level, visit));
  }
  co_return names;
}

}  // namespace tandemfs
