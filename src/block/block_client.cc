#include "block/block_client.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <map>
#include <numeric>
#include <optional>

#include "base/counter.h"
#include "block/nbd_handshake.h"
#include "block/nbd_protocol.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

Counter request_counter("block.client.requests");
Counter ping_counter("block.client.pings");
Counter timeout_counter("block.client.timeouts");

// The timeout is counted in ticks, each a separate sleep. However long this process is paused,
// the pause is one tick, and the event loop reads the socket before the next.
constexpr int kTicksPerTimeout = 4;
// Between connection attempts to an address at which a successor may start.
constexpr std::chrono::milliseconds kSearchInterval(40);
constexpr uint64_t kPingCookie = nbd::kMaxRequestsInFlight;

uint16_t get_request_flags(Durability durability) {
  return (durability != Durability::kVolatile ? nbd::kRequestFua : 0) |
         (durability == Durability::kStreamed ? nbd::kRequestStreamed : 0);
}

nbd::Request make_batch_request(const WriteBatch& batch, BatchMode mode) {
  return {.flags = (mode == BatchMode::kDurable ? nbd::kRequestFua : 0) |
                   (mode == BatchMode::kLazy ? nbd::kRequestLazyReply : 0),
          .command = nbd::kWriteBatch,
          .offset = batch.segments.size(),
          .length = batch.get_encoded_bytes()};
}

using ConnectResult = Result<std::unique_ptr<BlockClient>>;

class NbdClient final : public BlockClient {
 public:
  NbdClient(Network& network, Endpoint endpoint, std::vector<Endpoint> other_endpoints,
            std::unique_ptr<Stream> stream, nbd::Export served_export, Duration timeout)
      : network_(network),
        endpoint_(std::move(endpoint)),
        other_endpoints_(std::move(other_endpoints)),
        stream_(std::move(stream)),
        peer_name_(stream_->get_peer_name()),
        export_(served_export) {
    std::iota(free_cookies_.rbegin(), free_cookies_.rend(), 0);
    tasks_.spawn(run_receiver());
    tasks_.spawn(enforce_timeout(timeout));
  }
  ~NbdClient() override { close(); }

  const Endpoint& get_endpoint() const override { return endpoint_; }
  uint64_t get_size() const override { return export_.size; }
  uint64_t get_boot_id() const override { return export_.boot_id; }
  std::string get_server_version() const override { return export_.program_version.to_string(); }

  Duration get_round_trip() const override {
    return sampled_cookie_ ? std::max(round_trip_, get_time() - sample_start_time_) : round_trip_;
  }

  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    return execute(nbd::kRead, 0, offset, length);
  }

  Task<Result<Bytes>> read_uncached(uint64_t offset, uint64_t length) override {
    return execute(nbd::kRead, nbd::kRequestUncached, offset, length);
  }

  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override {
    CO_TRY(co_await execute(nbd::kWrite, get_request_flags(durability), offset, data.size(), data));
    co_return Status();
  }

  Task<Status> write_batch(WriteBatch batch, BatchMode mode, Instant /*due_time*/) override {
    const nbd::Request request = make_batch_request(batch, mode);
    CO_TRY(co_await execute(nbd::kWriteBatch, request.flags, request.offset, request.length,
                            batch.get_segment_bytes(), batch.data));
    co_return Status();
  }

  void post_write(PostedWrite& write) override {
    const nbd::Request request = make_batch_request(write.batch, write.mode);
    if (has_failed() || !unsent_calls_.empty() || !can_send(request)) {
      BlockDevice::post_write(write);
      return;
    }
    write.attach(
        send_request(request, write.batch.get_segment_bytes(), write.batch.data).posted_write);
  }

  Task<Status> flush() override {
    CO_TRY(co_await execute(nbd::kFlush, 0, 0, 0));
    co_return Status();
  }

  Task<Status> discard(uint64_t offset, uint64_t length) override {
    CO_TRY(co_await execute(nbd::kTrim, 0, offset, length));
    co_return Status();
  }

  Task<Status> allocate_range(uint64_t offset, uint64_t length) override {
    if (!can_allocate_) {
      co_return make_error(EOPNOTSUPP);
    }
    const Result<Bytes> reply = co_await execute(nbd::kAllocate, 0, offset, length);
    if (!reply && reply.error().code == EINVAL) {
      can_allocate_ = false;
      co_return make_error(EOPNOTSUPP);
    }
    co_return reply ? Status() : tl::unexpected(reply.error());
  }

  Task<Status> extend(uint64_t size) override {
    const Bytes reply = CO_TRY(co_await execute(nbd::kExtend, 0, size, 0));
    export_.size = std::max(export_.size, nbd::decode_struct<nbd::Big64>(reply)->value());
    co_return Status();
  }

  Task<Status> hold_writes(Duration timeout) override {
    CO_TRY(co_await execute(nbd::kHoldWrites, 0, timeout.count(), 0));
    co_return Status();
  }

  Task<Result<bool>> release_writes() override {
    const Result<Bytes> reply = co_await execute(nbd::kReleaseWrites, 0, 0, 0);
    if (!reply && reply.error().code != nbd::kErrorMismatch) {
      co_return tl::unexpected(reply.error());
    }
    co_return reply.has_value();
  }

  Task<Result<std::vector<uint64_t>>> take_changed_regions(ServedFile file) override {
    std::vector<uint64_t> indexes;
    while (true) {
      const Bytes reply =
          CO_TRY(co_await execute(nbd::kTakeChanges, 0, static_cast<uint64_t>(file), 0));
      for (size_t offset = 0; offset < reply.size(); offset += sizeof(nbd::Big64)) {
        const uint64_t index =
            *nbd::decode_struct<nbd::Big64>(ByteSpan(reply).subspan(offset, sizeof(nbd::Big64)));
        if (index == nbd::kNoRegion) {
          co_return indexes;
        }
        indexes.push_back(index);
      }
    }
  }

  Task<Status> register_writer(Registration registration) override {
    const nbd::RegistrationPayload payload{registration.boot_id, registration.slot,
                                           registration.generation};
    CO_TRY(co_await execute(nbd::kRegister, 0, 0, sizeof(payload), get_struct_bytes(payload)));
    co_return Status();
  }

  Task<Status> confirm_registration() override {
    CO_TRY(co_await execute(nbd::kPing, 0, 0, 0));
    co_return Status();
  }

  Task<Result<Registration>> fence(uint32_t slot) override {
    const Bytes reply = CO_TRY(co_await execute(nbd::kFence, 0, slot, 0));
    const auto next = *nbd::decode_struct<nbd::RegistrationPayload>(reply);
    co_return Registration{next.boot_id, next.slot, next.generation};
  }

  Task<Result<uint64_t>> count_connections(uint32_t slot) override {
    const Bytes reply = CO_TRY(co_await execute(nbd::kCountConnections, 0, slot, 0));
    co_return nbd::decode_struct<nbd::Big64>(reply)->value();
  }

  Task<Result<bool>> compare_and_write(uint64_t offset, ByteSpan expected, ByteSpan replacement,
                                       Durability durability) override {
    if (expected.size() != replacement.size()) {
      co_return make_error(EINVAL, fmt::format("expected has {} bytes but replacement has {}",
                                               expected.size(), replacement.size()));
    }
    Bytes payload(expected.begin(), expected.end());
    append_bytes(payload, replacement);
    auto result = co_await execute(nbd::kCompareAndWrite, get_request_flags(durability), offset,
                                   payload.size(), payload);
    if (!result && result.error().code != nbd::kErrorMismatch) {
      co_return tl::unexpected(std::move(result.error()));
    }
    co_return result.has_value();
  }

  Task<Error> wait_for_failure() override {
    const auto failure = failure_;
    co_await failure->event.wait();
    co_return failure->cause;
  }

  void close() override {
    // With a request in flight, the send buffer may hold a write, which must not be sent.
    if (!has_failed() && free_cookies_.size() == nbd::kMaxRequestsInFlight) {
      stream_->send(get_struct_bytes(nbd::Request{.command = nbd::kDisconnect}));
      stream_->shut_down();
    }
    fail({ENOTCONN, "the connection was closed locally"});
  }

 private:
  // Lives in the caller's frame. After it completes, the caller does not touch the client.
  struct Call : ListHook {
    nbd::Request request;
    ByteSpan payload;
    ByteSpan payload_suffix;
    Call** owner_pointer = nullptr;  // SentRequest::call, while that refers to this object.
    Result<Bytes> result;
    WaitQueue completion;

    ~Call() { detach(); }
    void detach() {
      unlink();
      if (owner_pointer != nullptr) {
        *std::exchange(owner_pointer, nullptr) = nullptr;
      }
    }
    void complete(Result<Bytes> outcome) {
      detach();
      result = std::move(outcome);
      completion.notify_all();
    }
  };

  // Outlives a cancelled Call, because the reply must still be consumed.
  struct SentRequest {
    std::optional<nbd::Request> request;
    Call* call = nullptr;
    PostedWrite* posted_write = nullptr;

    void complete(Result<Bytes> result) const {
      if (call != nullptr) {
        call->complete(std::move(result));
      } else if (PostedWrite* const write = posted_write) {
        write->detach();
        write->handle_completion(result ? Status() : tl::unexpected(result.error()));
      }
    }
  };

  struct Failure {
    Event event;
    Error cause;
  };

  Task<Result<Bytes>> execute(nbd::Command command, uint16_t flags, uint64_t offset,
                              uint64_t length, ByteSpan payload = {},
                              ByteSpan payload_suffix = {}) {
    if (has_failed()) {
      co_return make_disconnected_error();
    }
    const uint64_t max_length = command == nbd::kAllocate ? UINT32_MAX : kMaxTransferBytes;
    if (length > max_length) {
      co_return make_error(EINVAL, fmt::format("length {} exceeds {}", length, max_length));
    }
    Call call;
    call.request = {.flags = flags,
                    .command = command,
                    .offset = offset,
                    .length = static_cast<uint32_t>(length)};
    call.payload_suffix = payload_suffix;
    call.payload = payload;
    if (command == nbd::kPing) {
      unsent_pings_.push_back(call);
      send_ping();
    } else {
      unsent_calls_.push_back(call);
      send_calls();
    }
    co_await call.completion.wait();
    co_return std::move(call.result);
  }

  // A ping that is still in the send buffer serves the new calls too. Otherwise they wait for the
  // reply to the one in flight, and then for the next.
  void send_ping() {
    if (auto& ping = sent_requests_[kPingCookie].request; !ping) {
      ping = nbd::Request{.command = nbd::kPing, .cookie = kPingCookie};
      stream_->send(get_struct_bytes(*ping));
      ping_flush_count_ = stream_->get_flush_count();
      ping_counter.add();
      start_sample(kPingCookie);
    }
    if (stream_->get_flush_count() == ping_flush_count_) {
      sent_pings_.splice(sent_pings_.end(), unsent_pings_);
    }
  }

  static void complete_calls(IntrusiveList<Call>& calls, const Result<Bytes>& result) {
    while (!calls.empty()) {
      calls.front().complete(result);
    }
  }

  bool can_send(const nbd::Request& request) const {
    return !free_cookies_.empty() &&
           bytes_in_flight_ + request.get_transfer_bytes() <= nbd::kMaxBytesInFlight;
  }

  void send_calls() {
    while (!unsent_calls_.empty() && can_send(unsent_calls_.front().request)) {
      Call& call = unsent_calls_.front();
      call.unlink();
      SentRequest& sent = send_request(call.request, call.payload, call.payload_suffix);
      sent.call = &call;
      call.owner_pointer = &sent.call;
    }
  }

  SentRequest& send_request(nbd::Request request, ByteSpan payload, ByteSpan payload_suffix) {
    request_counter.add();
    bytes_in_flight_ += request.get_transfer_bytes();
    request.cookie = free_cookies_.back();
    free_cookies_.pop_back();
    start_sample(request.cookie);
    for (const ByteSpan part : {get_struct_bytes(request), payload, payload_suffix}) {
      if (!part.empty()) {
        stream_->send(part);
      }
    }
    return sent_requests_[request.cookie] = {request};
  }

  // One request at a time is timed.
  void start_sample(uint64_t cookie) {
    if (!sampled_cookie_) {
      sampled_cookie_ = cookie;
      sample_start_time_ = get_time();
    }
  }

  Task<> run_receiver() { fail((co_await receive_replies()).error()); }

  // Returns only with an error.
  Task<Status> receive_replies() {
    while (true) {
      co_await stream_->wait_for_input(sizeof(nbd::Reply));
      const ByteSpan reply_bytes = CO_TRY(stream_->take_input(sizeof(nbd::Reply)));
      const nbd::Reply reply = *nbd::decode_struct<nbd::Reply>(reply_bytes);
      has_received_ = true;
      if (reply.magic == nbd::kReplyMagic && reply.cookie == nbd::kKeepaliveCookie) {
        if (reply.error != nbd::kSuccess) {
          CO_TRY(classify_error({.command = nbd::kPing}, reply.error));
        }
        continue;
      }
      if (has_failed() || reply.magic != nbd::kReplyMagic || reply.cookie > kPingCookie ||
          !sent_requests_[reply.cookie].request) {
        co_return make_error(EPROTO, fmt::format("malformed reply: magic {:#x}, cookie {}",
                                                 reply.magic.value(), reply.cookie.value()));
      }
      const nbd::Request request = *sent_requests_[reply.cookie].request;
      Result<Bytes> result;
      if (reply.error != nbd::kSuccess) {
        Error error = CO_TRY(classify_error(request, reply.error));
        result = tl::unexpected(std::move(error));
      } else if (request.get_reply_bytes() > 0) {
        result = co_await nbd::receive_payload(*stream_, request.get_reply_bytes(), &has_received_);
        if (!result) {
          co_return tl::unexpected(result.error());
        }
      }
      complete_request(request, std::move(result));
    }
  }

  void complete_request(const nbd::Request& request, Result<Bytes> result) {
    if (sampled_cookie_ == request.cookie.value()) {
      sampled_cookie_.reset();
      round_trip_ = get_time() - sample_start_time_;
    }
    SentRequest& sent = sent_requests_[request.cookie];
    sent.request.reset();
    sent.complete(std::move(result));
    if (request.cookie != kPingCookie) {
      bytes_in_flight_ -= request.get_transfer_bytes();
      free_cookies_.push_back(request.cookie);
      send_calls();
    } else {
      complete_calls(sent_pings_, Bytes());
      if (!unsent_pings_.empty()) {
        send_ping();
      }
    }
  }

  // Returns the error for the caller as a value, and one that fails the client as an error.
  static Result<Error> classify_error(const nbd::Request& request, uint32_t wire_error) {
    const int code = static_cast<int>(wire_error);
    if ((request.command == nbd::kCompareAndWrite || request.command == nbd::kReleaseWrites) &&
        wire_error == nbd::kErrorMismatch) {
      return Error{code};
    }
    if (request.command == nbd::kRegister) {
      return Error{code, "the block server refused the registration as not current"};
    }
    if (wire_error == nbd::kErrorStale) {
      return make_error(ESTALE, "the registration was fenced");
    }
    std::string message =
        fmt::format("command {} at offset {} with length {} failed: {}", request.command.value(),
                    request.offset.value(), request.length.value(), Error{code}.to_string());
    if (request.command == nbd::kRead || request.command == nbd::kFence ||
        request.command == nbd::kExtend || request.command == nbd::kTrim ||
        request.command == nbd::kAllocate || request.command == nbd::kCountConnections) {
      return Error{request.command == nbd::kRead ? EIO : code, std::move(message)};
    }
    if (code == EINVAL) {
      spdlog::error("the block server has rejected a malformed request, which is a bug: {}",
                    message);
    }
    return make_error(code, std::move(message));
  }

  Task<> enforce_timeout(Duration timeout) {
    int silent_tick_count = 0;
    std::optional<TaskScope> search_scope;
    while (!co_await failure_->event.wait(get_time() + timeout / kTicksPerTimeout)) {
      if (std::exchange(has_received_, false)) {
        silent_tick_count = 0;
        search_scope.reset();
      } else if (++silent_tick_count == kTicksPerTimeout) {
        timeout_counter.add();
        fail({ETIMEDOUT,
              fmt::format("no reply for {}", duration_cast<std::chrono::milliseconds>(timeout))});
      } else {
        send_ping();
        if (!search_scope) {
          search_scope.emplace();
          for (const Endpoint& endpoint : other_endpoints_) {
            search_scope->spawn(search_successor(endpoint, timeout));
          }
        }
      }
    }
  }

  Task<> search_successor(Endpoint endpoint, Duration timeout) {
    while (true) {
      co_await sleep_for(kSearchInterval);
      if (has_received_) {
        co_return;  // The next tick resets the scope.
      }
      const ConnectResult other = co_await connect(network_, endpoint, timeout);
      if (other && (*other)->get_boot_id() > get_boot_id()) {
        fail({ESTALE, "it has been replaced by " + endpoint.to_string()});
        co_return;
      }
    }
  }

  bool has_failed() const { return failure_->event.is_set(); }

  tl::unexpected<Error> make_disconnected_error() const {
    return make_error(ENOTCONN, failure_->cause.message);
  }

  void fail(const Error& cause) {
    if (has_failed()) {
      return;
    }
    failure_->cause = {cause.code,
                       fmt::format("block server {}: {}", peer_name_, cause.to_string())};
    failure_->event.set();
    stream_->close();
    for (const SentRequest& sent : sent_requests_) {
      if (sent.request) {
        sent.complete(make_disconnected_error());
      }
    }
    for (IntrusiveList<Call>* calls : {&unsent_calls_, &sent_pings_, &unsent_pings_}) {
      complete_calls(*calls, make_disconnected_error());
    }
  }

  Network& network_;
  const Endpoint endpoint_;
  const std::vector<Endpoint> other_endpoints_;
  std::unique_ptr<Stream> stream_;
  std::string peer_name_;
  nbd::Export export_;
  std::shared_ptr<Failure> failure_ = std::make_shared<Failure>();
  IntrusiveList<Call> unsent_calls_;
  IntrusiveList<Call> sent_pings_;    // The calls that started before the ping in flight left.
  IntrusiveList<Call> unsent_pings_;  // Those that started after it.
  uint64_t ping_flush_count_ = 0;     // Of the stream, when that ping entered its send buffer.
  std::array<SentRequest, kPingCookie + 1> sent_requests_;  // Indexed by cookie.
  std::vector<uint32_t> free_cookies_ = std::vector<uint32_t>(nbd::kMaxRequestsInFlight);
  uint64_t bytes_in_flight_ = 0;
  std::optional<uint64_t> sampled_cookie_;
  Instant sample_start_time_;
  Duration round_trip_{};
  bool can_allocate_ = true;
  bool has_received_ = false;  // Since the last tick.
  TaskScope tasks_;
};

Task<ConnectResult> connect_and_negotiate(Network& network, Endpoint endpoint,
                                          std::vector<Endpoint> other_endpoints, Duration timeout) {
  auto stream = CO_TRY(co_await network.connect(endpoint));
  const nbd::Export served_export = CO_TRY(co_await nbd::negotiate_as_client(*stream));
  auto client = std::make_unique<NbdClient>(network, std::move(endpoint), other_endpoints,
                                            std::move(stream), served_export, timeout);
  // A server that has lost the volume may complete a handshake, but answers no ping.
  if (!other_endpoints.empty()) {
    CO_TRY(co_await client->confirm_registration());
  }
  co_return std::move(client);
}

Task<ConnectResult> connect_within_timeout(Network& network, Endpoint endpoint,
                                           std::vector<Endpoint> other_endpoints,
                                           Duration timeout) {
  auto client = co_await run_with_timeout(
      connect_and_negotiate(network, endpoint, std::move(other_endpoints), timeout), timeout);
  if (!client) {
    co_return make_error(
        ETIMEDOUT, fmt::format("block server {}: no handshake within {}", endpoint.to_string(),
                               duration_cast<std::chrono::milliseconds>(timeout)));
  }
  co_return std::move(*client);
}

// Tries all endpoints at once. While one attempt hangs, those that have failed are repeated.
class OwnerSearch {
 public:
  OwnerSearch(Network& network, std::vector<Endpoint> endpoints, Duration timeout)
      : network_(network), endpoints_(std::move(endpoints)), timeout_(timeout) {
    for (size_t index = 0; index < endpoints_.size(); ++index) {
      scope_.spawn(try_endpoint(index));
    }
  }

  Task<ConnectResult> wait_for_result() {
    co_await is_finished_.wait();
    if (client_) {
      co_return std::move(client_);
    }
    Error combined{errors_.begin()->second.code, {}};
    if (has_error_code(ECONNREFUSED) &&
        (has_error_code(ETIMEDOUT) || has_error_code(EHOSTUNREACH) ||
         has_error_code(ENETUNREACH))) {
      combined.code = ENOLINK;
    }
    for (const auto& [index, error] : errors_) {
      if (error.code == EACCES || error.code == EPROTO || error.code == EPROTONOSUPPORT) {
        combined.code = error.code;  // A server has answered.
      }
      combined.message += (index == 0 ? "" : "; ") + error.to_string();
    }
    co_return tl::unexpected(std::move(combined));
  }

 private:
  bool has_error_code(int code) const {
    return std::ranges::any_of(errors_,
                               [=](const auto& entry) { return entry.second.code == code; });
  }

  Task<> try_endpoint(size_t index) {
    std::vector<Endpoint> other_endpoints = endpoints_;
    std::erase(other_endpoints, endpoints_[index]);
    while (!is_finished_.is_set()) {
      ConnectResult client =
          co_await connect_within_timeout(network_, endpoints_[index], other_endpoints, timeout_);
      if (client) {
        client_ = std::move(*client);
      } else {
        errors_[index] = client.error();
      }
      if (client_ || errors_.size() == endpoints_.size()) {
        is_finished_.set();
      }
      co_await sleep_for(kSearchInterval);
    }
  }

  Network& network_;
  const std::vector<Endpoint> endpoints_;
  const Duration timeout_;
  std::unique_ptr<BlockClient> client_;
  std::map<size_t, Error> errors_;  // By index into endpoints_.
  Event is_finished_;
  TaskScope scope_;
};

}  // namespace

Task<ConnectResult> BlockClient::connect(Network& network, Endpoint endpoint, Duration timeout) {
  return connect_within_timeout(network, std::move(endpoint), {}, timeout);
}

Task<ConnectResult> BlockClient::connect_to_owner(Network& network, std::vector<Endpoint> endpoints,
                                                  Duration timeout) {
  if (endpoints.size() == 1) {
    co_return co_await connect(network, endpoints[0], timeout);
  }
  OwnerSearch search(network, std::move(endpoints), timeout);
  co_return co_await search.wait_for_result();
}

}  // namespace tandemfs
