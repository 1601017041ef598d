#include "fsck/repair/hierarchy.h"

#include <deque>

namespace tandemfs {

std::vector<size_t> select_directory_names(size_t directory_count, size_t root_index,
                                           std::span<const DirectoryName> names) {
  std::vector<std::vector<size_t>> names_by_parent(directory_count);
  std::vector<size_t> best_names(directory_count, kNoName);
  for (size_t index = 0; index < names.size(); ++index) {
    names_by_parent[names[index].parent_index].push_back(index);
    size_t& best_name = best_names[names[index].child_index];
    best_name = best_name == kNoName || names[index].is_preferred ? index : best_name;
  }

  std::vector<size_t> selected_names(directory_count, kNoName);
  std::vector<bool> is_reached(directory_count);
  std::deque<size_t> pending_names;  // The preferred ones first.
  const auto mark_reached = [&](size_t directory) {
    is_reached[directory] = true;
    for (const size_t index : names_by_parent[directory]) {
      pending_names.insert(names[index].is_preferred ? pending_names.begin() : pending_names.end(),
                           index);
    }
  };
  const auto traverse_from = [&](size_t top) {
    for (mark_reached(top); !pending_names.empty();) {
      const size_t index = pending_names.front();
      pending_names.pop_front();
      if (const size_t child = names[index].child_index; !is_reached[child]) {
        selected_names[child] = index;
        mark_reached(child);
      }
    }
  };

  traverse_from(root_index);
  std::vector<bool> is_visited(directory_count);
  for (size_t directory = 0; directory < directory_count; ++directory) {
    // Ascends to a directory that has no name or is part of a cycle. All that it passes is
    // unreached so far, and is reached from there.
    size_t top = directory;
    while (!is_reached[top] && best_names[top] != kNoName && !is_visited[top]) {
      is_visited[top] = true;
      top = names[best_names[top]].parent_index;
    }
    if (!is_reached[top]) {
      traverse_from(top);
    }
  }
  return selected_names;
}

}  // namespace tandemfs
