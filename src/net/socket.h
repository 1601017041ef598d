#pragma once

#include <functional>

#include "net/byte_queue.h"
#include "net/poller.h"

namespace tandemfs {

// A connected, non-blocking TCP socket with a send queue. It tracks readiness from epoll's
// edges, so that it makes no system call that is known to fail with EAGAIN.
class Socket final : Poller::DeferredOutput {
 public:
  // `flush_owner` runs when a scheduled flush is due, and when the socket becomes writable again.
  Socket(Poller& poller, FileDescriptor descriptor, std::function<void()> flush_owner);

  // Returns the number of bytes read, or 0 if none is available or get_error() is set.
  size_t read(std::span<uint8_t> buffer);
  // As read, through a buffer, so that many short reads share one system call.
  size_t read_buffered(std::span<uint8_t> buffer);
  bool is_readable() const { return is_readable_ || !input_.empty(); }
  // When the kernel received the last bytes that were read, if SO_TIMESTAMPNS is set. Otherwise
  // now.
  Instant get_arrival_time() const { return arrival_time_ ? *arrival_time_ : get_time(); }
  // Puts `bytes`, which read returned, back in front of the input.
  void unread(ByteSpan bytes) { input_.append(bytes); }

  void queue_output(ByteSpan bytes) { output_.append(bytes); }
  size_t get_queued_bytes() const { return output_.size(); }
  // Sends queued bytes, then `bytes`, until the socket would block, and returns the number of
  // `bytes` sent. After a send error it discards everything; read then reports the cause.
  size_t write(ByteSpan bytes = {});
  bool is_writable() const { return is_writable_; }
  void schedule_flush(bool may_be_held = false) { poller_.schedule_flush(*this, may_be_held); }

  // Notified when the socket may have become readable, or is closed.
  WaitQueue& get_input_queue() { return readers_; }

  // The errno value that ended the input, or 0. The end of the stream is ECONNRESET.
  int get_error() const { return error_; }
  bool has_received_fin() const { return has_received_fin_; }
  // False after several retransmissions of a segment that is still unacknowledged.
  bool is_peer_host_responsive() const;
  bool is_open() const { return static_cast<bool>(descriptor_); }
  void close();

 private:
  class Watcher final : public Poller::Watcher {
   public:
    explicit Watcher(Socket& socket);
    void handle_events(uint32_t events) override;

   private:
    Socket& socket_;
  };

  void flush() override { flush_owner_(); }
  size_t receive_bytes(std::span<uint8_t> buffer);
  size_t send_bytes(ByteSpan bytes);

  Poller& poller_;
  FileDescriptor descriptor_;
  std::function<void()> flush_owner_;
  std::optional<Watcher> watcher_;
  ByteQueue input_;
  ByteQueue output_;
  WaitQueue readers_;
  std::optional<Instant> arrival_time_;
  int error_ = 0;
  bool is_readable_ = false;
  bool is_writable_ = true;
  bool has_hangup_ = false;
  bool has_received_fin_ = false;
  bool has_send_failed_ = false;
};

}  // namespace tandemfs
