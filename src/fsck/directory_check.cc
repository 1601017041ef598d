#include "fsck/directory_check.h"

#include <dirent.h>

#include <algorithm>

#include "format/directory_page.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

// Pages of any directories that are sorted by address and read together.
constexpr size_t kBatchPageCount = 65536;
constexpr size_t kNoDirectory = SIZE_MAX;

// What a page must hold, according to the reference to it.
struct PageReference {
  uint64_t address = 0;
  size_t directory_index = 0;
  uint64_t first_hash = 0;
  uint64_t last_hash = kMaxNameHash;
  DirectoryRole role = DirectoryRole::kRoot;
  uint8_t depth = 0;
};

class DirectoryChecker {
 public:
  DirectoryChecker(CheckContext& context, SpaceMap& space, InodeTable& inodes)
      : context_(context),
        space_(space),
        inodes_(inodes),
        directories_(inodes.get_directories()),
        tallies_(directories_.size()),
        directory_names_(context.report.data.damaged_files.empty() ? 0 : directories_.size()) {}

  Task<Status> check_trees() {
    size_t next_index = 0;
    while (next_index < directories_.size() || !pending_.empty()) {
      for (; next_index < directories_.size() && pending_.size() < kBatchPageCount; ++next_index) {
        add_reference(
            {.address = directories_[next_index].root_address, .directory_index = next_index});
      }
      context_.on_progress("checking directories", entry_count_, inodes_.get_link_count());
      CO_TRY(co_await check_batch());
    }
    co_return Status();
  }

  void check_subdirectory_counts() {
    const bool may_be_unknown =
        (context_.superblock.required_features & kFeatureUncountedSubdirectories) != 0;
    for (size_t index = 0; index < directories_.size(); ++index) {
      const Tally& tally = tallies_[index];
      if (tally.stated_subdirectory_count != tally.subdirectory_count &&
          (!may_be_unknown || tally.stated_subdirectory_count != kUnknownSubdirectoryCount)) {
        context_.add_error("directory {:#x} has subdirectory_count {}, but {} subdirectories",
                           directories_[index].address, tally.stated_subdirectory_count,
                           tally.subdirectory_count);
      }
    }
  }

  // Follows names, not parent links. Each directory has one name, or another check has failed.
  void check_reachability() {
    const uint64_t root_address = context_.superblock.root_inode_address;
    const size_t root_index = find_directory(root_address);
    if (root_index == kNoDirectory ||
        directories_[root_index].generation != context_.superblock.root_inode_generation ||
        directories_[root_index].parent_address != root_address) {
      context_.add_error(
          "root inode {:#x} is not a directory that has root_inode_generation and is its own "
          "parent",
          root_address);
      return;
    }
    for (size_t index = 0; index < directories_.size(); ++index) {
      if (context_.has_implicit_link(directories_[index].address)) {
        tallies_[index].reachability = Reachability::kReachable;
      }
    }
    for (size_t index = 0; index < directories_.size(); ++index) {
      const uint64_t address = directories_[index].address;
      if (!resolve_reachability(index) && inodes_.find_inode(address)->link_count != 0) {
        context_.add_error("directory {:#x} is not reachable from the root", address);
      }
    }
  }

  // Call it after check_reachability, which has excluded the cycles.
  void add_paths_of_damaged_files() {
    const size_t root_index = find_directory(context_.superblock.root_inode_address);
    for (const DamagedName& name : damaged_names_) {
      std::string path = "/" + name.name;
      size_t index = name.directory_index;
      for (; index != root_index && index != kNoDirectory &&
             tallies_[index].reachability == Reachability::kReachable;
           index = tallies_[index].naming_directory_index) {
        path.insert(0, "/" + directory_names_[index]);
      }
      if (index == root_index && index != kNoDirectory) {
        context_.report.data.damaged_files.at(name.inode_address).paths.push_back(std::move(path));
      }
    }
  }

 private:
  struct DamagedName {
    uint64_t inode_address = 0;
    size_t directory_index = 0;
    std::string name;
  };

  enum class Reachability : uint8_t { kUnknown, kReachable, kUnreachable };

  struct Tally {
    uint64_t stated_subdirectory_count = 0;
    uint64_t subdirectory_count = 0;
    size_t naming_directory_index = kNoDirectory;
    Reachability reachability = Reachability::kUnknown;
  };

  size_t find_directory(uint64_t address) const {
    const auto found =
        std::ranges::lower_bound(directories_, address, {}, &DirectoryState::address);
    return found != directories_.end() && found->address == address
               ? static_cast<size_t>(found - directories_.begin())
               : kNoDirectory;
  }

  // A page is claimed at most once, so a cycle of pages ends here.
  void add_reference(const PageReference& reference) {
    if (space_.claim_run({reference.address, 1, ChunkKind::kPages},
                         {"directory", directories_[reference.directory_index].address})) {
      pending_.push_back(reference);
    }
  }

  // Takes the newest references, so that pending_ grows with the depth and not with the volume.
  Task<Status> check_batch() {
    const size_t count = std::min(pending_.size(), kBatchPageCount);
    std::vector<PageReference> batch(pending_.end() - static_cast<ptrdiff_t>(count),
                                     pending_.end());
    pending_.resize(pending_.size() - count);
    std::ranges::sort(batch, {}, &PageReference::address);
    std::vector<DiskRange> ranges;
    ranges.reserve(count);
    for (const PageReference& reference : batch) {
      ranges.push_back({reference.address, kBlockBytes});
    }
    co_return co_await read_ranges(context_.device, ranges, [&](size_t index, ByteSpan page) {
      check_page(batch[index], page);
    });
  }

  void check_page(const PageReference& reference, ByteSpan bytes) {
    const auto page = space_.decode_unit<DirectoryPage>(bytes, reference.address, "directory page");
    if (!page || !check_page_fields(reference, *page)) {
      return;
    }
    if (reference.role == DirectoryRole::kRoot) {
      tallies_[reference.directory_index].stated_subdirectory_count = page->subdirectory_count;
    }
    if (page->has_children != 0) {
      check_children(reference, *page);
    } else {
      check_entries(reference, *page);
    }
  }

  bool check_page_fields(const PageReference& reference, const DirectoryPage& page) {
    const uint64_t owner = directories_[reference.directory_index].address;
    if (page.inode_address != owner ||
        page.inode_generation != directories_[reference.directory_index].generation) {
      context_.add_error(
          "directory page {:#x} of directory {:#x} states the owner {:#x} with generation {}",
          reference.address, owner, page.inode_address, page.inode_generation);
    } else if (page.role != reference.role || page.has_children > 1 ||
               (page.role != DirectoryRole::kRoot &&
                (page.has_children != 0) != (page.role == DirectoryRole::kIndex))) {
      context_.add_error("directory page {:#x} has role {} and has_children {}, expected role {}",
                         reference.address, static_cast<int>(page.role), page.has_children,
                         static_cast<int>(reference.role));
    } else if (page.first_hash != reference.first_hash || page.last_hash != reference.last_hash) {
      context_.add_error("directory page {:#x} has hash range {:#x}-{:#x}, expected {:#x}-{:#x}",
                         reference.address, page.first_hash, page.last_hash, reference.first_hash,
                         reference.last_hash);
    } else {
      return true;
    }
    return false;
  }

  void check_children(const PageReference& reference, const DirectoryPage& page) {
    const auto children = decode_children(page);
    if (!children || reference.depth >= kMaxDirectoryDepth) {
      context_.add_error("directory page {:#x} at depth {} has malformed children",
                         reference.address, reference.depth);
      return;
    }
    for (size_t index = 0; index < children->size(); ++index) {
      const DirectoryChild& child = (*children)[index];
      const bool is_last = index + 1 == children->size();
      add_reference({.address = child.address,
                     .directory_index = reference.directory_index,
                     .first_hash = child.first_hash,
                     .last_hash = is_last ? page.last_hash : (*children)[index + 1].first_hash - 1,
                     .role = child.is_index != 0 ? DirectoryRole::kIndex : DirectoryRole::kBucket,
                     .depth = static_cast<uint8_t>(reference.depth + 1)});
    }
  }

  void check_entries(const PageReference& reference, const DirectoryPage& page) {
    const auto entries = decode_entries(page);
    if (!entries) {
      context_.add_error("directory page {:#x} has malformed or out-of-range entries",
                         reference.address);
      return;
    }
    if (!entries->empty() && inodes_.find_inode(page.inode_address)->link_count == 0) {
      context_.add_error("removed directory {:#x} has entries in page {:#x}", page.inode_address,
                         reference.address);
    }
    for (const DirectoryEntry& entry : *entries) {
      inodes_.prefetch_inode(entry.inode_address);
    }
    for (size_t index = 0; index < entries->size(); ++index) {
      check_name(reference, std::span(*entries).first(index), (*entries)[index]);
      check_target(reference, (*entries)[index]);
    }
  }

  // Messages identify an entry by its hash, because a name may hold any bytes.
  void check_name(const PageReference& reference, std::span<const DirectoryEntry> preceding,
                  const DirectoryEntry& entry) {
    const DirectoryState& directory = directories_[reference.directory_index];
    if (!is_valid_name(entry.name)) {
      add_entry_error(reference, entry, "has an invalid name");
    } else if (entry.hash != hash_name(context_.superblock, entry.name, directory.name_hash_version,
                                       inodes_.get_slice_schedule(directory.address))) {
      add_entry_error(reference, entry, "does not have the hash of its name");
    }
    for (auto other = preceding.rbegin(); other != preceding.rend() && other->hash == entry.hash;
         ++other) {
      if (other->name == entry.name) {
        add_entry_error(reference, entry, "has a duplicate name");
      }
    }
  }

  void check_target(const PageReference& reference, const DirectoryEntry& entry) {
    InodeState* inode = inodes_.find_inode(entry.inode_address);
    if (inode == nullptr) {
      add_entry_error(reference, entry, "refers to no valid inode");
      context_.report.inconsistent_chunks.insert(
          context_.superblock.get_chunk_index(entry.inode_address));
      return;
    }
    inode->name_count += inode->name_count < UINT16_MAX ? 1 : 0;
    ++entry_count_;
    if (inode->type != entry.type) {
      add_entry_error(reference, entry, "has another type than its inode");
    }
    if (inode->type != DT_DIR) {
      if (context_.report.data.damaged_files.contains(entry.inode_address)) {
        damaged_names_.push_back(
            {entry.inode_address, reference.directory_index, std::string(entry.name)});
      }
      return;
    }
    const size_t child_index = find_directory(entry.inode_address);
    ++tallies_[reference.directory_index].subdirectory_count;
    tallies_[child_index].naming_directory_index = reference.directory_index;
    if (!directory_names_.empty()) {
      directory_names_[child_index] = entry.name;
    }
    if (directories_[child_index].parent_address !=
        directories_[reference.directory_index].address) {
      add_entry_error(reference, entry, "refers to a directory with another parent_address");
    }
  }

  void add_entry_error(const PageReference& reference, const DirectoryEntry& entry,
                       std::string_view problem) {
    context_.add_error("the entry with hash {:#x} for inode {:#x} in directory page {:#x} {}",
                       entry.hash, entry.inode_address, reference.address, problem);
  }

  // The path is marked unreachable while it is followed, so a cycle ends the walk.
  bool resolve_reachability(size_t index) {
    std::vector<size_t> path;
    while (index != kNoDirectory && tallies_[index].reachability == Reachability::kUnknown) {
      tallies_[index].reachability = Reachability::kUnreachable;
      path.push_back(index);
      index = tallies_[index].naming_directory_index;
    }
    if (index == kNoDirectory || tallies_[index].reachability == Reachability::kUnreachable) {
      return false;
    }
    for (const size_t path_index : path) {
      tallies_[path_index].reachability = Reachability::kReachable;
    }
    return true;
  }

  CheckContext& context_;
  SpaceMap& space_;
  InodeTable& inodes_;
  const std::vector<DirectoryState>& directories_;
  std::vector<Tally> tallies_;                // Parallel to directories_.
  std::vector<std::string> directory_names_;  // Likewise, but empty unless a file is damaged.
  std::vector<DamagedName> damaged_names_;
  std::vector<PageReference> pending_;
  uint64_t entry_count_ = 0;
};

}  // namespace

bool is_valid_name(std::string_view name) {
  return name != "." && name != ".." &&
         std::ranges::none_of(name, [](char byte) { return byte == '/' || byte == '\0'; });
}

Task<Status> check_directories(CheckContext& context, SpaceMap& space, InodeTable& inodes) {
  DirectoryChecker checker(context, space, inodes);
  CO_TRY(co_await checker.check_trees());
  checker.check_subdirectory_counts();
  checker.check_reachability();
  checker.add_paths_of_damaged_files();
  co_return Status();
}

}  // namespace tandemfs
