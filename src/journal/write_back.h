#pragma once

// Tracks the updates that are not yet at their home addresses, and writes them there.
//
// An update is first *appended*, then *ready* when its record is durable, then part of a *batch*
// in flight, and is then forgotten. A ready update replaces an older ready one of its address; an
// appended one replaces nothing, so a checkpoint always finds the latest durable content.
//
// A batch takes all ready updates of its owners and writes the data before the pages. An owner is
// in at most one batch, and an address has one owner. Writes to an address are therefore neither
// concurrent nor reordered, and an inode at home implies that the data of all records up to its
// own is at home, which replay relies on. A batch whose write fails never completes.

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <unordered_map>

#include "journal/batch_io.h"
#include "runtime/task_scope.h"

namespace tandemfs {

struct HomeUpdate : DiskWrite {
  uint64_t owner = 0;
  uint64_t sequence = 0;
  bool is_data = false;
};

class WriteBack {
 public:
  explicit WriteBack(BlockDevice& device);

  void add_appended(const HomeUpdate& update);
  // Called in sequence order, for the last update of each address in a durable record.
  void add_ready(HomeUpdate update);

  uint64_t get_dirty_sequence(uint64_t owner) const;
  SharedBytes find_dirty(uint64_t owner, uint64_t address) const;

  // Wait until the updates up to `sequence`, which must all be ready, are at home.
  Task<> write_owner(uint64_t owner, uint64_t sequence);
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
    using Entry = std::pair<uint64_t, HomeUpdate>;

    uint64_t id = 0;
    uint64_t appended_sequence = 0;
    // By address.
    boost::container::flat_map<uint64_t, HomeUpdate, std::less<>,
                               boost::container::small_vector<Entry, 2>>
        ready_updates;
    // The oldest records that the ready updates, and those in a batch, stand for.
    uint64_t first_ready_sequence = kNoSequence;
    uint64_t first_batch_sequence = kNoSequence;
    Instant first_ready_time;
    WaitQueue batch_waiters;

    bool is_in_batch() const { return first_batch_sequence != kNoSequence; }
  };

  struct Batch {
    std::vector<HomeUpdate> updates;
    // Each owner, with the latest record that the batch holds an update from.
    std::vector<std::pair<Owner*, uint64_t>> owners;
    uint64_t cost = 0;
    bool is_lazy = false;  // It may complete only with the record that is being written.
  };

  struct DirtyContent {
    uint64_t owner = 0;
    uint64_t sequence = 0;
    SharedBytes content;
  };

  uint64_t get_burst_bytes() const;
  uint64_t get_first_unwritten_sequence() const;
  void add_to_batch(Batch& batch, Owner& owner);
  Batch collect_requested_batch();
  void request_aged_owners();
  Task<> write_batch(Batch batch);
  void complete_batch(const Batch& batch);
  Task<> run_background_writes();

  BlockDevice& device_;
  std::unordered_map<uint64_t, Owner> owners_;
  boost::unordered_flat_map<uint64_t, DirtyContent> dirty_contents_;  // By address.
  IntrusiveList<Owner> ready_owners_;        // Sorted by first_ready_sequence.
  std::multiset<uint64_t> batch_sequences_;  // The first_batch_sequence of each owner in a batch.
  uint64_t requested_sequence_ = 0;          // The background task writes everything up to this.
  std::vector<std::pair<uint64_t, uint64_t>> expedited_owners_;  // Each with its last sequence.
  bool has_ring_pressure_ = false;
  WaitQueue work_waiters_;
  WaitQueue completion_waiters_;
  TaskScope scope_;
};

}  // namespace tandemfs
