#pragma once

// The page structure of directories. A tree with any damage is built anew from the entries of all
// its surviving buckets, so the loss of a root or index page loses no name. A live page that the
// root does not reach is damage too: one of the two is an earlier version.

#include <deque>

#include "fsck/repair/inode_repair.h"

namespace tandemfs {

struct OwnedEntry {
  uint64_t hash = 0;
  std::string name;
  uint32_t leaf_index = 0;  // Decides between equal names.
  uint8_t type = 0;
  uint64_t inode_address = 0;

  auto operator<=>(const OwnedEntry&) const = default;
};

struct DirectoryTree : DirectoryRecord {
  std::vector<uint64_t> leaf_addresses;   // Newest first if the tree is broken.
  std::vector<uint64_t> index_addresses;  // All other pages, including overlapping leaves.
  // Entries of leaves whose hash ranges overlap only those of older leaves.
  std::vector<OwnedEntry> superseding_entries;
  // Entries of those older leaves, and entries of corrupt pages whose names match their hashes.
  std::vector<OwnedEntry> salvaged_entries;
  bool is_broken = false;
  bool is_rebuilt = false;
  bool has_changed = false;
};

class DirectoryTrees {
 public:
  DirectoryTrees(RepairContext& context, SpaceRebuilder& space, const PageIndex& pages)
      : context_(context), space_(space), pages_(pages) {}

  // Claims the pages that each directory keeps.
  Task<Status> claim_trees(std::span<const DirectoryRecord> directories);
  // In the order given to claim_trees. Callers may append.
  std::deque<DirectoryTree>& get_trees() { return trees_; }

  uint64_t hash_name(const DirectoryTree& tree, std::string_view name) const {
    return tandemfs::hash_name(context_.superblock, name, tree.name_hash_version,
                               tree.slice_schedule);
  }
  // Returns the entries of `page` sorted by their hashes in `tree`. Those of a broken tree may have
  // been stored with any version and schedule, because a recreated inode does not know the
  // original.
  std::vector<DirectoryEntry> decode_valid_entries(const DirectoryTree& tree,
                                                   const DirectoryPage& page) const;
  // Returns the valid entries, sorted, with each name once.
  Task<Result<std::vector<OwnedEntry>>> read_entries(const DirectoryTree& tree);
  // Whether a new directory of `entry_count` names of up to 32 bytes fits, with its own name.
  bool has_space_for_directory(uint64_t entry_count) const;
  // Replaces the tree by an intact one that holds `entries`.
  Task<Status> write_entries(DirectoryTree& tree, std::vector<OwnedEntry> entries);
  // Removes, in place, the invalid entries and those for which `is_kept` returns false.
  Task<Status> filter_entries(DirectoryTree& tree,
                              std::function<bool(const DirectoryEntry&)> is_kept);

 private:
  struct PageReference {
    uint64_t address = 0;
    DirectoryRole role = DirectoryRole::kRoot;
    uint64_t first_hash = 0;
    uint64_t last_hash = kMaxNameHash;
    size_t depth = 0;
  };

  Task<Status> walk_subtree(DirectoryTree& tree, PageReference reference);
  Task<Status> salvage_entries(DirectoryTree& tree, PageReference reference);
  std::vector<PageSummary> list_owned_pages(const DirectoryTree& tree) const;
  // Whether an entry has the hash of another version or schedule than those of `tree`.
  Task<Result<bool>> has_other_schedule(const DirectoryTree& tree);
  Task<Status> collect_surviving_pages(DirectoryTree& tree);
  Result<std::vector<DirectoryChild>> write_level(const DirectoryTree& tree, DirectoryRole role,
                                                  std::span<std::pair<uint64_t, Bytes>> contents);

  RepairContext& context_;
  SpaceRebuilder& space_;
  const PageIndex& pages_;
  std::deque<DirectoryTree> trees_;
};

}  // namespace tandemfs
