#pragma once

// A directory as one transaction sees it.
//
// Finding a name takes the directory's inode and root page shared, follows unlocked hints of the
// index pages, and locks one bucket. The bucket states its directory and hash range, so a stale
// hint is detected, and the index is then read again under its locks. A freed page is overwritten
// under its lock, so a repeated search can go straight to the bucket.
//
// The root page holds the times. A single writer locks it exclusively and updates them. When
// several nodes write, one starts a shared period, during which writers share the root's lock and
// leave their times in the buckets. See shared_period.h.

#include <string_view>

#include "fs/directory/context.h"
#include "fs/directory/directory_node.h"
#include "fs/inode/inode.h"

namespace tandemfs {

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
  // The caller loads `inode`.
  explicit Directory(Transaction& transaction) : transaction_(&transaction) {}
  Directory(Transaction& transaction, Inode locked_inode)
      : inode(std::move(locked_inode)), transaction_(&transaction) {}

  Transaction& get_transaction() const { return *transaction_; }
  DirectoryContext& get_session() const { return transaction_->get_session<DirectoryContext>(); }
  HashedName make_hashed_name(std::string_view name) const {
    return select_time_slice(get_session().name_hashes.make_hashed_name(
        get_session().superblock, name, inode.get_name_hash_version()));
  }
  uint32_t get_slice_bit_count(HashedName name) const {
    return name.seconds && inode.has_slice_schedule()
               ? inode.slice_schedule.get_bit_count(*name.seconds)
               : 0;
  }
  // Requires that the hash of `name` has no time slice.
  HashedName select_time_slice(HashedName name) const {
    name.hash = set_time_slice(name.hash, inode.get_name_hash_version(), name.seconds.value_or(0),
                               get_slice_bit_count(name));
    return name;
  }
  // An absent name keeps its key if the schedule changes.
  NameKey make_name_key(HashedName name) const {
    return {inode.id.number, name.hash % kMinSliceWidth};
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
  tl::unexpected<Error> restart_without_locks() const;
  // The transaction's exclusive guards of the root and of its upgrade lock.
  boost::container::small_vector<const LockGuard*, 2> list_root_guards() const;

  Result<DirectoryView> read_root(LockMode mode) const;
  Result<DirectoryView> read_child(const DirectoryChild& child, LockMode mode) const;
  // Locks and reads the index pages among `children` together, so that a walk restarts only twice.
  Status request_indexes(std::span<const DirectoryChild> children) const;
  // The pages from the root to the bucket of `hash`, all locked shared.
  Result<std::vector<DirectoryNode>> read_path(uint64_t hash) const;
  // `may_update`: see Transaction::expect_update.
  Result<DirectoryView> find_bucket(uint64_t hash, LockMode mode, bool may_update = false) const;

  // See Transaction::depend_on_name_only. Call it before any page is read.
  void depend_on_name_only(HashedName name) const;

  // Pass kExclusive for a name that will be changed.
  Result<std::optional<EntryTarget>> find_entry(HashedName name, LockMode mode) const;

  Inode inode;

 private:
  // Returns nullopt unless the page is one of this directory with the role that its lock names.
  Result<std::optional<DirectoryView>> try_read_node(ResourceId resource, DirectoryRole role,
                                                     LockMode mode) const;
  Result<DirectoryView> read_node(ResourceId resource, DirectoryRole role, LockMode mode) const;
  bool owns_page(const DirectoryFields& fields) const;
  Result<DirectoryView> descend_to_bucket(const DirectoryView& root, uint64_t hash, LockMode mode,
                                          bool may_update) const;
  tl::unexpected<Error> restart_with_index_hint(ResourceId index, uint64_t hash,
                                                uint64_t parent_hint_address) const;
  tl::unexpected<Error> drop_stale_hint(uint64_t address, ResourceId wrong_child) const;
  bool try_hold_bucket(ResourceId resource, LockMode mode) const;

  Transaction* transaction_;
};

// Counts a change of `node`, which the transaction holds exclusively, and returns the resulting
// contention level. The level rises by kContentionStep for a wait behind another node's recent
// change, and falls by one otherwise.
inline constexpr uint16_t kContentionStep = 16;
// Reached when more than about 6% of a bucket's changes wait for another writer.
inline constexpr uint16_t kSplitContentionLevel = 4 * kContentionStep;
uint16_t update_contention(Transaction& transaction, DirectoryView& node);
uint16_t advance_contention_count(uint16_t count, bool is_contended);

}  // namespace tandemfs
