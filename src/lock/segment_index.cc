#include "lock/segment_index.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter comparison_count("lock.server.file_lock_comparisons");

}  // namespace

std::optional<SegmentIndex::Entry> SegmentIndex::find_overlap(ByteRange range,
                                                              OwnerId excluded_owner) const {
  return find_in_subtree(tree_.node_begin(), range, excluded_owner);
}

void SegmentIndex::visit_new_overlaps(ByteRange range, uint64_t search_id,
                                      const Visitor& visitor) const {
  visit_subtree(tree_.node_begin(), range, search_id, visitor);
}

std::optional<SegmentIndex::Entry> SegmentIndex::find_in_subtree(Node node, ByteRange range,
                                                                 OwnerId excluded_owner) const {
  if (node == tree_.node_end() || node.get_metadata().max_end <= range.start ||
      node.get_metadata().sole_owner == excluded_owner) {
    return std::nullopt;
  }
  comparison_count.add();
  const Entry& entry = **node;
  if (entry.owner != excluded_owner && entry.get_range().overlaps(range)) {
    return entry;
  }
  const std::optional<Entry> overlap = find_in_subtree(node.get_l_child(), range, excluded_owner);
  return overlap || entry.start >= range.end
             ? overlap
             : find_in_subtree(node.get_r_child(), range, excluded_owner);
}

uint64_t SegmentIndex::visit_subtree(Node node, ByteRange range, uint64_t search_id,
                                     const Visitor& visitor) const {
  if (node == tree_.node_end()) {
    return 0;
  }
  const Subtree& subtree = node.get_metadata();
  if (std::exchange(subtree.search_id, search_id) != search_id) {
    subtree.max_unvisited_end = subtree.max_end;
    subtree.is_root_visited = false;
  }
  if (subtree.max_unvisited_end > range.start) {
    comparison_count.add();
    const Entry& entry = **node;
    if (entry.get_range().overlaps(range) && !std::exchange(subtree.is_root_visited, true)) {
      visitor(entry);
    }
    const ByteRange right_range = entry.start < range.end ? range : ByteRange{ByteRange::kMaxEnd};
    subtree.max_unvisited_end =
        std::max({subtree.is_root_visited ? 0 : entry.end,
                  visit_subtree(node.get_l_child(), range, search_id, visitor),
                  visit_subtree(node.get_r_child(), right_range, search_id, visitor)});
  }
  return subtree.max_unvisited_end;
}

}  // namespace tandemfs
