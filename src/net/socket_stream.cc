// A Stream over TCP, in plain text until start_tls. Input is read only inside poll_input, so the
// span that take_input returned cannot move, and a consumer that stops reading applies
// backpressure.

#include "net/socket_stream.h"

#include "base/check.h"

namespace tandemfs {
namespace {

// Encrypting this much for each send keeps the ciphertext in the CPU cache.
constexpr size_t kEncryptionBatchBytes = 256 * kKibibyte;
// A receiver whose socket is never empty lets the loop poll after this many bytes.
constexpr size_t kMaxBytesWithoutSuspension = 128 * kKibibyte;
// More fills its packets anyway.
constexpr size_t kMaxHeldBytes = 128 * kKibibyte;

class SocketStream final : public Stream {
 public:
  SocketStream(Poller& poller, const TlsContext& tls_context, TlsRole role,
               FileDescriptor descriptor, std::string peer_name)
      : tls_context_(tls_context),
        role_(role),
        peer_name_(std::move(peer_name)),
        socket_(poller, std::move(descriptor), [this] { flush(); }) {}

  void send(ByteSpan bytes) override {
    // Such a message needs several system calls anyway, so it is spared the copy.
    if (bytes.size() >= kEncryptionBatchBytes) {
      flush();
      bytes = output_.empty() ? encrypt_and_send(bytes) : bytes;
    }
    if (socket_.is_open()) {
      output_.append(bytes);
      socket_.schedule_flush(/*may_be_held=*/output_.size() <= kMaxHeldBytes);
    }
  }

  uint64_t get_flush_count() const override { return flush_count_; }

  Task<> wait_for_send_buffer(size_t byte_count) override {
    while (output_.size() + socket_.get_queued_bytes() > byte_count) {
      co_await senders_.wait();
    }
  }

  bool poll_input(size_t byte_count) override {
    while (input_.size() < byte_count && !failure_) {
      if (bytes_since_suspension_ >= kMaxBytesWithoutSuspension) {
        socket_.schedule_flush();
        return false;
      }
      input_.trim_capacity(byte_count);
      if (!read_input(byte_count - input_.size()) && !failure_) {
        bytes_since_suspension_ = 0;
        return false;
      }
    }
    return true;
  }

  WaitQueue& get_input_queue() override { return socket_.get_input_queue(); }

  Result<ByteSpan> take_input(size_t byte_count) override {
    if (input_.size() < byte_count || !socket_.is_open()) {
      CHECK(failure_);
      return tl::unexpected(*failure_);
    }
    const ByteSpan bytes = input_.get_bytes().first(byte_count);
    input_.consume(byte_count);
    return bytes;
  }

  Task<Status> start_tls() override {
    CHECK(!tls_);
    ++flush_count_;
    socket_.queue_output(output_.get_bytes());
    output_.consume(output_.size());
    // Bytes that were read ahead are handshake input, never authenticated data.
    socket_.unread(input_.get_bytes());
    input_.consume(input_.size());
    tls_.emplace(tls_context_, role_, socket_);
    while (!failure_) {
      const Result<bool> is_complete = tls_->advance_handshake();
      socket_.write();  // Also sends the alert that tells the peer why the handshake failed.
      if (!is_complete) {
        fail(is_complete.error());
      } else if (*is_complete) {
        is_authenticated_ = true;
        socket_.schedule_flush();
        co_return Status();
      } else {
        co_await socket_.get_input_queue().wait();
      }
    }
    close();
    co_return tl::unexpected(*failure_);
  }

  void close() override {
    fail(Error{ENOTCONN});
    socket_.close();
    output_ = {};
    senders_.notify_all();
  }

  void shut_down() override {
    flush();
    if (is_authenticated_ && socket_.is_open() && output_.empty()) {
      tls_->write_closure_alert();
      socket_.write();
    }
    close();
  }

  std::string get_peer_name() const override { return peer_name_; }
  bool is_peer_host_responsive() const override { return socket_.is_peer_host_responsive(); }
  bool has_received_fin() const override { return socket_.has_received_fin(); }
  Instant get_arrival_time() const override { return socket_.get_arrival_time(); }

 private:
  void fail(const Error& error) {
    if (!failure_) {
      failure_ = Error{error.code, "connection with " + peer_name_ + ": " + error.to_string()};
    }
  }

  // Returns whether it added to input_.
  bool read_input(size_t missing_bytes) {
    if (!socket_.is_readable() && socket_.get_error() == 0) {
      return false;
    }
    const std::span<uint8_t> buffer =
        input_.reserve(std::max(missing_bytes, TlsSession::kMaxRecordBytes));
    Result<size_t> byte_count = tls_ ? tls_->read(buffer) : socket_.read(buffer);
    if (byte_count == 0 && socket_.get_error() != 0) {
      byte_count = make_error(socket_.get_error());
    }
    if (!byte_count) {
      fail(byte_count.error());
      return false;
    }
    input_.commit(*byte_count);
    bytes_since_suspension_ += *byte_count;
    return *byte_count > 0;
  }

  // Encrypts and sends until the socket would block, and returns the rest of `bytes`.
  ByteSpan encrypt_and_send(ByteSpan bytes) {
    while (is_authenticated_ && socket_.is_writable() && !bytes.empty()) {
      const size_t byte_count = std::min(bytes.size(), kEncryptionBatchBytes);
      if (const Status status = tls_->write(bytes.first(byte_count)); !status) {
        fail(status.error());
        close();
        return {};
      }
      bytes = bytes.subspan(byte_count);
      socket_.write();
    }
    return bytes;
  }

  void flush() {
    ++flush_count_;
    if (!tls_) {
      output_.consume(socket_.write(output_.get_bytes()));
    } else {
      socket_.write();
      const size_t unsent_bytes = encrypt_and_send(output_.get_bytes()).size();
      output_.consume(output_.size() - unsent_bytes);
    }
    output_.trim_capacity();
    senders_.notify_all();
    if (bytes_since_suspension_ >= kMaxBytesWithoutSuspension) {
      bytes_since_suspension_ = 0;
      socket_.get_input_queue().notify_all();
    }
  }

  const TlsContext& tls_context_;
  TlsRole role_;
  std::string peer_name_;
  Socket socket_;
  std::optional<TlsSession> tls_;
  ByteQueue input_;
  ByteQueue output_;
  WaitQueue senders_;
  std::optional<Error> failure_;
  uint64_t flush_count_ = 0;
  size_t bytes_since_suspension_ = 0;
  bool is_authenticated_ = false;
};

}  // namespace

std::unique_ptr<Stream> create_socket_stream(Poller& poller, const TlsContext& tls_context,
                                             TlsRole role, FileDescriptor descriptor,
                                             std::string peer_name) {
  return std::make_unique<SocketStream>(poller, tls_context, role, std::move(descriptor),
                                        std::move(peer_name));
}

}  // namespace tandemfs
