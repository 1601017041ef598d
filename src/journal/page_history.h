#pragma once

// What the journals hold of one page: its latest whole image and the deltas after that.
//
// The deltas can have gaps, because each node trims its own journal. A change is trimmed only when
// every sector of the page is durable at its version or a later one. Nothing before the last gap is
// therefore needed, and the deltas after it apply to whatever the disk holds (page_delta.h).

#include <functional>

#include "format/page_delta.h"

namespace tandemfs {

struct RecordId {
  uint32_t slot = 0;
  uint64_t sequence = 0;

  auto operator<=>(const RecordId&) const = default;
};

class PageHistory {
 public:
  // An image or a delta.
  struct Change {
    SharedBytes bytes;
    RecordId record;

    uint64_t get_version() const { return bytes ? get_page_header(*bytes).version : 0; }
  };

  // Changes may be added in any order.
  void add_change(RecordId record, ByteSpan bytes);

  // It has no bytes if the history is empty.
  const Change& get_last_change() const { return deltas_.empty() ? image_ : deltas_.back(); }
  // The oldest change that a page of `version` needs. Requires that the last change is newer.
  const Change& find_first_change_after(uint64_t version) const;

  // Returns the image of the last change, given the block on the disk, which may be torn. It has no
  // bytes if the block or a journal is damaged.
  Change rebuild_last_image(ByteSpan disk_page, uint64_t volume_id) const;
  // For a repair: the latest image that does not depend on a lost change, if it is newer than
  // `disk_image`, which is empty if the page is invalid.
  Change salvage_image(ByteSpan disk_image, uint64_t volume_id) const;
  // Returns one delta with the effect of those after the last gap. Requires a delta.
  Bytes merge_last_deltas(uint64_t volume_id) const;
  // Calls `visit` with the block after each change, which is applied whatever its base.
  void visit_states(ByteSpan disk_page, const std::function<void(ByteSpan block)>& visit) const;

 private:
  // The deltas after the last gap. Requires a delta.
  std::span<const Change> get_last_deltas() const;

  Change image_;
  std::vector<Change> deltas_;  // Newer than image_, by version.
};

}  // namespace tandemfs
