#pragma once

#include "block/block_client.h"
#include "fs/allocation/discard_queue.h"
#include "fs/buffer/bulk_connection.h"
#include "fs/coherence/permission_subscriber.h"
#include "fs/data/prefetcher.h"
#include "fs/data/read_ahead.h"
#include "fs/directory/consumption_predictor.h"
#include "fs/directory/directory_hints.h"
#include "fs/node/local_node.h"
#include "fs/operations/rename_predictor.h"
#include "fs/reservation/ledger.h"
#include "fs/transaction/change_sequences.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class MoveWatcher;

// A directory's inode number and the hash of a name in it.
using NameKey = std::pair<uint64_t, uint64_t>;

// Everything that is valid for one admission only: the array connection, the journal, the locks
// and the work that uses them. Destroying a session cancels that work and writes nothing.
class Session final : LockOwner {
 public:
  Session(LocalNode& local_node, Network& network, std::unique_ptr<BlockClient> block_client,
          Registration admission);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  // Stops all communication and cancels the tasks of `scope`.
  void close();

  // Returns only if no lock of this session had been reassigned when the call started, whatever
  // the node's clock did: a reassignment follows a fence or a restart of the block server.
  Task<> confirm_admission() const;

  // Asks the node's caller to drop its references to the inode under `resource`.
  void request_dereference(ResourceId resource) override;
  // Whether MountOptions::is_inode_open is true on any node at some time during the call.
  Task<bool> is_open_on_any_node(ResourceId resource);
  // Runs release_space_for_shortage on the node that holds the ledger of `slot`, if any.
  Task<bool> request_space_release(uint32_t slot) const;
  Task<> broadcast_owner_change(ResourceId resource) const;

  LocalNode& node;
  const Superblock& superblock;
  const std::unique_ptr<BlockClient> device;
  BulkConnection bulk_connection;
  std::unique_ptr<Journal> journal;
  const std::unique_ptr<LockClient> locks;
  LockGuard ledger_guard;
  std::unique_ptr<Ledger> ledger;
  // That of the LedgerService of `ledger`, while it exists.
  std::function<Task<bool>()> release_space_for_shortage;
  MoveWatcher* move_watcher = nullptr;  // Set while that has guards of this session.
  // The changes of names that no caller may see before they are durable.
  ChangeSequences<NameKey> hidden_name_changes;
  DirectoryHints hints;
  ConsumptionPredictor consumption;
  Prefetcher prefetcher{*this};
  RenamePredictor rename_predictor{*this};
  DiscardQueue discards{*this};
  // For each directory with a merge in progress, further arguments of schedule_bucket_merge.
  std::map<InodeId, std::map<uint64_t, int64_t>> pending_merges;
  // Until when each directory, by inode number, is expected to consist mostly of empty buckets.
  std::map<uint64_t, Instant> sparse_directories;
  ReadAhead read_ahead;
  // At least the version of every page that this session has read or written.
  uint64_t highest_version = 0;
  // The last record with a change by a caller, as opposed to background work.
  uint64_t last_call_sequence = 0;
  // Set before the journal is closed. A transaction that finishes later stalls.
  bool is_unmounting = false;
  TaskScope scope;

 private:
  Task<bool> is_open_locally(ResourceId resource);
  // Returns whether some space has not been released.
  Task<bool> handle_shortage() const;

  bool is_dirty(ResourceId resource) override;
  Task<> write_back(ResourceId resource) override;
  bool is_referenced(ResourceId resource) override;
  void handle_contention(ResourceId resource) override;
  Task<bool> handle_broadcast(ResourceId resource, uint64_t argument) override;
  bool is_evicted_value_useful(ResourceId resource, const LockCache& cache) override;
  std::optional<uint64_t> validate_value(ResourceId resource, ByteSpan value) override;
  Task<> wait_until_durable(uint64_t sequence) override;
};

}  // namespace tandemfs
