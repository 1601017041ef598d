#include "fuse/restart/listing_table.h"

#include <algorithm>
#include <climits>

#include "fs/buffer/spooled_bytes.h"
#include "fs/directory/packed_entries.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxTableBytes = 16 * kMebibyte;
// Only cookie 0, which starts a new pass, precedes the entry that has this one.
constexpr uint64_t kFirstEntryCookie = 1;

}  // namespace

class ListingTable::RecordedListing final : public DirectoryListing {
 public:
  RecordedListing(ListingTable& table, uint64_t handle, std::unique_ptr<DirectoryListing> listing,
                  bool is_inherited)
      : table_(table),
        handle_(handle),
        listing_(std::move(listing)),
        is_inherited_(is_inherited),
        inherited_chunks_(list_pass_records(table.chunks_, handle)),
        inherited_batches_(table.file_.list_batches(handle)) {}

  Task<Result<Bytes>> read_packed_entries(uint64_t cookie) override {
    if (is_inherited_ && !has_pass_ && cookie != 0) {
      co_return read_inherited_entries(cookie);
    }
    const bool is_new_pass = !std::exchange(has_pass_, true) || cookie == 0;
    Result<Bytes> entries = co_await listing_->read_packed_entries(cookie);
    if (is_new_pass) {
      table_.erase_pass(handle_);
      bool is_copied = co_await copy_pass_to_memory();
      if (!is_copied) {
        table_.erase_pass(handle_);
        is_copied = co_await copy_pass_to_file();
      }
      if (!is_copied) {
        table_.erase_pass(handle_);
      }
    }
    co_return entries;
  }

 private:
  // Lets the event loop poll between the large batches of a pass.
  Task<Result<Bytes>> read_entries_to_copy(uint64_t cookie) {
    Result<Bytes> entries = co_await listing_->read_packed_entries(cookie);
    if (entries && entries->size() > SpooledBytes::kSlotBytes / 2) {
      co_await sleep_for(Duration::zero());
    }
    co_return entries;
  }

  Task<bool> copy_pass_to_memory() {
    Chunk* chunk = table_.chunks_.insert_record({handle_, 1, kFirstEntryCookie});
    while (chunk != nullptr) {
      const Result<Bytes> entries = co_await read_entries_to_copy(chunk->last_cookie);
      if (!entries || entries->empty()) {
        co_return entries.has_value() && table_.chunks_.insert_record({handle_, 0}) != nullptr;
      }
      for (ByteSpan rest = *entries; !rest.empty() && chunk != nullptr;) {
        chunk = append_entry(chunk, pop_packed_entry(rest));
      }
    }
    co_return false;
  }

  Task<bool> copy_pass_to_file() {
    for (ListingFile::Batch batch{handle_, 1, kFirstEntryCookie};; ++batch.index) {
      Bytes bytes;
      bytes.reserve(ListingFile::kMaxBatchBytes);
      while (bytes.size() + SpooledBytes::kSlotBytes <= ListingFile::kMaxBatchBytes) {
        const Result<Bytes> entries = co_await read_entries_to_copy(batch.last_cookie);
        if (!entries) {
          co_return false;
        }
        if (entries->empty()) {
          break;
        }
        append_bytes(bytes, *entries);
        for (ByteSpan rest = *entries; !rest.empty();) {
          batch.last_cookie = pop_packed_entry(rest).cookie;
        }
      }
      if (bytes.empty()) {
        co_return co_await table_.file_.write_batch({handle_, 0}, {});
      }
      batch.byte_count = bytes.size();
      if (!co_await table_.file_.write_batch(batch, std::move(bytes))) {
        co_return false;
      }
    }
  }

  // Returns the chunk that has taken `entry`, or null if the table is full.
  Chunk* append_entry(Chunk* chunk, const PackedEntry& entry) {
    if (chunk->byte_count + entry.bytes.size() > chunk->bytes.size()) {
      chunk = table_.chunks_.insert_record({handle_, chunk->index + 1});
    }
    if (chunk != nullptr) {
      std::ranges::copy(entry.bytes, &chunk->bytes[chunk->byte_count]);
      chunk->byte_count += entry.bytes.size();
      chunk->last_cookie = entry.cookie;
    }
    return chunk;
  }

  Result<Bytes> read_inherited_entries(uint64_t cookie) const {
    if (inherited_chunks_.empty() && inherited_batches_.empty()) {
      return make_error(EIO);
    }
    const auto chunk = std::ranges::upper_bound(inherited_chunks_, cookie, {}, &Chunk::last_cookie);
    if (chunk != inherited_chunks_.end()) {
      const uint8_t* const bytes = (*chunk)->bytes.data();
      return drop_packed_entries({bytes, bytes + (*chunk)->byte_count}, cookie);
    }
    const auto batch =
        std::ranges::upper_bound(inherited_batches_, cookie, {}, &ListingFile::Batch::last_cookie);
    if (batch != inherited_batches_.end()) {
      return drop_packed_entries(TRY(table_.file_.read_batch(**batch)), cookie);
    }
    return Bytes();
  }

  ListingTable& table_;
  uint64_t handle_;
  std::unique_ptr<DirectoryListing> listing_;
  bool is_inherited_;
  bool has_pass_ = false;  // `listing_` has started one, which invalidates the next two.
  std::vector<const Chunk*> inherited_chunks_;
  std::vector<const ListingFile::Batch*> inherited_batches_;
};

ListingTable::ListingTable(SharedMemory& memory, const OverflowDescriptors& listing_files)
    : chunks_(memory, kMaxTableBytes / sizeof(Chunk)), file_(memory, listing_files) {}

void ListingTable::recover_state() {
  recover_passes(chunks_);
  file_.recover_state();
}

std::unique_ptr<DirectoryListing> ListingTable::wrap_listing(
    uint64_t handle, std::unique_ptr<DirectoryListing> listing, bool is_inherited) {
  return std::make_unique<RecordedListing>(*this, handle, std::move(listing), is_inherited);
}

void ListingTable::erase_pass(uint64_t handle) {
  erase_pass_records(chunks_, handle);
  file_.erase_pass(handle);
}

}  // namespace tandemfs
