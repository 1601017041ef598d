#pragma once

// What the kernel holds of one FUSE connection: node IDs, handles and unanswered requests. It
// follows from the requests and replies, and outlives the node's process.
//
// A request is recorded before it is processed, and the node and handle of a reply before that is
// sent. The kernel tells the next process whether the last read and the last reply took effect.

#include <linux/fuse.h>

#include <climits>

#include "fs/coherence/restart_state.h"
#include "fuse/nodes/mount_root.h"
#include "fuse/nodes/node_table.h"
#include "fuse/protocol/kernel_protocol.h"
#include "fuse/restart/call_table.h"
#include "fuse/restart/dentry_log.h"
#include "fuse/restart/listing_table.h"
#include "fuse/restart/message_store.h"
#include "fuse/restart/shared_table.h"

namespace tandemfs {

// The latest write call that the kernel may have split; see coherence/split_write.h. The offsets
// are those of its requests.
struct SplitWriteRecord {
  pid_t thread_id = 0;  // 0 if there is none.
  bool is_append = false;
  uint64_t call_id = 0;  // From identify_write_call.
  uint64_t start_offset = 0;
  // If a later request arrives, the call's data up to here is in the file.
  uint64_t written_end_offset = 0;
  uint64_t append_displacement = 0;  // To the offsets in the file, modulo 2^64.
};

struct NodeRecord {
  NodeId id = 0;
  InodeId inode;
  uint32_t mode = 0;  // Of the last reply with an entry.
  // The thread whose CREATE has made this node, until its next GETATTR here has been answered.
  uint32_t opening_thread_id = 0;
  bool may_have_pages = false;
  bool may_be_cached = false;  // A directory whose entry has had a timeout.
  bool is_removed = false;     // A directory whose GETATTR has found no link.
  bool is_shared = false;      // As in NodeTable.
  // The offsets that the kernel may have chosen for an append; see kernel_size.h.
  SizeBounds append_offsets{0, INT64_MAX};
  SplitWriteRecord split_write;
  uint64_t lookup_count = 0;
  // The IDs of the last requests that have raised and lowered lookup_count.
  uint64_t last_lookup_id = 0;
  uint64_t last_forget_id = 0;
  DentryRecord dentry;

  NodeId get_key() const { return id; }
};

struct HandleRecord {
  NodeId node = 0;
  uint64_t handle = 0;
  int open_flags = 0;
  // These two are of a directory. A stream that has returned no entry needs no earlier pass.
  bool has_returned_entries = false;
  std::optional<uint32_t> watch_owner_uid;  // Set once a watch has been admitted.

  std::pair<NodeId, uint64_t> get_key() const { return {node, handle}; }
};

// Exists from the read of a request until its handler has returned, or as PendingCreates says.
struct RequestRecord {
  enum class Outcome : uint8_t { kNoEffect, kCommitted, kUnknown };

  void record_change(JournaledChange next_change);

  fuse_in_header header{};
  // Longer than the body of any RENAME. Undefined after the end of the body.
  std::array<uint8_t, 600> body_prefix;
  MessageStore::Copy message_copy;  // Of the whole message, if the body is longer than that.
  // Set in a further record for one of a request's concurrent changes. That has no body.
  std::optional<uint32_t> part_index;
  uint32_t repetition_count = 0;  // The later processes that have run the request again.
  // These two exclude `change` while its journal_id is not 0.
  Outcome outcome = Outcome::kNoEffect;
  uint64_t written_byte_count = 0;
  JournaledChange change;  // The latest. Its byte_count includes the earlier ones.
  // What a reply that may not have been sent has added, if reply_node is not 0.
  NodeId reply_node = 0;
  uint64_t reply_handle = 0;
  uint64_t previous_lookup_count = 0;
};

struct ReceivedRequest {
  ByteSpan message;  // Valid until the next read of any mount. Empty after an error.
  // Null for INIT, for a request that has no reply, and after an overflow.
  RequestRecord* record = nullptr;
  ByteSpan stored_message;  // A copy that lasts as long as `record`, if there is one.
};

// Returns the offset, in the body of a request with `opcode`, of the name for which its reply has a
// fuse_entry_out. Returns nullopt if the reply has none.
std::optional<size_t> find_entry_name_offset(uint32_t opcode);

class ConnectionState {
 public:
  ConnectionState(SharedMemory& memory, const OverflowDescriptors& listing_files,
                  const OverflowDescriptors& message_files);
  // Shares the capacity of its tables with `sibling`.
  ConnectionState(SharedMemory& memory, const ConnectionState* sibling);

  // Whether a table has been too small, so that no other process can resume the connection.
  bool has_overflowed() const;
  // Whether the tables can record the node and the handle of a reply to a request with `opcode`.
  bool has_capacity_for(uint32_t opcode) const;
  // Called once by each node process. `device` is the inherited connection, or -1.
  void recover_state(int device);
  void append_inherited_state(InheritedState& state) const;

  void record_mount(const MountRoot& root);
  MountRoot get_mount_root() const { return {fields_->mount_point.data(), fields_->device_number}; }

  // Sets errno as read(2) does. The caller must pass the record to erase_request.
  ReceivedRequest read_request(int device);
  // `record` is that of the request, or null. Returns whether the kernel has accepted the reply.
  bool write_reply(int device, uint64_t request_id, RequestRecord* record, int error,
                   ByteSpan body = {});
  // The caller must pass the record to erase_request, after the reply. Returns null if records are
  // short.
  RequestRecord* add_request_part(const fuse_in_header& header, uint32_t part_index);
  void erase_request(RequestRecord& request);
  // Whether `request` is the GETATTR with which `open` follows a CREATE.
  bool is_end_of_open(const fuse_in_header& request);

  // Follows the creation of `node`, and each change of its dentry or inode.
  void record_node(const KernelNode& node);
  void record_cached_directory(NodeId node);
  void record_removed_directory(NodeId node);
  void record_append_offsets(NodeId node, SizeBounds offsets);
  void record_journal_outcome(const SlotOutcome& outcome);
  // Whether any process of this connection has had the setting buffered_writes.
  bool has_write_buffering() const { return fields_->has_write_buffering; }
  void record_write_buffering() { fields_->has_write_buffering = true; }

  // Is empty until INIT has been read.
  Bytes copy_init_request() const;
  // Is empty unless the message is in the shared memory. Is valid until erase_request.
  ByteSpan get_message(const RequestRecord& request) const;
  // Also finds a message that is in a file. Fails with EIO if nothing had room for it.
  Result<Bytes> read_message(const RequestRecord& request) const;
  // In the order of their IDs. After recover_state, only an answered exclusive CREATE whose `open`
  // has not ended has a reply_node.
  std::vector<RequestRecord*> list_requests() const;
  // Any process may call this one.
  std::vector<NodeId> list_nodes_with_pages() const;
  const NodeRecord* find_node(NodeId node) { return nodes_.find_record(node); }
  SizeBounds get_append_offsets(NodeId node);
  // A record of another call must follow an empty one.
  void record_split_write(NodeId node, const SplitWriteRecord& write);
  SplitWriteRecord get_split_write(NodeId node);
  // Is 0 until the first lookup.
  NodeId get_max_node_id() const { return fields_->max_node_id; }
  const SharedTable<NodeRecord>& get_nodes() const { return nodes_; }
  const SharedTable<HandleRecord>& get_handles() const { return handles_; }
  CallTable& get_calls() { return calls_; }
  DentryLog& get_dentry_log() { return dentry_log_; }
  ListingTable& get_listings() { return listings_; }

 private:
  struct Fields {
    std::array<char, PATH_MAX> mount_point;
    dev_t device_number;
    NodeId max_node_id;
    uint64_t replying_request_id;  // Of the reply that is being sent, or 0.
    std::array<uint8_t, 256> init_request;
    size_t init_request_bytes;
    bool has_write_buffering;
    bool is_reading;  // The read buffer may hold a request that is not recorded completely.
  };

  // Has no further effect if it is repeated. Returns whether the request needs a record.
  bool record_effects(ByteSpan request);
  RequestRecord* add_request(ByteSpan request);
  void record_forget(uint64_t request_id, const fuse_forget_one& item);
  void record_reply(RequestRecord& request, ByteSpan reply_body);
  void undo_reply(RequestRecord& request);
  // Leaves the calls and the dentries as they were at the last reply that the kernel has accepted.
  void recover_last_reply(int device);

  Fields* fields_;
  SharedTable<NodeRecord> nodes_;
  SharedTable<HandleRecord> handles_;
  SharedPool<RequestRecord> requests_;
  std::shared_ptr<MessageStore> messages_;
  ListingTable listings_;
  CallTable calls_;
  DentryLog dentry_log_;
  bool has_recovered_ = false;
};

}  // namespace tandemfs
