#pragma once

// One node's write-ahead journal, and the write-back of what it holds.
//
// Transactions join the open record, which keeps the last image of each address and is atomic.
// Records become durable in sequence order, with several writes in flight at once. An image goes to
// its home address only after its record is durable, and an owner's file data goes home before its
// pages. A new block goes home in the request of its record, and so is sent only once.
// Nothing here takes a lock. After a write or flush fails, the waits below never return: the
// caller learns of the failure from its block client and destroys the journal.

#include <chrono>
#include <memory>

#include "journal/commit_pacer.h"
#include "journal/journal_tail.h"
#include "runtime/wait.h"

namespace tandemfs {

// `owner` is the lock that covers the update.
struct PageUpdate {
  uint64_t owner = 0;
  SharedBytes image;  // Sealed.
  // The image that the transaction has read under that lock. It must be null for a newly allocated
  // page, and may be null for any other, which is then written whole.
  SharedBytes base;
};

// One 4 KiB block of file data. Its transaction also updates the inode, under the same owner.
struct DataUpdate {
  uint64_t owner = 0;
  uint64_t inode_address = 0;
  uint64_t data_epoch = 0;
  uint64_t address = 0;
  SharedBytes block;
  // The block holds nothing that any crash could make live, so it may go home before its record.
  bool is_new = false;
};

// How the slot's previous journal ended.
struct SlotOutcome : JournalOutcome {
  // Also knows the journals of `earlier_outcomes`.
  std::optional<uint64_t> find_last_sequence(uint64_t id) const;

  EarlierOutcomes earlier_outcomes{};
};

class Journal {
 public:
  struct Options {
    // Longest time before the durable write of a record starts, if nobody waits for that.
    Duration commit_delay = std::chrono::milliseconds(20);
    // Longest time between a commit and its checkpoint, unless the ring fills sooner.
    Duration checkpoint_interval = std::chrono::seconds(5);
    // If set, called for each record before any waiter learns that it is durable.
    std::function<void(const JournalTail&)> on_record_durable;
    // The opener's last journal. Another previous journal enters JournalHeader::earlier_outcomes.
    uint64_t own_previous_id = 0;
  };

  // Reads the header of a slot that has been replayed or closed. Fails with EIO otherwise.
  static Task<Result<SlotOutcome>> read_outcome(BlockDevice& device, const Superblock& superblock,
                                                uint32_t slot);

  // Durably starts an empty journal with a new, nonzero id. Sequences start at 1.
  static Task<Result<std::unique_ptr<Journal>>> open(BlockDevice& device,
                                                     const Superblock& superblock, uint32_t slot,
                                                     Options options);
  virtual ~Journal() = default;

  virtual uint64_t get_id() const = 0;

  // False if the filesystem under the image had no space for the ring. A record would then fail the
  // commits of all nodes, so call allocate_backing before the first append.
  virtual bool has_backing() const = 0;
  // Fails only with ENOSPC.
  virtual Task<Status> allocate_backing() = 0;

  // False while the records that are not yet durable exceed their memory limit.
  virtual bool has_capacity() const = 0;
  virtual Task<> wait_for_capacity() = 0;

  // Adds one transaction, of at most half the ring, and returns the sequence of its record.
  virtual uint64_t append(std::span<const PageUpdate> pages, std::span<const DataUpdate> data) = 0;

  // The sequence of the latest append, or 0.
  virtual uint64_t get_appended_sequence() const = 0;
  virtual uint64_t get_durable_sequence() const = 0;
  // Starts the write of record `sequence`, whatever else is in flight. Returns null if it is
  // durable, and otherwise a queue that is notified once, when it is. Wait on it at once or never.
  virtual WaitQueue* request_durability(uint64_t sequence) = 0;
  Task<> wait_until_durable(uint64_t sequence);

  // request_durability calls `should_defer` for the open record. If that returns true, the record
  // waits for commit_open_record, or at most for `commit_delay`.
  virtual void set_commit_filter(std::function<bool()> should_defer) = 0;
  // Starts the write of the open record, if there is one, and returns its sequence. No byte of that
  // record was sent before this call.
  virtual std::optional<uint64_t> commit_open_record() = 0;
  virtual const CommitPacer& get_pacer() const = 0;

  virtual JournalTail copy_tail() const = 0;

  // The sequence of the owner's latest update, or 0 if all its updates are home.
  virtual uint64_t get_dirty_sequence(uint64_t owner) const = 0;
  // The latest appended page image or data block at `address`, or null if that is home.
  virtual SharedBytes find_dirty(uint64_t owner, uint64_t address) const = 0;

  // Wait until the updates appended before the call, of one owner or of all, are durable in the
  // journal and have been written home. The home writes are volatile: neither call flushes.
  Task<> write_home(uint64_t owner);
  virtual Task<> write_all_home() = 0;
  // One step of write_home, for the updates up to `sequence`. Returns null if they are at home, and
  // otherwise a queue to wait on before calling again.
  virtual WaitQueue* request_write_home(uint64_t owner, uint64_t sequence) = 0;
  // Sends the owner's updates home in the same packet as the first record after they are durable.
  virtual void write_home_with_next_record(uint64_t owner) = 0;

  // Writes everything home, flushes, and marks the journal as needing no replay.
  virtual Task<> close() = 0;
};

}  // namespace tandemfs
