#include "fs/data/prefetcher.h"

#include "base/counter.h"
#include "fs/data/file_data.h"
#include "fs/directory/directory.h"

namespace tandemfs {
namespace {

Counter prefetched_inode_count("fs.prefetched_inodes");
Counter prefetched_file_count("fs.prefetched_files");
Counter prefetched_root_count("fs.prefetched_roots");
Counter content_hit_count("fs.reads_of_prefetched_files");

constexpr size_t kMaxListedDirectoryCount = 4096;
constexpr uint64_t kMaxFileBytesToPrefetch = 64 * kKibibyte;
constexpr uint64_t kMaxContentBytes = 16 * kMebibyte;
constexpr size_t kOrderedFetchCount = 64;
constexpr int64_t kRecentContentionNs = 1'000'000'000;

// Returns nullopt if several nodes are changing the directory.
Result<std::optional<DirectoryNode>> read_idle_bucket(Transaction& transaction, InodeId id,
                                                      uint64_t hash) {
  const Directory directory = TRY(Directory::open(transaction, id));
  const DirectoryNode root = TRY(directory.read_root(LockMode::kShared));
  const int64_t now_ns = get_wall_time_ns();
  if (root.is_shared()) {
    return std::nullopt;
  }
  DirectoryNode bucket = TRY(directory.find_bucket(hash, LockMode::kShared));
  if (bucket.contention_count > 0 &&
      std::abs(now_ns - bucket.contention_time_ns) < kRecentContentionNs) {
    return std::nullopt;
  }
  return bucket;
}

// The inode may have been freed since its entry was read, so an invalid page is no error.
Result<std::optional<Inode>> read_inode_if_valid(Transaction& transaction, InodeId id,
                                                 LockMode mode) {
  const ResourceId resource = get_inode_resource(id);
  TRY(transaction.acquire_lock(resource, mode));
  const ByteSpan image = TRY(transaction.read_image(resource, get_inode_address(id), kSectorBytes));
  auto page = InodePage::decode(image);
  if (!page || S_ISDIR(page->mode) != id.is_directory || page->link_count == 0 ||
      !is_valid_inode(transaction.get_session().superblock, *page)) {
    return std::nullopt;
  }
  id.generation = page->generation;
  return Inode{std::move(*page), id};
}

// The generation is unknown.
InodeId get_inode_id(EntryTarget target) {
  return {.number = target.inode_address / kSectorBytes, .is_directory = target.is_directory()};
}

uint64_t get_charged_bytes(ByteSpan content) { return round_up(content.size(), kBlockBytes); }

}  // namespace

void Prefetcher::record_listing(InodeId directory) {
  if (session_.node.options.optimizations.disables_prefetch) {
    return;
  }
  if (listed_directories_.size() >= kMaxListedDirectoryCount) {
    older_listed_directories_ = std::exchange(listed_directories_, {});
  }
  listed_directories_.insert(directory.number);
  for (Miss& miss : recent_misses_) {
    miss.count = miss.directory == directory ? 0 : miss.count;
  }
}

void Prefetcher::record_listed_files(InodeId directory, std::vector<uint64_t> inode_numbers) {
  if (inode_numbers.size() >= kMinOrderedFileCount && inode_numbers.size() <= kMaxListedFileCount) {
    order_ = {directory, std::move(inode_numbers)};
  }
}

void Prefetcher::record_access(Access access, InodeId directory, uint64_t name_hash,
                               EntryTarget target) {
  if (older_listed_directories_.erase(directory.number) != 0) {
    listed_directories_.insert(directory.number);
  } else if (!listed_directories_.contains(directory.number)) {
    return;
  }
  const InodeId inode = get_inode_id(target);
  const LockMode mode = session_.locks->get_cached_mode(get_inode_resource(inode));
  const bool is_miss =
      mode < (access == Access::kRemoval ? LockMode::kExclusive : LockMode::kShared);
  if (inode.is_directory && !is_miss) {
    return;  // Most lookups are steps of a path.
  }
  add_credit(access, is_miss);
  recent_lookups_.push_front({directory, name_hash, inode});
  if (is_miss) {
    session_.scope.spawn(handle_miss(access, recent_lookups_.front()));
  }
}

void Prefetcher::record_path_step(uint64_t name_hash, uint64_t root_address) {
  if (session_.node.options.optimizations.disables_prefetch) {
    return;
  }
  const ResourceId root = make_resource(ResourceClass::kRoot, root_address);
  if (!session_.hints.is_path_step(name_hash)) {
    session_.hints.add_path_step(name_hash);
  } else if (session_.locks->get_cached_mode(root) == LockMode::kNone &&
             !session_.hints.is_shared(root_address)) {
    prefetched_root_count.add();
    session_.locks->prefetch_for_update(root);
  }
}

SharedBytes Prefetcher::find_content(const Inode& inode, uint64_t offset) {
  if (offset >= inode.size || inode.size > kMaxFileBytesToPrefetch) {
    return nullptr;
  }
  const auto content = contents_.find(inode.id.number);
  if (content != contents_.end() && content->second.generation == inode.generation &&
      content->second.data_change_count == inode.data_change_count &&
      content->second.bytes->size() == inode.size) {
    content_hit_count.add();
    add_credit(Access::kRead, /*is_miss=*/offset != 0);
    return content->second.bytes;
  }
  const auto lookup = std::ranges::find_if(recent_lookups_, [&](const Lookup& candidate) {
    return candidate.inode.number == inode.id.number;
  });
  if (offset == 0 && lookup != recent_lookups_.end()) {
    add_credit(Access::kRead, /*is_miss=*/true);
    session_.scope.spawn(handle_miss(Access::kRead, *lookup));
    recent_lookups_.erase(lookup);
  }
  return nullptr;
}

uint32_t Prefetcher::count_miss(Access access, const Lookup& lookup, ResourceId bucket) {
  auto miss = std::ranges::find_if(recent_misses_, [&](const Miss& candidate) {
    return candidate.bucket == bucket && candidate.access == access &&
           candidate.is_of_directory == lookup.inode.is_directory;
  });
  if (miss == recent_misses_.end()) {
    recent_misses_.push_front({lookup.directory, bucket, access, lookup.inode.is_directory});
    miss = recent_misses_.begin();
  }
  return ++miss->count;
}

bool Prefetcher::follow_inode_order(Access access, const Lookup& lookup) {
  if (order_.directory != lookup.directory || lookup.inode.is_directory) {
    return false;
  }
  std::vector<uint64_t>& numbers = order_.inode_numbers;
  if (!std::exchange(order_.is_sorted, true)) {
    std::ranges::sort(numbers);
  }
  const auto index =
      static_cast<size_t>(std::ranges::lower_bound(numbers, lookup.inode.number) - numbers.begin());
  size_t& next_index = order_.next_indexes[static_cast<size_t>(access)];
  size_t& first_index = order_.first_fetched_indexes[static_cast<size_t>(access)];
  if (first_index <= index && index < next_index) {
    return true;  // Its fetch is in progress.
  }
  const bool is_sequential = next_index <= index && index <= next_index + 2;
  first_index = next_index = index + 1;
  for (; is_sequential && next_index < std::min(first_index + kOrderedFetchCount, numbers.size());
       ++next_index) {
    start_fetch(access, {.number = numbers[next_index]});
  }
  return is_sequential;
}

void Prefetcher::start_fetch(Access access, InodeId inode) {
  get_credit(access) -= inode.is_directory ? 0 : kFetchCost;
  session_.scope.spawn(fetch_inode(access, inode));
}

Task<> Prefetcher::handle_miss(Access access, Lookup lookup) {
  if (get_credit(access) <= 0) {
    co_return;
  }
  const auto result = co_await run_transaction(session_, [&](Transaction& transaction) {
    return read_idle_bucket(transaction, lookup.directory, lookup.name_hash);
  });
  if (!result || !*result || follow_inode_order(access, lookup)) {
    co_return;
  }
  const DirectoryNode& bucket = **result;
  // A wrong guess costs little for the inodes of a directory of one page.
  const uint32_t threshold = bucket.role == DirectoryRole::kRoot && access != Access::kRead ? 1 : 2;
  if (count_miss(access, lookup, bucket.resource) != threshold) {
    co_return;
  }
  for (const DirectoryEntry& entry :
       decode_entries(bucket).value_or(std::vector<DirectoryEntry>())) {
    const InodeId id = get_inode_id(EntryTarget{entry.inode_address, entry.type});
    if (id != lookup.inode && id.is_directory == lookup.inode.is_directory) {
      start_fetch(access, id);
    }
  }
}

Task<> Prefetcher::fetch_inode(Access access, InodeId id) {
  const LockMode mode = access == Access::kRemoval ? LockMode::kExclusive : LockMode::kShared;
  const auto body = [&](Transaction& transaction) -> Status {
    if (!id.is_directory && mode == LockMode::kShared) {
      transaction.expect_update(get_inode_resource(id));
    }
    const std::optional<Inode> inode = TRY(read_inode_if_valid(transaction, id, mode));
    if (inode && id.is_directory) {
      TRY(Directory(transaction, *inode).read_root(mode));
    } else if (inode && access == Access::kRead && inode->size > 0 &&
               inode->size <= kMaxFileBytesToPrefetch && !contents_.contains(id.number)) {
      Bytes bytes = TRY(read_file_data(transaction, *inode, 0, inode->size));
      store_content(*inode, std::move(bytes));
    }
    return {};
  };
  prefetched_inode_count.add(access == Access::kRead ? 0 : 1);
  // The operation that needs the inode reports any error.
  std::ignore = co_await run_transaction(session_, body);
}

void Prefetcher::store_content(const Inode& inode, Bytes bytes) {
  const uint64_t charged_bytes = get_charged_bytes(bytes);
  Content content{inode.generation, inode.data_change_count, share_bytes(std::move(bytes))};
  if (!contents_.try_emplace(inode.id.number, std::move(content)).second) {
    return;
  }
  prefetched_file_count.add();
  content_order_.push_back(inode.id.number);
  for (content_bytes_ += charged_bytes; content_bytes_ > kMaxContentBytes;
       content_order_.pop_front()) {
    content_bytes_ -= get_charged_bytes(*contents_.at(content_order_.front()).bytes);
    contents_.erase(content_order_.front());
  }
}

}  // namespace tandemfs
