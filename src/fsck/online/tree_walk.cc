#include "fsck/online/tree_walk.h"

#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "journal/batch_io.h"

namespace tandemfs {
namespace {

constexpr size_t kBatchPageCount = 16384;
// A larger batch has more inodes within one read. Each takes 24 bytes.
constexpr size_t kBatchFileCount = 8'000'000;
constexpr size_t kRangesPerRead = 65536;

struct PageReference {
  uint64_t address = 0;
  uint64_t first_hash = 0;
  uint64_t last_hash = kMaxNameHash;
  uint32_t directory_index = 0;
  uint8_t depth = 0;
  ResourceClass lock_class = ResourceClass::kRoot;

  LockedRange get_range() const { return make_locked_page(lock_class, address, kBlockBytes); }
};

struct InodeReference {
  uint64_t address = 0;
  uint64_t hash = 0;
  uint32_t directory_index = 0;
  uint8_t type = 0;

  LockedRange get_range() const {
    return make_locked_page(type == DT_DIR ? ResourceClass::kDirectory : ResourceClass::kFile,
                            address, kSectorBytes);
  }
};

struct SubdirectoryReference : InodeReference {
  std::string name;
};

// `page` is empty if the page of `reference` is corrupt.
struct Bucket {
  PageReference reference;
  std::optional<DirectoryPage> page;
};

// Returns the children of `page`, limited to the hashes of `parent`.
std::vector<PageReference> list_children(const PageReference& parent, const DirectoryPage& page) {
  const auto children = decode_children(page).value_or(std::vector<DirectoryChild>());
  std::vector<PageReference> references;
  for (size_t index = 0; index < children.size(); ++index) {
    const uint64_t last_hash =
        index + 1 < children.size() ? children[index + 1].first_hash - 1 : page.last_hash;
    const PageReference child{
        children[index].address,
        std::max(children[index].first_hash, parent.first_hash),
        std::min(last_hash, parent.last_hash),
        parent.directory_index,
        static_cast<uint8_t>(parent.depth + 1),
        children[index].is_index != 0 ? ResourceClass::kIndex : ResourceClass::kBucket};
    if (child.first_hash <= child.last_hash) {
      references.push_back(child);
    }
  }
  return references;
}

std::optional<PageReference> find_child(const PageReference& parent, const DirectoryPage& page,
                                        uint64_t hash) {
  for (const PageReference& child : list_children(parent, page)) {
    if (child.first_hash <= hash && hash <= child.last_hash) {
      return child;
    }
  }
  return std::nullopt;
}

class TreeWalk {
 public:
  TreeWalk(LiveVolume& volume, TreeVisitor& visitor)
      : volume_(volume), visitor_(visitor), directories_(visitor.directories) {}

  Task<Status> walk_from(InodeId top) {
    const uint64_t address = get_inode_address(top);
    const auto pages = CO_TRY(
        volume_.read_under_locks({InodeReference{.address = address, .type = DT_DIR}.get_range()}));
    const auto inode = volume_.decode_page<InodePage>(pages[0], address);
    if (!volume_.find_image(pages[0], address)) {
      visitor_.report_damage("/", describe_corrupt_inode(address));
      co_return Status();
    }
    if (!inode || inode->generation != top.generation) {
      co_return make_error(ENOENT, "the directory has been removed");
    }
    add_inode({.address = address, .type = DT_DIR}, *inode, "");
    while (!pages_.empty()) {
      CO_TRY(co_await read_page_batch());
      CO_TRY(co_await read_inodes(std::exchange(subdirectories_, {})));
      if (pages_.empty() || files_.size() >= kBatchFileCount) {
        CO_TRY(co_await read_inodes(std::exchange(files_, {})));
      }
    }
    co_return Status();
  }

 private:
  static std::string describe_corrupt_inode(uint64_t address) {
    return fmt::format("inode {} is corrupt", address / kSectorBytes);
  }

  // Returns nullopt unless it is a well-formed page of the directory, for `hash`.
  std::optional<DirectoryPage> decode_page(const PageReference& reference, ByteSpan content,
                                           uint64_t hash) const {
    const WalkedDirectory& directory = directories_[reference.directory_index];
    auto page = volume_.decode_page<DirectoryPage>(content, reference.address);
    if (!page || page->inode_address != directory.address ||
        page->inode_generation != directory.generation || !page->covers_hash(hash) ||
        reference.depth > kMaxDirectoryDepth ||
        (page->has_children != 0 && !decode_children(*page))) {
      return std::nullopt;
    }
    return page;
  }

  // Takes the newest references, so that pages_ grows with the depth and not with the volume.
  Task<Status> read_page_batch() {
    const size_t count = std::min(pages_.size(), kBatchPageCount);
    std::vector<PageReference> batch(pages_.end() - static_cast<ptrdiff_t>(count), pages_.end());
    pages_.resize(pages_.size() - count);
    std::ranges::sort(batch, {}, &PageReference::address);
    std::vector<DiskRange> ranges;
    ranges.reserve(count);
    for (const PageReference& reference : batch) {
      ranges.push_back({reference.address, kBlockBytes});
    }
    std::vector<PageReference> mismatches;
    const auto visit = [&](size_t index, ByteSpan content) {
      const PageReference& reference = batch[index];
      const auto page = decode_page(reference, content, reference.first_hash);
      if (!page || !page->covers_hash(reference.last_hash) || !add_items(reference, *page)) {
        mismatches.push_back(reference);
      }
    };
    CO_TRY(co_await read_ranges(volume_.get_device(), ranges, visit));
    for (const PageReference& reference : mismatches) {
      CO_TRY(read_hash_range_under_locks(reference));
    }
    co_return Status();
  }

  // Returns false for malformed entries.
  bool add_items(const PageReference& reference, const DirectoryPage& page) {
    if (page.has_children != 0) {
      std::ranges::copy(list_children(reference, page), std::back_inserter(pages_));
      return true;
    }
    const auto entries = decode_entries(page);
    if (!entries) {
      return false;
    }
    for (const DirectoryEntry& entry : *entries) {
      if (entry.hash < reference.first_hash || entry.hash > reference.last_hash) {
        continue;
      }
      const InodeReference inode{entry.inode_address, entry.hash, reference.directory_index,
                                 entry.type};
      if (entry.type == DT_DIR) {
        subdirectories_.push_back({inode, std::string(entry.name)});
      } else if (visitor_.visit_name(reference.directory_index, entry)) {
        files_.push_back(inode);
      }
    }
    return true;
  }

  // Returns nullopt if the directory has been removed.
  Result<std::optional<Bucket>> find_bucket_under_locks(uint32_t directory_index, uint64_t hash) {
    const WalkedDirectory& directory = directories_[directory_index];
    const InodeReference inode_reference{.address = directory.address, .type = DT_DIR};
    Bucket bucket;
    for (bool starts_at_root = true;
         starts_at_root || (bucket.page && bucket.page->has_children);) {
      if (std::exchange(starts_at_root, false)) {
        bucket.reference = {.address = directory.root_address, .directory_index = directory_index};
        const auto pages = TRY(
            volume_.read_under_locks({inode_reference.get_range(), bucket.reference.get_range()}));
        const auto inode = volume_.decode_page<InodePage>(pages[0], directory.address);
        if (!inode || inode->generation != directory.generation || inode->link_count == 0) {
          return std::nullopt;
        }
        bucket.page = decode_page(bucket.reference, pages[1], hash);
        continue;
      }
      const PageReference parent = bucket.reference;
      const PageReference expected_child = *find_child(parent, *bucket.page, hash);
      const auto pages =
          TRY(volume_.read_under_locks({parent.get_range(), expected_child.get_range()}));
      const auto parent_page = decode_page(parent, pages[0], hash);
      const auto child = parent_page && parent_page->has_children != 0
                             ? find_child(parent, *parent_page, hash)
                             : std::nullopt;
      starts_at_root = !child || child->get_range().lock != expected_child.get_range().lock;
      if (!starts_at_root) {
        bucket = {*child, decode_page(*child, pages[1], hash)};
      }
    }
    return bucket;
  }

  Status read_hash_range_under_locks(const PageReference& range) {
    for (uint64_t hash = range.first_hash; hash <= range.last_hash;) {
      std::optional<Bucket> bucket = TRY(find_bucket_under_locks(range.directory_index, hash));
      if (!bucket) {
        break;
      }
      PageReference& reference = bucket->reference;
      reference.first_hash = hash;
      reference.last_hash = std::min(reference.last_hash, range.last_hash);
      if (!bucket->page || !add_items(reference, *bucket->page)) {
        visitor_.report_damage(visitor_.get_path(range.directory_index),
                               fmt::format("directory page {:#x} is corrupt", reference.address));
      }
      hash = reference.last_hash + 1;
    }
    return {};
  }

  template <typename Reference>
  Task<Status> read_inodes(std::vector<Reference> references) {
    std::ranges::sort(references, [](const Reference& left, const Reference& right) {
      return std::pair(left.address, left.directory_index) <
             std::pair(right.address, right.directory_index);
    });
    std::vector<InodeReference> mismatches;
    for (std::span rest = references; !rest.empty();) {
      const std::span batch = rest.first(std::min(rest.size(), kRangesPerRead));
      rest = rest.subspan(batch.size());
      std::vector<DiskRange> ranges;
      ranges.reserve(batch.size());
      for (const InodeReference& reference : batch) {
        ranges.push_back({reference.address, kSectorBytes});
      }
      const auto visit = [&](size_t index, ByteSpan content) {
        const Reference& reference = batch[index];
        const auto image = volume_.find_image(content, reference.address);
        const auto inode = image ? InodePage::decode(*image) : std::nullopt;
        if (inode && IFTODT(inode->mode) == reference.type &&
            (reference.type != DT_DIR ||
             inode->parent_address == directories_[reference.directory_index].address)) {
          add_inode(reference, *inode, get_name(reference));
        } else if (!image || visitor_.verifies_removals()) {
          mismatches.push_back(reference);
        }
      };
      CO_TRY(co_await read_ranges(volume_.get_device(), ranges, visit));
    }
    // Most are new inodes, which are at home by now.
    for (const InodeReference& reference : mismatches) {
      CO_TRY(read_inode_under_locks(reference));
    }
    co_return Status();
  }

  static std::string_view get_name(const InodeReference& /*file*/) { return {}; }
  static std::string_view get_name(const SubdirectoryReference& directory) {
    return directory.name;
  }

  Status read_inode_under_locks(const InodeReference& reference) {
    std::optional<DirectoryPage> page;
    std::vector<Bytes> pages;
    while (!page || page->has_children != 0) {
      const auto bucket = TRY(find_bucket_under_locks(reference.directory_index, reference.hash));
      if (!bucket || !bucket->page) {
        return {};
      }
      pages = TRY(volume_.read_under_locks({bucket->reference.get_range(), reference.get_range()}));
      page = decode_page(bucket->reference, pages[0], reference.hash);
    }
    for (const auto& entry : decode_entries(*page).value_or(std::vector<DirectoryEntry>())) {
      if (entry.hash != reference.hash || entry.inode_address != reference.address ||
          entry.type != reference.type) {
        continue;
      }
      const auto inode = volume_.decode_page<InodePage>(pages[1], reference.address);
      if (inode && IFTODT(inode->mode) == entry.type) {
        add_inode(reference, *inode, entry.name);
      } else {
        visitor_.report_damage(visitor_.get_path(reference.directory_index, entry.name),
                               describe_corrupt_inode(reference.address));
      }
    }
    return {};
  }

  void add_inode(const InodeReference& reference, const InodeFields& inode, std::string_view name) {
    if (reference.type != DT_DIR) {
      visitor_.visit_inode(reference.directory_index, reference.address, inode);
    } else if (visited_directories_.emplace(reference.address, inode.generation).second) {
      const auto index = static_cast<uint32_t>(directories_.size());
      directories_.push_back({reference.address, inode.directory_root_address, inode.generation,
                              reference.directory_index, std::string(name)});
      pages_.push_back({.address = inode.directory_root_address, .directory_index = index});
      visitor_.visit_inode(index, reference.address, inode);
    }
  }

  LiveVolume& volume_;
  TreeVisitor& visitor_;
  std::vector<WalkedDirectory>& directories_;
  boost::unordered_flat_set<std::pair<uint64_t, uint32_t>> visited_directories_;
  std::vector<PageReference> pages_;
  std::vector<SubdirectoryReference> subdirectories_;
  std::vector<InodeReference> files_;
};

}  // namespace

std::string TreeVisitor::get_path(uint32_t directory_index, std::string_view name) const {
  std::string path = name.empty() ? "" : "/" + std::string(name);
  for (uint32_t index = directory_index; index != 0; index = directories[index].parent_index) {
    path.insert(0, "/" + directories[index].name);
  }
  return path.empty() ? "/" : path;
}

Task<Status> walk_tree(LiveVolume& volume, InodeId top, TreeVisitor& visitor) {
  CO_TRY(volume.write_all_changes_home());
  TreeWalk walk(volume, visitor);
  co_return co_await walk.walk_from(top);
}

}  // namespace tandemfs
