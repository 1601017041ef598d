#include "fs/operations/slot_allocator_service.h"

#include <boost/scope_exit.hpp>
#include <ranges>

#include "base/counter.h"
#include "format/directory_page.h"
#include "format/page_address.h"
#include "fs/allocation/join_progress.h"
#include "fs/allocation/regions.h"
#include "fs/data/file_data.h"
#include "fs/inode/extent_tree.h"
#include "fs/inode/xattr_store.h"
#include "fs/operations/context.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

using std::chrono::milliseconds;

Counter freed_orphan_count("fs.orphans_freed");
Counter overflow_page_count("fs.orphan_overflow_pages_added");
Counter drain_count("fs.free_queue_drains");

// A drain costs a lock handoff for each region, so frees are batched.
constexpr Duration kDrainDelay = milliseconds(250);
constexpr size_t kDrainRunCount = FreeQueuePage::kCapacity * 2 / 3;
// The files that a consumer removes lie in the regions of all producers. Freeing many in address
// order makes each drain touch few regions. A sweep starts when any of these limits is reached.
constexpr size_t kSweepOrphanCount = 2048;
constexpr Duration kSweepIdleTime = milliseconds(200);
constexpr Duration kMaxSweepDelay = std::chrono::seconds(3);
constexpr size_t kOrphansPerSweepStep = 32;
constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(30);
// The kernel forgets an inode that it unlinked itself well within this time.
constexpr Duration kDereferenceTimeout = milliseconds(100);
// Long enough for another node's kernel to forget an inode on request.
constexpr Duration kOrphanProgressTimeout = milliseconds(150);
constexpr Duration kLinkedOrphanPollInterval = milliseconds(100);
// Keeps the broadcasts of all slot allocators below a shard's limit.
constexpr size_t kMaxConcurrentQueryCount = 128;
constexpr size_t kMaxConcurrentGrowthCount = 256;
// Bounds the memory that an overdue node can occupy on each other node. The earliest orphans stay.
constexpr size_t kMaxRetainedOrphanCount = 32768;

// Frees part of an orphan. Returns whether it is gone. The inode of a linked one stays, so it fails
// with EAGAIN once that has no blocks.
Result<bool> free_orphan(Transaction& transaction, InodeId id, bool is_linked) {
  const ResourceId resource = get_inode_resource(id);
  TRY(transaction.acquire_lock(resource, LockMode::kExclusive));
  Inode inode{TRY(transaction.read_page<InodePage>(resource, get_inode_address(id))), id};
  if (inode.generation != id.generation || inode.link_count != 0 ||
      !is_valid_inode(transaction.get_session().superblock, inode)) {
    return report_corrupt_page(inode.get_address());
  }
  if (is_linked && inode.items.empty()) {
    return make_error(EAGAIN);
  }
  if (id.is_directory) {
    const ResourceId root = make_resource(ResourceClass::kRoot, inode.directory_root_address);
    TRY(transaction.acquire_lock(root, LockMode::kExclusive));
    TRY(transaction.read_page<DirectoryPage>(root, inode.directory_root_address));
    transaction.free_page(root, inode.directory_root_address, ChunkKind::kPages);
  }
  const bool is_gone = TRY(free_extents(transaction, inode, 0)) && !is_linked;
  if (is_gone) {
    TRY(store_xattrs(transaction, inode, {}));
    transaction.free_page(resource, inode.get_address(), ChunkKind::kInodes);
    if (transaction.get_session().node.options.optimizations.disables_orphan_batching) {
      transaction.get_guard(resource).return_when_idle();
    }
  } else {
    inode.size = inode.data_epoch = inode.data_journal_id = 0;
    inode.flags |= kInodeFlagTruncating;
    inode.change_time_ns = kFreeingChangeTimeNs;
    inode.store_page(transaction);
  }
  return is_gone;
}

// The next user of a freed inode then gets its lock without a revocation.
void return_inode_locks(LockClient& locks, std::span<const Run> runs) {
  for (const Run& run : runs) {
    for (uint64_t address = run.address; run.kind == ChunkKind::kInodes && address < run.get_end();
         address += kSectorBytes) {
      for (const ResourceClass inode_class : {ResourceClass::kDirectory, ResourceClass::kFile}) {
        if (const LockGuard guard =
                locks.try_acquire(make_resource(inode_class, address), LockMode::kExclusive)) {
          guard.return_when_idle();
        }
      }
    }
  }
}

}  // namespace

SlotAllocatorService::SlotAllocatorService(OperationContext& session, SlotAllocator& slot_allocator)
    : session_(session), slot_allocator_(slot_allocator) {
  slot_allocator.on_orphan_added = [this](size_t page_index, Orphan orphan,
                                          uint64_t admission_hash) {
    Collection& collection = collections_[++last_collection_id_];
    collection.inode = get_inode_id(orphan);
    collection.admission_hash = admission_hash;
    scope_.spawn(collect_orphan(last_collection_id_, page_index, orphan));
  };
  for (size_t index = 0; index < slot_allocator.orphans.get_pages().size(); ++index) {
    for (const Orphan& orphan : slot_allocator.orphans.get_pages()[index].items) {
      slot_allocator.on_orphan_added(index, orphan, /*admission_hash=*/0);
    }
  }
  scope_.spawn(drain_linked_orphans());
  scope_.spawn(advance_restored_epoch());
  scope_.spawn(sweep_orphans());
  scope_.spawn(drain_free_queue());
  if (&slot_allocator == session.slot_allocator.get()) {
    scope_.spawn(grow_orphan_table());
  }
}

bool SlotAllocatorService::is_in_grace_period() const {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  return view.is_reclaim_paused == kGracePeriod || restored_epoch_ != view.epoch;
}

bool SlotAllocatorService::is_younger_than_admissions(const Collection& collection) const {
  return collection.admission_hash ==
         session_.node.membership->get_view_tracker().get_admission_hash();
}

bool SlotAllocatorService::is_reclaim_paused_for(uint8_t reason) const {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  return view.is_reclaim_paused == reason && !is_in_grace_period();
}

Task<> SlotAllocatorService::wait_for_absent_nodes(Collection& collection) {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  for (uint32_t epoch = 0; epoch != view.epoch;) {
    while (is_in_grace_period()) {
      needs_restored_epoch_.set();
      co_await grace_period_changed_.wait();
    }
    epoch = view.epoch;
    if (view.is_reclaim_paused == kConnectedNode) {
      co_await wait_for_connected_node(collection);
    } else if (view.is_reclaim_paused == kOverdueNode) {
      co_await wait_for_overdue_node(collection.inode);
    }
  }
}

Task<> SlotAllocatorService::wait_for_connected_node(Collection& collection) {
  if (collection.admission_hash == 0) {
    collection.admission_hash = (co_await read_orphan(collection.inode)).creation_admission_hash;
  }
  collection.is_pinned = !is_younger_than_admissions(collection);
  while (collection.is_pinned && is_reclaim_paused_for(kConnectedNode)) {
    collection.attempt_finished.notify_all();
    needs_restored_epoch_.set();
    co_await grace_period_changed_.wait();
  }
  collection.is_pinned = false;
}

Task<> SlotAllocatorService::wait_for_overdue_node(InodeId id) {
  if (shortage_count_ > 0 || retained_count_ == kMaxRetainedOrphanCount) {
    co_return;
  }
  ++retained_count_;
  TaskScope report_scope;
  report_scope.spawn(report_retained_space(id));
  while (is_in_grace_period() || (is_reclaim_paused_for(kOverdueNode) && shortage_count_ == 0)) {
    needs_restored_epoch_.set();
    co_await grace_period_changed_.wait();
  }
  --retained_count_;
}

Task<> SlotAllocatorService::report_retained_space(InodeId id) {
  RetainedSpace& space = session_.node.membership->get_local_retained_space();
  for (;;) {
    // A node that rejoins may restore a reference.
    const uint32_t epoch = restored_epoch_;
    co_await session_.locks->wait_until_sole_holder(get_inode_resource(id));
    const InodeFields inode = co_await read_orphan(id);
    const uint64_t block_count = inode.block_count + (id.is_directory ? 1 : 0);
    space.block_count += block_count;
    ++space.inode_count;
    BOOST_SCOPE_EXIT_ALL(&) {
      space.block_count -= block_count;
      --space.inode_count;
    };
    while (restored_epoch_ == epoch) {
      co_await grace_period_changed_.wait();
    }
  }
}

Task<InodeFields> SlotAllocatorService::read_orphan(InodeId id) {
  const auto reader = inode_readers_.emplace(inode_readers_.end());
  BOOST_SCOPE_EXIT_ALL(&) {
    inode_readers_.erase(reader);
    if (!inode_readers_.empty()) {
      inode_readers_.front().notify_all();
    }
  };
  while (reader != inode_readers_.begin()) {
    co_await reader->wait();
  }
  const auto body = [id](Transaction& transaction) -> Result<InodeFields> {
    const ResourceId resource = get_inode_resource(id);
    TRY(transaction.acquire_lock(resource, LockMode::kShared));
    const InodePage inode = TRY(transaction.read_page<InodePage>(resource, get_inode_address(id)));
    return InodeFields(inode);
  };
  co_return (co_await run_transaction(session_, body, &slot_allocator_)).value_or(InodeFields());
}

Task<> SlotAllocatorService::advance_restored_epoch() {
  ViewTracker& views = session_.node.membership->get_view_tracker();
  while (co_await needs_restored_epoch_.wait()) {
    while (views.get_view().is_reclaim_paused == kGracePeriod ||
           views.get_view().epoch == restored_epoch_) {
      co_await views.wait_for_change();
    }
    const uint32_t epoch = views.get_view().epoch;
    co_await wait_for_restored_references(session_);
    restored_epoch_ = epoch;
    needs_restored_epoch_.reset();
    grace_period_changed_.notify_all();
  }
}

template <typename T>
Task<> SlotAllocatorService::wait_as_referenced(Task<T> wait) {
  ++slot_allocator_.orphans.referenced_count;
  if (slot_allocator_.orphans.needs_growth()) {
    growth_needed_.notify_all();
  }
  co_await std::move(wait);
  --slot_allocator_.orphans.referenced_count;
}

// The claim of each page queues behind those of all callers, so a table that stays too small gets
// twice as many pages in each round.
Task<> SlotAllocatorService::grow_orphan_table() {
  const auto needs_growth = [this] { return slot_allocator_.orphans.needs_growth(); };
  const auto body = [&](Transaction& transaction) -> Status {
    if (needs_growth()) {
      const uint64_t address = TRY(transaction.allocate_unit(ChunkKind::kInodes));
      transaction.slot_allocator_changes.added_overflow_address = address;
      transaction.require_at_commit(needs_growth);
      transaction.run_after_commit([] { overflow_page_count.add(); });
    }
    return {};
  };
  const auto add_page = [&](size_t) { return run_transaction(session_, body); };
  for (size_t page_count = 1;;) {
    if (!needs_growth()) {
      page_count = 1;
      slot_allocator_.orphans.is_growth_blocked = false;
      co_await growth_needed_.wait();
    } else if (co_await run_concurrently(page_count, page_count, add_page)) {
      page_count = std::min(2 * page_count, kMaxConcurrentGrowthCount);
      slot_allocator_.orphans.is_growth_blocked = false;
    } else {
      page_count = 1;
      slot_allocator_.orphans.is_growth_blocked = true;
      slot_allocator_.orphan_removed.notify_all();
      co_await sleep_for(kRetryDelay);
    }
  }
}

bool SlotAllocatorService::has_pending_unloaded_orphans() const {
  const OrphanTable& orphans = slot_allocator_.orphans;
  return orphans.get_unloaded_address() != 0 && !has_link_read_failed_ &&
         !is_reclaim_paused_for(kConnectedNode) &&
         (!slot_allocator_.is_orphan_table_pinned() || orphans.may_load_orphan());
}

Task<Status> SlotAllocatorService::load_linked_orphans() {
  OrphanTable& orphans = slot_allocator_.orphans;
  const uint64_t address = orphans.get_unloaded_address();
  if (address != next_link_) {
    co_await session_.journal->write_all_home();
  }
  const std::vector<LinkedOrphan> loaded =
      CO_TRY(co_await read_linked_orphans(session_, orphans, address, OrphanPage::kCapacity));
  next_link_ = 0;
  if (address == orphans.get_unloaded_address()) {
    orphans.add_loaded_orphans(loaded);
    next_link_ = orphans.is_loaded(loaded.back().link) ? 0 : loaded.back().link;
    for (const LinkedOrphan& linked : loaded) {
      slot_allocator_.on_orphan_added(OrphanTable::kLinkedPageIndex, linked.orphan,
                                      /*admission_hash=*/0);
    }
  }
  co_return {};
}

// The free entries of the table pace the loading. If referenced orphans leave none, the closed
// ones further down must still lose their blocks.
Task<> SlotAllocatorService::drain_linked_orphans() {
  const OrphanTable& orphans = slot_allocator_.orphans;
  const auto move_orphans = [](Transaction& transaction) -> Status {
    transaction.slot_allocator_changes.moves_linked_orphans = true;
    return {};
  };
  for (;;) {
    const uint64_t top_address = orphans.get_linked_orphan_address();
    const bool has_entry = slot_allocator_.has_unreserved_orphan_entry();
    if (top_address == 0) {
      co_await slot_allocator_.orphan_linked.wait();
    } else if (has_entry && orphans.is_loaded(top_address)) {
      if (!co_await run_transaction(session_, move_orphans, &slot_allocator_)) {
        co_await sleep_for(kRetryDelay);
      }
    } else if (is_in_grace_period()) {
      needs_restored_epoch_.set();
      co_await grace_period_changed_.wait();
    } else if (has_pending_unloaded_orphans() &&
               (has_entry || slot_allocator_.is_orphan_table_pinned())) {
      // A corrupt orphan keeps the older ones for fsck.
      has_link_read_failed_ = !co_await load_linked_orphans();
      if (has_link_read_failed_) {
        co_await sleep_for(kMaxRetryDelay);
        has_link_read_failed_ = false;
      }
    } else {
      co_await sleep_for(kLinkedOrphanPollInterval);
    }
  }
}

Task<> SlotAllocatorService::wait_until_unreferenced(Collection& collection) {
  const InodeId id = collection.inode;
  const ResourceId resource = get_inode_resource(id);
  // With no link left, the inode can gain no reference, except from a node that rejoins.
  ReferenceTable& references = session_.node.references;
  if (!co_await references.wait_until_dereferenced(resource, get_time() + kDereferenceTimeout)) {
    session_.node.request_dereference(resource);
    co_await wait_as_referenced(references.wait_until_dereferenced(resource, Instant::max()));
  }
  const View& view = session_.node.membership->get_view_tracker().get_view();
  for (uint32_t epoch = 0; epoch != view.epoch;) {
    epoch = view.epoch;
    if (!is_younger_than_admissions(collection)) {
      co_await wait_as_referenced(wait_for_absent_nodes(collection));
    }
    co_await wait_as_referenced(session_.locks->wait_until_sole_holder(resource));
    if (!session_.node.options.optimizations.disables_orphan_batching) {
      has_unreferenced_orphans_.set();
      co_await unreferenced_orphans_[get_inode_address(id)].wait();
    }
  }
}

Task<> SlotAllocatorService::collect_orphan(uint64_t collection_id, size_t page_index,
                                            Orphan orphan) {
  Collection& collection = collections_.at(collection_id);
  const InodeId id = collection.inode;
  if (orphan.is_truncation == 0) {
    co_await wait_until_unreferenced(collection);
  }
  const auto body = [&](Transaction& transaction) -> Result<bool> {
    const auto current_index = slot_allocator_.orphans.find_page_index(orphan, page_index);
    const bool is_freed =
        TRY(orphan.is_truncation != 0 ? continue_truncation(transaction, id)
                                      : free_orphan(transaction, id, /*is_linked=*/!current_index));
    if (is_freed) {
      transaction.slot_allocator_changes.removed_orphan = {*current_index, orphan};
    }
    return is_freed;
  };
  for (Duration delay = kRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    Result<bool> is_freed = false;
    collection.state = Collection::State::kFreeing;
    ++freeing_count_;
    while (is_freed && !*is_freed) {
      is_freed = co_await run_transaction(session_, body, &slot_allocator_);
    }
    --freeing_count_;
    collection.attempt_finished.notify_all();
    // A corrupt orphan stays in the table for fsck.
    if (is_freed || is_corruption(is_freed.error())) {
      break;
    }
    collection.state = Collection::State::kFailed;
    co_await release_started_.wait_for(delay);
  }
  collections_.erase(collection_id);
  if (orphan.is_truncation == 0) {
    freed_orphan_count.add();
  }
}

Task<> SlotAllocatorService::sweep_orphans() {
  const size_t max_count =
      std::min(kSweepOrphanCount, slot_allocator_.orphans.get_slot_capacity() / 4);
  while (co_await has_unreferenced_orphans_.wait()) {
    const Instant deadline = get_time() + kMaxSweepDelay;
    for (size_t count = 0; count < unreferenced_orphans_.size() &&
                           unreferenced_orphans_.size() < max_count && get_time() < deadline;) {
      count = unreferenced_orphans_.size();
      co_await is_urgent_.wait(get_time() + kSweepIdleTime);
    }
    has_unreferenced_orphans_.reset();
    // Nodes sweep at about the same time. From the same start, they would queue for each region.
    auto orphans = std::exchange(unreferenced_orphans_, {});
    auto next =
        std::next(orphans.begin(),
                  static_cast<ptrdiff_t>(generate_random() % std::max<size_t>(orphans.size(), 1)));
    for (size_t started_count = 1; started_count <= orphans.size(); ++started_count) {
      next->second.notify_all();
      next = std::next(next) == orphans.end() ? orphans.begin() : std::next(next);
      if (started_count % kOrphansPerSweepStep == 0) {
        co_await sleep_for(Duration::zero());
        while (!slot_allocator_.free_queue_waiters.empty()) {
          co_await slot_allocator_.free_queue_changed.wait();
        }
      }
    }
  }
}

Task<> SlotAllocatorService::drain_free_queue() {
  for (;;) {
    while (slot_allocator_.get_queued_run_count() == 0) {
      co_await slot_allocator_.free_queue_changed.wait();
    }
    const Instant deadline = get_time() + kDrainDelay;
    while (slot_allocator_.get_queued_run_count() < kDrainRunCount && drain_finished_.empty() &&
           slot_allocator_.free_queue_waiters.empty() &&
           co_await slot_allocator_.free_queue_changed.wait_until(deadline)) {
    }
    drain_count.add();
    ++started_drain_count_;
    slot_allocator_.unreturned_run_count = 0;
    slot_allocator_.unreturned_run_count = co_await return_queued_runs();
    ++finished_drain_count_;
    drain_finished_.notify_all();
    if (slot_allocator_.unreturned_run_count > 0) {
      slot_allocator_.free_queue_waiters.notify_all();
      slot_allocator_.free_queue_changed.notify_all();
      co_await sleep_for(kRetryDelay);
    }
  }
}

Task<size_t> SlotAllocatorService::return_queued_runs() {
  const std::vector<Run> runs = slot_allocator_.begin_drain();
  // No write to a freed unit may be pending when another node reserves it.
  co_await session_.journal->write_all_home();
  return_inode_locks(*session_.locks, runs);
  if (co_await return_runs(session_, slot_allocator_, runs)) {
    co_return 0;
  }
  // One chunk fails the transaction of several.
  std::map<uint64_t, std::vector<Run>> runs_by_chunk;
  for (const Run& run : slot_allocator_.get_draining_runs()) {
    runs_by_chunk[session_.superblock.get_chunk_index(run.address)].push_back(run);
  }
  for (const std::vector<Run>& chunk_runs : std::views::values(runs_by_chunk)) {
    const Status status = co_await return_runs(session_, slot_allocator_, chunk_runs);
    // Only a repair makes the chunk usable again, and that frees every unit with no owner.
    if (!status && is_corruption(status.error())) {
      const auto drop_runs = [&](Transaction& transaction) -> Status {
        transaction.slot_allocator_changes.returned = chunk_runs;
        return {};
      };
      std::ignore = co_await run_transaction(session_, drop_runs, &slot_allocator_);
    }
  }
  co_return slot_allocator_.get_draining_runs().size();
}

Task<> SlotAllocatorService::wait_for_drain() {
  const uint64_t drain_number = started_drain_count_ + 1;
  while (slot_allocator_.get_queued_run_count() > 0 && finished_drain_count_ < drain_number) {
    slot_allocator_.free_queue_changed.notify_all();
    co_await drain_finished_.wait();
  }
}

Task<> SlotAllocatorService::release_reservation(ChunkKind kind) {
  const auto body = [&](Transaction& transaction) -> Status {
    transaction.free_available_units(kind);
    return {};
  };
  while (!slot_allocator_.get_available_runs(kind).empty() &&
         co_await run_transaction(session_, body, &slot_allocator_)) {
  }
}

Task<bool> SlotAllocatorService::wait_for_collection(uint64_t collection_id) {
  const ResourceId resource = get_inode_resource(collections_.at(collection_id).inode);
  const auto has_state = [&](Collection::State state) {
    const auto found = collections_.find(collection_id);
    return found != collections_.end() && found->second.state == state;
  };
  // The query is repeated because a node can restore a reference after it.
  while (has_state(Collection::State::kWaiting)) {
    if (collections_.at(collection_id).is_pinned && is_reclaim_paused_for(kConnectedNode)) {
      co_return true;
    }
    if (co_await session_.is_open_on_any_node(resource)) {
      co_return true;
    }
    if (!has_state(Collection::State::kWaiting)) {
      break;
    }
    if (is_in_grace_period() && !is_younger_than_admissions(collections_.at(collection_id))) {
      co_return false;
    }
    co_await collections_.at(collection_id).attempt_finished.wait_for(kOrphanProgressTimeout);
  }
  if (has_state(Collection::State::kFreeing)) {
    co_await collections_.at(collection_id).attempt_finished.wait();
  }
  co_return true;
}

// Stops waiting for orphans that stay referenced, or that keep arriving.
Task<> SlotAllocatorService::wait_for_orphans() {
  for (size_t remaining_count = slot_allocator_.get_orphan_count();
       remaining_count > 0 && slot_allocator_.get_orphan_count() > 0;) {
    if (co_await slot_allocator_.orphan_removed.wait_for(kOrphanProgressTimeout)) {
      --remaining_count;
    } else if (freeing_count_ == 0) {
      break;
    }
  }
}

void SlotAllocatorService::begin_release() {
  ++release_count_;
  is_urgent_.set();
  release_started_.notify_all();
}

void SlotAllocatorService::end_release() {
  if (--release_count_ == 0) {
    is_urgent_.reset();
  }
}

Task<> SlotAllocatorService::release_all_space() {
  begin_release();
  BOOST_SCOPE_EXIT_ALL(&) { end_release(); };
  co_await wait_for_orphans();
  co_await release_unused_space();
}

Task<bool> SlotAllocatorService::release_space_for_shortage() {
  begin_release();
  ++shortage_count_;
  grace_period_changed_.notify_all();
  BOOST_SCOPE_EXIT_ALL(&) {
    --shortage_count_;
    end_release();
  };
  const bool has_unloaded_orphans = has_pending_unloaded_orphans();
  bool is_complete = true;
  const uint64_t last_id = last_collection_id_;
  uint64_t previous_id = 0;
  const auto wait_for_collections = [&]() -> Task<> {
    for (auto next = collections_.upper_bound(previous_id);
         is_complete && next != collections_.end() && next->first <= last_id;
         next = collections_.upper_bound(previous_id)) {
      previous_id = next->first;
      if (!co_await wait_for_collection(previous_id)) {
        is_complete = false;
      }
    }
  };
  TaskScope queries;
  while (queries.get_task_count() < std::min(collections_.size(), kMaxConcurrentQueryCount)) {
    queries.spawn(wait_for_collections());
  }
  co_await queries.join();
  co_await release_unused_space();
  co_return is_complete && !has_unloaded_orphans;
}

Task<> SlotAllocatorService::release_unused_space() {
  for (const ChunkKind kind : kUnitKinds) {
    co_await release_reservation(kind);
  }
  co_await wait_for_drain();
  co_await session_.journal->write_all_home();
}

Task<> SlotAllocatorService::wait_until_empty() {
  while (slot_allocator_.get_orphan_count() > 0 ||
         slot_allocator_.orphans.get_linked_orphan_address() != 0) {
    co_await slot_allocator_.orphan_removed.wait();
  }
  while (slot_allocator_.orphans.has_overflow_pages() &&
         slot_allocator_.get_queued_run_count() > 0) {
    co_await wait_for_drain();
  }
  co_await wait_for_drain();
}

}  // namespace tandemfs
