#include "fuse/restart/connection_state.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter recorded_change_count("fuse.recorded_changes");

constexpr size_t kMaxNodeRecordCount = size_t{1} << 21;
constexpr size_t kMaxHandleRecordCount = size_t{1} << 21;
constexpr size_t kMaxRequestRecordCount = size_t{1} << 18;
// For calls on open files, and revalidations that find a new inode.
constexpr size_t kReservedRecordCount = size_t{1} << 16;
// FUSE_INT_REQ_BIT: an INTERRUPT has the ID of its request with this bit.
constexpr uint64_t kInterruptBit = 1;

// The kernel refuses a reply to an INTERRUPT with ENOENT unless its request waits for a reply.
// EAGAIN makes it send the INTERRUPT again if the caller has had a signal.
bool is_request_waiting(int device, uint64_t request_id) {
  const fuse_out_header reply{sizeof(reply), -EAGAIN, request_id | kInterruptBit};
  return write(device, &reply, sizeof(reply)) >= 0 || errno != ENOENT;
}

// The kernel pins the page of each part separately, so a short reply is sent as one. `syscall`
// avoids the two atomic operations with which glibc makes a call a cancellation point.
bool write_message(int device, fuse_out_header header, ByteSpan body) {
  if (std::array<uint8_t, 256> message; header.len <= message.size()) {
    std::ranges::copy(body, std::ranges::copy(get_struct_bytes(header), message.begin()).out);
    return syscall(SYS_write, device, message.data(), size_t{header.len}) >= 0;
  }
  const iovec parts[] = {{&header, sizeof(header)},
                         {const_cast<uint8_t*>(body.data()), body.size()}};
  return writev(device, parts, std::size(parts)) >= 0;
}

uint64_t get_request_id(const RequestRecord* request) { return request->header.unique; }

bool is_control_node(NodeId id) { return (id & kControlNodeBit) != 0; }

bool has_reply_handle(uint32_t opcode) {
  return opcode == FUSE_OPEN || opcode == FUSE_OPENDIR || opcode == FUSE_CREATE;
}

// Returns the bytes of `source` that did not fit.
ByteSpan copy_prefix(ByteSpan source, std::span<uint8_t> target) {
  const size_t byte_count = std::min(source.size(), target.size());
  std::copy_n(source.begin(), byte_count, target.begin());
  return source.subspan(byte_count);
}

void resolve_change(RequestRecord& request, RequestRecord::Outcome outcome) {
  if (outcome != RequestRecord::Outcome::kNoEffect) {
    request.outcome = outcome;
    request.written_byte_count = request.change.byte_count;
  }
  order_stores();
  request.change.journal_id = 0;
  order_stores();
}

}  // namespace

void RequestRecord::record_change(JournaledChange next_change) {
  recorded_change_count.add();
  // A request starts a change only when its previous one is durable or has been resolved.
  if (change.journal_id != 0) {
    resolve_change(*this, Outcome::kCommitted);
  }
  const uint64_t journal_id = std::exchange(next_change.journal_id, 0);
  next_change.byte_count += written_byte_count;
  change = next_change;
  order_stores();
  change.journal_id = journal_id;
  order_stores();
}

std::optional<size_t> find_entry_name_offset(uint32_t opcode) {
  switch (opcode) {
    case FUSE_LOOKUP:
    case FUSE_SYMLINK:
      return 0;
    case FUSE_CREATE:
    case FUSE_MKNOD:
      static_assert(sizeof(fuse_create_in) == sizeof(fuse_mknod_in));
      return sizeof(fuse_create_in);
    case FUSE_MKDIR:
    case FUSE_LINK:
      static_assert(sizeof(fuse_mkdir_in) == sizeof(fuse_link_in));
      return sizeof(fuse_mkdir_in);
    default:
      return std::nullopt;
  }
}

ConnectionState::ConnectionState(SharedMemory& memory, const OverflowDescriptors& listing_files,
                                 const OverflowDescriptors& message_files)
    : fields_(memory.map_array<Fields>(1)),
      nodes_(memory, kMaxNodeRecordCount),
      handles_(memory, kMaxHandleRecordCount),
      requests_(memory, kMaxRequestRecordCount),
      messages_(std::make_shared<MessageStore>(memory, message_files)),
      listings_(memory, listing_files),
      calls_(memory),
      dentry_log_(memory) {}

ConnectionState::ConnectionState(SharedMemory& memory, const ConnectionState* sibling)
    : fields_(memory.map_array<Fields>(1)),
      nodes_(sibling->nodes_.create_sibling()),
      handles_(sibling->handles_.create_sibling()),
      requests_(sibling->requests_.create_sibling()),
      messages_(sibling->messages_),
      listings_(&sibling->listings_),
      calls_(&sibling->calls_),
      dentry_log_(memory, &sibling->dentry_log_) {}

bool ConnectionState::has_overflowed() const {
  return nodes_.has_overflowed() || handles_.has_overflowed() || requests_.has_overflowed() ||
         calls_.has_overflowed() || dentry_log_.has_overflowed();
}

bool ConnectionState::has_capacity_for(uint32_t opcode) const {
  const bool adds_node = find_entry_name_offset(opcode).has_value();
  const bool adds_handle = has_reply_handle(opcode);
  // Each request in progress can add one record to each table.
  const size_t min_free_count = requests_.count_used_slots() + kReservedRecordCount;
  return (!adds_node && !adds_handle) ||
         (requests_.count_free_slots() > kReservedRecordCount &&
          (!adds_node || nodes_.count_free_slots() > min_free_count) &&
          (!adds_handle || handles_.count_free_slots() > min_free_count));
}

void ConnectionState::recover_state(int device) {
  nodes_.build_index();
  handles_.build_index();
  requests_.build_free_list([this](const RequestRecord& request) {
    messages_->reserve_copy(request.message_copy, request.header.len);
  });
  listings_.recover_state();
  recover_last_reply(device);
  const ByteSpan buffer = messages_->get_read_buffer();
  const fuse_in_header header = *ByteReader(buffer).read_struct<fuse_in_header>();
  if (fields_->is_reading && header.len != 0 && record_effects(buffer.first(header.len)) &&
      std::ranges::count(requests_.list_records(), header.unique, get_request_id) == 0) {
    add_request(buffer.first(header.len));
  }
  order_stores();
  fields_->is_reading = false;
  order_stores();
  messages_->populate_read_buffer();
  has_recovered_ = true;
  std::vector<RequestRecord*> answered_creates;
  for (RequestRecord* const request : requests_.list_records()) {
    if (is_request_waiting(device, request->header.unique)) {
      undo_reply(*request);
    } else if (request->header.opcode == FUSE_CREATE && request->reply_node != 0) {
      answered_creates.push_back(request);
    } else {
      erase_request(*request);
    }
  }
  // The loop above has ended the opens whose GETATTR was answered.
  for (RequestRecord* const request : answered_creates) {
    const NodeRecord* const node = nodes_.find_record(request->reply_node);
    if ((ByteReader(request->body_prefix).read_struct<fuse_create_in>()->flags & O_EXCL) == 0 ||
        node == nullptr || node->opening_thread_id == 0 ||
        handles_.find_record({node->id, request->reply_handle}) == nullptr) {
      erase_request(*request);
    }
  }
  for (const NodeRecord* const node : nodes_.list_records()) {
    if (node->lookup_count == 0) {
      nodes_.erase_record(node->id);
    }
  }
}

void ConnectionState::recover_last_reply(int device) {
  const uint64_t request_id = fields_->replying_request_id;
  const bool is_sent = request_id != 0 && !is_request_waiting(device, request_id);
  calls_.recover_state(is_sent ? 0 : request_id);
  dentry_log_.recover_state(is_sent, [this](NodeId id) {
    NodeRecord* const node = nodes_.find_record(id);
    return node != nullptr ? &node->dentry : nullptr;
  });
  fields_->replying_request_id = 0;
}

void ConnectionState::append_inherited_state(InheritedState& state) const {
  for (const CallTable::Record* const call : calls_.list_records()) {
    if (const std::optional<InodeId>& inode = call->state.restarted_create.inode) {
      state.reference_counts.emplace_back(*inode, 1);
    }
  }
  for (const NodeRecord* const node : nodes_.list_records()) {
    state.reference_counts.emplace_back(node->inode, node->lookup_count);
  }
  for (const HandleRecord* const handle : handles_.list_records()) {
    state.last_file_handle = std::max(state.last_file_handle, handle->handle);
  }
}

void ConnectionState::record_mount(const MountRoot& root) {
  root.get_mount_point().native().copy(fields_->mount_point.data(), PATH_MAX - 1);
  fields_->device_number = root.get_device_number();
}

ReceivedRequest ConnectionState::read_request(int device) {
  const std::span<uint8_t> buffer = messages_->get_read_buffer();
  std::fill_n(buffer.begin(), sizeof(fuse_in_header), 0);
  order_stores();
  fields_->is_reading = true;
  ReceivedRequest request{
      buffer.first(std::max<ssize_t>(syscall(SYS_read, device, buffer.data(), buffer.size()), 0))};
  if (!request.message.empty() && record_effects(request.message)) {
    request.record = add_request(request.message);
    request.stored_message = request.record != nullptr ? get_message(*request.record) : ByteSpan();
  }
  order_stores();
  fields_->is_reading = false;
  order_stores();
  return request;
}

bool ConnectionState::record_effects(ByteSpan request) {
  ByteReader reader(request);
  const fuse_in_header header = *reader.read_struct<fuse_in_header>();
  switch (header.opcode) {
    case FUSE_INIT: {
      const size_t byte_count = request.size() - copy_prefix(request, fields_->init_request).size();
      order_stores();
      fields_->init_request_bytes = byte_count;
      return false;
    }
    case FUSE_FORGET:
      record_forget(header.unique, {header.nodeid, reader.read_struct<fuse_forget_in>()->nlookup});
      return false;
    case FUSE_BATCH_FORGET:
      reader.read_struct<fuse_batch_forget_in>();
      while (const auto item = reader.read_struct<fuse_forget_one>()) {
        record_forget(header.unique, *item);
      }
      return false;
    case FUSE_INTERRUPT:
    case FUSE_NOTIFY_REPLY:
      return false;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR: {
      const uint64_t handle = reader.read_struct<fuse_release_in>()->fh;
      handles_.erase_record({header.nodeid, handle});
      if (header.opcode == FUSE_RELEASEDIR) {
        listings_.erase_pass(handle);
      }
      break;
    }
    case FUSE_READ:
      // Only direct reads carry a lock owner.
      if (NodeRecord* const node = nodes_.find_record(header.nodeid)) {
        node->may_have_pages |= reader.read_struct<fuse_read_in>()->lock_owner == 0;
      }
      break;
    default:
      break;
  }
  return true;
}

RequestRecord* ConnectionState::add_request(ByteSpan request) {
  return requests_.add_record([&](RequestRecord& record) {
    new (&record) RequestRecord;  // This leaves body_prefix uninitialized.
    ByteReader reader(request);
    record.header = *reader.read_struct<fuse_in_header>();
    if (!copy_prefix(reader.get_remaining(), record.body_prefix).empty()) {
      record.message_copy = messages_->store_message(request, requests_.get_slot_index(record));
    }
  });
}

// A batch can name a node twice. Its repetition after a crash skips both items, which at worst
// keeps the node until the unmount.
void ConnectionState::record_forget(uint64_t request_id, const fuse_forget_one& item) {
  NodeRecord* const node = nodes_.find_record(item.nodeid);
  if (node == nullptr || (!has_recovered_ && node->last_forget_id == request_id)) {
    return;
  }
  node->last_forget_id = request_id;
  order_stores();
  node->lookup_count -= std::min(item.nlookup, node->lookup_count);
  if (node->lookup_count == 0) {
    nodes_.erase_record(item.nodeid);
  }
}

bool ConnectionState::write_reply(int device, uint64_t request_id, RequestRecord* record, int error,
                                  ByteSpan body) {
  if (record != nullptr && !body.empty()) {
    record_reply(*record, body);
  }
  const auto byte_count = static_cast<uint32_t>(sizeof(fuse_out_header) + body.size());
  fields_->replying_request_id = request_id;
  order_stores();
  if (record != nullptr) {
    calls_.begin_reply(static_cast<pid_t>(record->header.pid), request_id);
  }
  const bool is_accepted = write_message(device, {byte_count, -error, request_id}, body);
  calls_.end_reply();
  dentry_log_.commit_changes();
  fields_->replying_request_id = 0;
  order_stores();
  if (!is_accepted && record != nullptr) {
    undo_reply(*record);
  }
  return is_accepted;
}

void ConnectionState::record_reply(RequestRecord& request, ByteSpan reply_body) {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_READDIR) {
    const uint64_t handle = ByteReader(request.body_prefix).read_struct<fuse_read_in>()->fh;
    if (HandleRecord* const directory = handles_.find_record({header.nodeid, handle})) {
      directory->has_returned_entries = true;
    }
    return;
  }
  const std::optional<size_t> name_offset = find_entry_name_offset(header.opcode);
  const bool has_handle = has_reply_handle(header.opcode);
  ByteReader reader(reply_body);
  const fuse_entry_out entry =
      name_offset ? *reader.read_struct<fuse_entry_out>() : fuse_entry_out{.nodeid = header.nodeid};
  if ((!name_offset && !has_handle) || entry.nodeid == 0 || is_control_node(entry.nodeid)) {
    return;
  }
  NodeRecord* const node = nodes_.find_record(entry.nodeid);
  request.previous_lookup_count = node != nullptr ? node->lookup_count : 0;
  request.reply_handle = has_handle ? reader.read_struct<fuse_open_out>()->fh : 0;
  order_stores();
  request.reply_node = entry.nodeid;
  order_stores();
  if (name_offset && node != nullptr) {
    node->mode = entry.attr.mode;
    if (header.opcode == FUSE_CREATE && node->lookup_count == 0) {
      node->opening_thread_id = header.pid;
    }
    ++node->lookup_count;
    node->last_lookup_id = header.unique;
  }
  if (has_handle) {
    // fuse_create_in also starts with the flags.
    const uint32_t flags = ByteReader(request.body_prefix).read_struct<fuse_open_in>()->flags;
    handles_.insert_record({entry.nodeid, request.reply_handle, static_cast<int>(flags)});
  }
}

void ConnectionState::undo_reply(RequestRecord& request) {
  handles_.erase_record({request.reply_node, request.reply_handle});
  if (NodeRecord* const node = nodes_.find_record(request.reply_node)) {
    node->lookup_count = request.previous_lookup_count;
    if (node->lookup_count == 0) {
      nodes_.erase_record(request.reply_node);
    }
  }
  order_stores();
  request.reply_node = 0;
}

bool ConnectionState::is_end_of_open(const fuse_in_header& request) {
  const NodeRecord* const node =
      request.opcode == FUSE_GETATTR ? nodes_.find_record(request.nodeid) : nullptr;
  return node != nullptr && request.pid != 0 && node->opening_thread_id == request.pid;
}

RequestRecord* ConnectionState::add_request_part(const fuse_in_header& header,
                                                 uint32_t part_index) {
  if (requests_.count_free_slots() <= 2 * kReservedRecordCount) {
    return nullptr;
  }
  return requests_.add_record([&](RequestRecord& record) {
    new (&record) RequestRecord;
    record.header = header;
    record.part_index = part_index;
  });
}

void ConnectionState::erase_request(RequestRecord& request) {
  if (is_end_of_open(request.header)) {
    nodes_.find_record(request.header.nodeid)->opening_thread_id = 0;
  }
  messages_->free_copy(request.message_copy, request.header.len);
  requests_.remove_record(request);
}

void ConnectionState::record_node(const KernelNode& node) {
  fields_->max_node_id = std::max(fields_->max_node_id, node.id);
  if (NodeRecord* const record = nodes_.insert_record({.id = node.id, .inode = node.inode})) {
    record->inode = node.inode;
    record->is_shared = node.permissions.has_raised_link_count();
    if (record->lookup_count == 0) {  // Without a reply, the next process erases the record.
      record->dentry.copy_from_node(node);
    } else {
      dentry_log_.change_record(record->dentry, node);
    }
  }
}

void ConnectionState::record_cached_directory(NodeId node) {
  if (NodeRecord* const record = nodes_.find_record(node)) {
    record->may_be_cached = true;
  }
}

void ConnectionState::record_removed_directory(NodeId node) {
  if (NodeRecord* const record = nodes_.find_record(node)) {
    record->is_removed = true;
  }
}

void ConnectionState::record_append_offsets(NodeId node, SizeBounds offsets) {
  if (NodeRecord* const record = nodes_.find_record(node)) {
    record->append_offsets = offsets;
  }
}

SizeBounds ConnectionState::get_append_offsets(NodeId node) {
  const NodeRecord* const record = nodes_.find_record(node);
  return record != nullptr ? record->append_offsets : NodeRecord().append_offsets;
}

// The process can die between two stores, so thread_id is cleared first and set last.
void ConnectionState::record_split_write(NodeId node, const SplitWriteRecord& write) {
  if (NodeRecord* const record = nodes_.find_record(node)) {
    if (write.thread_id != 0) {
      SplitWriteRecord fields = write;
      fields.thread_id = record->split_write.thread_id;
      record->split_write = fields;
      std::atomic_signal_fence(std::memory_order_seq_cst);
    }
    record->split_write.thread_id = write.thread_id;
  }
}

SplitWriteRecord ConnectionState::get_split_write(NodeId node) {
  const NodeRecord* const record = nodes_.find_record(node);
  return record != nullptr ? record->split_write : SplitWriteRecord();
}

void ConnectionState::record_journal_outcome(const SlotOutcome& outcome) {
  using enum RequestRecord::Outcome;
  for (RequestRecord* const request : requests_.list_records()) {
    if (const JournaledChange& change = request->change; change.journal_id != 0) {
      const std::optional<uint64_t> last_sequence = outcome.find_last_sequence(change.journal_id);
      const auto known_outcome = change.sequence <= last_sequence ? kCommitted : kNoEffect;
      resolve_change(*request, last_sequence ? known_outcome : kUnknown);
    }
  }
}

Bytes ConnectionState::copy_init_request() const {
  return {fields_->init_request.begin(),
          fields_->init_request.begin() + fields_->init_request_bytes};
}

ByteSpan ConnectionState::get_message(const RequestRecord& request) const {
  static_assert(offsetof(RequestRecord, body_prefix) == sizeof(request.header));
  const size_t byte_count = request.header.len;
  if (byte_count <= sizeof(request.header) + sizeof(request.body_prefix)) {
    return {reinterpret_cast<const uint8_t*>(&request), byte_count};
  }
  return messages_->get_message(request.message_copy, byte_count);
}

Result<Bytes> ConnectionState::read_message(const RequestRecord& request) const {
  const ByteSpan message = get_message(request);
  return message.empty() ? messages_->read_message(request.message_copy, request.header.len)
                         : Bytes(message.begin(), message.end());
}

std::vector<NodeId> ConnectionState::list_nodes_with_pages() const {
  std::vector<NodeId> ids;
  for (const NodeRecord* const node : nodes_.list_records()) {
    if (node->may_have_pages) {
      ids.push_back(node->id);
    }
  }
  return ids;
}

std::vector<RequestRecord*> ConnectionState::list_requests() const {
  std::vector<RequestRecord*> requests = requests_.list_records();
  std::ranges::sort(requests, {}, get_request_id);
  return requests;
}

}  // namespace tandemfs
