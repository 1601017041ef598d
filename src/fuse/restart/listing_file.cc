#include "fuse/restart/listing_file.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxBatchCount = size_t{1} << 17;

}  // namespace

ListingFile::ListingFile(SharedMemory& memory, const OverflowDescriptors& descriptors)
    : batches_(memory, kMaxBatchCount), file_(std::make_shared<OverflowFile>(descriptors)) {}

Task<bool> ListingFile::write_batch(Batch batch, Bytes bytes) {
  Batch* const record = batches_.insert_record(batch);
  if (record == nullptr || bytes.empty()) {
    co_return record != nullptr;
  }
  record->location = co_await file_->write_range(get_offset(*record), std::move(bytes));
  co_return record->location != OverflowFile::Location::kNone;
}

Result<Bytes> ListingFile::read_batch(const Batch& batch) const {
  return file_->read_range(batch.location, get_offset(batch), batch.byte_count);
}

void ListingFile::erase_pass(uint64_t handle) {
  if (erase_pass_records(batches_, handle) && batches_.count_used_slots() == 0) {
    file_->truncate_files();
  }
}

}  // namespace tandemfs
