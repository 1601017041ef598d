// Offers a real block server the journal traffic of 64 nodes, with TLS and a flush latency of 1 ms,
// and prints its latency and its work for each delivery. There is no filesystem, so a few CPUs can
// generate the peak.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <ctime>
#include <deque>
#include <fstream>
#include <thread>

#include "base/counter.h"
#include "block/image_file.h"
#include "block/image_server.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "journal/journal.h"
#include "journal/mkfs.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 64;
constexpr uint32_t kClientThreadCount = 8;
constexpr uint64_t kNodeRangeBytes = 4 * kGibibyte;
constexpr uint64_t kInodeOffset = 4 * kMebibyte;  // In that range, after the buckets.
constexpr uint64_t kDataOffset = 32 * kMebibyte;
constexpr uint64_t kBucketCount = 500;  // For each node, which gives 2 million entries in all.
constexpr uint64_t kBucketBytes = 2800;
constexpr uint64_t kEntryBytes = 50;
constexpr size_t kMaxConcurrentDeliveryCount = 32;
constexpr Duration kWarmupTime = 2s;
constexpr Duration kCooldownTime = 500ms;  // The clients' threads must outlast the last count.

struct Load {
  double delivery_rate = 0;
  uint64_t commit_count = 0;  // For each delivery: 3 as with create, write and rename, or 1.
  Instant start_time;         // Of the measurement.
  Instant end_time;
};

class Node {
 public:
  Node(const Superblock& superblock, uint32_t slot, const Load& load)
      : superblock_(superblock), slot_(slot), load_(load) {}

  // Adds the latency of each commit that starts in the measured interval to `latencies`.
  Task<> run_deliveries(Network& network, Endpoint endpoint, std::vector<Duration>& latencies) {
    const auto client = (co_await BlockClient::connect(network, std::move(endpoint), 60s)).value();
    CHECK(co_await client->register_writer((co_await client->fence(slot_)).value()));
    const auto expected_count =
        uint64_t(load_.delivery_rate / kNodeCount *
                 std::chrono::duration<double>(load_.end_time - get_time()).count());
    CHECK(co_await client->allocate_range(get_address(0),
                                          kDataOffset + expected_count * kBlockBytes));
    const auto journal = (co_await Journal::open(*client, superblock_, slot_, {})).value();
    TaskScope deliveries;
    for (Instant time = get_time(); time < load_.end_time + kCooldownTime;
         time += draw_interval()) {
      co_await sleep_until(time);
      if (deliveries.get_task_count() < kMaxConcurrentDeliveryCount) {
        deliveries.spawn(deliver(*journal, latencies));
      }
    }
    co_await deliveries.join();
  }

 private:
  uint64_t get_address(uint64_t offset) const {
    return superblock_.get_chunk_address(2) + slot_ * kNodeRangeBytes + offset;
  }

  Duration draw_interval() const {
    const double fraction = (double(generate_random() >> 11) + 1) / double(uint64_t{1} << 53);
    return Duration(int64_t(-std::log(fraction) * 1e9 * kNodeCount / load_.delivery_rate));
  }

  PageUpdate seal_update(uint64_t address, Bytes image, SharedBytes base = nullptr) {
    seal_page(image, address, ++version_, superblock_.volume_id);
    return {address, share_bytes(image), std::move(base)};
  }

  PageUpdate change_bucket() {
    const uint64_t index = generate_random() % kBucketCount;
    SharedBytes& bucket = buckets_[index];
    Bytes image = bucket ? Bytes(bucket->begin(), bucket->end())
                         : DirectoryPage{{}, Bytes(kBucketBytes, 1)}.encode();
    std::fill_n(&image[image.size() - kEntryBytes], kEntryBytes, version_);
    PageUpdate update = seal_update(get_address(index * kBlockBytes), std::move(image), bucket);
    bucket = update.image;
    return update;
  }

  Task<> deliver(Journal& journal, std::vector<Duration>& latencies) {
    const uint64_t index = delivery_count_++;
    const uint64_t inode = get_address(kInodeOffset + index * kSectorBytes);
    for (uint64_t step = 0; step < load_.commit_count; ++step) {
      std::vector pages = {seal_update(inode, InodePage{{.data_epoch = 1}}.encode())};
      std::vector<DataUpdate> data;
      if (step == load_.commit_count / 2) {
        data.push_back({inode, inode, 1, get_address(kDataOffset + index * kBlockBytes), body_,
                        /*is_new=*/true});
      }
      if (step + 1 == load_.commit_count) {
        pages.push_back(change_bucket());
      }
      const uint64_t sequence = journal.append(pages, data);
      if (pages.size() > 1) {
        journal.write_home_with_next_record(pages.back().owner);
      }
      const Instant start_time = get_time();
      co_await journal.wait_until_durable(sequence);
      if (start_time >= load_.start_time && start_time < load_.end_time) {
        latencies.push_back(get_time() - start_time);
      }
    }
  }

  const Superblock& superblock_;
  const uint32_t slot_;
  const Load& load_;
  const SharedBytes body_ = share_bytes(Bytes(kBlockBytes, 1));
  std::array<SharedBytes, kBucketCount> buckets_;
  uint64_t version_ = 1;
  uint64_t delivery_count_ = 0;
};

Task<> run_nodes(EventLoop& loop, Endpoint endpoint, const Superblock& superblock,
                 uint32_t first_slot, const Load& load, std::vector<Duration>& latencies) {
  std::deque<Node> nodes;
  TaskScope scope;
  for (uint32_t slot = first_slot; slot < kNodeCount; slot += kClientThreadCount) {
    scope.spawn(
        nodes.emplace_back(superblock, slot, load).run_deliveries(loop, endpoint, latencies));
  }
  co_await scope.join();
}

// The counters, the bytes that the disk has written, and the CPU time of the server's threads.
std::map<std::string, uint64_t> read_counts() {
  std::map<std::string, uint64_t> counts = Counter::get_all_values();
  std::erase_if(counts, [](const auto& count) { return !count.first.starts_with("block."); });
  std::ifstream io("/proc/self/io");
  std::string name;
  for (uint64_t value = 0; io >> name >> value;) {
    counts["disk_bytes"] += name == "write_bytes:" ? value : 0;
  }
  counts["cpu_us"] = std::clock();  // It includes the server's threads that have exited.
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    uint64_t cpu_ns = 0;
    uint64_t wait_ns = 0;
    uint64_t run_count = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> cpu_ns >> wait_ns >> run_count;
    if (name.starts_with("block-")) {
      counts["cpu_us." + name] += cpu_ns / 1000;
      counts["wakeups." + name] += run_count;
    } else {
      counts["cpu_us"] -= cpu_ns / 1000;
    }
  }
  return counts;
}

void run_benchmark(const std::filesystem::path& image_path, Load load, Duration duration) {
  const BlockServerOptions options{.image_path = image_path,
                                   .endpoint = {"127.0.0.1", 0},
                                   .key = generate_cluster_key(),
                                   .flush_latency = 1ms};
  EventLoop loop(options.key);
  const Superblock superblock =
      loop.run(format_volume(*open_image_file(image_path, ImageAccess::kExclusive).value(), {}))
          .value();
  const auto server = ImageServer::start(options).value();
  load.start_time = loop.get_time() + kWarmupTime;
  load.end_time = load.start_time + duration;
  std::array<std::vector<Duration>, kClientThreadCount> thread_latencies;
  std::vector<std::jthread> threads;
  threads.reserve(kClientThreadCount);
  for (uint32_t index = 0; index < kClientThreadCount; ++index) {
    threads.emplace_back([&, index] {
      EventLoop client_loop(options.key);
      client_loop.run(run_nodes(client_loop, server->get_endpoint(), superblock, index, load,
                                thread_latencies[index]));
    });
  }
  std::this_thread::sleep_for(kWarmupTime);
  auto start_counts = read_counts();
  std::this_thread::sleep_for(duration);
  const auto end_counts = read_counts();
  threads.clear();

  std::vector<Duration> latencies;
  for (const auto& part : thread_latencies) {
    latencies.insert(latencies.end(), part.begin(), part.end());
  }
  CHECK(!latencies.empty());
  std::ranges::sort(latencies);
  const double delivery_count = double(latencies.size()) / double(load.commit_count);
  for (const auto& [name, value] : end_counts) {
    if (const double count = double(value - start_counts[name]) / delivery_count; count >= 0.01) {
      fmt::print("{}={:.2f} ", name, count);
    }
  }
  const auto get_percentile_us = [&](size_t percent) {
    return latencies[latencies.size() * percent / 100] / 1us;
  };
  fmt::print("\n{:.0f} deliveries/s; a commit takes {} us, p99 {} us\n",
             delivery_count / std::chrono::duration<double>(duration).count(),
             get_percentile_us(50), get_percentile_us(99));
}

}  // namespace
}  // namespace tandemfs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the program with its message.
int main(int argc, char** argv) {
  using namespace tandemfs;
  const auto parse_argument = [&](int index) {
    return argc == 5 ? std::strtoul(argv[index], nullptr, 10) : 0;
  };
  const Load load{.delivery_rate = double(parse_argument(2)), .commit_count = parse_argument(3)};
  const uint64_t seconds = parse_argument(4);
  const Status status =
      load.delivery_rate * double(seconds) > 0 && load.commit_count > 0 &&
              load.delivery_rate * double(seconds + 2) <= 3e6
          ? create_image_file(argv[1], 2 * kNodeRangeBytes * kNodeCount)
          : make_error(EINVAL,
                       "expected NEW_IMAGE DELIVERY_RATE COMMITS_PER_DELIVERY SECONDS, with at "
                       "most 3 million deliveries");
  if (!status) {
    std::fprintf(stderr, "%s\n", status.error().to_string().c_str());
    return 1;
  }
  spdlog::set_level(spdlog::level::warn);
  run_benchmark(argv[1], load, std::chrono::seconds(seconds));
  std::filesystem::remove(argv[1]);
  std::filesystem::remove(std::string(argv[1]) + ".log");
}
