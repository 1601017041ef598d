#include "fs/directory/directory.h"

#include <algorithm>

#include "base/counter.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {
namespace {

Counter index_lookup_count("fs.locked_index_lookups");
Counter index_snapshot_count("fs.index_snapshots");

// A transaction then locks the indexes, which ensures its progress and finds corrupt pages.
constexpr uint8_t kMaxIndexSnapshotCount = 8;
constexpr int64_t kRecentChangeNs = 100'000'000;
constexpr int64_t kContentionResetNs = 1'000'000'000;

// Searches and scans rely on these properties to stay within bounds and to end.
bool has_valid_shape(const DirectoryView& page) {
  if (page.has_children != 0 && page.get_children().empty()) {
    return false;
  }
  if (page.role == DirectoryRole::kRoot) {
    return page.first_hash == 0 && page.last_hash == kMaxNameHash;
  }
  return page.first_hash <= page.last_hash && page.last_hash <= kMaxNameHash &&
         (page.has_children != 0) == (page.role == DirectoryRole::kIndex);
}

// Replaces a positive sharing_state by times above all that an earlier version can have reported.
void convert_legacy_times(DirectoryFields& root) {
  constexpr int64_t kLegacyTimeRangeNs = 1'000'000;
  if (root.sharing_state > 0) {
    root.modification_time_ns = root.change_time_ns =
        std::max(std::exchange(root.sharing_state, 0), root.change_time_ns + kLegacyTimeRangeNs);
  }
}

Task<Status> load_index_hint(Transaction& transaction, InodeId id, ResourceId index, uint64_t hash,
                             uint64_t parent_hint_address) {
  auto& session = transaction.get_session<DirectoryContext>();
  index_snapshot_count.add();
  const SharedBytes value = co_await session.locks->read_snapshot(index);
  const auto page = value ? DirectoryView::decode(*value, index) : std::nullopt;
  if (!page || page->role != DirectoryRole::kIndex || !has_valid_shape(*page) ||
      page->inode_address != get_inode_address(id) || page->inode_generation != id.generation) {
    transaction.index_snapshot_count = kMaxIndexSnapshotCount;
    co_return {};
  }
  const std::span<const DirectoryChild> children = page->get_children();
  session.hints.store_index(page->get_address(), {*page, {children.begin(), children.end()}});
  if (!page->covers_hash(hash)) {
    session.hints.erase_index(parent_hint_address);
  }
  co_return {};
}

}  // namespace

uint16_t advance_contention_count(uint16_t count, bool is_contended) {
  return std::clamp(count + (is_contended ? kContentionStep : -1), 0, 2 * kSplitContentionLevel);
}

uint16_t update_contention(Transaction& transaction, DirectoryView& node) {
  const int64_t now_ns = get_wall_time_ns();
  const int64_t interval_ns = std::abs(now_ns - std::exchange(node.contention_time_ns, now_ns));
  const LockGuard& guard = transaction.get_guard(node.resource);
  // In a long queue for the lock, changes are far apart, but the next node is always waiting.
  const bool is_contended =
      guard.consume_contention_flag() && (interval_ns < kRecentChangeNs || guard.is_revoked());
  node.contention_count = interval_ns > kContentionResetNs
                              ? 0
                              : advance_contention_count(node.contention_count, is_contended);
  return node.contention_count;
}

Result<Directory> Directory::open(Transaction& transaction, InodeId id) {
  Result<Directory> directory(tl::in_place, transaction);
  if (Status status = id.is_directory
                          ? load_inode_into(transaction, id, LockMode::kShared, directory->inode)
                          : make_error(ENOTDIR);
      !status) {
    directory = tl::unexpected(std::move(status.error()));
  }
  return directory;
}

bool Directory::owns_page(const DirectoryFields& fields) const {
  return fields.inode_address == inode.get_address() && fields.inode_generation == inode.generation;
}

Result<std::optional<DirectoryView>> Directory::try_read_node(ResourceId resource,
                                                              DirectoryRole role,
                                                              LockMode mode) const {
  const auto page = DirectoryView::decode(
      TRY(transaction_->read_locked_image(resource, mode, kBlockBytes)), resource);
  return page && page->role == role && owns_page(*page) && has_valid_shape(*page) ? page
                                                                                  : std::nullopt;
}

[[gnu::flatten]] Result<DirectoryView> Directory::read_node(ResourceId resource, DirectoryRole role,
                                                            LockMode mode) const {
  const auto node = TRY(try_read_node(resource, role, mode));
  if (!node) {
    return report_corrupt_page(get_resource_address(resource));
  }
  return *node;
}

Result<DirectoryView> Directory::read_root(LockMode mode) const {
  Result<DirectoryView> root = read_node(get_root_resource(), DirectoryRole::kRoot, mode);
  if (root) {
    convert_legacy_times(*root);
    get_session().hints.set_shared(root->get_address(), root->is_shared());
  }
  return root;
}

Result<DirectoryView> Directory::read_child(const DirectoryChild& child, LockMode mode) const {
  return read_node(get_child_resource(child),
                   child.is_index ? DirectoryRole::kIndex : DirectoryRole::kBucket, mode);
}

Status Directory::request_indexes(std::span<const DirectoryChild> children) const {
  Status status;
  for (const DirectoryChild& child : children) {
    const ResourceId resource = get_child_resource(child);
    if (child.is_index &&
        !transaction_->read_locked_image(resource, LockMode::kShared, kBlockBytes)) {
      status = make_error(kRestart);
    }
  }
  return status;
}

Result<std::vector<DirectoryNode>> Directory::read_path(uint64_t hash) const {
  std::vector<DirectoryNode> path;
  path.emplace_back(TRY(read_root(LockMode::kShared)));
  while (path.back().has_children != 0) {
    const auto children = TRY(path.back().get_children());
    path.emplace_back(
        TRY(read_child(children[find_child_index(children, hash)], LockMode::kShared)));
    if (!path.back().covers_hash(hash) || path.size() > kMaxDirectoryDepth) {
      return report_corrupt_page(path.back().get_address());
    }
  }
  return path;
}

// It never waits. After a split, all pending names would otherwise queue for the old bucket.
bool Directory::try_hold_bucket(ResourceId resource, LockMode mode) const {
  if (const LockGuard* held_guard = transaction_->find_guard(resource)) {
    return *held_guard && held_guard->get_mode() >= mode;
  }
  LockGuard guard = get_session().locks->try_acquire(resource, mode);
  if (!guard) {
    return false;
  }
  transaction_->adopt_guard(resource, std::move(guard));
  return true;
}

Result<DirectoryView> Directory::find_bucket(uint64_t hash, LockMode mode, bool may_update) const {
  DirectoryHints& hints = get_session().hints;
  ResourceId& recent_bucket = hints.get_recent_bucket(inode.directory_root_address, hash);
  if (recent_bucket != 0 && try_hold_bucket(recent_bucket, mode)) {
    const auto bucket = TRY(try_read_node(recent_bucket, DirectoryRole::kBucket, mode));
    if (bucket && bucket->covers_hash(hash)) {
      return *bucket;
    }
  }
  recent_bucket = 0;
  if (may_update && !hints.is_shared(inode.directory_root_address)) {
    transaction_->expect_update(get_root_resource());
  }
  const DirectoryView root = TRY(read_root(LockMode::kShared));
  if (root.has_children == 0) {
    TRY(transaction_->acquire_lock(root.resource, mode));
    return root;
  }
  return descend_to_bucket(root, hash, mode, may_update);
}

Result<DirectoryView> Directory::descend_to_bucket(const DirectoryView& root, uint64_t hash,
                                                   LockMode mode, bool may_update) const {
  DirectoryHints& hints = get_session().hints;
  std::span<const DirectoryChild> children = root.get_children();
  uint64_t hint_address = 0;  // Of `children`, unless their page is locked.
  for (size_t depth = 1; depth < kMaxDirectoryDepth; ++depth) {
    const DirectoryChild child = children[find_child_index(children, hash)];
    const ResourceId resource = get_child_resource(child);
    const DirectoryHints::Index* hint = child.is_index ? hints.find_index(child.address) : nullptr;
    const bool has_hint =
        hint != nullptr && owns_page(hint->fields) && hint->fields.covers_hash(hash);
    if (has_hint && transaction_->find_guard(resource) == nullptr) {
      children = hint->children;
      hint_address = child.address;
      continue;
    }
    if (child.is_index && root.is_shared() &&
        transaction_->index_snapshot_count < kMaxIndexSnapshotCount &&
        transaction_->find_guard(resource) == nullptr &&
        get_session().locks->get_cached_mode(resource) == LockMode::kNone) {
      return restart_with_index_hint(resource, hash, hint_address);
    }
    ResourceId& recent_bucket = hints.get_recent_bucket(inode.directory_root_address, hash);
    recent_bucket = child.is_index ? 0 : resource;
    if (may_update && !child.is_index) {
      transaction_->expect_update(resource);
    }
    const auto page =
        TRY(child.is_index ? try_read_node(resource, DirectoryRole::kIndex, LockMode::kShared)
                           : try_read_node(resource, DirectoryRole::kBucket, mode));
    if (!page || !page->covers_hash(hash)) {
      recent_bucket = 0;
      return hint_address != 0 ? drop_stale_hint(hint_address, resource)
                               : report_corrupt_page(child.address);
    }
    if (!child.is_index) {
      return *page;
    }
    children = page->get_children();
    hint_address = 0;
    if (!has_hint) {
      index_lookup_count.add();
      hints.store_index(child.address, {*page, {children.begin(), children.end()}});
      if (root.is_shared()) {  // The hint suffices, and the next split then needs no revocation.
        transaction_->get_guard(resource).return_when_idle();
      }
    }
  }
  return report_corrupt_page(root.get_address());
}

// A snapshot waits for at most one split. A lock would wait for all that are queued, and would then
// delay the next for as long as this transaction waits for its bucket.
tl::unexpected<Error> Directory::restart_with_index_hint(ResourceId index, uint64_t hash,
                                                         uint64_t parent_hint_address) const {
  ++transaction_->index_snapshot_count;
  return transaction_->restart_after(std::bind_front(load_index_hint, std::ref(*transaction_),
                                                     inode.id, index, hash, parent_hint_address));
}

// An ordinary restart would wait for `wrong_child` again, after the index.
tl::unexpected<Error> Directory::drop_stale_hint(uint64_t address, ResourceId wrong_child) const {
  get_session().hints.erase_index(address);
  transaction_->get_guard(wrong_child).return_when_idle();
  return restart_without_locks();
}

tl::unexpected<Error> Directory::restart_without_locks() const {
  return transaction_->restart_after([]() -> Task<Status> { co_return {}; });
}

boost::container::small_vector<const LockGuard*, 2> Directory::list_root_guards() const {
  boost::container::small_vector<const LockGuard*, 2> guards;
  for (const ResourceId resource : {get_root_resource(), get_root_upgrade_resource()}) {
    const LockGuard* guard = transaction_->find_guard(resource);
    if (guard != nullptr && guard->get_mode() == LockMode::kExclusive) {
      guards.push_back(guard);
    }
  }
  return guards;
}

// The transaction waits in at most one such queue, and afterwards holds no other lock. An ordinary
// restart would take its earlier locks again, such as another root exclusively, before it could see
// that it needs none of them.
Status Directory::upgrade_shared_root() const {
  Transaction& transaction = *transaction_;
  if (transaction.find_guard(transaction.root_upgrade_resource) != nullptr) {
    transaction.return_after_commit(transaction.root_upgrade_resource);
  } else if (transaction.get_guard(get_root_resource()).get_mode() != LockMode::kExclusive) {
    transaction.root_upgrade_resource = get_root_upgrade_resource();
    transaction.allow_retry(transaction.root_upgrade_resource);
    return transaction.restart_with_lock(transaction.root_upgrade_resource);
  }
  return transaction.acquire_lock(get_root_resource(), LockMode::kExclusive);
}

void Directory::request_retries() const {
  for (const LockGuard* guard : list_root_guards()) {
    guard->record_overwrite(std::string(kRetryKey));
  }
}

void Directory::depend_on_name_only(HashedName name) const {
  transaction_->depend_on_name_only(make_name_key(name));
}

Result<std::optional<EntryTarget>> Directory::find_entry(HashedName name, LockMode mode) const {
  const bool may_update = mode == LockMode::kShared && !get_session().hints.is_path_step(name.hash);
  const DirectoryView bucket = TRY(find_bucket(name.hash, mode, may_update));
  const EntryPosition position = TRY(bucket.find_position(name));
  if (!position.entry) {
    return std::nullopt;
  }
  return EntryTarget{position.entry->inode_address, position.entry->type};
}

}  // namespace tandemfs
