#include "fuse/handlers/request.h"

namespace tandemfs {
namespace {

// The kernel refuses a reply with a larger error, and its caller then goes on waiting.
constexpr int kMaxErrorCode = 511;

}  // namespace

Request::Request(RequestTable& table, const ReceivedRequest& received)
    : table_(table),
      record_(received.record),
      header_(*ByteReader(received.message).read_struct<fuse_in_header>()),
      stored_message_(received.stored_message) {
  if (stored_message_.empty()) {
    private_copy_.assign(received.message.begin(), received.message.end());
  }
  if (header_.opcode == FUSE_WRITE && record_ != nullptr) {
    inherited_byte_count_ = static_cast<uint32_t>(record_->written_byte_count);
  }
  table.unindexed_requests_.push_back(*this);
}

Request::~Request() {
  if (!has_replied_) {
    reply_with_error(ENOTCONN);
  }
  if (record_ != nullptr) {
    table_.connection_.erase_request(*record_);
  }
}

void Request::reply_with_error(int error) {
  if (inherited_byte_count_ != 0) {
    try_reply(get_struct_bytes(fuse_write_out{.size = inherited_byte_count_}));
    return;
  }
  // After ENOSYS the connection would never send these again, and buffered writes rely on them.
  const bool disables_request =
      error == ENOSYS && (header_.opcode == FUSE_FSYNC || header_.opcode == FUSE_FLUSH);
  send_reply(error > 0 && error <= kMaxErrorCode && !disables_request ? error : EIO, {});
}

bool Request::send_reply(int error, ByteSpan body) {
  has_replied_ = true;
  return table_.connection_.write_reply(table_.device_, header_.unique, record_, error, body);
}

void Request::unload_message() {
  if (record_ != nullptr && record_->message_copy.exists()) {
    private_copy_ = Bytes();
  }
}

Status Request::reload_message() {
  if (get_message().empty()) {
    private_copy_ = TRY(table_.connection_.read_message(*record_));
  }
  return {};
}

int Request::get_device() const { return table_.device_; }

void Request::record_change(const JournaledChange& change) const {
  if (record_ != nullptr) {
    record_->record_change(change);
  }
}

Duration RequestTable::measure_oldest_request_age() {
  const Instant now = get_time();
  Instant oldest_time = now;
  const auto sample_request = [&](Request& request) {
    request.first_sample_time =
        request.interruption != nullptr ? Instant::max() : std::min(request.first_sample_time, now);
    oldest_time = std::min(oldest_time, request.first_sample_time);
  };
  std::ranges::for_each(unindexed_requests_, sample_request);
  std::ranges::for_each(indexed_requests_, sample_request);
  return now - oldest_time;
}

void RequestTable::interrupt_request(uint64_t request_id) {
  unindexed_requests_.clear_and_dispose(
      [this](Request* request) { indexed_requests_.insert(*request); });
  if (const auto found = indexed_requests_.find(request_id); found != indexed_requests_.end()) {
    found->is_interrupted = true;
    if (found->interruption != nullptr) {
      found->interruption->close();
    }
  }
}

}  // namespace tandemfs
