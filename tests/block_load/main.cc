// Load generator for the block server: the I/O of 40,000 deliveries a second from 64 nodes, with
// Poisson arrivals, over TLS on loopback. See journal/block-server-durability.md.

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "base/counter.h"
#include "block/image_file.h"
#include "block/image_server.h"
#include "block/storage/reserved_area.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint64_t kRandomOffset = kMebibyte;
constexpr uint64_t kRandomBytes = 250'000'000 / kBlockBytes * kBlockBytes;
constexpr uint64_t kRingsOffset = kGibibyte;
constexpr uint64_t kSequentialOffset = 32 * kGibibyte;
constexpr uint64_t kSequentialBytes = 16 * kMebibyte;  // For each connection.
constexpr uint64_t kSequentialWriteBytes = 16 * kKibibyte;
constexpr uint64_t kImageBytes = 64 * kGibibyte;
// An arrival beyond this many requests of one kind on a connection is dropped, which shows as a
// rate below the offered one.
constexpr int kMaxInFlight = 64;

enum Kind { kDurable, kRandom, kSequential, kFlush, kKindCount };
constexpr std::array kKindNames = {"durable", "random", "sequential", "flush"};

struct LoadOptions {
  std::array<double, kKindCount> rates = {80'000, 80'000, 200e6 / kSequentialWriteBytes, 30};
  double scale = 1;
  double warmup_seconds = 1;
  double seconds = 10;
  uint32_t connection_count = 64;
  uint32_t client_thread_count = 8;
  uint32_t changed_sector_count = 3;
  uint64_t ring_mebibytes = 32;
};

struct ThreadResult {
  std::array<std::vector<float>, kKindCount> latencies_ms;
  double cpu_seconds = 0;
};

template <typename T>
T get_or_exit(Result<T> result) {
  if (!result) {
    spdlog::critical("{}", result.error().to_string());
    std::_Exit(1);
  }
  return take_value(result);
}

double get_cpu_seconds(int who) {
  rusage usage{};
  getrusage(who, &usage);
  return double(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         double(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

class Connection {
 public:
  Connection(const LoadOptions& options, uint32_t index, ThreadResult& result)
      : options_(options), index_(index), result_(result), random_(index) {}

  Task<> run(Network& network, Endpoint endpoint) {
    client_ = get_or_exit(
        co_await BlockClient::connect(network, std::move(endpoint), std::chrono::seconds(30)));
    const Registration registration = get_or_exit(co_await client_->fence(index_));
    get_or_exit(co_await client_->register_writer(registration));
    start_time_ = get_time() + duration_cast<Duration>(Seconds(options_.warmup_seconds));
    end_time_ = start_time_ + duration_cast<Duration>(Seconds(options_.seconds));
    for (int kind = 0; kind < kKindCount; ++kind) {
      tasks_.spawn(generate_arrivals(static_cast<Kind>(kind)));
    }
    co_await tasks_.join();
  }

 private:
  Task<> generate_arrivals(Kind kind) {
    const double rate = options_.rates[kind] * options_.scale / options_.connection_count;
    std::exponential_distribution<double> gap(rate);
    for (Instant time = get_time(); rate > 0;) {
      time += duration_cast<Duration>(Seconds(gap(random_)));
      if (time >= end_time_) {
        break;
      }
      co_await sleep_until(time);
      if (in_flight_counts_[kind] < kMaxInFlight) {
        ++in_flight_counts_[kind];
        tasks_.spawn(measure_request(kind));
      }
    }
  }

  Task<> measure_request(Kind kind) {
    const Instant send_time = get_time();
    get_or_exit(co_await send_request(kind));
    --in_flight_counts_[kind];
    if (send_time >= start_time_) {
      result_.latencies_ms[kind].push_back(
          std::chrono::duration<float, std::milli>(get_time() - send_time).count());
    }
  }

  // Returns the offset of the next `length` bytes of a ring.
  static uint64_t advance_ring(uint64_t& cursor, uint64_t ring_bytes, uint64_t length) {
    cursor = (cursor + length > ring_bytes ? 0 : cursor) + length;
    return cursor - length;
  }

  Task<Status> send_request(Kind kind) {
    if (kind == kFlush) {
      co_return co_await client_->flush();
    }
    uint64_t length = kBlockBytes;
    uint64_t offset = kRandomOffset + random_() % (kRandomBytes / kBlockBytes) * kBlockBytes;
    if (kind == kDurable) {
      const uint64_t ring_bytes = options_.ring_mebibytes * kMebibyte;
      length = (2 + random_() % 11) * kSectorBytes;
      offset = kRingsOffset + index_ * ring_bytes + advance_ring(ring_cursor_, ring_bytes, length);
    } else if (kind == kSequential) {
      length = kSequentialWriteBytes;
      offset = kSequentialOffset + index_ * kSequentialBytes +
               advance_ring(sequential_cursor_, kSequentialBytes, length);
    }
    Bytes data(length, 1);
    const uint64_t changed_bytes =
        kind == kRandom ? options_.changed_sector_count * kSectorBytes : length;
    for (uint64_t sector = 0; sector < changed_bytes; sector += kSectorBytes) {
      const uint64_t stamp = random_();
      std::memcpy(&data[sector], &stamp, sizeof(stamp));
    }
    co_return co_await client_->write(
        offset, data, kind == kDurable ? Durability::kDurable : Durability::kVolatile);
  }

  const LoadOptions& options_;
  uint32_t index_;
  ThreadResult& result_;
  std::mt19937_64 random_;
  std::unique_ptr<BlockClient> client_;
  Instant start_time_;
  Instant end_time_;
  std::array<int, kKindCount> in_flight_counts_{};
  uint64_t ring_cursor_ = 0;
  uint64_t sequential_cursor_ = 0;
  TaskScope tasks_;
};

Task<> run_connections(Network& network, Endpoint endpoint, const LoadOptions& options,
                       uint32_t thread_index, ThreadResult& result) {
  std::vector<std::unique_ptr<Connection>> connections;
  TaskScope scope;
  for (uint32_t index = thread_index; index < options.connection_count;
       index += options.client_thread_count) {
    connections.push_back(std::make_unique<Connection>(options, index, result));
    scope.spawn(connections.back()->run(network, endpoint));
  }
  co_await scope.join();
  result.cpu_seconds = get_cpu_seconds(RUSAGE_THREAD);
}

void print_report(const LoadOptions& options, const std::vector<ThreadResult>& results,
                  double cpu_seconds) {
  double request_rate = 0;
  for (int kind = 0; kind < kKindCount; ++kind) {
    std::vector<float> latencies;
    for (const ThreadResult& result : results) {
      std::ranges::copy(result.latencies_ms[kind], std::back_inserter(latencies));
    }
    if (latencies.empty()) {
      continue;
    }
    std::ranges::sort(latencies);
    const auto count = static_cast<double>(latencies.size());
    const auto get_quantile = [&](double fraction) { return latencies[size_t(fraction * count)]; };
    request_rate += count / options.seconds;
    fmt::print("{:<10} {:>6.0f}/s  ms: mean {:.2f} p50 {:.2f} p90 {:.2f} p99 {:.2f} max {:.1f}\n",
               kKindNames[kind], count / options.seconds,
               std::accumulate(latencies.begin(), latencies.end(), 0.0) / count, get_quantile(0.5),
               get_quantile(0.9), get_quantile(0.99), latencies.back());
  }
  for (const ThreadResult& result : results) {
    cpu_seconds -= result.cpu_seconds;
  }
  const double core_count = cpu_seconds / (options.warmup_seconds + options.seconds);
  fmt::print("server CPU: {:.2f} cores, {:.1f} us for each request\n", core_count,
             core_count / request_rate * 1e6);
  for (const auto& [name, value] : Counter::get_all_values()) {
    if (name.starts_with("block.storage.") && value != 0) {
      fmt::print("{}={} ", name.substr(name.rfind('.') + 1), value);
    }
  }
  fmt::print("\n");
}

void run_load(const BlockServerOptions& server_options, const LoadOptions& options) {
  get_or_exit(create_image_file(server_options.image_path, kImageBytes));
  std::fstream(server_options.image_path) << kVolumeSignature;
  const auto server = get_or_exit(ImageServer::start(server_options));
  std::vector<ThreadResult> results(options.client_thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(results.size());
  for (uint32_t index = 0; index < results.size(); ++index) {
    threads.emplace_back([&, index] {
      EventLoop loop(server_options.key);
      loop.run(run_connections(loop, server->get_endpoint(), options, index, results[index]));
    });
  }
  threads.clear();
  print_report(options, results, get_cpu_seconds(RUSAGE_SELF));
  get_or_exit(server->stop());
  std::filesystem::remove(server_options.image_path);
}

}  // namespace
}  // namespace tandemfs

int main(int argc, char** argv) try {
  using namespace tandemfs;
  BlockServerOptions server{.endpoint = {"127.0.0.1", 0}, .key = generate_cluster_key()};
  LoadOptions load;
  std::string mode = "log";
  uint64_t flush_latency_us = 1000;
  uint64_t polling_us = 0;
  const std::map<std::string, DurabilityMode> modes = {{"log", DurabilityMode::kIntentLog},
                                                       {"group-sync", DurabilityMode::kGroupSync}};

  CLI::App app("Load generator for the block server");
  app.add_option("image", server.image_path, "Image to create and then delete")->required();
  app.add_option("--mode", mode)->check(CLI::IsMember(modes));
  app.add_option("--flush-latency-us", flush_latency_us);
  app.add_option("--polling-us", polling_us);
  app.add_option("--server-threads", server.thread_count);
  app.add_option("--log-bytes", server.log_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--cache-bytes", server.cache_bytes)->transform(CLI::AsSizeValue(false));
  for (int kind = 0; kind < kKindCount; ++kind) {
    app.add_option(fmt::format("--{}", kKindNames[kind]), load.rates[kind], "Requests a second");
  }
  app.add_option("--scale", load.scale, "Factor for all rates");
  app.add_option("--seconds", load.seconds);
  app.add_option("--warmup-seconds", load.warmup_seconds);
  app.add_option("--connections", load.connection_count)->check(CLI::Range(1, 256));
  app.add_option("--client-threads", load.client_thread_count)->check(CLI::Range(1, 256));
  app.add_option("--ring-mib", load.ring_mebibytes)->check(CLI::Range(1, 64));
  app.add_option("--changed-sectors", load.changed_sector_count, "Of each random write")
      ->check(CLI::Range(0, 8));
  CLI11_PARSE(app, argc, argv);

  server.durability_mode = modes.at(mode);
  server.flush_latency = std::chrono::microseconds(flush_latency_us);
  server.polling_duration = std::chrono::microseconds(polling_us);
  spdlog::set_level(spdlog::level::warn);
  run_load(server, load);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
