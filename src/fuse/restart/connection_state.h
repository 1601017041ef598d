#pragma once

// What the kernel holds of one FUSE connection: node IDs, handles and unanswered requests. It
// follows from the requests and replies, and outlives the node's process.
//
// A request is recorded before it is processed, and the node and handle of a reply before that is
// sent. The kernel tells the next process whether the last read and the last reply took effect.

#include <linux/fuse.h>
#include <sys/uio.h>

#include <climits>

#include "fs/coherence/restart_state.h"
#include "fuse/nodes/mount_root.h"
#include "fuse/nodes/node_table.h"
#include "fuse/protocol/kernel_protocol.h"
#include "fuse/restart/listing_table.h"
#include "fuse/restart/shared_table.h"

struct fuse_req;

namespace tandemfs {

struct NodeRecord {
  NodeId id = 0;
  InodeId inode;
  uint32_t mode = 0;  // Of the last reply with an entry.
  // The thread whose CREATE has made this node, until its next GETATTR here has been answered.
  uint32_t opening_thread_id = 0;
  bool may_have_pages = false;
  bool is_shared = false;  // As in NodeTable.
  // The offsets that the kernel may have chosen for an append; see kernel_size.h.
  SizeBounds append_offsets{0, INT64_MAX};
  uint64_t lookup_count = 0;
  // The IDs of the last requests that have raised and lowered lookup_count.
  uint64_t last_lookup_id = 0;
  uint64_t last_forget_id = 0;
  NodeId parent = 0;  // As in KernelNode.
  std::array<char, NAME_MAX + 1> name{};

  NodeId get_key() const { return id; }
};

struct HandleRecord {
  NodeId node = 0;
  uint64_t handle = 0;
  int open_flags = 0;

  std::pair<NodeId, uint64_t> get_key() const { return {node, handle}; }
};

struct RequestRecord {
  enum class Outcome : uint8_t { kNoEffect, kCommitted, kUnknown };

  fuse_in_header header{};
  std::array<uint8_t, 600> body_prefix{};  // Longer than the body of any RENAME.
  // These two exclude `change` while its journal_id is not 0.
  Outcome outcome = Outcome::kNoEffect;
  uint64_t written_byte_count = 0;
  JournaledChange change;  // The latest. Its byte_count includes the earlier ones.
  // What a reply that may not have been sent has added, if reply_node is not 0.
  NodeId reply_node = 0;
  uint64_t reply_handle = 0;
  uint64_t previous_lookup_count = 0;
  const fuse_req* bound_request = nullptr;  // In the current process.

  uint64_t get_key() const { return header.unique; }
};

// Returns the offset, in the body of a request with `opcode`, of the name for which its reply has a
// fuse_entry_out. Returns nullopt if the reply has none.
std::optional<size_t> find_entry_name_offset(uint32_t opcode);

class ConnectionState {
 public:
  // See ListingFile for `listing_file`.
  ConnectionState(SharedMemory& memory, int listing_file);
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

  // As read(2) and writev(2). The request is empty after an error, and valid until the next read.
  std::span<uint8_t> read_request(int device);
  ssize_t write_reply(int device, std::span<const iovec> parts);
  void write_reply(int device, const fuse_in_header& request, int error, ByteSpan body = {});
  // Follows a reply that has been sent otherwise, and has no node or handle of the volume.
  void erase_request(uint64_t request_id);

  // libfuse does not reveal the ID of a request. These two precede and follow its decoding.
  void set_current_request(uint64_t request_id) { current_request_id_ = request_id; }
  void bind_current_request(const fuse_req* request);

  // Follows the creation of `node`, and each change of its name.
  void record_name(const KernelNode& node);
  void record_append_offsets(NodeId node, SizeBounds offsets);
  void record_change(const fuse_req* bound_request, JournaledChange change);
  void record_journal_outcome(const SlotOutcome& outcome);

  // Is empty until INIT has been read.
  Bytes copy_init_request() const;
  // Is empty if the request's data did not fit.
  Bytes copy_request(const RequestRecord& request) const;
  // In the order of their IDs.
  std::vector<RequestRecord> list_requests() const;
  // Any process may call this one.
  std::vector<NodeId> list_nodes_with_pages() const;
  const NodeRecord* find_node(NodeId node) { return nodes_.find_record(node); }
  SizeBounds get_append_offsets(NodeId node);
  // Is 0 until the first lookup.
  NodeId get_max_node_id() const { return fields_->max_node_id; }
  const SharedTable<NodeRecord>& get_nodes() const { return nodes_; }
  const SharedTable<HandleRecord>& get_handles() const { return handles_; }
  ListingTable& get_listings() { return listings_; }

 private:
  struct Fields {
    std::array<char, PATH_MAX> mount_point;
    dev_t device_number;
    NodeId max_node_id;
    std::array<uint8_t, 256> init_request;
    size_t init_request_bytes;
    bool is_reading;  // `buffer` may hold a request that is not recorded completely.
    alignas(uint64_t) std::array<uint8_t, kRequestBufferBytes> buffer;
  };
  // A part of a request's body after RequestRecord::body_prefix.
  struct ChunkRecord {
    uint64_t request_id = 0;
    uint64_t index = 0;
    std::array<uint8_t, kBlockBytes> bytes{};

    std::pair<uint64_t, uint64_t> get_key() const { return {request_id, index}; }
  };

  // Has no further effect if it is repeated.
  void record_request(ByteSpan request);
  void record_forget(uint64_t request_id, const fuse_forget_one& item);
  void record_reply(RequestRecord& request, ByteSpan reply_body);
  void undo_reply(RequestRecord& request);
  void record_end_of_open(const fuse_in_header& answered_request);

  Fields* fields_;
  SharedTable<NodeRecord> nodes_;
  SharedTable<HandleRecord> handles_;
  SharedTable<RequestRecord> requests_;
  SharedTable<ChunkRecord> chunks_;
  ListingTable listings_;
  bool has_recovered_ = false;
  uint64_t current_request_id_ = 0;
  boost::unordered_flat_map<const fuse_req*, RequestRecord*> bound_requests_;
};

}  // namespace tandemfs
