#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "fs/resource.h"
#include "runtime/wait.h"

namespace tandemfs {

// The inodes that this node's callers reference. It outlives the node's sessions.
class ReferenceTable {
 public:
  // One reference, which is dropped on destruction unless it has been passed to a caller.
  class Hold {
   public:
    Hold(ReferenceTable& table, InodeId inode);
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold();

    void pass_to_caller() { table_ = nullptr; }

   private:
    ReferenceTable* table_;
    InodeId inode_;
  };

  // Called when the last reference under a lock has been dropped.
  std::function<void(ResourceId)> on_dereferenced;

  void add_references(InodeId inode, uint64_t count);
  void drop_references(InodeId inode, uint64_t count);
  void drop_all_references();

  std::optional<InodeId> find_referenced_inode(ResourceId resource) const;
  // Includes those that were freed while this node was not a member.
  std::vector<InodeId> list_referenced_inodes(ResourceId resource) const;
  std::vector<ResourceId> get_referenced_resources() const;

  // Returns false if `resource` is still referenced at `deadline`.
  Task<bool> wait_until_dereferenced(ResourceId resource, Instant deadline);

 private:
  struct Reference {
    InodeId inode;
    uint64_t count = 0;
  };
  struct Entry {
    // Never empty; the newest is last. After a rejoin, an address can have references to an inode
    // that was freed and to the one that replaced it.
    boost::container::small_vector<Reference, 1> references;
    std::unique_ptr<WaitQueue> waiters;
  };

  boost::unordered_flat_map<ResourceId, Entry> entries_;
};

}  // namespace tandemfs
