#include "fuse/restart/listing_table.h"

#include <algorithm>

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

}  // namespace

class ListingTable::RecordedListing final : public DirectoryListing {
 public:
  RecordedListing(ListingTable& table, uint64_t handle, std::unique_ptr<DirectoryListing> listing,
                  bool is_inherited)
      : table_(table), handle_(handle), listing_(std::move(listing)), is_inherited_(is_inherited) {
    while (const Chunk* const chunk =
               table.chunks_.find_record({handle, inherited_chunks_.size()})) {
      inherited_chunks_.push_back(chunk);
    }
  }

  Task<Result<std::vector<ListedEntry>>> read_entries(uint64_t cookie, size_t max_count) override {
    if (is_inherited_ && !has_pass_ && cookie != 0) {
      co_return read_inherited_entries(cookie, max_count);
    }
    const bool is_new_pass = !std::exchange(has_pass_, true) || cookie == 0;
    Result<std::vector<ListedEntry>> entries = co_await listing_->read_entries(cookie, max_count);
    if (is_new_pass) {
      table_.erase_pass(handle_);
      const bool is_copied = co_await copy_pass();
      if (!is_copied) {
        table_.erase_pass(handle_);
      }
    }
    co_return entries;
  }

 private:
  Task<bool> copy_pass() {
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

  // Returns the chunk that has taken `entry`, or null if the table is full.
  Chunk* append_entry(Chunk* chunk, const ListedEntry& entry) {
    const EntryHeader header{entry.cookie, entry.inode_number, entry.type, entry.name.size()};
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
    if (inherited_chunks_.empty()) {
      return make_error(EIO);
    }
    std::vector<ListedEntry> entries;
    for (auto chunk = std::ranges::upper_bound(inherited_chunks_, cookie, {}, &Chunk::last_cookie);
         chunk != inherited_chunks_.end() && entries.size() < max_count; ++chunk) {
      ByteReader reader(ByteSpan((*chunk)->bytes).first((*chunk)->byte_count));
      while (!reader.empty() && entries.size() < max_count) {
        const EntryHeader header = *reader.read_struct<EntryHeader>();
        const std::string_view name = as_string_view(*reader.read_bytes(header.name_bytes));
        if (header.cookie > cookie) {
          entries.push_back({std::string(name), header.inode_number,
                             static_cast<uint8_t>(header.type), header.cookie});
        }
      }
    }
    return entries;
  }

  ListingTable& table_;
  uint64_t handle_;
  std::unique_ptr<DirectoryListing> listing_;
  bool is_inherited_;
  bool has_pass_ = false;  // `listing_` has started one, which invalidates inherited_chunks_.
  std::vector<const Chunk*> inherited_chunks_;
};

ListingTable::ListingTable() : chunks_(kMaxTableBytes / sizeof(Chunk)) {}

void ListingTable::recover_state() {
  chunks_.build_index();
  for (const Chunk* const chunk : chunks_.list_records()) {
    if (chunks_.find_record({chunk->handle, 0}) == nullptr) {
      chunks_.erase_record(chunk->get_key());
    }
  }
}

std::unique_ptr<DirectoryListing> ListingTable::wrap_listing(
    uint64_t handle, std::unique_ptr<DirectoryListing> listing, bool is_inherited) {
  return std::make_unique<RecordedListing>(*this, handle, std::move(listing), is_inherited);
}

void ListingTable::erase_pass(uint64_t handle) {
  chunks_.erase_record({handle, 0});
  for (uint64_t index = 1; chunks_.erase_record({handle, index}); ++index) {
  }
}

}  // namespace tandemfs
