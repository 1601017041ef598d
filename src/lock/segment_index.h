#pragma once

// An interval tree of the ranges that different owners have locked in one file.

#include <ext/pb_ds/assoc_container.hpp>
#include <functional>
#include <memory>

#include "lock/file_lock_protocol.h"

namespace tandemfs {

class SegmentIndex {
 public:
  using OwnerId = std::pair<uint32_t, uint64_t>;  // Slot and owner.

  struct Entry {
    uint64_t start = 0;
    uint64_t end = 0;
    OwnerId owner;

    auto operator<=>(const Entry&) const = default;
    ByteRange get_range() const { return {start, end}; }
  };
  using Visitor = std::function<void(const Entry&)>;

  // The entries of one owner must be disjoint.
  void insert(const Entry& entry) { tree_.insert(entry); }
  void erase(const Entry& entry) { tree_.erase(entry); }

  // Returns an entry that overlaps `range`, in logarithmic time.
  std::optional<Entry> find_overlap(ByteRange range, OwnerId excluded_owner) const;
  // Visits the entries that overlap `range`, except those that a call with the same nonzero
  // `search_id` has visited. Those cost no time. The index must not change between such calls.
  void visit_new_overlaps(ByteRange range, uint64_t search_id, const Visitor& visitor) const;

 private:
  struct Subtree {
    uint64_t max_end = 0;
    std::optional<OwnerId> sole_owner;
    // The other two fields are valid for this search.
    mutable uint64_t search_id = 0;
    mutable uint64_t max_unvisited_end = 0;
    mutable bool is_root_visited = false;
  };

  template <typename ConstNode, typename Node, typename Comparator, typename Allocator>
  struct SubtreeUpdate {
    using metadata_type = Subtree;  // NOLINT(readability-identifier-naming)

    void operator()(Node node, ConstNode null_node) const {
      Subtree subtree{.max_end = (*node)->end, .sole_owner = (*node)->owner};
      for (const ConstNode child : {node.get_l_child(), node.get_r_child()}) {
        if (child != null_node) {
          subtree.max_end = std::max(subtree.max_end, child.get_metadata().max_end);
          if (subtree.sole_owner != child.get_metadata().sole_owner) {
            subtree.sole_owner.reset();
          }
        }
      }
      // The tree does not construct a new node's metadata.
      std::construct_at(&const_cast<Subtree&>(node.get_metadata()), subtree);
    }
  };

  using Tree = __gnu_pbds::tree<Entry, __gnu_pbds::null_type, std::less<>, __gnu_pbds::rb_tree_tag,
                                SubtreeUpdate>;
  using Node = Tree::node_const_iterator;

  std::optional<Entry> find_in_subtree(Node node, ByteRange range, OwnerId excluded_owner) const;
  // Returns the subtree's max_unvisited_end.
  uint64_t visit_subtree(Node node, ByteRange range, uint64_t search_id,
                         const Visitor& visitor) const;

  Tree tree_;
};

}  // namespace tandemfs
