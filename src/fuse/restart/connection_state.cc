#include "fuse/restart/connection_state.h"

#include <fcntl.h>

#include <algorithm>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter recorded_change_count("fuse.recorded_changes");

constexpr size_t kMaxNodeRecordCount = size_t{1} << 21;
constexpr size_t kMaxHandleRecordCount = size_t{1} << 21;
constexpr size_t kMaxRequestRecordCount = size_t{1} << 18;
constexpr size_t kMaxChunkRecordCount = 32 * kMebibyte / kBlockBytes;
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

void set_name(NodeRecord& node, EntryName entry) {
  node.parent = 0;
  order_stores();
  node.name[entry.name.copy(node.name.data(), NAME_MAX)] = '\0';
  order_stores();
  node.parent = entry.parent;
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

ConnectionState::ConnectionState(SharedMemory& memory, int listing_file)
    : fields_(memory.map_array<Fields>(1)),
      nodes_(memory, kMaxNodeRecordCount),
      handles_(memory, kMaxHandleRecordCount),
      requests_(memory, kMaxRequestRecordCount),
      chunks_(memory, kMaxChunkRecordCount),
      listings_(memory, listing_file) {}

ConnectionState::ConnectionState(SharedMemory& memory, const ConnectionState* sibling)
    : fields_(memory.map_array<Fields>(1)),
      nodes_(sibling->nodes_.create_sibling()),
      handles_(sibling->handles_.create_sibling()),
      requests_(sibling->requests_.create_sibling()),
      chunks_(sibling->chunks_.create_sibling()),
      listings_(&sibling->listings_) {}

bool ConnectionState::has_overflowed() const {
  return nodes_.has_overflowed() || handles_.has_overflowed() || requests_.has_overflowed();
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
  requests_.build_index();
  chunks_.build_index();
  listings_.recover_state();
  const uint32_t byte_count = ByteReader(fields_->buffer).read_struct<fuse_in_header>()->len;
  if (fields_->is_reading && byte_count != 0) {
    record_request(std::span(fields_->buffer).first(byte_count));
  }
  order_stores();
  fields_->is_reading = false;
  order_stores();
  // With SIGKILL pending, the kernel fails a request instead of faulting in its buffer.
  fields_->buffer.fill(0);
  has_recovered_ = true;
  for (RequestRecord* const request : requests_.list_records()) {
    request->bound_request = nullptr;
    if (is_request_waiting(device, request->header.unique)) {
      undo_reply(*request);
    } else {
      record_end_of_open(request->header);
      requests_.erase_record(request->header.unique);
    }
  }
  for (const ChunkRecord* const chunk : chunks_.list_records()) {
    if (requests_.find_record(chunk->request_id) == nullptr) {
      chunks_.erase_record(chunk->get_key());
    }
  }
  for (const NodeRecord* const node : nodes_.list_records()) {
    if (node->lookup_count == 0) {
      nodes_.erase_record(node->id);
    }
  }
}

void ConnectionState::append_inherited_state(InheritedState& state) const {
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

std::span<uint8_t> ConnectionState::read_request(int device) {
  const std::span<uint8_t> buffer = fields_->buffer;
  std::fill_n(buffer.begin(), sizeof(fuse_in_header), 0);
  order_stores();
  fields_->is_reading = true;
  const auto request =
      buffer.first(std::max<ssize_t>(read(device, buffer.data(), buffer.size()), 0));
  if (!request.empty()) {
    record_request(request);
  }
  order_stores();
  fields_->is_reading = false;
  order_stores();
  return request;
}

void ConnectionState::record_request(ByteSpan request) {
  ByteReader reader(request);
  const fuse_in_header header = *reader.read_struct<fuse_in_header>();
  const ByteSpan body = reader.get_remaining();
  switch (header.opcode) {
    case FUSE_INIT: {
      const size_t byte_count = request.size() - copy_prefix(request, fields_->init_request).size();
      order_stores();
      fields_->init_request_bytes = byte_count;
      return;
    }
    case FUSE_FORGET:
      record_forget(header.unique, {header.nodeid, reader.read_struct<fuse_forget_in>()->nlookup});
      return;
    case FUSE_BATCH_FORGET:
      reader.read_struct<fuse_batch_forget_in>();
      while (const auto item = reader.read_struct<fuse_forget_one>()) {
        record_forget(header.unique, *item);
      }
      return;
    case FUSE_INTERRUPT:
    case FUSE_NOTIFY_REPLY:
      return;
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
  RequestRecord record{.header = header};
  ByteSpan rest = copy_prefix(body, record.body_prefix);
  requests_.insert_record(record);
  for (uint64_t index = 0; !rest.empty(); ++index) {
    ChunkRecord chunk{header.unique, index};
    rest = copy_prefix(rest, chunk.bytes);
    if (chunks_.insert_record(chunk) == nullptr) {
      break;
    }
  }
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

ssize_t ConnectionState::write_reply(int device, std::span<const iovec> parts) {
  const auto& header = *static_cast<const fuse_out_header*>(parts[0].iov_base);
  RequestRecord* const request = requests_.find_record(header.unique);
  if (request != nullptr && header.error == 0 && parts.size() > 1) {
    record_reply(*request, {static_cast<const uint8_t*>(parts[1].iov_base), parts[1].iov_len});
  }
  const ssize_t result = writev(device, parts.data(), static_cast<int>(parts.size()));
  if (request != nullptr) {
    const int error = errno;
    if (result < 0) {
      undo_reply(*request);
    }
    record_end_of_open(request->header);
    erase_request(header.unique);
    errno = error;
  }
  return result;
}

void ConnectionState::write_reply(int device, const fuse_in_header& request, int error,
                                  ByteSpan body) {
  fuse_out_header header{static_cast<uint32_t>(sizeof(header) + body.size()), -error,
                         request.unique};
  const iovec parts[] = {{&header, sizeof(header)},
                         {const_cast<uint8_t*>(body.data()), body.size()}};
  write_reply(device, parts);
}

void ConnectionState::record_reply(RequestRecord& request, ByteSpan reply_body) {
  const fuse_in_header& header = request.header;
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

void ConnectionState::record_end_of_open(const fuse_in_header& answered_request) {
  if (answered_request.opcode != FUSE_GETATTR) {
    return;
  }
  NodeRecord* const node = nodes_.find_record(answered_request.nodeid);
  if (node != nullptr && node->opening_thread_id == answered_request.pid) {
    node->opening_thread_id = 0;
  }
}

void ConnectionState::erase_request(uint64_t request_id) {
  if (const RequestRecord* const request = requests_.find_record(request_id)) {
    bound_requests_.erase(request->bound_request);
  }
  requests_.erase_record(request_id);
  for (uint64_t index = 0; chunks_.erase_record({request_id, index}); ++index) {
  }
}

void ConnectionState::record_name(const KernelNode& node) {
  fields_->max_node_id = std::max(fields_->max_node_id, node.id);
  if (NodeRecord* const record = nodes_.insert_record({.id = node.id, .inode = node.inode})) {
    record->is_shared = node.permissions.has_raised_link_count();
    set_name(*record, node.get_entry_name());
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

void ConnectionState::bind_current_request(const fuse_req* request) {
  if (RequestRecord* const record = requests_.find_record(current_request_id_)) {
    record->bound_request = request;
    bound_requests_[request] = record;
  }
}

void ConnectionState::record_change(const fuse_req* bound_request, JournaledChange change) {
  if (has_overflowed()) {
    return;
  }
  recorded_change_count.add();
  RequestRecord* const request = bound_requests_.at(bound_request);
  // A request starts a change only when its previous one is durable or has been resolved.
  if (request->change.journal_id != 0) {
    resolve_change(*request, RequestRecord::Outcome::kCommitted);
  }
  const uint64_t journal_id = std::exchange(change.journal_id, 0);
  change.byte_count += request->written_byte_count;
  request->change = change;
  order_stores();
  request->change.journal_id = journal_id;
  order_stores();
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

Bytes ConnectionState::copy_request(const RequestRecord& request) const {
  Bytes message;
  append_struct(message, request.header);
  append_bytes(message, request.body_prefix);
  for (uint64_t index = 0; message.size() < request.header.len; ++index) {
    const ChunkRecord* const chunk = chunks_.find_record({request.header.unique, index});
    if (chunk == nullptr) {
      return {};
    }
    append_bytes(message, chunk->bytes);
  }
  message.resize(request.header.len);
  return message;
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

std::vector<RequestRecord> ConnectionState::list_requests() const {
  std::vector<RequestRecord> requests;
  for (const RequestRecord* const request : requests_.list_records()) {
    requests.push_back(*request);
  }
  std::ranges::sort(requests, {}, &RequestRecord::get_key);
  return requests;
}

}  // namespace tandemfs
