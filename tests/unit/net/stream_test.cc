#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "counters.h"
#include "net/event_loop.h"
#include "net/frame.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Bytes generate_bytes(size_t byte_count) {
  Bytes bytes(byte_count);
  std::ranges::generate(bytes, std::minstd_rand(byte_count));
  return bytes;
}

Task<> store_result(Task<Status> task, Status& result) { result = co_await task; }

// A client and a server stream, connected over loopback on one loop.
class StreamTest : public testing::Test {
 protected:
  void SetUp() override {
    listener_ = loop_.listen({"127.0.0.1", 0}).value();
    client_ = loop_.run(loop_.connect(listener_->get_endpoint())).value();
    server_ = loop_.run(listener_->accept());
  }

  Task<> start_tls() {
    Status server_status;
    TaskScope scope;
    scope.spawn(store_result(server_->start_tls(), server_status));
    EXPECT_TRUE(co_await client_->start_tls());
    co_await scope.join();
    EXPECT_TRUE(server_status);
  }

  std::string receive_text(Stream& stream, size_t byte_count) {
    return std::string(as_string_view(loop_.run(stream.receive(byte_count)).value()));
  }

  EventLoop loop_{generate_cluster_key()};
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> client_;
  std::unique_ptr<Stream> server_;
};

// The parameter selects TLS.
class TransportTest : public StreamTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    StreamTest::SetUp();
    if (GetParam()) {
      loop_.run(start_tls());
    }
  }
};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, TransportTest, testing::Bool());

TEST_P(TransportTest, TransfersMessagesOfMixedSizesInOrder) {
  const std::vector<size_t> sizes = {1, 0, 16383, 16384, 16385, 32 * kMebibyte, 7, kMebibyte, 3};
  for (const size_t size : sizes) {
    client_->send(generate_bytes(size));
  }
  for (const size_t size : sizes) {
    EXPECT_TRUE(std::ranges::equal(loop_.run(server_->receive(size)).value(), generate_bytes(size)))
        << "size " << size;
  }
}

TEST_P(TransportTest, BatchOfFramesCostsOneSendAndOneRecv) {
  const uint64_t initial_sends = get_counter("net.send_calls");
  const uint64_t initial_receives = get_counter("net.recv_calls");
  for (uint16_t type = 0; type < 100; ++type) {
    send_frame(*client_, type, as_byte_span("body"), as_byte_span("tail"));
  }
  for (uint16_t type = 0; type < 100; ++type) {
    const Frame frame = loop_.run(make_task(receive_frame(*server_))).value();
    EXPECT_EQ(frame.type, type);
    EXPECT_EQ(as_string_view(frame.payload), "bodytail");
  }
  EXPECT_FALSE(loop_.run(run_with_timeout(make_task(receive_frame(*server_)), 1ms)));
  EXPECT_EQ(get_counter("net.send_calls") - initial_sends, 1);
  EXPECT_EQ(get_counter("net.recv_calls") - initial_receives, 1);
}

TEST_P(TransportTest, FlushCountShowsThatBytesHaveLeft) {
  for (const size_t byte_count : {size_t{1}, kMebibyte}) {
    const uint64_t flush_count = client_->get_flush_count();
    client_->send(Bytes(byte_count));
    EXPECT_EQ(client_->get_flush_count() == flush_count, byte_count == 1);
    ASSERT_TRUE(loop_.run(server_->receive(byte_count)));
    EXPECT_GT(client_->get_flush_count(), flush_count);
  }
}

TEST_P(TransportTest, ReassemblesFrameThatArrivesByteByByte) {
  const auto send_slowly = [](Stream& stream) -> Task<> {
    for (const uint8_t byte : Bytes{2, 0, 0, 0, 9, 0, 0, 0, 'o', 'k'}) {
      stream.send({&byte, 1});
      co_await sleep_for(1ms);
    }
  };
  const Scheduler::Activation activation(loop_);
  TaskScope scope;
  scope.spawn(send_slowly(*client_));
  const Frame frame = loop_.run(make_task(receive_frame(*server_))).value();
  EXPECT_EQ(frame.type, 9);
  EXPECT_EQ(as_string_view(frame.payload), "ok");
}

TEST_P(TransportTest, AcceptsLargestFrameAndRejectsLargerOne) {
  send_frame(*client_, 1, Bytes(kMaxFramePayloadBytes));
  client_->send(get_struct_bytes(uint64_t{kMaxFramePayloadBytes + 1}));
  EXPECT_EQ(loop_.run(make_task(receive_frame(*server_))).value().payload.size(),
            kMaxFramePayloadBytes);
  const Result<Frame> frame = loop_.run(make_task(receive_frame(*server_)));
  ASSERT_FALSE(frame);
  EXPECT_EQ(frame.error().code, EPROTO);
  EXPECT_THAT(frame.error().message, HasSubstr("1048577"));
}

TEST_P(TransportTest, DeliversBytesSentBeforePeerClosedThenFails) {
  client_->send(as_byte_span("whole, part"));
  loop_.run(client_->wait_for_send_buffer(0));
  client_.reset();
  EXPECT_EQ(receive_text(*server_, 5), "whole");
  EXPECT_EQ(loop_.run(server_->receive(100)).error().code, ECONNRESET);
}

TEST_P(TransportTest, CloseFailsPendingReceiveAndDiscardsBufferedInput) {
  client_->send(as_byte_span("ab"));
  EXPECT_EQ(receive_text(*server_, 1), "a");
  const auto close_later = [](Stream& stream) -> Task<> {
    co_await sleep_for(1ms);
    stream.close();
  };
  const Scheduler::Activation activation(loop_);
  TaskScope scope;
  scope.spawn(close_later(*server_));
  EXPECT_FALSE(loop_.run(server_->receive(2)));
  EXPECT_FALSE(loop_.run(server_->receive(1)));
}

TEST_P(TransportTest, CancelledReceiveConsumesNothing) {
  client_->send(as_byte_span("ab"));
  EXPECT_FALSE(loop_.run(run_with_timeout(server_->receive(4), 5ms)));
  client_->send(as_byte_span("cd"));
  EXPECT_EQ(receive_text(*server_, 4), "abcd");
}

TEST_P(TransportTest, SenderWaitsUntilPeerReadsOrCloses) {
  client_->send(Bytes(64 * kMebibyte));
  EXPECT_FALSE(loop_.run(run_with_timeout(client_->wait_for_send_buffer(kMebibyte), 20ms)));
  server_.reset();
  EXPECT_TRUE(loop_.run(run_with_timeout(client_->wait_for_send_buffer(0), 60s)));
  EXPECT_FALSE(loop_.run(client_->receive(1)));
}

TEST_F(StreamTest, UpgradesToTlsAfterPlainText) {
  client_->send(as_byte_span("STARTTLS"));
  EXPECT_EQ(receive_text(*server_, 8), "STARTTLS");
  loop_.run(start_tls());
  server_->send(as_byte_span("secret"));
  EXPECT_EQ(receive_text(*client_, 6), "secret");
}

TEST_F(StreamTest, PlainTextReadAheadIsNotAuthenticated) {
  client_->send(as_byte_span("STARTTLS unauthenticated request"));
  EXPECT_EQ(receive_text(*server_, 8), "STARTTLS");
  EXPECT_EQ(loop_.run(server_->start_tls()).error().code, EPROTO);
  EXPECT_FALSE(loop_.run(server_->receive(1)));
}

TEST_F(StreamTest, ConnectionLostDuringHandshakeIsNotAnAuthenticationFailure) {
  server_.reset();
  EXPECT_EQ(loop_.run(client_->start_tls()).error().code, ECONNRESET);
}

TEST_F(StreamTest, RejectsOtherProtocolVersion) {
  const auto send_hello = [](Stream& stream) -> Task<> {
    EXPECT_TRUE(co_await stream.start_tls());
    stream.send(Bytes{'T', 'D', 'F', 'S', 99, 0, 0, 0});
  };
  const Scheduler::Activation activation(loop_);
  TaskScope scope;
  scope.spawn(send_hello(*client_));
  const Result<Service> service = loop_.run(accept_service(*server_));
  ASSERT_FALSE(service);
  EXPECT_THAT(service.error().message, HasSubstr("protocol version 99"));
}

}  // namespace
}  // namespace tandemfs
