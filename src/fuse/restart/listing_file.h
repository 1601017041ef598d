#pragma once

// The passes that do not fit into ListingTable's memory, in an OverflowFile. Each batch of
// entries has a fixed range of it.

#include "fuse/restart/overflow_file.h"
#include "fuse/restart/pass_records.h"
#include "runtime/task.h"

namespace tandemfs {

class ListingFile {
 public:
  static constexpr size_t kMaxBatchBytes = 272 * kKibibyte;

  // The one with index 0 holds no entry; see pass_records.h.
  struct Batch {
    uint64_t handle = 0;
    uint64_t index = 0;
    uint64_t last_cookie = 0;
    size_t byte_count = 0;
    OverflowFile::Location location = OverflowFile::Location::kNone;

    std::pair<uint64_t, uint64_t> get_key() const { return {handle, index}; }
  };

  ListingFile(SharedMemory& memory, const OverflowDescriptors& descriptors);
  // Shares its file and its capacity with `sibling`.
  explicit ListingFile(const ListingFile* sibling)
      : batches_(sibling->batches_.create_sibling()), file_(sibling->file_) {}

  // Each node process calls this first.
  void recover_state() { recover_passes(batches_); }

  // Evaluates to false if the table or the file is full. `bytes` has `batch.byte_count` elements.
  Task<bool> write_batch(Batch batch, Bytes bytes);
  Result<Bytes> read_batch(const Batch& batch) const;
  // In the order of their indexes.
  std::vector<const Batch*> list_batches(uint64_t handle) const {
    return list_pass_records(batches_, handle);
  }
  void erase_pass(uint64_t handle);

 private:
  off_t get_offset(const Batch& batch) const {
    return static_cast<off_t>(batches_.get_slot_index(batch) * kMaxBatchBytes);
  }

  SharedTable<Batch> batches_;
  std::shared_ptr<OverflowFile> file_;
};

}  // namespace tandemfs
