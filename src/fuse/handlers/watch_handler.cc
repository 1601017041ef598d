#include "fuse/handlers/watch_handler.h"

#include <climits>
#include <set>

#include "fuse/protocol/watch_ioctl_protocol.h"

namespace tandemfs {
namespace {

// Of all mounts of the node. Each watched directory costs every node of the cluster a task.
constexpr size_t kMaxWatchCount = 256;

// The user of each watch.
std::multiset<uint32_t> watch_owners;

// Another user than root gets at most half of the watches that the others have left.
bool may_add_watch(uint32_t uid) {
  return watch_owners.size() + (uid == 0 ? 0 : watch_owners.count(uid)) < kMaxWatchCount;
}

// Fails if the node stops.
Task<Status> wait_for_event(MountContext& context, NameEventQueue& queue, int timeout_ms) {
  const Instant deadline =
      timeout_ms < 0 ? Instant::max() : get_time() + std::chrono::milliseconds(timeout_ms);
  const auto wait = [&]() -> Task<> { co_await queue.wait_for_event(deadline); };
  const bool has_finished = (co_await context.unbounded_waits.run(wait())).has_value();
  co_return has_finished ? Status() : make_error(ENOTCONN);
}

Bytes take_events(NameEventQueue& queue) {
  Bytes reply(sizeof(fuse_ioctl_out));
  const auto count_event_bytes = [&] { return reply.size() - sizeof(fuse_ioctl_out); };
  while (!queue.empty() &&
         count_event_bytes() + sizeof(WatchEventHeader) + NAME_MAX <= sizeof(WatchIoctl)) {
    const NameEvent event = queue.take_event();
    append_struct(reply, WatchEventHeader{static_cast<uint8_t>(event.kind),
                                          static_cast<uint8_t>(event.name.size())});
    append_bytes(reply, as_byte_span(event.name));
  }
  const fuse_ioctl_out header{.result = static_cast<int32_t>(count_event_bytes())};
  std::ranges::copy(get_struct_bytes(header), reply.begin());
  return reply;
}

}  // namespace

WatchHandler::WatchHandler(MountContext& context) : context_(context) {
  for (const HandleRecord* const record : context.connection.get_handles().list_records()) {
    if (record->watch_owner_uid) {
      add_watch(record->handle, *record->watch_owner_uid);
    }
  }
}

void WatchHandler::add_watch(uint64_t handle, uint32_t uid) {
  watch_owners.insert(uid);
  watches_[handle] = {uid};
}

WatchHandler::~WatchHandler() {
  while (!watches_.empty()) {
    end_watch(watches_.begin()->first);
  }
}

Task<Status> WatchHandler::read_events(Request& request) {
  const uint64_t handle = request.get_argument<fuse_ioctl_in>().fh;
  if (!watches_.contains(handle)) {
    const uint32_t uid = request.get_header().uid;
    if (!may_add_watch(uid)) {
      co_return make_error(EMFILE);
    }
    add_watch(handle, uid);
    if (HandleRecord* const record =
            context_.connection.get_handles().find_record({request.get_node_id(), handle})) {
      record->watch_owner_uid = uid;
    }
  }
  std::unique_ptr<DirectoryWatch>& started_watch = watches_.at(handle).watch;
  if (!started_watch) {
    started_watch = context_.file_system.watch_directory(context_.get_inode(request));
  }
  DirectoryWatch& watch = *started_watch;
  if (!watch.has_failed() && watch.get_queue().empty()) {
    const auto timeout_ms =
        *ByteReader(request.get_payload<fuse_ioctl_in>()).read_struct<int32_t>();
    TaskScope interruption;
    request.interruption = &interruption;
    if (request.is_interrupted) {
      interruption.close();
    }
    const auto result =
        co_await interruption.run(wait_for_event(context_, watch.get_queue(), timeout_ms));
    request.interruption = nullptr;
    if (!result) {
      co_return make_error(EINTR);
    }
    CO_TRY(*result);
  }
  co_return watch.has_failed() ? make_error(watch.get_error())
                               : request.reply(take_events(watch.get_queue()));
}

void WatchHandler::end_watch(uint64_t handle) {
  if (const auto entry = watches_.extract(handle)) {
    watch_owners.erase(watch_owners.find(entry.mapped().uid));
  }
}

}  // namespace tandemfs
