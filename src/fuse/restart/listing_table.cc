#include "fuse/restart/listing_table.h"

#include <algorithm>
#include <climits>

#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxTableBytes = 16 * kMebibyte;
constexpr size_t kMaxEntriesBetweenPolls = 1024;
// Only cookie 0, which starts a new pass, precedes the entry that has this one.
constexpr uint64_t kFirstEntryCookie = 1;

struct EntryHeader {
  uint64_t cookie;
  uint64_t inode_number : 48;
  uint64_t type : 8;
  uint64_t name_bytes : 8;
};
static_assert(kMaxEntriesBetweenPolls * (sizeof(EntryHeader) + NAME_MAX) <=
              ListingFile::kMaxBatchBytes);

EntryHeader make_header(const ListedEntry& entry) {
  return {entry.cookie, entry.inode_number, entry.type, entry.name.size()};
}

// Appends the entries of `bytes` that follow `cookie`, until `entries` has `max_count`.
void decode_entries(ByteSpan bytes, uint64_t cookie, size_t max_count,
                    std::vector<ListedEntry>& entries) {
  for (ByteReader reader(bytes); !reader.empty() && entries.size() < max_count;) {
    const EntryHeader header = *reader.read_struct<EntryHeader>();
    const std::string_view name = as_string_view(*reader.read_bytes(header.name_bytes));
    if (header.cookie > cookie) {
      entries.push_back({std::string(name), header.inode_number, static_cast<uint8_t>(header.type),
                         header.cookie});
    }
  }
}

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

  Task<Result<std::vector<ListedEntry>>> read_entries(uint64_t cookie, size_t max_count) override {
    if (is_inherited_ && !has_pass_ && cookie != 0) {
      co_return read_inherited_entries(cookie, max_count);
    }
    const bool is_new_pass = !std::exchange(has_pass_, true) || cookie == 0;
    Result<std::vector<ListedEntry>> entries = co_await listing_->read_entries(cookie, max_count);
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
  Task<bool> copy_pass_to_memory() {
    Chunk* chunk = table_.chunks_.insert_record({handle_, 1, kFirstEntryCookie});
    while (chunk != nullptr) {
      const Result<std::vector<ListedEntry>> entries =
          co_await listing_->read_entries(chunk->last_cookie, kMaxEntriesBetweenPolls);
      if (!entries || entries->empty()) {
        co_return entries.has_value() && table_.chunks_.insert_record({handle_, 0}) != nullptr;
      }
      for (auto entry = entries->begin(); entry != entries->end() && chunk != nullptr; ++entry) {
        chunk = append_entry(chunk, *entry);
      }
      if (entries->size() == kMaxEntriesBetweenPolls) {
        co_await sleep_for(Duration::zero());
      }
    }
    co_return false;
  }

  Task<bool> copy_pass_to_file() {
    for (ListingFile::Batch batch{handle_, 1, kFirstEntryCookie};; ++batch.index) {
      const Result<std::vector<ListedEntry>> entries =
          co_await listing_->read_entries(batch.last_cookie, kMaxEntriesBetweenPolls);
      if (!entries) {
        co_return false;
      }
      if (entries->empty()) {
        co_return co_await table_.file_.write_batch({handle_, 0}, {});
      }
      Bytes bytes;
      for (const ListedEntry& entry : *entries) {
        append_struct(bytes, make_header(entry));
        append_bytes(bytes, as_byte_span(entry.name));
      }
      batch.last_cookie = entries->back().cookie;
      batch.byte_count = bytes.size();
      if (!co_await table_.file_.write_batch(batch, std::move(bytes))) {
        co_return false;
      }
      if (entries->size() == kMaxEntriesBetweenPolls) {
        co_await sleep_for(Duration::zero());
      }
    }
  }

  // Returns the chunk that has taken `entry`, or null if the table is full.
  Chunk* append_entry(Chunk* chunk, const ListedEntry& entry) {
    const EntryHeader header = make_header(entry);
    if (chunk->byte_count + sizeof(header) + entry.name.size() > chunk->bytes.size()) {
      chunk = table_.chunks_.insert_record({handle_, chunk->index + 1});
    }
    if (chunk != nullptr) {
      for (const ByteSpan part : {ByteSpan(get_struct_bytes(header)), as_byte_span(entry.name)}) {
        std::ranges::copy(part, &chunk->bytes[chunk->byte_count]);
        chunk->byte_count += part.size();
      }
      chunk->last_cookie = entry.cookie;
    }
    return chunk;
  }

  Result<std::vector<ListedEntry>> read_inherited_entries(uint64_t cookie, size_t max_count) const {
    if (inherited_chunks_.empty() && inherited_batches_.empty()) {
      return make_error(EIO);
    }
    std::vector<ListedEntry> entries;
    for (auto chunk = std::ranges::upper_bound(inherited_chunks_, cookie, {}, &Chunk::last_cookie);
         chunk != inherited_chunks_.end() && entries.size() < max_count; ++chunk) {
      decode_entries(ByteSpan((*chunk)->bytes).first((*chunk)->byte_count), cookie, max_count,
                     entries);
    }
    for (auto batch = std::ranges::upper_bound(inherited_batches_, cookie, {},
                                               &ListingFile::Batch::last_cookie);
         batch != inherited_batches_.end() && entries.size() < max_count; ++batch) {
      const Bytes bytes = TRY(table_.file_.read_batch(**batch));
      decode_entries(bytes, cookie, max_count, entries);
    }
    return entries;
  }

  ListingTable& table_;
  uint64_t handle_;
  std::unique_ptr<DirectoryListing> listing_;
  bool is_inherited_;
  bool has_pass_ = false;  // `listing_` has started one, which invalidates the next two.
  std::vector<const Chunk*> inherited_chunks_;
  std::vector<const ListingFile::Batch*> inherited_batches_;
};

ListingTable::ListingTable(SharedMemory& memory, int listing_file)
    : chunks_(memory, kMaxTableBytes / sizeof(Chunk)), file_(memory, listing_file) {}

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
