#pragma once

// A transaction takes locks, reads pages, buffers changes and appends them to the journal as one
// unit. Its *body* is a plain function that never waits. If it needs something that the node lacks,
// it receives the error kRestart and passes it on like any other. The transaction then discards the
// changes, waits for all that the body has requested, and runs it again. So a body has no effect
// before the commit, and may run any number of times. See journal/transaction-core.md.
//
// Deadlock is excluded because a transaction waits only for a lock above all that it holds, and
// waits for space with no lock at all. See journal/lock-order.md, and rename_coalescing.h for the
// one exception.

#include <any>
#include <boost/container/small_vector.hpp>
#include <forward_list>

#include "fs/transaction/context.h"
#include "fs/transaction/inline_function.h"

namespace tandemfs {

struct DataChange;

// An Error code that never leaves a transaction.
inline constexpr int kRestart = -1;
// An Error code of Transaction::acquire_lock; see rename_coalescing.h.
inline constexpr int kCoalesced = -2;

template <typename T>
bool is_restart(const Result<T>& result) {
  return !result && result.error().code == kRestart;
}

// Logs that the page at `address` is corrupt and returns EIO.
tl::unexpected<Error> report_corrupt_page(uint64_t address);
// Whether `error` is from report_corrupt_page. Unlike a failed read, it lasts until a repair.
bool is_corruption(const Error& error);

// What must still happen after a transaction before its result may be given to a caller.
struct Completion {
  bool is_finished = false;         // The transaction has committed or aborted.
  bool has_appended = false;        // It has appended to the journal.
  bool needs_confirmation = false;  // See TransactionContext::confirm_admission.
  // The journal record that must yet be durable, or 0. The result is valid only if it takes effect.
  uint64_t durable_sequence = 0;
  uint64_t unawaited_sequence = 0;  // Replaces that for an OperationKind::kUnawaitedChange.
  std::optional<ReferenceTable::Hold> reference;

  void reset() {
    is_finished = has_appended = needs_confirmation = false;
    durable_sequence = unawaited_sequence = 0;
    reference.reset();
  }
};

// A name in a bucket, whose overwrite by another node ends the wait for that bucket with
// kCoalesced.
class CoalescableName {
 public:
  // Precedes the wait for `bucket`. Returns the key for LockClient::acquire_unless_overwritten.
  virtual std::string prepare_wait(LockClient& locks, ResourceId bucket) const = 0;

 protected:
  ~CoalescableName() = default;
};

// Distinguishes the objects of one type in Transaction::get_state.
using StateKey = std::array<uint64_t, 3>;

// What a call needs of the inodes that it loads; see write_buffers.h.
enum class InodeUse : uint8_t {
  kContent,    // It ends their buffering, and load_inode fails with EIO if data has been lost.
  kMetadata,   // It only ends their buffering.
  kUnchecked,  // It does neither.
};

// Which callers may take a unit from the reserve for root. Background transactions always may.
enum class ReserveAccess : uint8_t { kRootOnly, kAnyCaller };

// What the layers above record in a transaction. Restarts keep it.
struct TransactionAnnotations {
  uint64_t written_byte_count = 0;                    // For JournaledChange::byte_count.
  DataChange* data_change = nullptr;                  // Set if a caller changes file data.
  const CoalescableName* coalescable_name = nullptr;  // Set while its bucket is being locked.
  ResourceId root_upgrade_resource = 0;               // The last one that Directory has asked for.
  bool counts_subdirectories = false;                 // Set by record_directory_change.
  uint8_t index_snapshot_count = 0;                   // See Directory::restart_with_index_hint.
  bool has_recorded_access = false;                   // For Prefetcher::record_access.
  bool has_waited_below_root = false;  // For a lock or page that follows kRoot in the lock order.
  InodeUse inode_use = InodeUse::kContent;
  // A call of the filesystem returns its result. That call is answered, and local callers see the
  // change, only once it is durable.
  bool has_caller = false;
};

// The interface of a body. TransactionExecutor runs and commits it.
class Transaction : public TransactionAnnotations {
 public:
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  // Each layer passes its own context type.
  template <typename Context = TransactionContext>
  Context& get_session() const {
    return static_cast<Context&>(session_);
  }

  // Releases all locks and claims, runs `precondition` and, if it succeeds, runs the body again.
  tl::unexpected<Error> restart_after(std::function<Task<Status>()> precondition);
  // Releases all locks, takes `resource` exclusively and runs the body again. It keeps the claims:
  // a wait for space releases the lock, so the two waits could otherwise alternate forever.
  tl::unexpected<Error> restart_with_lock(ResourceId resource);

  // Runs `task` with the locks held and, if it succeeds, runs the body again. Drops `task` instead
  // if the body has also requested a lock or a page. It must not refer to the body's variables.
  tl::unexpected<Error> restart_holding_locks(Task<Status> task);
  // The same, and it stores the task's value in `result`, which is from get_state.
  template <typename T>
  tl::unexpected<Error> restart_for_result(std::optional<T>& result, Task<Result<T>> task) {
    return restart_holding_locks(store_result(result, std::move(task)));
  }
  // Returns an object that later runs of the body find again, until the transaction releases a
  // lock.
  template <typename State>
  State& get_state(StateKey key = {}) {
    for (auto& [state_key, state] : states_) {
      if (State* const found = state_key == key ? std::any_cast<State>(&state) : nullptr) {
        return *found;
      }
    }
    return states_.emplace_front(key, std::any()).second.emplace<State>();
  }

  // To wait for several locks or pages at once, request them all before passing on kRestart.
  Status acquire_lock(ResourceId resource, LockMode mode);
  // If this run of the body has to wait for `resource` in kExclusive, and a holder records
  // kRetryKey, it leaves the queue, releases all locks and runs again.
  void allow_retry(ResourceId resource) { retryable_resources_.push_back(resource); }
  // The transaction or its caller's next one may change `resource`. If the node has to ask for
  // the lock anyway, it accepts kExclusive. Call it before acquire_lock(resource, kShared).
  void expect_update(ResourceId resource) const;
  const LockGuard& get_guard(ResourceId resource);
  const LockGuard* find_guard(ResourceId resource) {
    const HeldLock* held = find_lock(resource);
    return held != nullptr ? &held->guard : nullptr;
  }
  // Pass a lock from a commit action to the next transaction, so that it does not leave the node in
  // between. `resource` must be above all locks that the receiver holds.
  LockGuard take_guard(ResourceId resource) { return std::move(find_lock(resource)->guard); }
  void adopt_guard(ResourceId resource, LockGuard guard) {
    locks_.push_back({resource, guard.get_mode(), std::move(guard)});
  }

  // Returns the image of a page under the held lock `resource_id`, or no bytes if the page is
  // invalid. The view is valid until the body changes that page or returns.
  Result<ByteSpan> read_image(ResourceId resource_id, uint64_t address, uint64_t page_bytes);
  // acquire_lock, and then read_image for the page that `resource` names.
  Result<ByteSpan> read_locked_image(ResourceId resource, LockMode mode, uint64_t page_bytes);
  // Bounds the memory of a long scan, and invalidates all views.
  void unpin_pages() { pinned_pages_.clear(); }

  // Fails with EIO unless the page is valid and has the expected type.
  template <typename PageT>
  Result<PageT> read_page(ResourceId resource_id, uint64_t address) {
    auto page = PageT::decode(TRY(read_image(resource_id, address, get_page_bytes(PageT::kType))));
    if (!page) {
      return report_corrupt_page(address);
    }
    return std::move(*page);
  }

  // Returns an empty vector for the argument of write_image, usually with enough capacity.
  Bytes take_image_buffer();
  // Requires `resource_id` in kExclusive, and that the page has been read unless it is newly
  // allocated.
  void write_image(ResourceId resource_id, uint64_t address, Bytes image);
  void write_data(DataUpdate update) { data_.push_back(std::move(update)); }

  // Ensures that allocate_run can supply `unit_count` units and returns that count. Returns a
  // smaller, positive count if the volume is nearly full or extremely fragmented.
  Result<uint64_t> claim_units(ChunkKind kind, uint64_t unit_count,
                               ReserveAccess access = ReserveAccess::kRootOnly);
  bool can_claim_unit(ChunkKind kind) const {
    return count_unused_units(kind) + count_claimable_units(kind, ReserveAccess::kRootOnly) > 0;
  }
  // Takes consecutive claimed units, at most `max_unit_count`.
  Run allocate_run(ChunkKind kind, uint64_t max_unit_count);
  // Claims and takes one unit, and returns its address.
  Result<uint64_t> allocate_unit(ChunkKind kind, ReserveAccess access = ReserveAccess::kRootOnly);

  void free_run(Run run) { slot_allocator_changes.freed.push_back(run); }
  // Frees some of the slot allocator's available units of `kind`, and all of them if it can.
  void free_available_units(ChunkKind kind);
  // Replaces a page that has been read with a tombstone, and frees it.
  void free_page(ResourceId resource_id, uint64_t address, ChunkKind kind);

  // Gives a background transaction the durability that has_caller implies.
  void require_durability() { is_durability_required_ = true; }
  // The caller is answered only once record `sequence` is durable.
  void depend_on_record(uint64_t sequence) { dependency_ = std::max(dependency_, sequence); }
  void add_reference(InodeId inode) { referenced_inode_ = inode; }
  // Makes a commit that changes a page call `caller.on_change_journaled`.
  void report_change_to(const Credentials& caller) { reported_caller_ = &caller; }
  void record_name_change(NameKey name) { changed_names_.push_back(name); }
  // The result depends on `name` and on nothing else in any directory's pages. It then does not
  // wait for the records that have changed other names in those pages.
  void depend_on_name_only(NameKey name) { sole_name_ = name; }
  // Returns the lock to its server after a successful commit, once its pages are home. If no
  // other node is likely to need it soon, `may_defer` lets both steps share later packets.
  void return_after_commit(ResourceId resource, bool may_defer = false) {
    find_lock(resource)->returns_after_commit = true;
    find_lock(resource)->may_defer_return = may_defer;
  }
  // The body runs again unless `condition` holds at the moment of the commit.
  void require_at_commit(auto condition) { commit_conditions_.emplace_back(std::move(condition)); }
  // Runs `task` after the body has succeeded and before the commit, which its failure prevents. The
  // tasks run in order, with the locks held, and must not refer to the body's variables.
  void run_before_commit(Task<Status> task) { preparations_.push_back(std::move(task)); }
  void run_before_commit(Task<> task);
  // Runs `action` after a successful commit, with the locks still held.
  void run_after_commit(auto action) { commit_actions_.emplace_back(std::move(action)); }

  SlotAllocatorChanges slot_allocator_changes;

 private:
  friend class TransactionExecutor;

  struct HeldLock {
    ResourceId resource = 0;
    LockMode mode = LockMode::kNone;
    LockGuard guard;  // Empty, or weaker than `mode`, until the next restart has taken it.
    bool returns_after_commit = false;
    bool may_defer_return = false;

    bool is_held() const { return guard && guard.get_mode() == mode; }
  };
  struct PageRequest {
    ResourceId resource_id = 0;
    uint64_t address = 0;
    uint64_t page_bytes = 0;
  };
  struct CoalescableRequest {
    ResourceId bucket = 0;
    std::string key;
  };
  struct BufferedPage {
    ResourceId resource_id = 0;
    uint64_t address = 0;
    Bytes image;
    bool is_new = false;  // This transaction has allocated it, so no image of it is a delta's base.
  };

  template <typename T>
  static Task<Status> store_result(std::optional<T>& result, Task<Result<T>> task) {
    result = CO_TRY(co_await task);
    co_return {};
  }

  Transaction(TransactionContext& session, SlotAllocator* slot_allocator);
  ~Transaction();

  HeldLock* find_lock(ResourceId resource);
  // Sets `held` unless it fails.
  Status try_lock(ResourceId resource, LockMode mode, HeldLock*& held);
  tl::unexpected<Error> add_missing_lock(ResourceId resource, LockMode mode);
  void release_locks();
  // Forgets what is valid only while the transaction keeps all its locks.
  void clear_locked_state();
  Task<Status> wait_unless_coalesced(CoalescableRequest request);
  bool is_retryable(const HeldLock& held) const;

  // The steps of a restart, in order. The first returns the task to await, if any.
  Task<Status> begin_restart();
  // Releases the locks from the lowest missing one on, and returns them in order.
  std::span<HeldLock> begin_lock_waits();
  LockRequest request_lock(const HeldLock& held);
  // Returns false, having released all locks, if the request has been dismissed.
  bool accept_guard(HeldLock& held, LockGuard guard);
  void end_restart();

  Task<Status> read_requested_pages();
  Task<Status> read_from_disk(PageRequest request);
  ByteSpan record_version(ByteSpan image);
  void depend_on_pages(ResourceId resource_id, const LockCache& cache);
  void cache_image(ResourceId resource_id, uint64_t address, SharedBytes image);
  uint64_t count_unused_units(ChunkKind kind) const;
  bool may_use_reserve(ReserveAccess access) const {
    return access == ReserveAccess::kAnyCaller || reported_caller_ == nullptr ||
           reported_caller_->uid == 0;
  }
  uint64_t count_claimable_units(ChunkKind kind, ReserveAccess access) const {
    return slot_allocator_->has_reserve_units && !may_use_reserve(access)
               ? 0
               : slot_allocator_->get_available_unit_count(kind);
  }
  Task<Status> wait_for_claim(ChunkKind kind, uint64_t unit_count, ReserveAccess access);
  bool check_slot_allocator_capacity();

  Task<Status> run_preparations();
  bool is_ready_to_finish();
  Task<> wait_until_ready_to_finish();
  // Returns false if the transaction must restart instead.
  bool try_commit(Completion& completion);
  // Returns the value of Completion::durable_sequence.
  uint64_t get_undurable_dependency() const;
  void return_lock(const HeldLock& held);
  void append_to_journal();
  void hide_until_durable(uint64_t sequence);
  void discard_changes();
  // Releases everything, and prepares for another transaction.
  void reset();

  TransactionContext& session_;

  SlotAllocator* slot_allocator_;
  const Credentials* reported_caller_ = nullptr;
  std::vector<HeldLock> locks_;
  // What the current run of the body has requested.
  bool has_missing_lock_ = false;
  boost::container::small_vector<ResourceId, 2> retryable_resources_;
  std::optional<CoalescableRequest> coalescable_request_;
  std::vector<PageRequest> page_requests_;
  Task<Status> task_;
  std::vector<Task<Status>> preparations_;
  // These are valid until a lock is released. The pins guarantee progress with a bounded LockCache,
  // and are null for an invalid page.
  boost::unordered_flat_map<std::pair<ResourceId, uint64_t>, SharedBytes> pinned_pages_;
  std::forward_list<std::pair<StateKey, std::any>> states_;
  ResourceId coalesced_bucket_ = 0;
  std::vector<BufferedPage> pages_;
  std::vector<DataUpdate> data_;
  std::vector<Bytes> spare_images_;
  // Claims survive restarts, so that waiting for space makes progress. They occupy the reservation
  // page, so a wait for work that may itself claim a unit must use restart_after.
  std::vector<Claim> claims_;
  PerKind<bool> has_short_claim_;
  std::function<Task<Status>()> precondition_;
  std::vector<InlineFunction<bool>> commit_conditions_;
  std::vector<InlineFunction<void>> commit_actions_;
  std::optional<InodeId> referenced_inode_;
  boost::container::small_vector<NameKey, 2> changed_names_;
  std::optional<NameKey> sole_name_;
  uint64_t dependency_ = 0;
  bool is_durability_required_ = false;
  bool has_journal_capacity_ = false;
};

}  // namespace tandemfs
