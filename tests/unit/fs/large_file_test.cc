// Direct writes, overwrites and read-ahead.

#include <linux/falloc.h>

#include "recovery_fixture.h"
#include "simulation/checker/file_content.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kWriteBytes = 100'001;

class LargeFileTest : public FaultInjectionTest {
 protected:
  LargeFileTest() : FaultInjectionTest({.node_count = 2, .flush_latency = 1ms}) {}

  static std::string generate_content(uint32_t seed, uint64_t length) {
    return std::string(as_string_view(generate_data(seed, length)));
  }

  // Extends `content` and the file by the same bytes.
  void extend_file(InodeId file, std::string& content, uint64_t length, uint64_t write_bytes) {
    const std::string added = generate_content(content.size(), length);
    for (uint64_t done = 0; done < length; done += write_bytes) {
      const std::string_view part = std::string_view(added).substr(done, write_bytes);
      ASSERT_EQ(write(0, file, content.size(), part).value().byte_count, part.size());
      content += part;
    }
  }

  InodeId create_large_file(std::string& content) {
    const InodeId file = create_file(0, root, "file");
    extend_file(file, content, 4 * kMebibyte + 100, 200'000);
    EXPECT_TRUE(sync(0, file));
    return file;
  }

  // Replaces `content` and the file from `offset` to the end.
  void overwrite_file(InodeId file, std::string& content, uint64_t offset, uint64_t write_bytes) {
    const std::string replacement = generate_content(++overwrite_count_, content.size() - offset);
    for (uint64_t done = 0; done < replacement.size(); done += write_bytes) {
      const std::string_view part = std::string_view(replacement).substr(done, write_bytes);
      ASSERT_EQ(write(0, file, offset + done, part).value().byte_count, part.size());
    }
    content.replace(offset, replacement.size(), replacement);
  }

  std::string read_sequentially(uint32_t node, InodeId file, uint64_t read_bytes) {
    std::string content;
    for (std::string part; !(part = read(node, file, content.size(), read_bytes)).empty();) {
      content += part;
    }
    return content;
  }

  std::string read_remotely() {
    return read_sequentially(1, lookup(1, root, "file").value().id, kMebibyte);
  }

  // Loses all power `delay` after the start of consecutive writes of `content`. Returns how many of
  // them had returned.
  uint64_t write_until_power_loss(InodeId file, std::string_view content, Duration delay) {
    uint64_t returned_count = 0;
    const auto write_content = [&]() -> Task<> {
      for (uint64_t offset = 0; offset < content.size(); offset += kWriteBytes, ++returned_count) {
        const ByteSpan part = as_byte_span(content.substr(offset, kWriteBytes));
        EXPECT_TRUE(co_await get_node(0).write(caller, file, offset, part));
      }
    };
    cluster.spawn_client(0, write_content());
    simulator.run_for(delay);
    restart_after_power_loss(PowerLossMode::kRandom);
    return returned_count;
  }

 private:
  uint32_t overwrite_count_ = 0;
};

TEST_F(LargeFileTest, WritesOfAnySizeAreVisibleOnAnotherNodeAtOnce) {
  std::string content;
  const InodeId file = create_large_file(content);
  ASSERT_TRUE(lookup(1, root, "file"));
  for (const uint64_t write_bytes : {1000, 4096, 70'000, 256 * 1024, 1024 * 1024 + 1}) {
    extend_file(file, content, 5 * kMebibyte, write_bytes);
    EXPECT_EQ(get_attributes(1, file).size, content.size());
    EXPECT_TRUE(read_sequentially(1, file, write_bytes * 3) == content) << write_bytes;
  }
}

TEST_F(LargeFileTest, WritesFillPreallocatedBlocksAndKeepExistingData) {
  const InodeId file = create_file(0, root, "file");
  ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, file, 0, kMebibyte, kMebibyte)));
  ASSERT_TRUE(write(0, file, 3 * kMebibyte, "overwritten"));
  ASSERT_TRUE(write(0, file, 5 * kMebibyte - 4, "kept"));
  std::string content;
  extend_file(file, content, 5 * kMebibyte - 4, 50'000);
  EXPECT_EQ(write(0, file, std::nullopt, "end").value().end_offset, 5 * kMebibyte + 3);
  ASSERT_TRUE(rename(0, root, "file", root, "delivered"));
  restart_after_power_loss();
  EXPECT_TRUE(read(1, lookup(1, root, "delivered").value().id, 0, 6 * kMebibyte) ==
              content + "keptend");
}

TEST_F(LargeFileTest, ExtensionIsCompleteWhileItsNodeIsFenced) {
  std::string content;
  const InodeId file = create_large_file(content);
  extend_file(file, content, 600'000, 30'000);
  isolate_first_node();
  EXPECT_EQ(lookup(1, root, "file").value().size, content.size());
  end_isolation();
  ASSERT_TRUE(rename(0, root, "file", root, "delivered"));
  EXPECT_TRUE(read_sequentially(1, file, kMebibyte) == content);
}

TEST_F(LargeFileTest, PowerLossKeepsAPrefixOfWholeWrites) {
  std::set<uint64_t> kept_counts;
  for (int delay_ms = 0; delay_ms <= 300; delay_ms += 17) {
    const std::string name = std::to_string(delay_ms);
    const InodeId file = create_file(0, root, name);
    ASSERT_TRUE(sync(0, file));
    const std::string content = generate_content(0, 40 * kWriteBytes);
    const uint64_t returned_count = write_until_power_loss(file, content, delay_ms * 1ms);
    const std::string kept = read_path(1, root, name);
    EXPECT_TRUE(content.starts_with(kept));
    EXPECT_EQ(kept.size() % kWriteBytes, 0U);
    EXPECT_THAT(kept.size() / kWriteBytes, testing::AnyOf(returned_count, returned_count + 1));
    kept_counts.insert(kept.size() / kWriteBytes);
  }
  EXPECT_LT(*kept_counts.begin(), 40U);
  EXPECT_EQ(*kept_counts.rbegin(), 40U);
}

TEST_F(LargeFileTest, OverwriteOfManyExtentsAndHolesSurvivesAPowerLoss) {
  constexpr uint64_t kStrideBytes = 3 * kBlockBytes;
  const InodeId file = create_file(0, root, "file");
  std::string content(500 * kStrideBytes + 1, '\0');
  for (uint64_t index = 0; index <= 500; ++index) {
    ASSERT_TRUE(write(0, file, index * kStrideBytes, "x"));
    content[index * kStrideBytes] = 'x';
  }
  overwrite_file(file, content, 100, 20'000);
  ASSERT_TRUE(sync(0, file));
  restart_after_power_loss();
  EXPECT_TRUE(read_remotely() == content);
}

TEST_F(LargeFileTest, PowerLossKeepsAPrefixOfWholeOverwrites) {
  std::set<uint64_t> kept_counts;
  for (int delay_ms = 0; delay_ms <= 300; delay_ms += 23) {
    const std::string name = std::to_string(delay_ms);
    const InodeId file = create_file(0, root, name);
    std::string content;
    extend_file(file, content, 40 * kWriteBytes, kWriteBytes);
    ASSERT_TRUE(sync(0, file));
    const std::string old_content = content;
    content = generate_content(1, content.size());
    const uint64_t returned_count = write_until_power_loss(file, content, delay_ms * 1ms);
    const std::string kept = read_path(1, root, name);
    const uint64_t kept_bytes =
        round_down(std::ranges::mismatch(kept, content).in1 - kept.begin(), kWriteBytes);
    EXPECT_TRUE(kept == content.substr(0, kept_bytes) + old_content.substr(kept_bytes));
    EXPECT_THAT(kept_bytes / kWriteBytes, testing::AnyOf(returned_count, returned_count + 1));
    kept_counts.insert(kept_bytes / kWriteBytes);
  }
  EXPECT_LT(*kept_counts.begin(), 40U);
  EXPECT_EQ(*kept_counts.rbegin(), 40U);
}

TEST_F(LargeFileTest, OverwriteIsCompleteWhileItsNodeIsFenced) {
  std::string content;
  const InodeId file = create_large_file(content);
  overwrite_file(file, content, 3 * kMebibyte, 30'000);
  isolate_first_node();
  EXPECT_TRUE(read_remotely() == content);
  end_isolation();
  ASSERT_TRUE(sync(0, file));
  EXPECT_TRUE(read_remotely() == content);
}

TEST_F(LargeFileTest, OverwriteNeedsNoFreeSpace) {
  std::string content;
  const InodeId file = create_large_file(content);
  const InodeId filler = create_file(0, root, "filler");
  EXPECT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))), ENOSPC);
  const uint64_t wait_count = get_counter("fs.waits_for_reservation");
  overwrite_file(file, content, 0, 100'000);
  ASSERT_TRUE(sync(0, file));
  EXPECT_LE(get_counter("fs.waits_for_reservation"), wait_count + 2);
  EXPECT_TRUE(read_remotely() == content);
}

TEST_F(LargeFileTest, UnmountKeepsTheLastWrites) {
  std::string content;
  extend_file(create_large_file(content), content, 300'000, 30'000);
  cluster.request_unmount(0);
  ASSERT_TRUE(simulator.run_until([this] { return !cluster.is_mounted(0); }));
  EXPECT_TRUE(read_sequentially(1, lookup(1, root, "file").value().id, kMebibyte) == content);
}

TEST_F(LargeFileTest, PrefetchedDataIsNotUsedAfterAnyChange) {
  constexpr uint64_t kReadBytes = 100'000;
  std::string content;
  const InodeId file = create_large_file(content);
  ASSERT_TRUE(lookup(1, root, "file"));
  uint64_t offset = 0;
  const auto expect_next_reads = [&] {
    const uint64_t prefetched_bytes = get_counter("fs.read_ahead_bytes");
    for (int index = 0; index < 3; ++index, offset += kReadBytes) {
      ASSERT_TRUE(read(1, file, offset, kReadBytes) == content.substr(offset, kReadBytes))
          << offset;
    }
    EXPECT_GT(get_counter("fs.read_ahead_bytes"), prefetched_bytes + 3 * kReadBytes);
  };
  expect_next_reads();
  for (const uint32_t node : {0, 1}) {
    ASSERT_TRUE(write(node, file, offset + 10, "changed"));
    content.replace(offset + 10, 7, "changed");
    expect_next_reads();
    ASSERT_TRUE(run(
        node, get_node(node).allocate_range(caller, file, FALLOC_FL_ZERO_RANGE, offset, 20'000)));
    content.replace(offset, 20'000, 20'000, '\0');
    expect_next_reads();
  }
  ASSERT_TRUE(set_attributes(0, file, {.size = offset + 5}));
  ASSERT_TRUE(set_attributes(0, file, {.size = content.size()}));
  std::fill(content.begin() + static_cast<ptrdiff_t>(offset) + 5, content.end(), '\0');
  expect_next_reads();
}

}  // namespace
}  // namespace tandemfs
