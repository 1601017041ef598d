#include "fsck/repair/name_repair.h"

#include <ranges>
#include <set>

#include "fsck/directory_check.h"
#include "fsck/repair/hierarchy.h"
#include "runtime/scheduler.h"

namespace tandemfs {
namespace {

constexpr std::string_view kLostAndFoundName = "lost+found";
constexpr std::string_view kLostDataText =
    "damaged; its content or extended attributes may be incomplete or wrong";

const OwnedEntry* find_entry(std::span<const OwnedEntry> sorted_entries, uint64_t hash,
                             std::string_view name) {
  const auto equal_hashes = std::ranges::equal_range(sorted_entries, hash, {}, &OwnedEntry::hash);
  const auto entry = std::ranges::find(equal_hashes, name, &OwnedEntry::name);
  return entry == equal_hashes.end() ? nullptr : &*entry;
}

class NameRepairer {
 public:
  NameRepairer(RepairContext& context, InodeRepairer& inodes, DirectoryTrees& trees)
      : context_(context),
        inode_repairer_(inodes),
        inodes_(inodes.get_inodes()),
        trees_(trees),
        directories_(trees.get_trees()),
        root_index_(find_directory(context.superblock.root_inode_address)) {}

  Task<Result<NameRepairResult>> run_passes() {
    std::vector<Leaf> original_leaves;
    for (size_t index = 0; index < directories_.size(); ++index) {
      context_.options.on_progress("checking names", index, directories_.size());
      for (const uint64_t address : directories_[index].leaf_addresses) {
        original_leaves.push_back({index, address});
      }
      CO_TRY(co_await count_names(index));
    }
    CO_TRY(co_await remove_stale_names(original_leaves));
    CO_TRY(co_await restore_salvaged_entries(&DirectoryTree::superseding_entries));
    CO_TRY(co_await restore_recorded_names());
    CO_TRY(co_await restore_salvaged_entries(&DirectoryTree::salvaged_entries));
    selected_names_ = select_directory_names(directories_.size(), root_index_, names_);
    CO_TRY(co_await remove_unselected_names());
    NameRepairResult result = CO_TRY(co_await classify_unnamed_inodes());
    if (!result.unnamed_addresses.empty()) {
      if (trees_.has_space_for_directory(result.unnamed_addresses.size())) {
        CO_TRY(co_await link_lost_inodes(result.unnamed_addresses));
        result.unnamed_addresses.clear();
      } else {
        keep_unnamed_inodes(result.unnamed_addresses);
      }
    }
    CO_TRY(co_await store_link_counts());
    CO_TRY(co_await store_directory_fields());
    for (const Note& note : notes_) {
      context_.report_change("{:?}: {}", format_path(note.directory_index, note.name), note.text);
    }
    co_return std::move(result);
  }

 private:
  struct Leaf {
    size_t directory_index = 0;
    uint64_t address = 0;
  };

  // Reported at the end, when every directory has a path.
  struct Note {
    size_t directory_index = 0;
    std::string name;
    std::string_view text;
  };

  // For the directories that existed before the repair.
  size_t find_directory(uint64_t address) const {
    const auto& records = inode_repairer_.get_directories();
    return std::ranges::lower_bound(records, address, {}, &DirectoryRecord::address) -
           records.begin();
  }

  std::string format_path(size_t index, const std::string& name) const {
    std::string path = name.empty() ? "" : "/" + name;
    for (; selected_names_[index] != kNoName; index = names_[selected_names_[index]].parent_index) {
      path.insert(0, "/" + names_[selected_names_[index]].name);
    }
    if (index != root_index_) {
      path.insert(0, fmt::format("#{}", get_inode_number(directories_[index].address)));
    }
    return path.empty() ? "/" : path;
  }

  bool matches_inode(const DirectoryEntry& entry) {
    const InodeState* inode = inodes_.find_inode(entry.inode_address);
    return inode != nullptr && inode->type == entry.type &&
           (!inode->is_unverified || inode->type == DT_DIR);
  }

  // Returns whether the entry is kept. The names of directories are only candidates so far.
  bool count_name(size_t index, const DirectoryEntry& entry) {
    InodeState* inode = inodes_.find_inode(entry.inode_address);
    if (!matches_inode(entry) || inode->name_count >= kMaxLinkCount) {
      notes_.push_back({index, std::string(entry.name), "removed; its inode is corrupt or absent"});
      return false;
    }
    ++inode->name_count;
    if (inode->has_lost_data) {
      notes_.push_back({index, std::string(entry.name), kLostDataText});
    }
    add_inode_note(index, entry.name, entry.inode_address);
    if (inode->type == DT_DIR) {
      const size_t child_index = find_directory(entry.inode_address);
      names_.push_back({index, child_index, std::string(entry.name),
                        directories_[child_index].parent_address == directories_[index].address});
    }
    return true;
  }

  Task<Status> count_names(size_t index) {
    DirectoryTree& tree = directories_[index];
    InodeState& inode = *inodes_.find_inode(tree.address);
    if (inode.is_unverified) {
      notes_.push_back({index, "", "inode recreated; restore its owner and mode"});
    } else if (tree.is_broken) {
      notes_.push_back({index, "", "rebuilt; the files of lost entries are in lost+found"});
    }
    if (tree.is_broken) {
      auto entries = CO_TRY(co_await trees_.read_entries(tree));
      CO_TRY(co_await trees_.write_entries(tree, std::move(entries)));
    }
    inode.is_orphan = inode.link_count == 0;
    co_return co_await trees_.filter_entries(tree, [&](const DirectoryEntry& entry) {
      const bool is_kept = count_name(index, entry);
      inode.is_orphan &= !is_kept;
      return is_kept;
    });
  }

  bool has_excess_names(uint64_t address) {
    const InodeState& inode = *inodes_.find_inode(address);
    return inode.type != DT_DIR && inode.name_count > inode.link_count;
  }

  // An earlier version of a leaf has names whose inodes have since been reused, possibly by another
  // user. The names beyond an inode's link count therefore go, from leaves that last changed before
  // its creation. The leaves are read as they were before count_names rewrote any.
  Task<Status> remove_stale_names(std::span<const Leaf> leaves) {
    // The leaf's version, the directory's index, the name and the inode's address.
    std::set<std::tuple<uint64_t, size_t, std::string, uint64_t>> candidates;
    for (const auto& [index, address] : leaves) {
      const Bytes block = CO_TRY(co_await context_.device.get_base().read(address, kBlockBytes));
      const auto image = context_.extract_valid_image(block, address);
      const auto leaf = image ? DirectoryPage::decode(*image) : std::nullopt;
      if (!leaf) {
        continue;
      }
      const std::vector<DirectoryEntry> entries =
          trees_.decode_valid_entries(directories_[index], *leaf);
      for (const DirectoryEntry& entry : entries) {
        if (!matches_inode(entry) || !has_excess_names(entry.inode_address)) {
          continue;
        }
        const auto inode =
            CO_TRY(co_await context_.read_valid_page<InodePage>(entry.inode_address));
        if (std::max(leaf->change_time_ns, leaf->contention_time_ns) < inode.birth_time_ns) {
          candidates.emplace(get_page_header(block).version, index, entry.name,
                             entry.inode_address);
        }
      }
    }
    std::map<size_t, std::set<std::string_view>> removed_names;  // By parent.
    for (const auto& [version, index, name, address] : candidates) {
      const uint64_t inode_version = CO_TRY(co_await read_version(address));
      if (version < inode_version && has_excess_names(address)) {
        removed_names[index].insert(name);
        --inodes_.find_inode(address)->name_count;
        notes_.push_back({index, name, "removed; its inode is newer and has another name"});
      }
    }
    co_return co_await remove_names(removed_names);
  }

  // Requires a valid page.
  Task<Result<uint64_t>> read_version(uint64_t address) {
    const Bytes sector = CO_TRY(co_await context_.device.read(address, kSectorBytes));
    co_return get_page_header(sector).version;
  }

  Task<Status> remove_names(const std::map<size_t, std::set<std::string_view>>& names_by_parent) {
    for (const auto& [index, names] : names_by_parent) {
      CO_TRY(co_await trees_.filter_entries(directories_[index], [&](const DirectoryEntry& entry) {
        return !names.contains(entry.name);
      }));
    }
    co_return Status();
  }

  // A recorded name may have been removed or replaced since, so the newest ones take the links for
  // which their inodes have no name.
  Task<Status> restore_recorded_names() {
    std::multimap<uint64_t, std::pair<size_t, const RecordedName*>, std::greater<>> candidates;
    std::map<size_t, std::vector<OwnedEntry>> existing_entries;  // By directory index.
    const auto& records = inode_repairer_.get_directories();
    for (const QuarantinedPage& page : context_.damaged_directory_pages) {
      const size_t index = find_directory(page.directory_address);
      if (index == records.size() || records[index].address != page.directory_address ||
          records[index].generation != page.directory_generation) {
        continue;
      }
      if (!existing_entries.contains(index)) {
        existing_entries[index] = CO_TRY(co_await trees_.read_entries(directories_[index]));
      }
      for (const RecordedName& name : page.names) {
        candidates.insert({name.version, {index, &name}});
      }
    }
    std::map<size_t, std::map<std::string_view, OwnedEntry>> restored_entries;
    for (const auto& [index, name] : std::views::values(candidates)) {
      const OwnedEntry entry{trees_.hash_name(directories_[index], name->name), name->name, 0,
                             name->type, name->inode_address};
      const InodeState* inode = inodes_.find_inode(entry.inode_address);
      if (inode != nullptr && inode->name_count < inode->link_count && is_valid_name(entry.name) &&
          find_entry(existing_entries[index], entry.hash, entry.name) == nullptr &&
          !restored_entries[index].contains(entry.name) &&
          count_name(index, {entry.hash, entry.inode_address, entry.type, entry.name})) {
        restored_entries[index][name->name] = entry;
        inodes_.find_inode(directories_[index].address)->is_orphan = false;
      }
    }
    for (const auto& [index, restored] : restored_entries) {
      std::vector<OwnedEntry>& entries = existing_entries[index];
      std::ranges::copy(std::views::values(restored), std::back_inserter(entries));
      std::erase_if(directories_[index].salvaged_entries,
                    [&restored](const OwnedEntry& entry) { return restored.contains(entry.name); });
      CO_TRY(co_await trees_.write_entries(directories_[index], std::move(entries)));
    }
    co_return Status();
  }

  // The inode address of a salvaged entry may be wrong or stale. It is trusted only if the inode
  // lacks a name for each entry that claims it.
  Task<Status> restore_salvaged_entries(std::vector<OwnedEntry> DirectoryTree::* candidates) {
    std::map<uint64_t, uint64_t> claim_counts;
    for (DirectoryTree& tree : directories_) {
      auto& salvaged = tree.*candidates;
      std::ranges::sort(salvaged);
      salvaged.erase(std::ranges::unique(salvaged).begin(), salvaged.end());
      for (const OwnedEntry& entry : salvaged) {
        if (const InodeState* inode = inodes_.find_inode(entry.inode_address)) {
          ++claim_counts.try_emplace(entry.inode_address, inode->name_count).first->second;
        }
      }
    }
    for (size_t index = 0; index < directories_.size(); ++index) {
      DirectoryTree& tree = directories_[index];
      if ((tree.*candidates).empty()) {
        continue;
      }
      auto entries = CO_TRY(co_await trees_.read_entries(tree));
      std::vector<OwnedEntry> restored;
      for (const OwnedEntry& entry : tree.*candidates) {
        const InodeState* inode = inodes_.find_inode(entry.inode_address);
        if (inode != nullptr && claim_counts[entry.inode_address] <= inode->link_count &&
            find_entry(entries, entry.hash, entry.name) == nullptr &&
            find_entry(restored, entry.hash, entry.name) == nullptr &&
            count_name(index, {entry.hash, entry.inode_address, entry.type, entry.name})) {
          restored.push_back(entry);
          inodes_.find_inode(tree.address)->is_orphan = false;
        }
      }
      entries.insert(entries.end(), restored.begin(), restored.end());
      CO_TRY(co_await trees_.write_entries(tree, std::move(entries)));
    }
    co_return Status();
  }

  Task<Status> remove_unselected_names() {
    std::map<size_t, std::set<std::string_view>> removed_names;  // By parent.
    for (size_t index = 0; index < names_.size(); ++index) {
      if (const DirectoryName& name = names_[index]; selected_names_[name.child_index] != index) {
        removed_names[name.parent_index].insert(name.name);
        --inodes_.find_inode(directories_[name.child_index].address)->name_count;
        notes_.push_back({name.parent_index, name.name,
                          "removed; it is a second name of a directory or closes a cycle"});
      }
    }
    ++inodes_.find_inode(directories_[root_index_].address)->name_count;  // The superblock's link.
    co_return co_await remove_names(removed_names);
  }

  // An inode that states no link was deleted while it was open, unless it has entries.
  Task<Result<NameRepairResult>> classify_unnamed_inodes() {
    std::vector<Orphan> orphans;
    std::vector<uint64_t> lost_addresses;
    inodes_.visit_inodes([&](uint64_t address, const InodeState& inode) {
      if (inode.name_count > 0) {
        return;
      }
      const bool is_directory = inode.type == DT_DIR;
      if (is_directory ? inode.is_orphan : inode.link_count == 0) {
        orphans.push_back({.address = address, .is_directory = is_directory});
      } else {
        lost_addresses.push_back(address);
      }
    });
    for (Orphan& orphan : orphans) {
      const auto inode = CO_TRY(co_await context_.read_valid_page<InodePage>(orphan.address));
      orphan.generation = inode.generation;
    }
    co_return NameRepairResult{std::move(orphans), std::move(lost_addresses)};
  }

  // Each keeps a link count of 1, so that no node frees it and the next repair links it.
  void keep_unnamed_inodes(std::span<const uint64_t> addresses) {
    for (const uint64_t address : addresses) {
      ++inodes_.find_inode(address)->name_count;
    }
    context_.report_change(
        "{} inodes are kept without a name, because the volume has no space for lost+found; mount "
        "it, free space, and repeat the repair",
        addresses.size());
  }

  // Adds the inode's entry of RepairContext::inode_notes, if it has one.
  void add_inode_note(size_t index, std::string_view name, uint64_t address) {
    if (const auto note = context_.inode_notes.find(address); note != context_.inode_notes.end()) {
      notes_.push_back({index, std::string(name), note->second});
    }
  }

  OwnedEntry add_name(size_t parent_index, const std::string& name, uint64_t address,
                      size_t child_index) {
    InodeState& inode = *inodes_.find_inode(address);
    ++inode.name_count;
    if (inode.type == DT_DIR) {
      selected_names_[child_index] = names_.size();
      names_.push_back({parent_index, child_index, name});
    }
    return {trees_.hash_name(directories_[parent_index], name), name, 0, inode.type, address};
  }

  static std::string add_suffix(std::string_view name, uint64_t attempt) {
    return attempt == 0 ? std::string(name) : fmt::format("{}.{}", name, attempt);
  }

  // Uses no existing directory that another user could read, since the files may be anybody's.
  Task<Result<size_t>> open_lost_and_found() {
    auto entries = CO_TRY(co_await trees_.read_entries(directories_[root_index_]));
    for (uint64_t attempt = 0;; ++attempt) {
      const std::string name = add_suffix(kLostAndFoundName, attempt);
      const OwnedEntry* entry =
          find_entry(entries, trees_.hash_name(directories_[root_index_], name), name);
      if (entry == nullptr) {
        const size_t index = directories_.size();
        const DirectoryRecord record = CO_TRY(inode_repairer_.create_directory());
        directories_.push_back({record});
        selected_names_.push_back(kNoName);
        entries.push_back(add_name(root_index_, name, record.address, index));
        CO_TRY(co_await trees_.write_entries(directories_[root_index_], std::move(entries)));
        co_return index;
      }
      const auto inode = CO_TRY(co_await context_.read_valid_page<InodePage>(entry->inode_address));
      if (S_ISDIR(inode.mode) && inode.uid == context_.options.owner_uid &&
          (inode.mode & (S_IRWXG | S_IRWXO)) == 0) {
        co_return find_directory(entry->inode_address);
      }
    }
  }

  Task<Status> link_lost_inodes(std::span<const uint64_t> addresses) {
    const size_t index = CO_TRY(co_await open_lost_and_found());
    auto entries = CO_TRY(co_await trees_.read_entries(directories_[index]));
    const size_t existing_count = entries.size();
    for (const uint64_t address : addresses) {
      std::string name;
      uint64_t attempt = 0;
      do {
        name = add_suffix(fmt::format("#{}", get_inode_number(address)), attempt++);
      } while (find_entry(std::span(entries).first(existing_count),
                          trees_.hash_name(directories_[index], name), name) != nullptr);
      entries.push_back(add_name(index, name, address, find_directory(address)));
      const InodeState& inode = *inodes_.find_inode(address);
      notes_.push_back(
          {index, name,
           inode.is_unverified || inode.has_lost_data ? kLostDataText : "linked; it had no name"});
      add_inode_note(index, name, address);
    }
    co_return co_await trees_.write_entries(directories_[index], std::move(entries));
  }

  Task<Status> store_link_counts() {
    std::vector<uint64_t> addresses;
    inodes_.visit_inodes([&](uint64_t address, const InodeState& inode) {
      if (inode.link_count != inode.name_count) {
        addresses.push_back(address);
      }
    });
    for (const uint64_t address : addresses) {
      const uint32_t link_count = inodes_.find_inode(address)->name_count;
      CO_TRY(co_await context_.edit_page<InodePage>(address, [&](InodePage& inode) {
        context_.report_change("inode {}: link count changed from {} to {}",
                               get_inode_number(address), inode.link_count, link_count);
        inode.link_count = link_count;
      }));
    }
    co_return Status();
  }

  Task<Status> store_directory_fields() {
    std::vector<uint64_t> subdirectory_counts(directories_.size());
    for (size_t index = 0; index < directories_.size(); ++index) {
      size_t parent_index = root_index_;
      if (selected_names_[index] != kNoName) {
        parent_index = names_[selected_names_[index]].parent_index;
        ++subdirectory_counts[parent_index];
      } else if (index != root_index_) {
        continue;
      }
      const uint64_t parent_address = directories_[parent_index].address;
      if (directories_[index].parent_address != parent_address) {
        CO_TRY(co_await context_.edit_page<InodePage>(
            directories_[index].address,
            [&](InodePage& inode) { inode.parent_address = parent_address; }));
      }
    }
    for (size_t index = 0; index < directories_.size(); ++index) {
      const DirectoryTree& tree = directories_[index];
      auto root = CO_TRY(co_await context_.read_valid_page<DirectoryPage>(tree.root_address));
      if (root.subdirectory_count == kUnknownSubdirectoryCount) {
        context_.superblock.required_features |= kFeatureUncountedSubdirectories;
      }
      if (tree.has_changed || (root.subdirectory_count != subdirectory_counts[index] &&
                               root.subdirectory_count != kUnknownSubdirectoryCount)) {
        root.subdirectory_count = subdirectory_counts[index];
        root.modification_time_ns = root.change_time_ns = get_wall_time_ns();
        context_.write_image(tree.root_address, root.encode());
      }
    }
    co_return Status();
  }

  RepairContext& context_;
  InodeRepairer& inode_repairer_;
  InodeMap& inodes_;
  DirectoryTrees& trees_;
  std::deque<DirectoryTree>& directories_;
  const size_t root_index_;
  std::vector<DirectoryName> names_;
  std::vector<size_t> selected_names_;  // Parallel to directories_.
  std::vector<Note> notes_;
};

}  // namespace

Task<Result<NameRepairResult>> repair_names(RepairContext& context, InodeRepairer& inodes,
                                            DirectoryTrees& trees) {
  NameRepairer repairer(context, inodes, trees);
  co_return co_await repairer.run_passes();
}

}  // namespace tandemfs
