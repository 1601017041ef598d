#pragma once

#include "fs/buffer/spooled_bytes.h"
#include "fs/types.h"

namespace tandemfs {

// The entries that a directory scan has found, in cookie order. They are kept so that the scan
// never waits for its reader.
class EntrySpool {
 public:
  // Gives the entry the cookie `min_cookie`, or the next unused one if that is taken.
  Status append_entry(std::string_view name, uint64_t inode_number, uint8_t type,
                      uint64_t min_cookie);

  // Returns at most SpooledBytes::kSlotBytes of the entries whose cookies exceed `cookie`.
  Result<Bytes> read_packed_entries(uint64_t cookie);

  uint64_t get_last_cookie() const { return last_cookie_; }
  uint64_t get_entry_count() const { return entry_count_; }

 private:
  // The entries of one read, in one slot of a batch.
  struct Segment {
    uint64_t last_cookie = 0;
    size_t batch_index = 0;
    size_t slot_index = 0;
    size_t byte_count = 0;
  };

  Status start_segment();
  void close_batch();

  std::vector<Segment> segments_;
  std::vector<SpooledBytes> batches_;
  Bytes open_batch_;  // Unless it is empty, it ends with the last segment.
  uint64_t last_cookie_ = 0;
  uint64_t entry_count_ = 0;
};

}  // namespace tandemfs
