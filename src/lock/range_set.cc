#include "lock/range_set.h"

#include <algorithm>

namespace tandemfs {

void RangeSet::set_type(ByteRange range, FileLockType type) {
  ByteRange merged = range;
  // Takes out every segment that overlaps or touches the range.
  std::vector<Segment> remainders;
  auto next = segments_.lower_bound(range.start);
  for (; next != segments_.end() && next->second.range.start <= range.end;
       next = segments_.erase(next)) {
    const auto [old_range, old_type] = next->second;
    exclusive_count_ -= old_type == FileLockType::kExclusive ? 1 : 0;
    if (old_type == type) {
      merged = {std::min(merged.start, old_range.start), std::max(merged.end, old_range.end)};
      continue;
    }
    if (old_range.start < range.start) {
      remainders.push_back({{old_range.start, range.start}, old_type});
    }
    if (old_range.end > range.end) {
      remainders.push_back({{range.end, old_range.end}, old_type});
    }
  }
  if (type != FileLockType::kUnlocked) {
    remainders.push_back({merged, type});
  }
  for (const Segment& segment : remainders) {
    segments_.emplace(segment.range.end, segment);
    exclusive_count_ += segment.type == FileLockType::kExclusive ? 1 : 0;
  }
}

void RangeSet::raise_type(ByteRange range, FileLockType min_type) {
  for (const Segment& segment : list_segments(range)) {
    if (segment.type < min_type) {
      set_type(segment.range, min_type);
    }
  }
}

void RangeSet::lower_type(ByteRange range, FileLockType max_type) {
  for (const Segment& segment : list_segments(range)) {
    if (segment.type > max_type) {
      set_type(segment.range, max_type);
    }
  }
}

std::optional<RangeSet::Segment> RangeSet::find_segment(ByteRange range,
                                                        FileLockType min_type) const {
  for (auto next = segments_.upper_bound(range.start);
       next != segments_.end() && next->second.range.start < range.end; ++next) {
    if (next->second.type >= min_type) {
      return next->second;
    }
  }
  return std::nullopt;
}

std::vector<RangeSet::Segment> RangeSet::list_segments(ByteRange range) const {
  std::vector<Segment> parts;
  for (auto next = segments_.upper_bound(range.start); range.start < range.end;
       range.start = parts.back().range.end) {
    if (next == segments_.end()) {
      parts.push_back({range});
    } else if (next->second.range.start > range.start) {
      parts.push_back({{range.start, std::min(range.end, next->second.range.start)}});
    } else {
      parts.push_back({{range.start, std::min(range.end, next->first)}, next->second.type});
      ++next;
    }
  }
  return parts;
}

}  // namespace tandemfs
