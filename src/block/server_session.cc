#include "block/server_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "block/write_hold.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

Counter read_counter("block.server.reads");
Counter failed_read_counter("block.server.failed_reads");
Counter durable_write_counter("block.server.durable_writes");
Counter volatile_write_counter("block.server.volatile_writes");
Counter lazy_reply_counter("block.server.lazy_replies");
Counter written_byte_counter("block.server.written_bytes");  // As sent.
Counter flush_counter("block.server.flushes");
Counter fence_counter("block.server.fences");
Counter fenced_write_counter("block.server.fenced_writes");
Counter malformed_request_counter("block.server.malformed_requests");
Counter throttled_request_counter("block.server.throttled_requests");
Counter buffer_wait_counter("block.server.buffer_waits");
LatencyHistogram read_latency("block.server.request", "read");
LatencyHistogram write_latency("block.server.request", "write");
LatencyHistogram durable_latency("block.server.request", "durable_write_or_flush");
LatencyHistogram trim_latency("block.server.request", "trim");

constexpr Duration kOwnershipPollInterval = std::chrono::milliseconds(5);
constexpr Duration kKeepaliveInterval = std::chrono::milliseconds(25);
// Replies count against the buffer budget until the send buffer has at most this size.
constexpr size_t kMaxUncountedSendBytes = 256 * kKibibyte;
constexpr Duration kHostProbeInterval = std::chrono::milliseconds(500);
// Of a reply to a block status request. The client asks again for the rest.
constexpr size_t kMaxExtentCount = 16384;

template <typename T>
int get_error_code(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

bool needs_durability(const nbd::Request& request) {
  if (request.is_write() || request.command == nbd::kCompareAndWrite ||
      request.command == nbd::kTrim) {
    return (request.flags & nbd::kRequestFua) != 0;
  }
  return request.command == nbd::kFlush;
}

void record_latency(const nbd::Request& request, Duration latency) {
  if (needs_durability(request)) {
    durable_latency.record(latency);
  } else if (request.command == nbd::kRead) {
    read_latency.record(latency);
  } else if (request.is_write()) {
    write_latency.record(latency);
  } else if (request.command == nbd::kTrim) {
    trim_latency.record(latency);
  }
}

// A device's errno must not be taken for a fence or a mismatch, so it becomes ENOSPC or EIO.
template <typename T>
Result<T> report_device_error(Result<T> result, const nbd::Request& request) {
  if (result) {
    return result;
  }
  spdlog::error("command {} at offset {} with length {} failed: {}", request.command.value(),
                request.offset.value(), request.length.value(), result.error().to_string());
  const int code = result.error().code;
  const bool lacks_space = code == ENOSPC || code == EDQUOT || code == EFBIG;
  return make_error(lacks_space ? nbd::kErrorNoSpace : nbd::kErrorIo);
}

}  // namespace

Task<> ServerSession::serve_requests() {
  const std::string peer_name = stream_.get_peer_name();
  if (const Status status = co_await receive_requests(); !status) {
    const bool is_malformed = status.error().code == EPROTO;
    malformed_request_counter.add(is_malformed ? 1 : 0);
    spdlog::log(is_malformed ? spdlog::level::warn : spdlog::level::debug,
                "closing the connection from {}: {}", peer_name, status.error().to_string());
    stream_.close();
    is_closed_ = true;
  }
  monitor_scope_.reset();
  co_await operations_.join();
  co_await stream_.wait_for_send_buffer(0);
  stream_.shut_down();
}

Task<Status> ServerSession::receive_requests() {
  while (true) {
    co_await stream_.wait_for_send_buffer(nbd::kMaxBytesInFlight + kMebibyte);
    const nbd::Request request = CO_TRY(co_await nbd::receive_struct<nbd::Request>(stream_));
    const uint32_t transfer_bytes = request.get_transfer_bytes();
    if (request.magic != nbd::kRequestMagic || transfer_bytes > BlockDevice::kMaxTransferBytes) {
      co_return make_error(
          EPROTO,
          fmt::format("malformed request: magic {:#x}, command {}, length {}",
                      request.magic.value(), request.command.value(), request.length.value()));
    }
    if (request.command == nbd::kDisconnect) {
      co_return Status();
    }
    // Otherwise it waits like any request, so that the client leaves a server that may be replaced.
    if (request.command == nbd::kPing && confirmer_ == nullptr && fence_store_.is_boot_current()) {
      send_reply(request, get_error_code(check_not_fenced(registration_)));
      continue;
    }
    while (requests_in_flight_ >= nbd::kMaxRequestsInFlight ||
           bytes_in_flight_ + transfer_bytes > nbd::kMaxBytesInFlight) {
      throttled_request_counter.add();
      co_await capacity_waiters_.wait();
    }
    if (!buffer_share_.try_acquire(transfer_bytes)) {
      co_await wait_for_buffer(transfer_bytes);
    }
    Bytes payload;
    if (request.has_payload()) {
      payload = CO_TRY(co_await nbd::receive_payload(stream_, request.length));
    }
    if (request.command == nbd::kRegister) {
      send_reply(request, get_error_code(register_writer(payload)));
      buffer_share_.release(transfer_bytes);
      continue;
    }
    // A connection that fences its own slot gives up its registration, so it can take the next.
    if (request.command == nbd::kFence && registration_ && registration_->slot == request.offset) {
      registration_.reset();
    }
    start_operation({request, std::move(payload), registration_, stream_.get_arrival_time()});
  }
}

// The wait ends, because it depends only on requests of this connection that are in progress. The
// client's pings stay unread meanwhile, so the session answers pings of its own.
Task<> ServerSession::wait_for_buffer(uint32_t byte_count) {
  buffer_wait_counter.add();
  while (!buffer_share_.try_acquire(byte_count)) {
    if (!co_await capacity_waiters_.wait_for(kKeepaliveInterval) && features_.accepts_keepalives &&
        !std::exchange(is_keepalive_in_flight_, true)) {
      start_operation({.request = {.command = nbd::kPing, .cookie = nbd::kKeepaliveCookie},
                       .registration = registration_,
                       .arrival_time = get_time()});
    }
  }
}

void ServerSession::start_operation(Operation operation) {
  ++requests_in_flight_;
  durable_requests_in_flight_ += needs_durability(operation.request) ? 1 : 0;
  bytes_in_flight_ += operation.request.get_transfer_bytes();
  operations_.spawn_inline(run_operation(std::move(operation)));
}

Task<> ServerSession::run_operation(Operation operation) {
  Task<Result<Bytes>> execution =
      operation.request.command == nbd::kWriteBatch ? write_batch(operation) : execute(operation);
  const Result<Bytes> result = co_await execution;
  if (const Instant reply_time = operation.arrival_time + flush_latency_;
      result && needs_durability(operation.request) && get_time() < reply_time) {
    co_await sleep_until(reply_time);
  }
  record_latency(operation.request, get_time() - operation.arrival_time);
  if (needs_durability(operation.request)) {
    --durable_requests_in_flight_;
    lazy_reply_waiters_.notify_all();
  } else if ((operation.request.flags & nbd::kRequestLazyReply) != 0 &&
             durable_requests_in_flight_ > 0) {
    lazy_reply_counter.add();
    co_await lazy_reply_waiters_.wait();
  }
  // The check follows the execution, because a read may return what a successor has written. A
  // fence would have rejected a durable write.
  const bool has_written_device =
      is_bug_planted(PlantedBug::kConfirmByAnyWriteOrFlush)
          ? operation.request.is_write() || needs_durability(operation.request)
          : operation.request.is_write() && needs_durability(operation.request) &&
                !operation.only_releases_blocks;
  bool is_confirmed = confirmer_ == nullptr || (result && has_written_device);
  while (!is_closed_ && !(is_confirmed && fence_store_.is_boot_current())) {
    if (!is_confirmed) {
      is_confirmed = co_await confirmer_->confirm_ownership();
    }
    if (!is_confirmed || !fence_store_.is_boot_current()) {
      co_await sleep_for(kOwnershipPollInterval);
    }
  }
  if (!is_closed_) {
    send_reply(operation.request, get_error_code(result), result ? *result : ByteSpan());
  }
  --requests_in_flight_;
  const uint32_t transfer_bytes = operation.request.get_transfer_bytes();
  bytes_in_flight_ -= transfer_bytes;
  is_keepalive_in_flight_ &= operation.request.cookie != nbd::kKeepaliveCookie;
  if (operation.request.command != nbd::kRead || transfer_bytes == 0) {
    buffer_share_.release(transfer_bytes);
  } else if (std::exchange(unsent_reply_bytes_, unsent_reply_bytes_ + transfer_bytes) == 0) {
    operations_.spawn_inline(release_sent_replies());
  }
  capacity_waiters_.notify_all();
}

Task<> ServerSession::release_sent_replies() {
  co_await stream_.wait_for_send_buffer(kMaxUncountedSendBytes);
  buffer_share_.release(std::exchange(unsent_reply_bytes_, 0));
  capacity_waiters_.notify_all();
}

Task<Result<Bytes>> ServerSession::execute(const Operation& operation) {
  const nbd::Request& request = operation.request;
  const uint16_t known_flags = nbd::kRequestFua | nbd::kRequestStreamed |
                               (request.command == nbd::kRead ? nbd::kRequestUncached : 0) |
                               (request.command == nbd::kBlockStatus ? nbd::kRequestOneExtent : 0);
  if ((request.flags & ~known_flags) != 0) {
    co_return make_error(nbd::kErrorInvalid);
  }
  switch (request.command) {
    case nbd::kPing:
      CO_TRY(check_not_fenced(operation.registration));
      co_return Bytes();
    case nbd::kRead:
      co_return co_await read(operation);
    case nbd::kBlockStatus:
      co_return co_await get_block_status(request);
    case nbd::kFence:
      co_return co_await fence(request.offset);
    case nbd::kExtend:
      co_return co_await extend(operation);
    case nbd::kAllocate:
      co_return co_await allocate_range(operation);
    case nbd::kCountConnections: {
      if (request.offset >= kNodeSlotCount) {
        co_return make_error(nbd::kErrorInvalid);
      }
      Bytes reply;
      append_struct(reply, nbd::Big64(registry_.connection_counts[request.offset].load()));
      co_return reply;
    }
    case nbd::kHoldWrites:
      co_return co_await hold_writes(request.offset);
    case nbd::kTakeChanges:
      co_return take_changes(request.offset);
    case nbd::kReleaseWrites:
      if (write_hold_ == nullptr || !write_hold_->end_hold(hold_id_)) {
        co_return make_error(nbd::kErrorMismatch);
      }
      co_return Bytes();
    case nbd::kWrite:
    case nbd::kTrim:
    case nbd::kCompareAndWrite:
    case nbd::kFlush:
      break;
    default:
      co_return make_error(nbd::kErrorInvalid);
  }
  if (request.command != nbd::kFlush) {
    if (!operation.registration) {
      co_return make_error(nbd::kErrorNotPermitted);
    }
    CO_TRY(co_await modify(operation));
  }
  if (request.command == nbd::kFlush ||
      (request.command == nbd::kTrim && needs_durability(request))) {
    CO_TRY(check_not_fenced(operation.registration));
    flush_counter.add();
    CO_TRY(report_device_error(co_await device_.flush(), request));
  }
  co_return Bytes();
}

Task<Result<Bytes>> ServerSession::read(const Operation& operation) {
  const nbd::Request& request = operation.request;
  CO_TRY(check_range(request.offset, request.length, nbd::kErrorInvalid));
  read_counter.add();
  Task<Result<Bytes>> transfer = (request.flags & nbd::kRequestUncached) != 0
                                     ? device_.read_uncached(request.offset, request.length)
                                     : device_.read(request.offset, request.length);
  Result<Bytes> data = co_await transfer;
  failed_read_counter.add(data ? 0 : 1);
  // Checked after the read, so that a fenced node never sees its successor's writes.
  CO_TRY(check_not_fenced(operation.registration));
  co_return report_device_error(std::move(data), request);
}

Task<Result<Bytes>> ServerSession::get_block_status(const nbd::Request& request) {
  if (!features_.has_allocation_context) {
    co_return make_error(nbd::kErrorInvalid);
  }
  CO_TRY(check_range(request.offset, request.length, nbd::kErrorInvalid));
  const std::vector<DiskRange> ranges = CO_TRY(report_device_error(
      co_await device_.list_data_ranges({request.offset, request.length}), request));
  const size_t max_count = (request.flags & nbd::kRequestOneExtent) != 0 ? 1 : kMaxExtentCount;
  Bytes reply;
  append_struct(reply, nbd::Big32(nbd::kAllocationContextId));
  uint64_t offset = request.offset;
  size_t count = 0;
  const auto add_extent = [&](uint64_t end, uint32_t state) {
    if (end > offset && count++ < max_count) {
      append_struct(reply, nbd::StatusDescriptor{static_cast<uint32_t>(end - offset), state});
      offset = end;
    }
  };
  for (const DiskRange& range : ranges) {
    add_extent(range.address, nbd::kStateHoleAndZero);
    add_extent(range.address + range.length, 0);
  }
  add_extent(request.offset + request.length, nbd::kStateHoleAndZero);
  co_return reply;
}

Task<Result<Bytes>> ServerSession::fence(uint64_t slot) {
  const Result<Registration> next = co_await registry_.fence(slot);
  if (!next) {
    co_return make_error(nbd::kErrorInvalid);
  }
  fence_counter.add();
  spdlog::info("{} fenced slot {}; its generation is now {}", stream_.get_peer_name(), slot,
               next->generation);
  Bytes reply;
  append_struct(reply, nbd::RegistrationPayload{next->boot_id, next->slot, next->generation});
  co_return reply;
}

Task<Result<Bytes>> ServerSession::extend(const Operation& operation) {
  const nbd::Request& request = operation.request;
  if (request.offset > device_.get_size()) {
    if (!operation.registration) {
      co_return make_error(nbd::kErrorNotPermitted);
    }
    CO_TRY(report_device_error(co_await device_.extend(request.offset), request));
    spdlog::info("{} extended the image to {} bytes", stream_.get_peer_name(), device_.get_size());
  }
  Bytes reply;
  append_struct(reply, nbd::Big64(device_.get_size()));
  co_return reply;
}

Task<Result<Bytes>> ServerSession::allocate_range(const Operation& operation) {
  const nbd::Request& request = operation.request;
  if (request.length != 0) {
    if (!operation.registration) {
      co_return make_error(nbd::kErrorNotPermitted);
    }
    CO_TRY(check_not_fenced(operation.registration));
    CO_TRY(check_range(request.offset, request.length, nbd::kErrorInvalid));
  }
  const Status status = co_await device_.allocate_range(request.offset, request.length);
  if (const int code = get_error_code(status); code == ENOSPC || code == EOPNOTSUPP) {
    co_return make_error(code == ENOSPC ? nbd::kErrorNoSpace : nbd::kErrorInvalid);
  }
  CO_TRY(report_device_error(status, request));
  co_return Bytes();
}

Task<Result<Bytes>> ServerSession::hold_writes(uint64_t timeout_ns) {
  if (write_hold_ == nullptr || std::cmp_greater(timeout_ns, Duration(kMaxWriteHold).count())) {
    co_return make_error(nbd::kErrorInvalid);
  }
  spdlog::info("{} holds all writes", stream_.get_peer_name());
  hold_id_ = co_await write_hold_->start_hold(Duration(timeout_ns));
  co_return Bytes();
}

// A file that the server does not use has no changes.
Result<Bytes> ServerSession::take_changes(uint64_t file_index) {
  if (write_hold_ == nullptr) {
    return make_error(nbd::kErrorInvalid);
  }
  std::vector<uint64_t> indexes;
  if (const std::vector<File*>& files = write_hold_->get_files(); file_index < files.size()) {
    indexes = subscriptions_.try_emplace(file_index, files[file_index]->get_change_tracker())
                  .first->second.take_regions(nbd::kChangeReplyCount);
  }
  indexes.resize(nbd::kChangeReplyCount, nbd::kNoRegion);
  Bytes reply;
  for (const uint64_t index : indexes) {
    append_bytes(reply, get_struct_bytes(nbd::Big64(index)));
  }
  return reply;
}

Task<Status> ServerSession::modify(const Operation& operation) {
  const nbd::Request& request = operation.request;
  const bool is_conditional = request.command == nbd::kCompareAndWrite;
  const uint64_t offset = request.offset;
  const uint64_t length = is_conditional ? request.length / 2 : request.length.value();
  CO_TRY(check_range(offset, length,
                     request.command == nbd::kTrim ? nbd::kErrorInvalid : nbd::kErrorNoSpace));
  if (is_conditional && (request.length % 2 != 0 || offset % kBlockBytes + length > kBlockBytes)) {
    co_return make_error(nbd::kErrorInvalid);
  }

  WriteRegistry::Write write(registry_, *operation.registration, offset, length, is_conditional);
  if (!co_await write.admit()) {
    fenced_write_counter.add();
    co_return make_error(nbd::kErrorStale);
  }
  if (request.command == nbd::kTrim) {
    for (uint64_t done = 0; done < length; done += BlockDevice::kMaxTransferBytes) {
      const uint64_t part_bytes = std::min(length - done, BlockDevice::kMaxTransferBytes);
      CO_TRY(report_device_error(co_await device_.discard(offset + done, part_bytes), request));
    }
    co_return Status();
  }
  const ByteSpan payload = operation.payload;
  if (is_conditional) {
    const Bytes current =
        CO_TRY(report_device_error(co_await device_.read(offset, length), request));
    if (!std::ranges::equal(current, payload.first(length))) {
      co_return make_error(nbd::kErrorMismatch);
    }
  }
  const bool is_durable = needs_durability(request);
  (is_durable ? durable_write_counter : volatile_write_counter).add();
  written_byte_counter.add(length);
  const ByteSpan data = payload.last(length);
  Task<Status> transfer;
  if (!is_durable || (request.flags & nbd::kRequestStreamed) != 0) {
    transfer =
        device_.write(offset, data, is_durable ? Durability::kStreamed : Durability::kVolatile);
  } else {
    // Other writes to its range wait for a conditional write, so it must not be prolonged.
    transfer = device_.write_durably_by(
        offset, data, is_conditional ? Instant::min() : operation.arrival_time + flush_latency_);
  }
  co_return report_device_error(co_await transfer, request);
}

Task<Result<Bytes>> ServerSession::write_batch(Operation& operation) {
  const nbd::Request& request = operation.request;
  if ((request.flags & ~(nbd::kRequestFua | nbd::kRequestLazyReply)) != 0) {
    co_return make_error(nbd::kErrorInvalid);
  }
  if (!operation.registration) {
    co_return make_error(nbd::kErrorNotPermitted);
  }
  const WriteBatch batch =
      CO_TRY(WriteBatch::decode(operation.payload, request.offset, device_.get_size()));
  // One entry covers all segments, because several could deadlock with a conditional write.
  uint64_t begin = UINT64_MAX;
  uint64_t end = 0;
  operation.only_releases_blocks = true;
  for (const WriteSegment& segment : batch.segments) {
    operation.only_releases_blocks &= segment.sectors == kReleasedSectors;
    begin = std::min<uint64_t>(begin, segment.offset);
    end = std::max(end, segment.offset + segment.length);
  }
  WriteRegistry::Write write(registry_, *operation.registration, begin, end - begin,
                             /*is_exclusive=*/false);
  if (!co_await write.admit()) {
    fenced_write_counter.add();
    co_return make_error(nbd::kErrorStale);
  }
  const bool is_durable = needs_durability(request);
  (is_durable ? durable_write_counter : volatile_write_counter).add();
  written_byte_counter.add(request.length);
  CO_TRY(report_device_error(
      co_await device_.write_batch(batch, is_durable ? BatchMode::kDurable : BatchMode::kVolatile,
                                   operation.arrival_time + flush_latency_),
      request));
  co_return Bytes();
}

Status ServerSession::register_writer(ByteSpan payload) {
  const auto decoded = nbd::decode_struct<nbd::RegistrationPayload>(payload);
  if (!decoded) {
    return make_error(nbd::kErrorInvalid);
  }
  const Registration registration{decoded->boot_id, decoded->slot, decoded->generation};
  TRY(check_not_fenced(registration));
  registration_ = registration;
  if (registration.slot < kNodeSlotCount && features_.accepts_keepalives) {
    monitor_scope_.emplace().spawn_inline(monitor_node(registration.slot));
  }
  return {};
}

// The kernel of a paused node acknowledges the keepalives. A node that runs closes the connection.
Task<> ServerSession::monitor_node(uint32_t slot) {
  std::atomic<uint32_t>& connection_count = registry_.connection_counts[slot];
  ++connection_count;
  BOOST_SCOPE_EXIT_ALL(&) { --connection_count; };
  while (check_not_fenced(registration_)) {
    co_await sleep_for(kHostProbeInterval);
  }
  while (stream_.is_peer_host_responsive()) {
    co_await stream_.wait_for_send_buffer(nbd::kMaxBytesInFlight);
    send_reply({.command = nbd::kPing, .cookie = nbd::kKeepaliveCookie}, nbd::kErrorStale);
    co_await sleep_for(kHostProbeInterval);
  }
  stream_.close();
}

Status ServerSession::check_not_fenced(const std::optional<Registration>& registration) const {
  if (registration && !registry_.is_current(*registration)) {
    return make_error(nbd::kErrorStale);
  }
  return {};
}

Status ServerSession::check_range(uint64_t offset, uint64_t length, int beyond_end_error) const {
  if (length == 0 || offset % kSectorBytes != 0 || length % kSectorBytes != 0) {
    return make_error(nbd::kErrorInvalid);
  }
  if (offset > device_.get_size() || length > device_.get_size() - offset) {
    return make_error(beyond_end_error);
  }
  return {};
}

void ServerSession::send_reply(const nbd::Request& request, int error_code, ByteSpan payload) {
  if (features_.has_structured_replies &&
      (request.command == nbd::kRead || request.command == nbd::kBlockStatus)) {
    send_structured_reply(request, error_code, payload);
    return;
  }
  stream_.send(get_struct_bytes(
      nbd::Reply{.error = static_cast<uint32_t>(error_code), .cookie = request.cookie}));
  stream_.send(payload);
}

void ServerSession::send_structured_reply(const nbd::Request& request, int error_code,
                                          ByteSpan payload) {
  nbd::ChunkType type = nbd::kChunkBlockStatus;
  Bytes prefix;
  if (error_code != 0) {
    type = nbd::kChunkError;
    append_struct(prefix, nbd::ErrorChunk{static_cast<uint32_t>(error_code)});
  } else if (request.command == nbd::kRead) {
    type = nbd::kChunkOffsetData;
    append_struct(prefix, request.offset);
  }
  stream_.send(get_struct_bytes(
      nbd::StructuredReply{.type = type,
                           .cookie = request.cookie,
                           .length = static_cast<uint32_t>(prefix.size() + payload.size())}));
  stream_.send(prefix);
  stream_.send(payload);
}

}  // namespace tandemfs
