#pragma once

// A directory as one transaction sees it.
//
// Finding a name takes the directory's inode and root page shared, follows unlocked hints of the
// index pages, and locks one bucket. The bucket states its directory and hash range, so a stale
// hint is detected, and the index is then read again under its locks.
//
// The root page holds the times. A single writer locks it exclusively and updates them. When
// several nodes write, one starts a shared period, during which writers share the root's lock and
// leave their times in the buckets. See shared_period.h.

#include <string_view>

#include "format/directory_page.h"
#include "fs/directory/context.h"
#include "fs/inode/inode.h"

namespace tandemfs {

// A directory page that a transaction has locked and read.
struct DirectoryNode : DirectoryPage {
  ResourceId resource = 0;

  uint64_t get_address() const { return get_resource_address(resource); }
  // Of the root: whether the directory is in a shared period.
  bool is_shared() const { return sharing_state == kInSharedPeriod && has_children != 0; }
  // Of a bucket: its changes in the last shared period in which it had any.
  ChangeSummary get_changes() const { return {change_time_ns, modification_time_ns, change_count}; }
  void set_changes(const ChangeSummary& changes);
  void store_page(Transaction& transaction) const;
  Result<EntryPosition> find_position(HashedName name) const;
  Result<std::vector<DirectoryEntry>> get_entries() const;
  Result<std::vector<DirectoryChild>> get_children() const;
};

ResourceId get_child_resource(const DirectoryChild& child);
size_t find_child_index(const std::vector<DirectoryChild>& children, uint64_t hash);

// What a name refers to.
struct EntryTarget {
  uint64_t inode_address = 0;
  uint8_t type = 0;

  static EntryTarget from_inode(const Inode& inode) {
    return {inode.get_address(), static_cast<uint8_t>(inode.mode >> 12)};
  }
  bool is_directory() const { return type == S_IFDIR >> 12; }
};

enum class EntryChangeKind : uint8_t {
  kCreation,  // The node is likely to rename the entry next, so it keeps the bucket's lock.
  kOther,
};

class Directory {
 public:
  // Locks the inode shared. Fails with ENOTDIR for another type.
  static Result<Directory> open(Transaction& transaction, InodeId id);
  Directory(Transaction& transaction, Inode locked_inode)
      : inode(std::move(locked_inode)), transaction_(&transaction) {}

  Transaction& get_transaction() const { return *transaction_; }
  DirectoryContext& get_session() const { return transaction_->get_session<DirectoryContext>(); }
  HashedName make_hashed_name(std::string_view name) const {
    return {transaction_->get_session().superblock, name};
  }
  ResourceId get_root_resource() const {
    return make_resource(ResourceClass::kRoot, inode.directory_root_address);
  }
  // Each exclusive request for a shared root stalls all writers, and many nodes see the same reason
  // for one at once. They queue for this lock instead, and then check their reason again.
  ResourceId get_root_upgrade_resource() const {
    return make_resource(ResourceClass::kListing, inode.directory_root_address);
  }
  Status upgrade_shared_root() const;
  // Dismisses the nodes that are queued for the root or its upgrade lock. Otherwise each would take
  // a turn of a round trip, only to find its work done.
  void request_retries() const;
  // The transaction's exclusive guards of the root and of its upgrade lock.
  boost::container::small_vector<const LockGuard*, 2> list_root_guards() const;

  Result<DirectoryNode> read_root(LockMode mode) const;
  Result<DirectoryNode> read_child(const DirectoryChild& child, LockMode mode) const;
  // Locks and reads the index pages among `children` together, so that a walk restarts only twice.
  Status request_indexes(std::span<const DirectoryChild> children) const;
  // The pages from the root to the bucket of `hash`, with the root and indexes locked shared.
  Result<std::vector<DirectoryNode>> read_path(uint64_t hash, LockMode bucket_mode) const;
  // `may_update`: see Transaction::expect_update.
  Result<DirectoryNode> find_bucket(uint64_t hash, LockMode mode, bool may_update = false) const;

  // See Transaction::depend_on_name_only. Call it before any page is read.
  void depend_on_name_only(HashedName name) const;

  // Pass kExclusive for a name that will be changed.
  Result<std::optional<EntryTarget>> find_entry(HashedName name, LockMode mode) const;

  // What the root page held when it was last read.
  std::optional<int64_t> get_shared_period_id() const { return shared_period_id_; }
  bool has_subdirectory_count() const { return has_subdirectory_count_; }

  Inode inode;

 private:
  // Returns nullopt unless the page is one of this directory with the role that its lock names.
  Result<std::optional<DirectoryNode>> try_read_node(ResourceId resource, DirectoryRole role,
                                                     LockMode mode) const;
  Result<DirectoryNode> read_node(ResourceId resource, DirectoryRole role, LockMode mode) const;
  bool owns_page(const DirectoryFields& fields) const;

  Transaction* transaction_;
  mutable std::optional<int64_t> shared_period_id_;
  mutable bool has_subdirectory_count_ = true;
};

// Counts a change of `node`, which the transaction holds exclusively, and returns the resulting
// contention level. The level rises by kContentionStep for a wait behind another node's recent
// change, and falls by one otherwise.
inline constexpr uint16_t kContentionStep = 16;
// Reached when more than about 6% of a bucket's changes wait for another writer.
inline constexpr uint16_t kSplitContentionLevel = 4 * kContentionStep;
uint16_t update_contention(Transaction& transaction, DirectoryNode& node);
uint16_t advance_contention_count(uint16_t count, bool is_contended);

}  // namespace tandemfs
