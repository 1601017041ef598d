#pragma once

#include "fs/buffer/context.h"
#include "fs/reservation/slot_allocator.h"
#include "fs/transaction/change_sequences.h"
#include "fs/transaction/reference_table.h"
#include "journal/confirmation_batcher.h"
#include "membership/membership_client.h"

namespace tandemfs {

// A directory's inode number and the hash of a name in it.
using NameKey = std::pair<uint64_t, uint64_t>;

// What a node has learned from the region table. It takes 6 MB at 20 TiB, and all nodes rejoin at
// once after a restart of the block server.
struct SpaceHints {
  uint64_t unreserved_bytes = 0;  // See SpaceMonitor.
  Instant expiry_time = Instant::min();
  Event is_nearly_full;
  std::optional<uint64_t> last_found_region;
  uint64_t quarantine_bytes = 0;
  Event has_quarantine_grown;  // Since the node last returned its reservation.
};

// The state of a node that survives the loss of its admission. LocalNode extends it.
struct NodeContext {
  // Asks the node's caller to drop its references to the inode under `resource`.
  void request_dereference(ResourceId resource) const;

  MountOptions options;
  // Its chunk_count is the addressable one; see volume_growth.h.
  Superblock superblock;
  uint64_t incarnation = 0;  // Of the volume. It is constant once `membership` exists.
  uint64_t allocatable_chunk_count = 0;
  SpaceHints space_hints;
  std::unique_ptr<MembershipClient> membership;
  ReferenceTable references;
  uint64_t last_file_handle = 0;  // See OpenFile::handle.
  // Whether a referenced inode may have been freed while this node was not a member.
  bool has_rejoined = false;
  // Succeeds once the inode no longer has kInodeFlagBuffered, or its local buffer has failed.
  std::function<Task<Status>(InodeId)> end_write_buffering;
};

struct TransactionContext : BufferContext {
  // Returns only if no lock of this session had been reassigned when the call started. Without a
  // trusted lease it asks the block server: a reassignment follows a fence or a restart of that.
  Task<> confirm_admission() const;
  // If so, confirm_admission would return at once.
  bool is_lease_trusted() const { return get_time() < node.membership->get_trusted_lease_end(); }
  bool can_finish_transactions() const { return !is_unmounting && node.membership->has_lease(); }

  // A holder of `resource` has dismissed this node from its queue; see Transaction::allow_retry.
  virtual void handle_lock_retry(ResourceId resource) = 0;
  // Whether a SizeSubscriber of this node has the inode under `resource` open.
  virtual bool has_size_subscriber(ResourceId resource) const = 0;
  // Calls SizeSubscriber::query_subscribers.
  virtual Task<> query_size_subscribers(InodeId inode) = 0;

  NodeContext& node;
  std::unique_ptr<ConfirmationBatcher> confirmation_batcher;  // Exists as long as the journal.
  LockGuard slot_allocator_guard;
  std::unique_ptr<SlotAllocator> slot_allocator;
  // The changes of names that no caller may see before they are durable.
  ChangeSequences<NameKey> hidden_name_changes;
  // The last record with a change by a caller, as opposed to background work.
  uint64_t last_call_sequence = 0;
  // Set before the journal is closed. A transaction that finishes later stalls.
  bool is_unmounting = false;

 protected:
  TransactionContext(NodeContext& node_context, Network& network,
                     std::unique_ptr<BlockClient> block_client, Registration admission)
      : BufferContext(node_context.options, node_context.superblock, network,
                      std::move(block_client), admission),
        node(node_context) {}
  ~TransactionContext() = default;
};

}  // namespace tandemfs
