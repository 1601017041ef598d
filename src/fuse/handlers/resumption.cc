#include "fuse/handlers/resumption.h"

#include <linux/falloc.h>

#include <map>

#include "base/counter.h"
#include "fs/coherence/file_locks.h"
#include "fuse/handlers/batch_handler.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/handlers/removal_handlers.h"
#include "fuse/handlers/restarted_create.h"
#include "fuse/protocol/conversions.h"
#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs {
namespace {

Counter repeated_request_count("fuse.requests_repeated_after_restart");
Counter committed_request_count("fuse.requests_found_committed_after_restart");

template <PackedStruct T>
Bytes encode_struct(const T& value) {
  const ByteSpan bytes = get_struct_bytes(value);
  return {bytes.begin(), bytes.end()};
}

std::string_view get_name(const RequestRecord& request, size_t offset) {
  return reinterpret_cast<const char*>(&request.body_prefix[offset]);
}

bool is_removal(uint32_t opcode) {
  return opcode == FUSE_UNLINK || opcode == FUSE_RMDIR || opcode == FUSE_RENAME ||
         opcode == FUSE_RENAME2;
}

// Another node has freed the inode that `request` has created or linked. Every later request for it
// gives ESTALE, so only the type and the owner have an effect.
Attributes make_freed_attributes(MountContext& context, const RequestRecord& request) {
  const fuse_in_header& header = request.header;
  ByteReader reader(request.body_prefix);
  uint32_t mode = S_IFLNK | ACCESSPERMS;
  if (header.opcode == FUSE_CREATE) {
    mode = reader.read_struct<fuse_create_in>()->mode;
  } else if (header.opcode == FUSE_MKNOD) {
    mode = reader.read_struct<fuse_mknod_in>()->mode;
  } else if (header.opcode == FUSE_MKDIR) {
    mode = S_IFDIR | reader.read_struct<fuse_mkdir_in>()->mode;
  } else if (header.opcode == FUSE_LINK) {
    mode = context.connection.find_node(reader.read_struct<fuse_link_in>()->oldnodeid)->mode;
  }
  return {
      .id = request.change.referenced_inode, .mode = mode, .uid = header.uid, .gid = header.gid};
}

// Returns the range of a FALLOCATE that its committed changes have not reached.
std::optional<fuse_fallocate_in> find_remaining_allocation(const RequestRecord& request) {
  if (request.header.opcode != FUSE_FALLOCATE ||
      request.outcome != RequestRecord::Outcome::kCommitted) {
    return std::nullopt;
  }
  auto range = *ByteReader(request.body_prefix).read_struct<fuse_fallocate_in>();
  range.offset += request.written_byte_count;
  range.length -= request.written_byte_count;
  return range.length != 0 ? std::optional(range) : std::nullopt;
}

// Returns the offset that a WRITE has reached, if only a part of it has taken effect.
std::optional<uint64_t> find_end_of_partial_write(const RequestRecord& request) {
  if (request.header.opcode != FUSE_WRITE ||
      request.outcome != RequestRecord::Outcome::kCommitted) {
    return std::nullopt;
  }
  const auto write = *ByteReader(request.body_prefix).read_struct<fuse_write_in>();
  return request.written_byte_count < write.size
             ? std::optional(write.offset + request.written_byte_count)
             : std::nullopt;
}

void record_file_extension(ConnectionState& connection, NodeId node, uint64_t end_offset) {
  SizeBounds offsets = connection.get_append_offsets(node);
  offsets.max = std::max(offsets.max, end_offset);
  connection.record_append_offsets(node, offsets);
}

// Returns the body of the reply.
Task<Result<Bytes>> finish_committed_request(MountContext& context, const RequestRecord& request) {
  const NodeId node = request.header.nodeid;
  if (const std::optional<size_t> offset = find_entry_name_offset(request.header.opcode)) {
    const InodeId inode = request.change.referenced_inode;
    Result<Attributes> fields = co_await context.file_system.get_inode_fields(inode);
    if (!fields && fields.error().code == ESTALE) {
      fields = make_freed_attributes(context, request);
    }
    const Attributes attributes = CO_TRY(std::move(fields));
    context.file_system.add_reference(inode);
    fuse_entry_out entry{
        .nodeid = context.nodes.add_lookup({node, get_name(request, *offset)}, inode).id,
        .attr = convert_to_fuse_attributes(attributes)};
    // As in add_entry.
    entry.attr.nlink =
        context.nodes.get_kernel_link_count(entry.nodeid, std::max(entry.attr.nlink, 1U));
    Bytes reply = encode_struct(entry);
    if (request.header.opcode == FUSE_CREATE) {
      append_struct(reply, fuse_open_out{.fh = context.file_system.get_file_locks().create_handle(),
                                         .open_flags = FOPEN_DIRECT_IO});
    }
    co_return reply;
  }
  switch (request.header.opcode) {
    case FUSE_WRITE: {
      const auto write = *ByteReader(request.body_prefix).read_struct<fuse_write_in>();
      const auto byte_count = static_cast<uint32_t>(request.written_byte_count);
      record_file_extension(context.connection, node, write.offset + byte_count);
      // The first request of a split call can have written all of it.
      co_return encode_struct(fuse_write_out{.size = std::min(byte_count, write.size)});
    }
    case FUSE_FALLOCATE: {
      const auto range = *ByteReader(request.body_prefix).read_struct<fuse_fallocate_in>();
      if ((range.mode & FALLOC_FL_KEEP_SIZE) == 0) {
        record_file_extension(context.connection, node, range.offset + range.length);
      }
      co_return Bytes();
    }
    case FUSE_SETATTR: {
      Attributes attributes =
          CO_TRY(co_await context.file_system.get_attributes(context.get_inode(node)));
      attributes.link_count = context.nodes.get_kernel_link_count(node, attributes.link_count);
      SizeBounds offsets = context.connection.get_append_offsets(node);
      offsets.include_size(attributes.size);
      context.connection.record_append_offsets(node, offsets);
      co_return encode_struct(fuse_attr_out{.attr = convert_to_fuse_attributes(attributes)});
    }
    case FUSE_IOCTL:
      co_return encode_struct(fuse_ioctl_out{.result = kRenamed});
    case FUSE_SETXATTR:
    case FUSE_REMOVEXATTR:
      co_return Bytes();
    default:
      co_return make_error(EIO);
  }
}

// The handlers of a removal can wait for helper threads, which need the request loop.
Task<> finish_committed_removal(MountContext& context, RequestRecord& record) {
  const ByteSpan message = context.connection.get_message(record);
  Request request(context.requests, {message, &record, message});
  request.is_committed = true;
  Status status;
  if (request.get_opcode() == FUSE_UNLINK) {
    status = co_await unlink_file(context, request);
  } else if (request.get_opcode() == FUSE_RMDIR) {
    status = co_await serve_rmdir(context, request);
  } else {
    status = co_await serve_rename(context, request);
  }
  CHECK(status.has_value());
}

void restore_node_table(MountContext& context) {
  std::vector<NodeRecord*> records = context.connection.get_nodes().list_records();
  std::ranges::sort(records, {}, &NodeRecord::last_lookup_id);
  std::vector<KernelNode> nodes;
  nodes.reserve(records.size());
  for (const NodeRecord* const record : records) {
    nodes.push_back(
        {.id = record->id, .inode = record->inode, .lookup_count = record->lookup_count});
    record->dentry.copy_to_node(nodes.back());
    if (record->is_shared) {
      nodes.back().permissions.raise_link_count();
    }
  }
  if (const NodeId max_id = context.connection.get_max_node_id(); max_id != 0) {
    context.nodes.restore_nodes(nodes, max_id + 1);
  }
  for (const auto& [node, entry] : context.connection.get_dentry_log().list_former_names()) {
    context.nodes.add_former_name(node, entry);
  }
  context.move_follower.resume_moves(context.connection.get_dentry_log().get_pending_move());
}

Task<> restore_calls(MountContext& context) {
  for (const CallTable::Record* const call : context.connection.get_calls().list_records()) {
    const CallState& state = call->state;
    context.rename_guard.restore_call_state(call->thread_id, state);
    if (state.checked_directory != 0) {
      co_await context.walk_barrier.enter_directory(call->thread_id, state.checked_directory);
    } else if (state.current.node != 0 && state.current.inode.is_directory) {
      context.dentry_mover.record_entry_reply(call->thread_id, state.current.node);
    }
  }
}

}  // namespace

Task<std::vector<RepeatedRequest>> resume_connection(MountContext& context,
                                                     DirectoryHandlers& directories,
                                                     PendingCreates& creates, int device) {
  restore_node_table(context);
  co_await restore_calls(context);

  answer_interrupted_batches(context.connection, device);
  std::vector<RequestRecord*> answered_creates;
  std::vector<RequestRecord*> committed_removals;
  std::vector<RepeatedRequest> repeated_requests;
  for (RequestRecord* const record : context.connection.list_requests()) {
    const RequestRecord& request = *record;
    const uint32_t opcode = request.header.opcode;
    Result<Bytes> reply = make_error(EIO);
    if (opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR) {
      reply = Bytes();
    } else if (request.reply_node != 0) {
      answered_creates.push_back(record);
      continue;
    } else if (const std::optional<fuse_fallocate_in> range = find_remaining_allocation(request)) {
      // A repetition of the whole range could erase another node's later write.
      repeated_request_count.add();
      repeated_requests.push_back({record, encode_struct(request.header)});
      append_struct(repeated_requests.back().message, *range);
      continue;
    } else if (const std::optional<uint64_t> end_offset = find_end_of_partial_write(request)) {
      record_file_extension(context.connection, request.header.nodeid, *end_offset);
      repeated_request_count.add();
      repeated_requests.push_back({record});
      continue;
    } else if (request.outcome == RequestRecord::Outcome::kCommitted) {
      committed_request_count.add();
      if (is_removal(opcode)) {
        committed_removals.push_back(record);
        continue;
      }
      if (opcode == FUSE_LOOKUP) {
        co_await restore_created_inode(context, static_cast<pid_t>(request.header.pid),
                                       request.change.referenced_inode);
        context.connection.write_reply(device, request.header.unique, record, ENOENT, {});
        context.connection.erase_request(*record);
        continue;
      }
      reply = co_await finish_committed_request(context, request);
    } else if (request.outcome == RequestRecord::Outcome::kNoEffect) {
      repeated_request_count.add();
      repeated_requests.push_back({record});
      continue;
    }
    context.rename_guard.record_other_request(static_cast<pid_t>(request.header.pid));
    // Another error than EIO would deny the effect, and ESTALE would repeat the call.
    context.connection.write_reply(device, request.header.unique, record, reply ? 0 : EIO,
                                   reply.value_or(Bytes()));
    context.connection.erase_request(*record);
  }

  std::map<NodeId, SizeBounds> append_offsets;  // Of open files. Reopening resets the records.
  for (const HandleRecord* const handle : context.connection.get_handles().list_records()) {
    if (!context.get_inode(handle->node).is_directory) {
      append_offsets[handle->node] = context.connection.get_append_offsets(handle->node);
    }
  }
  for (const NodeRecord* const record : context.connection.get_nodes().list_records()) {
    const KernelNode& node = context.nodes.get_node(record->id);
    if (S_ISREG(record->mode)) {
      node.kernel_size = {0, INT64_MAX};
    } else if (node.inode.is_directory) {
      context.move_follower.watch_node(node, /*is_restored=*/true);
      if (record->is_removed) {
        context.entry_cache.record_removed_directory(node.id);
      }
      if (record->may_be_cached) {
        context.entry_cache.restore_grant(node);
      }
    }
  }
  for (const HandleRecord* const handle : context.connection.get_handles().list_records()) {
    if (context.get_inode(handle->node).is_directory) {
      directories.restore_handle(*handle);
    } else {
      restore_open_file(context, *handle);
    }
  }
  context.kernel_sizes.restore_sizes(append_offsets);
  for (RequestRecord* const request : answered_creates) {
    creates.restore_create(*request);
  }
  for (RequestRecord* const request : committed_removals) {
    context.handlers.spawn_inline(finish_committed_removal(context, *request));
  }
  co_await context.kernel_sizes.resume_updates();
  co_return repeated_requests;
}

}  // namespace tandemfs
