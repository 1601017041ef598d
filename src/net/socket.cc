#include "net/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter recv_count("net.recv_calls");
Counter send_count("net.send_calls");

// Unbounded backoff turns a packet loss of 1.5 s, which fences nobody, into a stall of 3 s.
constexpr int kTcpMaxRtoOption = 44;       // TCP_RTO_MAX_MS, of Linux 6.15.
constexpr int kMaxRtoMilliseconds = 1000;  // The least that it accepts.
// Leases detect failures. Keepalive only frees the connections of peers that lost power.
constexpr int kKeepaliveIdleSeconds = 60;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kMaxRetransmissionCount = 2;

// The most that one system call of read_buffered returns.
constexpr size_t kReadAheadBytes = 128 * kKibibyte;

// The kernel's timestamp is wall time, so only its age is used.
std::optional<Instant> decode_arrival_time(const msghdr& message) {
  const cmsghdr* const header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) {
    return std::nullopt;
  }
  const auto stamp = *ByteReader({CMSG_DATA(header), sizeof(timespec)}).read_struct<timespec>();
  const Duration age =
      Duration(get_wall_time_ns() - stamp.tv_nsec) - std::chrono::seconds(stamp.tv_sec);
  // The clocks are read in this order so that a preemption makes the result later, not earlier.
  return get_time() - std::max(age, Duration::zero());
}

void set_socket_option(int fd, int level, int option, int value) {
  setsockopt(fd, level, option, &value, sizeof(value));
}

}  // namespace

Socket::Watcher::Watcher(Socket& socket)
    : Poller::Watcher(socket.poller_, socket.descriptor_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP),
      socket_(socket) {}

void Socket::Watcher::handle_events(uint32_t events) {
  socket_.has_hangup_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  if ((events & EPOLLIN) != 0 || socket_.has_hangup_) {
    socket_.is_readable_ = true;
    socket_.readers_.notify_all();
  }
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0 && !socket_.is_writable_) {
    socket_.is_writable_ = true;
    socket_.schedule_flush();
  }
}

Socket::Socket(Poller& poller, FileDescriptor descriptor, std::function<void()> flush_owner)
    : poller_(poller), descriptor_(std::move(descriptor)), flush_owner_(std::move(flush_owner)) {
  set_socket_option(descriptor_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(descriptor_.get(), IPPROTO_TCP, kTcpMaxRtoOption, kMaxRtoMilliseconds);
  set_socket_option(descriptor_.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(descriptor_.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_socket_option(descriptor_.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  watcher_.emplace(*this);
}

size_t Socket::read(std::span<uint8_t> buffer) {
  return input_.empty() ? receive_bytes(buffer) : read_buffered(buffer);
}

size_t Socket::read_buffered(std::span<uint8_t> buffer) {
  if (input_.empty()) {
    input_.commit(receive_bytes(input_.reserve(kReadAheadBytes)));
  }
  const size_t byte_count = std::min(buffer.size(), input_.size());
  std::copy_n(input_.get_bytes().data(), byte_count, buffer.data());
  input_.consume(byte_count);
  return byte_count;
}

size_t Socket::receive_bytes(std::span<uint8_t> buffer) {
  if (!std::exchange(is_readable_, false) || error_ != 0) {
    return 0;
  }
  recv_count.add();
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec))> control;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t byte_count = recvmsg(descriptor_.get(), &message, MSG_DONTWAIT);
  if (byte_count > 0) {
    // A short read has drained the socket, except for a FIN whose edge was already reported.
    is_readable_ = has_hangup_ || byte_count == std::ssize(buffer);
    arrival_time_ = decode_arrival_time(message);
    return byte_count;
  }
  if (byte_count == 0 || errno != EAGAIN) {
    error_ = byte_count == 0 ? ECONNRESET : errno;
    // After a send error, the end of the input is that of this end's shutdown.
    has_received_fin_ = byte_count == 0 && !has_send_failed_;
  }
  return 0;
}

size_t Socket::write(ByteSpan bytes) {
  output_.consume(send_bytes(output_.get_bytes()));
  output_.trim_capacity();
  return send_bytes(bytes);
}

size_t Socket::send_bytes(ByteSpan bytes) {
  if (bytes.empty() || !is_writable_) {
    return 0;
  }
  send_count.add();
  const ssize_t byte_count =
      send(descriptor_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (byte_count < 0 && errno != EAGAIN) {
    // The stream now has a gap, so nothing may follow it. This also wakes the reader.
    has_send_failed_ = true;
    shutdown(descriptor_.get(), SHUT_RDWR);
    return bytes.size();
  }
  is_writable_ = byte_count == std::ssize(bytes);
  return std::max<ssize_t>(byte_count, 0);
}

bool Socket::is_peer_host_responsive() const {
  tcp_info info{};
  socklen_t length = sizeof(info);
  return getsockopt(descriptor_.get(), IPPROTO_TCP, TCP_INFO, &info, &length) == 0 &&
         info.tcpi_state == TCP_ESTABLISHED && info.tcpi_retransmits <= kMaxRetransmissionCount;
}

void Socket::close() {
  unlink();
  watcher_.reset();
  descriptor_ = FileDescriptor();
  output_ = {};
  error_ = ENOTCONN;
  is_writable_ = false;
  readers_.notify_all();
}

}  // namespace tandemfs
