#include "fuse/handlers/pending_creates.h"

#include "base/counter.h"
#include "fuse/handlers/credentials.h"
#include "fuse/handlers/entry_replies.h"
#include "fuse/handlers/file_handlers.h"
#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

Counter early_reply_count("fuse.early_create_replies");
Counter repeated_create_count("fuse.repeated_creates");

fuse_create_in get_create_arguments(const RequestRecord& record) {
  return *ByteReader(record.body_prefix).read_struct<fuse_create_in>();
}

}  // namespace

Task<Status> PendingCreates::create_file(Request& request) {
  const EntryName entry{request.get_node_id(), request.get_name<fuse_create_in>()};
  const auto& arguments = request.get_argument<fuse_create_in>();
  const InodeId directory = context_.get_inode(entry.parent);
  const Credentials caller = get_credentials(request, {directory});
  RecordId journal_record;
  const Attributes attributes = CO_TRY(co_await context_.file_system.begin_create(
      caller, directory, entry.name, arguments.mode, journal_record));
  const fuse_entry_out reply = add_entry(context_, entry, attributes);
  if (!reply_with_created_file(context_, request, reply, static_cast<int>(arguments.flags))) {
    forget_lookups(context_, reply.nodeid, 1);
    co_return {};
  }
  early_reply_count.add();
  creates_[reply.nodeid] = {&request.release_record()};
  // After an error, the repetition reports it.
  if ((co_await context_.file_system.wait_for_record(journal_record)).value_or(false)) {
    end_create(reply.nodeid);
  } else {
    creates_.at(reply.nodeid).is_lost = true;
    state_changed_.notify_all();
  }
  co_return {};
}

void PendingCreates::restore_create(RequestRecord& record) {
  if (record.outcome != RequestRecord::Outcome::kCommitted) {
    creates_[record.reply_node] = {.record = &record, .is_lost = true};
    return;
  }
  if (const InodeId inode = record.change.referenced_inode;
      inode != context_.get_inode(record.reply_node)) {
    context_.file_system.add_reference(inode);
    replace_inode(record, inode);
  }
  context_.connection.erase_request(record);
}

bool PendingCreates::is_other_release(const Request& request) const {
  return request.get_opcode() == FUSE_RELEASE &&
         request.get_argument<fuse_release_in>().fh !=
             creates_.at(request.get_node_id()).record->reply_handle;
}

Task<bool> PendingCreates::wait_for_create(Request& request) {
  const NodeId node = request.get_node_id();
  for (auto found = creates_.find(node); found != creates_.end(); found = creates_.find(node)) {
    Create& create = found->second;
    if (!create.is_lost) {
      co_await state_changed_.wait();
    } else if (request.get_opcode() == FUSE_RELEASE) {
      end_create(node);
    } else if (context_.connection.is_end_of_open(request.get_header())) {
      create.is_lost = false;
      const Status status = co_await repeat_create(request, *create.record);
      if (!status) {
        request.reply_with_error(status.error().code);
      }
      end_create(node);
      co_return status.has_value();
    } else {
      if (const Status status = serve_lost_file(request, *create.record); !status) {
        request.reply_with_error(status.error().code);
      }
      co_return false;
    }
  }
  co_return true;
}

// Does not suspend, so no such request is in progress when the node gets its new inode.
Status PendingCreates::serve_lost_file(Request& request, const RequestRecord& record) {
  const NodeId node = record.reply_node;
  switch (request.get_opcode()) {
    case FUSE_OPEN:
      reply_with_empty_file(context_, request);
      return {};
    case FUSE_GETATTR: {
      // The kernel then passes the attributes to `stat`, and does not store them.
      context_.kernel_sizes.get_channel().invalidate_attributes(node);
      const Attributes attributes =
          make_missing_file_attributes(*context_.connection.find_node(node), record.header);
      return request.reply_with_struct(
          fuse_attr_out{.attr = convert_to_fuse_attributes(attributes)});
    }
    case FUSE_READ:
    case FUSE_FLUSH:
      return request.reply();
    default:
      return make_error(ESTALE);
  }
}

// `request` is from the same call, whose path keeps the parent's node.
Task<Status> PendingCreates::repeat_create(Request& request, RequestRecord& record) {
  if (record.outcome == RequestRecord::Outcome::kUnknown) {
    co_return make_error(EIO);
  }
  repeated_create_count.add();
  const fuse_create_in arguments = get_create_arguments(record);
  const InodeId directory = context_.get_inode(record.header.nodeid);
  Credentials caller = get_credentials(request, {directory});
  caller.umask = arguments.umask;
  caller.on_change_journaled = std::bind_front(&RequestRecord::record_change, &record);
  const auto* const name = reinterpret_cast<const char*>(&record.body_prefix[sizeof(arguments)]);
  const Attributes attributes = CO_TRY(
      co_await context_.file_system.create(caller, directory, name, {.mode = arguments.mode}));
  replace_inode(record, attributes.id);
  co_return {};
}

// Takes over one reference to `inode`. No lookup has returned the node, because its file never was
// durable. The kernel takes the new number from the next reply with attributes.
void PendingCreates::replace_inode(const RequestRecord& record, InodeId inode) {
  context_.file_system.drop_references(context_.get_inode(record.reply_node), 1);
  replace_created_inode(context_, record.reply_node, inode);
}

void PendingCreates::end_create(NodeId node) {
  const auto found = creates_.find(node);
  context_.connection.erase_request(*found->second.record);
  state_changed_.notify_all();
  creates_.erase(found);
}

}  // namespace tandemfs
