// Times mkfs, appends and replay against a real block server on loopback, with TLS and a flush
// latency of 1 ms. The argument is the path of a sparse image to create.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <future>
#include <thread>

#include "block/block_client.h"
#include "block/image_file.h"
#include "block/image_server.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "format/space_pages.h"
#include "journal/journal.h"
#include "journal/mkfs.h"
#include "journal/replay.h"
#include "net/event_loop.h"
#include "unit/journal/gated_device.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kImageBytes = 16'000'000'000'000;
constexpr uint32_t kNodeCount = 64;
constexpr uint64_t kBucketBytes = 2800;
constexpr uint64_t kBucketCount = 2000;
constexpr uint64_t kDeliveriesPerRecord = 8;

double get_milliseconds_since(Instant start) {
  return std::chrono::duration<double, std::milli>(get_time() - start).count();
}

class JournalBenchmark {
 public:
  JournalBenchmark(BlockDevice& device, std::function<void()> trim_journals)
      : device_(device), trim_journals_(std::move(trim_journals)) {}

  Task<> run_scenarios() {
    const Bytes sector = (co_await device_.read(0, kSectorBytes)).value();
    superblock_ = decode_superblock(sector, device_.get_size()).value();
    co_await time_replay("256 closed journals", std::nullopt);

    co_await fill_journal(0, 700, true);
    co_await time_replay("one journal, 7 MiB, written back as usual", 0);
    co_await fill_journal(0, 3100, false);
    co_await time_replay("one journal, 31 MiB, nothing at home", 0);
    co_await fill_all_journals(true);
    co_await time_replay("64 journals, 7 MiB each, all but the last 15% at home", std::nullopt);
    co_await fill_all_journals(true);
    const Instant trim_start = get_time();
    trim_journals_();
    fmt::print("trim of the same, in parallel: {:.1f} ms\n", get_milliseconds_since(trim_start));
    co_await time_replay("what the trim has left", std::nullopt);
    co_await fill_all_journals(false);
    co_await time_replay("64 journals, 7 MiB each, nothing at home", std::nullopt);
    fmt::print("append: {:.2f} us for a delivery\n", append_milliseconds_ * 1000 / append_count_);
  }

 private:
  PageUpdate seal_update(uint64_t address, Bytes image) {
    seal_page(image, address, ++version_, superblock_.volume_id);
    return {address, share_bytes(std::move(image))};
  }

  // Returns the address of the first unit.
  uint64_t add_chunk(Journal& journal, ChunkKind kind) {
    const uint64_t address = superblock_.get_chunk_address(next_chunk_++);
    journal.append(std::array{seal_update(address, ChunkHeaderPage{{version_, kind}}.encode())},
                   {});
    return address + kBlockBytes;
  }

  // A delivery is a new inode, one data block and two random buckets. The node then crashes.
  Task<> fill_journal(uint32_t slot, uint64_t delivery_count, bool has_write_back) {
    GatedDevice device(device_);
    const auto journal = (co_await Journal::open(device, superblock_, slot, {})).value();
    if (!has_write_back) {
      device.block_writes(
          [this](const auto& write) { return write.offset >= superblock_.chunks_offset; });
    }
    const uint64_t first_inode = add_chunk(*journal, ChunkKind::kInodes);
    const uint64_t first_bucket = add_chunk(*journal, ChunkKind::kPages);
    const SharedBytes block = share_bytes(Bytes(kBlockBytes, 1));
    const Bytes bucket_image = DirectoryPage{{}, Bytes(kBucketBytes, 1)}.encode();
    uint64_t first_block = 0;
    for (uint64_t index = 0; index < delivery_count; ++index) {
      const uint64_t unit = index % get_units_per_chunk(ChunkKind::kData, superblock_.chunk_bytes);
      if (unit == 0) {
        first_block = add_chunk(*journal, ChunkKind::kData);
      }
      const uint64_t inode = first_inode + index * kSectorBytes;
      std::vector<PageUpdate> pages = {seal_update(inode, InodePage{{.data_epoch = 1}}.encode())};
      while (pages.size() < 3) {
        const uint64_t bucket = first_bucket + generate_random() % kBucketCount * kBlockBytes;
        pages.push_back(seal_update(bucket, bucket_image));
      }
      const Instant start = get_time();
      journal->append(
          pages, std::array{DataUpdate{inode, inode, 1, first_block + unit * kBlockBytes, block}});
      append_milliseconds_ += get_milliseconds_since(start);
      ++append_count_;
      // Under load, pages go home within about 150 ms, and the ring is trimmed once a second.
      if (has_write_back && index == delivery_count * 85 / 100) {
        co_await journal->write_all_home();
      }
      if (index % kDeliveriesPerRecord == 0) {
        co_await journal->wait_until_durable(journal->get_appended_sequence());
      }
    }
    co_await journal->wait_until_durable(journal->get_appended_sequence());
  }

  Task<> fill_all_journals(bool has_write_back) {
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      co_await fill_journal(slot, 700, has_write_back);
    }
  }

  Task<> time_replay(std::string_view description, std::optional<uint32_t> slot) {
    const Instant start = get_time();
    CHECK(co_await replay_journals(device_, slot));
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("replay of {}: {:.1f} ms; peak memory with the server {} MiB\n", description,
               get_milliseconds_since(start), usage.ru_maxrss / 1024);
  }

  BlockDevice& device_;
  std::function<void()> trim_journals_;
  Superblock superblock_;
  uint64_t version_ = 1;
  uint64_t next_chunk_ = 2;
  double append_milliseconds_ = 0;
  double append_count_ = 0;
};

Task<> trim_as_node(Network& network, Endpoint endpoint, Registration registration, uint32_t slot) {
  const auto client = (co_await BlockClient::connect(network, std::move(endpoint), 60s)).value();
  CHECK(co_await client->register_writer(registration));
  CHECK(co_await trim_journal(*client, slot));
}

Task<> run_client(Network& network, Endpoint endpoint, ClusterKey key) {
  const auto client = (co_await BlockClient::connect(network, endpoint, 60s)).value();
  const Registration registration = (co_await client->fence(0)).value();
  CHECK(co_await client->register_writer(registration));
  JournalBenchmark benchmark(*client, [&] {
    std::array<std::jthread, kNodeCount> nodes;
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      nodes[slot] = std::jthread([&, slot] {
        EventLoop loop(key);
        loop.run(trim_as_node(loop, endpoint, registration, slot));
      });
    }
  });
  co_await benchmark.run_scenarios();
}

Task<> time_mkfs(std::filesystem::path image_path) {
  const Instant start = get_time();
  const auto device = open_image_file(image_path, ImageAccess::kExclusive).value();
  CHECK(co_await format_volume(*device, {}));
  fmt::print("mkfs of {} bytes: {:.1f} ms\n", kImageBytes, get_milliseconds_since(start));
}

void run_benchmark(const std::filesystem::path& image_path) {
  spdlog::set_level(spdlog::level::debug);
  std::promise<Endpoint> endpoint;
  const BlockServerOptions options{
      .image_path = image_path,
      .endpoint = {"127.0.0.1", 0},
      .key = generate_cluster_key(),
      .flush_latency = 1ms,
      .on_listening = [&](const Endpoint& bound) { endpoint.set_value(bound); }};
  EventLoop loop(options.key);
  loop.run(time_mkfs(image_path));
  const std::jthread server([&] {
    EventLoop server_loop(options.key);
    CHECK(run_block_server(server_loop, options));
  });
  loop.run(run_client(loop, endpoint.get_future().get(), options.key));
  CHECK(std::raise(SIGTERM) == 0);
}

}  // namespace
}  // namespace tandemfs

int main(int argc, char** argv) {
  const tandemfs::Status status =
      argc == 2 ? tandemfs::create_image_file(argv[1], tandemfs::kImageBytes)
                : tandemfs::make_error(EINVAL, "expected one argument, IMAGE");
  if (!status) {
    std::fprintf(stderr, "%s\n", status.error().to_string().c_str());
    return 1;
  }
  tandemfs::run_benchmark(argv[1]);
}
