#pragma once

// Tracks the updates that are not yet at their home addresses, and writes them there.
//
// An update is first *appended*, then *ready* when its record is durable, then part of a *batch*
// in flight, and is then forgotten. A ready update replaces an older ready one of its address, and
// inherits its changed sectors. An appended one replaces nothing, so a checkpoint always finds the
// latest durable content.
//
// A batch takes all ready updates of its owners and writes the data before the pages. An owner is
// in at most one batch, and an address has one owner. Writes to an address are therefore neither
// concurrent nor reordered, and an inode at home implies that the data of all records up to its
// own is at home, which replay relies on. A batch whose write fails never completes.

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "block/block_device.h"
#include "journal/object_pool.h"

namespace tandemfs {

// The content of one page or data block.
struct HomeUpdate {
  uint64_t address = 0;
  SharedBytes content;
  uint64_t sequence = 0;
  bool is_data = false;
  SectorMask sectors = kAllSectors;  // Those that the home address lacks. May be 0 for data.
};

class WriteBack {
 public:
  // The latest appended update of an address.
  struct AppendedUpdate {
    SharedBytes content;
    uint64_t sequence = 0;
    size_t entry_index = 0;  // In its record.
  };

  explicit WriteBack(BlockDevice& device);

  // Marks `address` as changed by record `sequence`. Returns its previous update, which the caller
  // must replace. That has no content if the address was clean.
  AppendedUpdate& begin_append(uint64_t owner, uint64_t address, uint64_t sequence);
  // Called in sequence order, for the last update of each address in a durable record.
  void add_ready(HomeUpdate update);

  uint64_t get_dirty_sequence(uint64_t owner) const;
  SharedBytes find_dirty(uint64_t owner, uint64_t address) const;

  // Returns null if the owner's updates up to `sequence`, which must all be ready, are at home.
  // Otherwise starts their write, and returns a queue to wait on before calling again.
  WaitQueue* request_owner(uint64_t owner, uint64_t sequence);
  // Waits until all updates up to `sequence`, which must all be ready, are at home.
  Task<> write_all(uint64_t sequence);

  // Marks an owner for write_expedited_owners, which starts one batch of those whose updates, as
  // of the marking, are all ready. Updates are ready up to `ready_sequence`.
  void expedite_owner(uint64_t owner) {
    expedited_owners_.emplace_back(owner, get_dirty_sequence(owner));
  }
  void write_expedited_owners(uint64_t ready_sequence);

  // Selects large bursts, which raise throughput and delay journal writes on the same connection.
  void set_ring_pressure(bool has_ring_pressure) { has_ring_pressure_ = has_ring_pressure; }

 private:
  static constexpr uint64_t kNoSequence = UINT64_MAX;

  // Is in ready_owners_ while it has ready updates.
  struct Owner : ListHook {
    uint64_t id = 0;
    uint64_t appended_sequence = 0;
    boost::container::small_vector<HomeUpdate, 2> ready_updates;
    // The oldest records that the ready updates, and those in a batch, stand for.
    uint64_t first_ready_sequence = kNoSequence;
    uint64_t first_batch_sequence = kNoSequence;
    Instant first_ready_time;
    WaitQueue batch_waiters;

    bool is_in_batch() const { return first_batch_sequence != kNoSequence; }
  };

  struct DirtyAddress : AppendedUpdate {
    Owner* owner = nullptr;
    size_t ready_index = 0;  // Of its ready update, if the owner has one for it at this index.
  };

  // Is in active_batches_ while it is in flight.
  struct Batch : ListHook {
    std::vector<HomeUpdate> updates;
    // Each owner, with the latest record that the batch holds an update from.
    std::vector<std::pair<Owner*, uint64_t>> owners;
    uint64_t first_sequence = kNoSequence;
    BatchMode mode = BatchMode::kVolatile;
    size_t next_index = 0;  // Of the first update that has not been posted.
    size_t pending_request_count = 0;
  };

  struct Request final : PostedWrite {
    void add_update(const HomeUpdate& update);
    void handle_completion(const Status& status) override;

    WriteBack* write_back = nullptr;
    Batch* parent = nullptr;
    std::vector<WriteSegment> segments;
    Bytes data;
  };

  Owner* find_owner(uint64_t id) const;
  size_t get_burst_request_count() const;
  uint64_t get_first_unwritten_sequence() const;
  // Acquires `batch` if it is null.
  void add_to_batch(Batch*& batch, Owner& owner);
  void start_batch(Batch& batch, BatchMode mode);
  // Posts the next burst, or completes the batch. Requires that none of its requests is in flight.
  void continue_batch(Batch& batch);
  void complete_batch(Batch& batch);
  void start_requested_batch();
  void request_aged_owners();
  Task<> run_background_writes();

  BlockDevice& device_;
  ObjectPool<Owner> owner_pool_;
  ObjectPool<Batch> batch_pool_;
  ObjectPool<Request> request_pool_;
  boost::unordered_flat_map<uint64_t, Owner*> owners_;
  boost::unordered_flat_map<uint64_t, DirtyAddress> dirty_addresses_;
  IntrusiveList<Owner> ready_owners_;  // Sorted by first_ready_sequence.
  IntrusiveList<Batch> active_batches_;
  Batch* background_batch_ = nullptr;
  uint64_t requested_sequence_ = 0;  // The background task writes everything up to this.
  std::vector<std::pair<uint64_t, uint64_t>> expedited_owners_;  // Each with its last sequence.
  bool has_ring_pressure_ = false;
  WaitQueue work_waiters_;
  WaitQueue completion_waiters_;
  TaskScope scope_;
};

}  // namespace tandemfs
