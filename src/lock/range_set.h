#pragma once

#include <map>
#include <vector>

#include "lock/file_lock_protocol.h"

namespace tandemfs {

// The lock type of each byte of one file for one owner. Adjacent ranges of one type are merged.
class RangeSet {
 public:
  struct Segment {
    ByteRange range;
    FileLockType type = FileLockType::kUnlocked;
  };

  bool empty() const { return segments_.empty(); }
  size_t size() const { return segments_.size(); }
  bool has_exclusive_segment() const { return exclusive_count_ > 0; }

  void set_type(ByteRange range, FileLockType type);
  void raise_type(ByteRange range, FileLockType min_type);
  void lower_type(ByteRange range, FileLockType max_type);

  // Returns the whole first segment that overlaps `range` and has at least `min_type`.
  std::optional<Segment> find_segment(ByteRange range, FileLockType min_type) const;
  // Partitions `range`, unlocked parts included.
  std::vector<Segment> list_segments(ByteRange range) const;

 private:
  std::map<uint64_t, Segment> segments_;  // By end offset. Disjoint, and none is kUnlocked.
  size_t exclusive_count_ = 0;
};

}  // namespace tandemfs
