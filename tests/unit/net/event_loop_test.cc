#include "net/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "counters.h"
#include "net/frame.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

Task<> sleep_as_task(Duration duration) { co_await sleep_for(duration); }

struct HandshakeResult {
  Result<std::unique_ptr<Stream>> client;
  Result<Service> server;
};

HandshakeResult perform_handshake(EventLoop& client_loop, const ClusterKey& server_key,
                                  const std::string& host) {
  EventLoop server_loop(server_key);
  const auto listener = server_loop.listen({host, 0}).value();
  const Endpoint endpoint{host, listener->get_endpoint().port};
  HandshakeResult result;
  std::thread server([&] {
    const auto stream = server_loop.run(listener->accept());
    result.server = server_loop.run(accept_service(*stream));
  });
  result.client = client_loop.run(connect_to_service(client_loop, endpoint, Service::kStatus));
  server.join();
  return result;
}

Task<> wait_until_readable(EventLoop& loop, int fd) {
  const auto watcher = loop.watch_input(fd);
  co_await watcher->wait_for_event();
}

class EventLoopTest : public testing::Test {
 protected:
  ClusterKey key_ = generate_cluster_key();
  EventLoop loop_{key_};
};

TEST_F(EventLoopTest, SelectsServiceByHostNameWithSameKey) {
  const HandshakeResult result = perform_handshake(loop_, key_, "localhost");
  EXPECT_TRUE(result.client);
  EXPECT_EQ(result.server, Service::kStatus);
}

TEST_F(EventLoopTest, BothSidesReportWrongKey) {
  const HandshakeResult result = perform_handshake(loop_, generate_cluster_key(), "127.0.0.1");
  ASSERT_FALSE(result.client || result.server);
  EXPECT_EQ(result.client.error().code, EACCES);
  EXPECT_EQ(result.server.error().code, EACCES);
}

TEST_F(EventLoopTest, ReportsAddressInUseAndRefusedConnection) {
  auto listener = loop_.listen({"127.0.0.1", 0}).value();
  const Endpoint endpoint = listener->get_endpoint();
  EXPECT_EQ(loop_.listen(endpoint).error().code, EADDRINUSE);
  listener.reset();
  EXPECT_EQ(loop_.run(loop_.connect(endpoint)).error().code, ECONNREFUSED);
}

TEST_F(EventLoopTest, TimerNeverFiresEarly) {
  for (const Duration polling_duration : {0us, 100us}) {
    loop_.set_polling_duration(polling_duration);
    for (const Duration duration : {5000us, 0us, 50us, 300us}) {
      const Instant start = loop_.get_time();
      loop_.run(sleep_as_task(duration));
      EXPECT_GE(loop_.get_time() - start, duration);
    }
  }
}

TEST_F(EventLoopTest, LaterDeadlineDoesNotReprogramTimer) {
  const FileDescriptor event(eventfd(1, EFD_CLOEXEC));
  const uint64_t initial_count = get_counter("net.timerfd_settime_calls");
  for (int iteration = 0; iteration < 100; ++iteration) {
    EXPECT_TRUE(loop_.run(run_with_timeout(wait_until_readable(loop_, event.get()), 1h)));
  }
  EXPECT_EQ(get_counter("net.timerfd_settime_calls") - initial_count, 1);
}

TEST_F(EventLoopTest, RunsFunctionsFromOtherThreadsInOrder) {
  constexpr int kFunctionsPerThread = 20000;
  std::array<int, 3> counts{};
  size_t finished_count = 0;
  Event completion;
  std::vector<std::jthread> threads;
  threads.reserve(counts.size());
  for (int& count : counts) {
    threads.emplace_back([&] {
      for (int index = 0; index < kFunctionsPerThread; ++index) {
        loop_.post([&count, index] { EXPECT_EQ(count++, index); });
      }
      loop_.post([&] {
        if (++finished_count == counts.size()) {
          completion.set();
        }
      });
    });
  }
  loop_.run(make_task(completion.wait()));
  EXPECT_EQ(std::ranges::count(counts, kFunctionsPerThread), counts.size());
}

TEST_F(EventLoopTest, WaitsUntilDescriptorIsReadable) {
  const FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  EXPECT_FALSE(loop_.run(run_with_timeout(wait_until_readable(loop_, event.get()), 5ms)));
  eventfd_write(event.get(), 1);
  EXPECT_TRUE(loop_.run(run_with_timeout(wait_until_readable(loop_, event.get()), 60s)));
}

TEST_F(EventLoopTest, QueuesTerminationSignal) {
  EXPECT_FALSE(loop_.run(run_with_timeout(loop_.wait_for_termination_signal(), 1ms)));
  ASSERT_EQ(raise(SIGTERM), 0);
  EXPECT_EQ(loop_.run(loop_.wait_for_termination_signal()), SIGTERM);
}

}  // namespace
}  // namespace tandemfs
