#include "fs/directory/narrow_cookie_listing.h"

#include <algorithm>

#include "fs/directory/packed_entries.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

// The cookies from here to INT32_MAX remain for collisions.
constexpr uint64_t kNarrowHashCount = uint64_t{1} << 30;
// Only one partition at a time is sorted in memory.
constexpr size_t kPartitionCount = 64;
// Lets the event loop poll, and the spools write to their file.
constexpr size_t kMaxBytesBetweenPolls = 16 * kKibibyte;

uint64_t get_narrow_hash(uint64_t cookie) { return (cookie - kFirstNameCookie) % kNarrowHashCount; }

uint64_t get_narrow_cookie(uint64_t cookie) {
  return cookie < kFirstNameCookie ? cookie : get_narrow_hash(cookie) + kFirstNameCookie;
}

size_t get_partition_index(uint64_t cookie) {
  return cookie < kFirstNameCookie ? 0
                                   : get_narrow_hash(cookie) / (kNarrowHashCount / kPartitionCount);
}

Status append_entry(EntrySpool& spool, const PackedEntry& entry, uint64_t min_cookie) {
  return spool.append_entry(entry.get_name(), entry.inode_number, entry.type, min_cookie);
}

// Appends the entries of `partition`, which have the source's cookies, to `pass`.
Status append_sorted_partition(EntrySpool& pass, EntrySpool partition) {
  std::vector<Bytes> batches;
  std::vector<PackedEntry> entries;
  while (entries.size() < partition.get_entry_count()) {
    batches.push_back(
        TRY(partition.read_packed_entries(entries.empty() ? 0 : entries.back().cookie)));
    for (ByteSpan rest = batches.back(); !rest.empty();) {
      entries.push_back(pop_packed_entry(rest));
    }
  }
  std::ranges::sort(entries, {}, [](const PackedEntry& entry) {
    return std::pair(get_narrow_cookie(entry.cookie), entry.cookie);
  });
  for (const PackedEntry& entry : entries) {
    TRY(append_entry(pass, entry, get_narrow_cookie(entry.cookie)));
  }
  return pass.get_last_cookie() <= INT32_MAX ? Status() : make_error(EOVERFLOW);
}

// `batch` has the first entries of the current pass of `source`.
Task<Result<EntrySpool>> build_narrow_pass(DirectoryListing& source, Bytes batch) {
  std::vector<EntrySpool> partitions(kPartitionCount);
  size_t byte_count = 0;
  while (!batch.empty()) {
    uint64_t cookie = 0;
    for (ByteSpan rest = batch; !rest.empty();) {
      const PackedEntry entry = pop_packed_entry(rest);
      cookie = entry.cookie;
      CO_TRY(append_entry(partitions[get_partition_index(cookie)], entry, cookie));
    }
    byte_count += batch.size();
    if (byte_count > kMaxBytesBetweenPolls) {
      co_await sleep_for(Duration::zero());
    }
    batch = CO_TRY(co_await source.read_packed_entries(cookie));
  }
  EntrySpool pass;
  for (EntrySpool& partition : partitions) {
    CO_TRY(append_sorted_partition(pass, std::move(partition)));
    if (byte_count > kMaxBytesBetweenPolls) {
      co_await sleep_for(Duration::zero());
    }
  }
  co_return pass;
}

}  // namespace

Task<Result<Bytes>> NarrowCookieListing::read_packed_entries(uint64_t cookie) {
  if (!std::exchange(has_pass_, true) || cookie == 0) {
    narrow_pass_.reset();
    Result<Bytes> first_batch = co_await source_->read_packed_entries(0);
    // The predicate follows the scan, by when the reader is most likely asleep.
    if (first_batch && co_await needs_narrow_cookies_()) {
      narrow_pass_.emplace(co_await build_narrow_pass(*source_, *std::move(first_batch)));
    } else if (cookie == 0) {
      co_return first_batch;
    }
  }
  if (!narrow_pass_) {
    co_return co_await source_->read_packed_entries(cookie);
  }
  if (!*narrow_pass_) {
    co_return tl::unexpected(narrow_pass_->error());
  }
  co_return (*narrow_pass_)->read_packed_entries(cookie);
}

}  // namespace tandemfs
