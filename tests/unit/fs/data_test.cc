#include "file_system_fixture.h"
#include "format/inode_pages.h"
#include "format/space_pages.h"
#include "fs/node/session_supervisor.h"
#include "runtime/task_scope.h"
#include "simulation/checker/file_content.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using DataTest = FileSystemTest;

std::string generate_content(uint32_t seed, uint64_t length) {
  return std::string(as_string_view(generate_data(seed, length)));
}

TEST_F(DataTest, NodesOverwriteAndAppendInTurn) {
  const InodeId file = create_file(0, root, "file", "abcdef");
  ASSERT_TRUE(lookup(1, root, "file"));
  EXPECT_TRUE(write(1, file, 2, "XY"));
  EXPECT_EQ(write(0, file, std::nullopt, "g").value().end_offset, 7U);
  EXPECT_EQ(write(1, file, std::nullopt, "h").value().end_offset, 8U);
  EXPECT_EQ(read(0, file), "abXYefgh");
  EXPECT_EQ(read(1, file, 6, 10), "gh");
  EXPECT_EQ(read(1, file, 100, 10), "");
}

TEST_F(DataTest, WriteLongerThanJournalIsComplete) {
  const std::string content = generate_content(1, 3 * kMebibyte + 17);
  create_file(0, root, "file", content);
  EXPECT_TRUE(read_path(1, root, "file") == content);
}

TEST_F(DataTest, HoleReadsAsZerosAndUsesNoSpace) {
  constexpr uint64_t kOffset = uint64_t{1} << 50;
  const InodeId file = create_file(0, root, "file");
  ASSERT_TRUE(write(0, file, kOffset, "x"));
  EXPECT_EQ(read(0, file, kOffset - 2, 10), std::string("\0\0x", 3));
  EXPECT_EQ(get_attributes(0, file).allocated_bytes, kBlockBytes);
  EXPECT_EQ(get_error(write(0, file, kMaxFileBytes, "x")), EFBIG);
}

TEST_F(DataTest, TruncatedBytesDoNotReappear) {
  const InodeId file = create_file(0, root, "file", std::string(10'000, 'x'));
  ASSERT_TRUE(set_attributes(0, file, {.size = 3}));
  ASSERT_TRUE(set_attributes(0, file, {.size = 10'000}));
  EXPECT_EQ(read_path(1, root, "file"), "xxx" + std::string(9'997, '\0'));
}

TEST_F(DataTest, DeepExtentTreeGrowsAndShrinks) {
  constexpr uint64_t kExtentCount = 3000;
  constexpr uint64_t kStrideBytes = 2 * kBlockBytes;
  const InodeId file = create_file(0, root, "file");
  for (uint64_t step = 0; step < kExtentCount; ++step) {
    const uint64_t index = step * 7 % kExtentCount;
    ASSERT_TRUE(write(0, file, index * kStrideBytes, generate_content(index, 8)));
  }
  ASSERT_TRUE(lookup(1, root, "file"));
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    ASSERT_EQ(read(1, file, index * kStrideBytes, 8), generate_content(index, 8)) << index;
  }
  ASSERT_TRUE(set_attributes(1, file, {.size = 8}));
  EXPECT_EQ(read(0, file), generate_content(0, 8));
  EXPECT_LE(get_attributes(0, file).allocated_bytes, (1 + kMaxExtentDepth) * kBlockBytes);
}

TEST_F(DataTest, UnlinkedFileIsFreedAfterLastReference) {
  const InodeId file = create_file(0, root, "file", "content");
  ASSERT_TRUE(unlink(1, root, "file"));
  simulator.run_for(10s);
  EXPECT_TRUE(write(0, file, std::nullopt, "!"));
  EXPECT_EQ(read(0, file), "content!");
  EXPECT_EQ(check_crash_image().orphan_count, 1U);
  drop_reference(0, file);
  simulator.run_for(10s);
  EXPECT_EQ(check_crash_image().orphan_count, 0U);
  EXPECT_EQ(get_error(run(0, get_node(0).get_attributes(file))), ESTALE);
}

TEST_F(DataTest, UnlinkSucceedsWhileTheLargestOrphanTableIsFullOfOpenFiles) {
  const size_t file_count =
      (cluster.get_superblock().get_orphan_table_page_count() + kMaxOrphanOverflowPageCount + 10) *
      OrphanPage::kCapacity;
  std::vector<InodeId> open_files;
  while (open_files.size() < file_count) {
    open_files.push_back(create_file(0, root, "file"));
    ASSERT_TRUE(unlink(0, root, "file"));
  }
  for (size_t index = 0; index < 100; ++index) {
    drop_reference(0, create_file(0, root, "closed"));
    ASSERT_TRUE(unlink(0, root, "closed"));
  }
  for (size_t index = 0; index < 1000; ++index) {
    drop_reference(0, open_files[index]);
  }
  drop_reference(0, open_files.back());
  simulator.run_for(10s);
  EXPECT_EQ(check_crash_image().orphan_count, file_count - 1001);
}

// Each waiting write holds a claim, which is one run of the reservation page. In a late round, all
// files also need their first extent node at once.
TEST_F(DataTest, WritesFinishWhenTheirClaimsFillTheReservationPage) {
  constexpr uint64_t kFileCount = 800;
  constexpr uint64_t kRoundCount = 16;
  std::vector<InodeId> files(kFileCount);
  for (uint64_t index = 0; index < kFileCount; ++index) {
    files[index] = create_file(0, root, std::to_string(index));
  }
  const std::string block(kBlockBytes, 'x');
  const auto append_block = [&](InodeId file, Duration delay) -> Task<> {
    co_await sleep_for(delay);
    EXPECT_TRUE(co_await get_node(0).write(caller, file, std::nullopt, as_byte_span(block)));
  };
  const auto append_to_all_files = [&](Duration interval) -> Task<> {
    TaskScope writers;
    for (uint64_t index = 0; index < kFileCount; ++index) {
      writers.spawn(append_block(files[index], interval * index));
    }
    co_await writers.join();
  };
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    run(0, append_to_all_files(round * 200ns));
  }
  for (const InodeId file : files) {
    ASSERT_EQ(get_attributes(0, file).size, kRoundCount * kBlockBytes);
  }
}

TEST_F(DataTest, ConcurrentWritesAreNotShortWhileSpaceIsFree) {
  constexpr uint64_t kFileCount = 300;
  std::vector<InodeId> files(kFileCount);
  for (uint64_t index = 0; index < kFileCount; ++index) {
    files[index] = create_file(0, root, std::to_string(index));
  }
  const std::string content(19 * kBlockBytes, 'x');
  const auto write_content = [&](InodeId file) -> Task<> {
    const auto written =
        co_await get_node(0).write(caller, file, std::nullopt, as_byte_span(content));
    EXPECT_EQ(written.value().byte_count, content.size());
  };
  const auto write_all_files = [&]() -> Task<> {
    TaskScope writers;
    for (const InodeId file : files) {
      writers.spawn(write_content(file));
    }
    co_await writers.join();
  };
  // The first rounds enlarge the reservation, so that a later one divides it into many claims.
  for (int round = 0; round < 5; ++round) {
    run(0, write_all_files());
  }
}

// Each creation claims an inode before it finds its bucket full, and the split needs pages.
TEST_F(DataTest, CreationsFinishWhenTheirClaimsFillTheReservationPage) {
  constexpr uint64_t kDirectoryCount = 600;
  std::vector<InodeId> directories(kDirectoryCount);
  for (uint64_t index = 0; index < kDirectoryCount; ++index) {
    directories[index] = create_directory(0, root, std::to_string(index));
  }
  const auto create_entry = [&](InodeId directory, std::string name) -> Task<> {
    EXPECT_TRUE(co_await get_node(0).create(caller, directory, name, {.mode = S_IFREG}));
  };
  const auto create_in_all_directories = [&](std::string name) -> Task<> {
    TaskScope creators;
    for (const InodeId directory : directories) {
      creators.spawn(create_entry(directory, name));
    }
    co_await creators.join();
  };
  // A bucket holds 14 of these names.
  for (char letter = 'a'; letter < 'a' + 16; ++letter) {
    run(0, create_in_all_directories(std::string(255, letter)));
  }
  EXPECT_EQ(list(1, directories.back()).size(), 16U + 2);
}

// Reserves one more run while claims fill the reservation page, `delay` after the start.
Task<> race_refill_with_claims(Session& session, Duration delay) {
  const auto refill = [&]() -> Task<> {
    EXPECT_TRUE(co_await reserve_units(session, {}, ChunkKind::kData, 1));
  };
  SlotAllocator& slot_allocator = *session.slot_allocator;
  std::vector<Claim> claims;
  slot_allocator.claim_units(ChunkKind::kData, UINT32_MAX, claims);
  TaskScope scope;
  scope.spawn(refill());
  co_await sleep_for(delay);
  while (slot_allocator.has_reservation_capacity(1) &&
         slot_allocator.get_available_unit_count(ChunkKind::kInodes) > 0) {
    slot_allocator.claim_units(ChunkKind::kInodes, 1, claims);
  }
  EXPECT_FALSE(slot_allocator.has_reservation_capacity(1));
  co_await scope.join();
  slot_allocator.release_claims(claims);
}

TEST_F(DataTest, RefillDoesNotOverflowTheReservationPage) {
  cluster.request_unmount(1);
  ASSERT_TRUE(simulator.run_until([this] { return !cluster.find_process({Role::kNode, 1}); }));
  expect_faults();
  const auto run_races = [](Session& session) -> Task<Status> {
    CO_TRY(co_await reserve_units(session, {}, ChunkKind::kInodes, 400));
    for (Duration delay{}; delay < 1ms; delay += 25us) {
      co_await race_refill_with_claims(session, delay);
    }
    co_return {};
  };
  SimulatedProcess& process = simulator.create_process("node1");
  const auto run_node = [&]() -> Task<> {
    SessionSupervisor supervisor(process, {.cluster = cluster.get_config(), .node_id = 1});
    EXPECT_TRUE(co_await supervisor.start());
    EXPECT_TRUE(co_await supervisor.run_in_session<Session>(run_races));
    co_await supervisor.stop();
  };
  process.run(run_node());
}

class FullVolumeTest : public FileSystemTest {
 protected:
  static constexpr uint64_t kDataBytes = 16 * kMebibyte;
  static constexpr uint64_t kFileBytes = 64 * kKibibyte;

  FullVolumeTest() : FileSystemTest({.node_count = 2, .disk_bytes = kDataBytes + 2 * kMebibyte}) {}

  // Returns the number of files of `file_bytes` that fit, and removes them again.
  uint64_t fill_and_clear(uint32_t node, uint64_t file_bytes) {
    const std::string content(file_bytes, 'x');
    uint64_t file_count = 0;
    int error = 0;
    while (error == 0) {
      const auto file = create(node, root, std::to_string(file_count));
      error = get_error(file);
      if (file) {
        ++file_count;
        error = get_error(write(node, file->id, 0, content));
        drop_reference(node, file->id);
      }
    }
    EXPECT_EQ(error, ENOSPC);
    EXPECT_LT(get_statistics(node).free_bytes, kDataBytes / 10);
    for (uint64_t index = 0; index < file_count; ++index) {
      EXPECT_TRUE(unlink(node, root, std::to_string(index)));
    }
    return file_count;
  }
};

TEST_F(FullVolumeTest, OtherNodeCanUseAllSpaceAfterDeletes) {
  EXPECT_GT(fill_and_clear(0, kFileBytes) * kFileBytes, kDataBytes * 8 / 10);
  EXPECT_GT(fill_and_clear(1, kFileBytes) * kFileBytes, kDataBytes * 8 / 10);
}

TEST_F(FullVolumeTest, SpaceOfInodesCanHoldDataLater) {
  EXPECT_GT(fill_and_clear(0, 0) * kSectorBytes, kDataBytes * 7 / 10);
  EXPECT_GT(fill_and_clear(1, kFileBytes) * kFileBytes, kDataBytes * 8 / 10);
}

}  // namespace
}  // namespace tandemfs
