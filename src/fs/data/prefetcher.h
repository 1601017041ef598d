#pragma once

// Programs that list a directory usually go on to stat, read or remove its entries one at a time,
// and would wait for a lock and a page each time. Once such an access misses the cache, this
// fetches the same for the bucket's other files, or its other directories, all at once. No result
// depends on it. In a large directory find and rm go by inode number, and so does the prefetch.
//
// It does nothing in a directory that this node has not listed, or that several nodes are changing,
// where it would take the files away from other consumers. See journal/whole-workloads.md.

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "base/result.h"
#include "fs/resource.h"
#include "runtime/task.h"

namespace tandemfs {

struct DirectoryContext;
struct EntryTarget;
struct Inode;

class Prefetcher {
 public:
  enum class Access : uint8_t { kLookup, kRemoval, kRead };

  explicit Prefetcher(DirectoryContext& session) : session_(session) {}

  // fts(3) sorts directories of more than 10,000 entries by inode number, 100,000 at a time.
  static constexpr size_t kMinOrderedFileCount = 4096;

  void record_listing(InodeId directory);
  void record_listed_files(InodeId directory, std::vector<uint64_t> inode_numbers);
  // Call it before locking `target`.
  void record_access(Access access, InodeId directory, uint64_t name_hash, EntryTarget target);
  // Mailboxes repeat the names of their subdirectories, such as "new". The lookup of such a name is
  // a step of a path: it does not precede a change of the parent, and probably precedes one of the
  // subdirectory, whose root page is therefore requested before the kernel takes its mutex.
  void record_path_step(uint64_t name_hash, uint64_t root_address);
  // Returns the whole content of a file that is locked, if it was prefetched and is still current.
  // Otherwise returns null, and counts a read of offset 0 as a miss.
  SharedBytes find_content(const Inode& inode, uint64_t offset);

 private:
  struct Lookup {
    InodeId directory;
    uint64_t name_hash = 0;
    InodeId inode;  // Without its generation.
  };
  struct Miss {
    InodeId directory;
    ResourceId bucket = 0;
    Access access = Access::kLookup;
    bool is_of_directory = false;
    uint32_t count = 0;
  };
  struct Content {
    uint32_t generation = 0;
    uint64_t data_change_count = 0;
    SharedBytes bytes;
  };

  // The files of the last large directory that was listed.
  struct InodeOrder {
    InodeId directory;
    std::vector<uint64_t> inode_numbers;
    bool is_sorted = false;
    // For each Access, the index after the last miss, or after the inodes that were then fetched.
    std::array<size_t, 3> next_indexes{};
    std::array<size_t, 3> first_fetched_indexes{};
  };

  // Returns false unless the miss continues a sequence of rising inode numbers.
  bool follow_inode_order(Access access, const Lookup& lookup);
  void start_fetch(Access access, InodeId inode);
  Task<> handle_miss(Access access, Lookup lookup);
  // Returns how many misses of this kind the bucket has had recently, including this one.
  uint32_t count_miss(Access access, const Lookup& lookup, ResourceId bucket);
  Task<> fetch_inode(Access access, InodeId inode);
  void store_content(const Inode& inode, Bytes bytes);

  // A hit earns the credit for two fetches, and a miss for an eighth of one. That bounds the waste
  // when the caller uses few of the entries.
  static constexpr int64_t kFetchCost = 8;
  static constexpr int64_t kMaxCredit = 1024 * kFetchCost;

  int64_t& get_credit(Access access) { return credits_[static_cast<size_t>(access)]; }
  void add_credit(Access access, bool is_miss) {
    get_credit(access) = std::min(get_credit(access) + (is_miss ? 1 : 2 * kFetchCost), kMaxCredit);
  }

  DirectoryContext& session_;
  std::array<int64_t, 3> credits_ = {kMaxCredit / 4, kMaxCredit / 4, kMaxCredit / 4};
  // Two generations, so that the ancestors in a tree walk outlast their subdirectories.
  boost::unordered_flat_set<uint64_t> listed_directories_;
  boost::unordered_flat_set<uint64_t> older_listed_directories_;
  boost::circular_buffer<Lookup> recent_lookups_{16};
  // Short, so that random access to a directory that exceeds the cache rarely repeats a bucket.
  boost::circular_buffer<Miss> recent_misses_{32};
  boost::unordered_flat_map<uint64_t, Content> contents_;  // By inode number.
  std::deque<uint64_t> content_order_;
  InodeOrder order_;
  uint64_t content_bytes_ = 0;
};

}  // namespace tandemfs
