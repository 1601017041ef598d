// A write of up to 256 KiB takes effect whole or not at all, on any volume.

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

constexpr uint64_t kWriteBytes = 256 * kKibibyte;

// The parameter is the size of the journal.
class AtomicWriteTest : public FaultInjectionTest, public testing::WithParamInterface<uint64_t> {
 protected:
  AtomicWriteTest()
      : FaultInjectionTest({.node_count = 2,
                            .disk_bytes = 16 * kMebibyte,
                            .format = {.journal_bytes = GetParam(), .chunk_bytes = kWriteBytes}}) {}
};

INSTANTIATE_TEST_SUITE_P(Journals, AtomicWriteTest,
                         testing::Values(64 * kKibibyte, 512 * kKibibyte, kMebibyte));

TEST_P(AtomicWriteTest, PowerLossLeavesTheOldOrTheNewContent) {
  constexpr uint64_t kOffset = 100;
  const std::string old_content(kWriteBytes + 2 * kOffset, 'a');
  const std::string data(kWriteBytes, 'b');
  const std::string new_content = std::string(old_content).replace(kOffset, kWriteBytes, data);
  bool has_returned = false;
  for (uint64_t request_count = 1; !has_returned; ++request_count) {
    const std::string name = std::to_string(request_count);
    const InodeId file = create_file(0, root, name);
    // In descending order, each block becomes an extent.
    for (uint64_t end = kWriteBytes + kBlockBytes; end > 0; end -= kBlockBytes) {
      ASSERT_TRUE(
          write(0, file, end - kBlockBytes, old_content.substr(end - kBlockBytes, kBlockBytes)));
    }
    const auto overwrite_file = [&]() -> Task<> {
      EXPECT_TRUE(co_await get_node(0).write(caller, file, kOffset, as_byte_span(data)));
      has_returned = true;
    };
    const auto& statistics = cluster.get_disk().get_statistics();
    const uint64_t end_count = statistics.write_count + request_count * request_count;
    get_process(0).spawn(overwrite_file());
    ASSERT_TRUE(
        simulator.run_until([&] { return has_returned || statistics.write_count >= end_count; }));
    restart_after_power_loss(PowerLossMode::kRandom);
    const std::string content = read_path(1, root, name);
    ASSERT_TRUE(content == new_content || (content == old_content && !has_returned)) << name;
    ASSERT_TRUE(unlink(1, root, name));
  }
}

TEST_P(AtomicWriteTest, WriteThatExceedsTheFreeSpaceChangesNothing) {
  const InodeId file = create_file(0, root, "file", "content");
  const InodeId filler = create_file(0, root, "filler");
  ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))), ENOSPC);
  ASSERT_TRUE(
      set_attributes(0, filler, {.size = get_attributes(0, filler).size - kWriteBytes / 2}));
  EXPECT_EQ(get_error(write(0, file, 0, std::string(kWriteBytes, 'a'))), ENOSPC);
  EXPECT_EQ(read(1, file, 0, 10), "content");
  EXPECT_EQ(write(0, file, 0, std::string(kWriteBytes / 4, 'a')).value().byte_count,
            kWriteBytes / 4);
}

}  // namespace
}  // namespace tandemfs
