// A call that has returned stays done, through fences and restarts of the block server.

#include "fs/coherence/file_locks.h"
#include "journal/replay.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class ReturnedCallTest : public FaultInjectionTest {
 protected:
  using FaultInjectionTest::FaultInjectionTest;

  OpenFile open_handle() { return {get_node(0).get_file_locks().create_handle()}; }
  int append(InodeId file, OpenFile handle, std::string_view text) {
    return get_error(
        run(0, get_node(0).write(caller, file, std::nullopt, as_byte_span(text), handle)));
  }

  // Returns a durable file that both nodes reference, and of which node 0 has the locks.
  InodeId create_shared_file(std::string_view name) {
    const InodeId file = create_file(0, root, name);
    EXPECT_TRUE(lookup(1, root, name));
    EXPECT_TRUE(write(0, file, std::nullopt, "head"));
    EXPECT_TRUE(sync(0, file));
    return file;
  }

  void restart_block_server_with_loss() {
    expect_faults();
    cluster.kill_process(kBlockServerHost, KillMode::kHost);
    cluster.get_disk().lose_power(PowerLossMode::kDropAll);
    cluster.start_process(kBlockServerHost);
  }

  // `error_code` gets a value when the call returns.
  template <typename T>
  void start_call(uint32_t node, Task<Result<T>> call, std::optional<int>& error_code) {
    cluster.spawn_client(node, [](Task<Result<T>> task, std::optional<int>& output) -> Task<> {
      output = get_error(co_await task);
    }(std::move(call), error_code));
  }

  void start_changes_and_queries(InodeId file, std::array<std::optional<int>, 5>& results) {
    start_call(0, get_node(0).create(caller, root, "lock", {.mode = S_IFREG}), results[0]);
    start_call(0, get_node(0).set_attributes(caller, file, {.mode = 0600}), results[1]);
    simulator.run_for(1ms);
    start_call(0, get_node(0).lookup(caller, root, "lock"), results[2]);
    start_call(0, get_node(0).get_attributes(file), results[3]);
    start_call(0, get_node(0).lookup(caller, root, "absent"), results[4]);
  }
};

TEST_F(ReturnedCallTest, RejoinRepeatsNoNameOrAttributeChange) {
  const InodeId file = create_shared_file("file");
  create_shared_file("unlinked");
  ASSERT_TRUE(unlink(0, root, "unlinked"));
  ASSERT_TRUE(set_attributes(0, file, {.mode = 0666}));
  const InodeId lock_file = create(0, root, "lock").value().id;
  create_directory(0, root, "directory");
  isolate_first_node();
  create_file(1, root, "unlinked", "new");
  EXPECT_EQ(get_attributes(1, file).mode, S_IFREG | 0666);
  ASSERT_TRUE(set_attributes(1, file, {.mode = 0600}));
  EXPECT_EQ(get_error(create(1, root, "lock")), EEXIST);
  EXPECT_TRUE(remove_directory(1, root, "directory"));
  end_isolation();
  EXPECT_EQ(read_path(0, root, "unlinked"), "new");
  EXPECT_EQ(get_attributes(0, file).mode, S_IFREG | 0600);
  EXPECT_EQ(lookup(0, root, "lock").value().id, lock_file);
  EXPECT_EQ(get_error(lookup(0, root, "directory")), ENOENT);
}

TEST_F(ReturnedCallTest, ClosedFileIsCompleteWhileItsNodeIsFenced) {
  const InodeId small = create_shared_file("small");
  const InodeId large = create_shared_file("large");
  const std::string large_text(700'000, 'x');
  const OpenFile handle = open_handle();
  ASSERT_EQ(append(large, handle, large_text), 0);
  ASSERT_EQ(append(small, handle, "tail"), 0);
  isolate_first_node();
  EXPECT_EQ(read(1, small), "headtail");
  EXPECT_TRUE(read(1, large) == "head" + large_text);
}

class SlowFlushReturnedCallTest : public ReturnedCallTest {
 protected:
  SlowFlushReturnedCallTest() : ReturnedCallTest({.node_count = 2, .flush_latency = 200ms}) {}
};

TEST_F(SlowFlushReturnedCallTest, NoLocalCallerSeesAChangeBeforeItIsDurable) {
  const InodeId file = create_shared_file("file");
  create_file(0, root, "other");
  std::array<std::optional<int>, 5> results;
  start_changes_and_queries(file, results);
  simulator.run_for(100ms);
  EXPECT_THAT(results,
              testing::ElementsAre(std::nullopt, std::nullopt, std::nullopt, std::nullopt, ENOENT));
  simulator.run_for(5s);
  EXPECT_THAT(results, testing::ElementsAre(0, 0, 0, 0, ENOENT));
}

TEST_F(ReturnedCallTest, NoCallReturnsWhileTheBlockServerIsUnreachable) {
  const InodeId file = create_shared_file("file");
  create_file(0, root, "other");
  expect_faults();
  simulator.get_network().partition("node0", "block");
  std::array<std::optional<int>, 5> results;
  start_changes_and_queries(file, results);
  simulator.run_for(100ms);
  EXPECT_THAT(results, testing::Each(std::nullopt));
  ASSERT_TRUE(create(1, root, "lock"));
  end_isolation();
  simulator.run_for(5s);
  EXPECT_THAT(results, testing::ElementsAre(EEXIST, 0, 0, 0, ENOENT));
}

TEST_F(ReturnedCallTest, RemoteRenameDuringAFencePublishesTheWritesOfAnOpenFile) {
  const InodeId file = create_shared_file("file");
  const OpenFile writer = open_handle();
  ASSERT_EQ(append(file, writer, "tail"), 0);
  isolate_first_node();
  ASSERT_TRUE(rename(1, root, "file", root, "published"));
  EXPECT_EQ(read(1, file), "headtail");
  end_isolation();
  EXPECT_EQ(read(0, file), "headtail");
}

TEST_F(ReturnedCallTest, RenameSucceedsAfterARemoteTruncationDuringAFence) {
  const InodeId file = create_shared_file("file");
  ASSERT_EQ(append(file, open_handle(), "tail"), 0);
  isolate_first_node();
  ASSERT_TRUE(set_attributes(1, file, {.size = 0}));
  end_isolation();
  EXPECT_TRUE(rename(0, root, "file", root, "published"));
  EXPECT_EQ(read(0, file), "");
}

TEST_F(ReturnedCallTest, EachKindOfChangeSurvivesAPowerLossWhileItsNodeIsIsolated) {
  const InodeId file = create_shared_file("file");
  const uint64_t failure_count = get_counter("fs.fatal_errors");
  // Each call of node 0 is the last one before a loss.
  const auto check_after_loss = [&](bool has_succeeded, const std::function<bool()>& is_visible) {
    simulator.get_network().isolate("node0");
    restart_block_server_with_loss();
    const bool has_survived = is_visible();
    end_isolation();
    return has_succeeded && has_survived;
  };
  const auto has_name = [&](std::string_view name) { return lookup(1, root, name).has_value(); };
  ASSERT_TRUE(
      check_after_loss(create(0, root, "lock").has_value(), [&] { return has_name("lock"); }));
  ASSERT_TRUE(
      check_after_loss(unlink(0, root, "lock").has_value(), [&] { return !has_name("lock"); }));
  ASSERT_TRUE(check_after_loss(create(0, root, "directory", S_IFDIR | 0755).has_value(),
                               [&] { return has_name("directory"); }));
  ASSERT_TRUE(check_after_loss(remove_directory(0, root, "directory").has_value(),
                               [&] { return !has_name("directory"); }));
  ASSERT_TRUE(check_after_loss(append(file, open_handle(), "tail") == 0,
                               [&] { return read(1, file) == "headtail"; }));
  const std::string large_text(700'000, 'x');
  ASSERT_TRUE(check_after_loss(write(0, file, 0, large_text).has_value(),
                               [&] { return read(1, file) == large_text; }));
  ASSERT_TRUE(check_after_loss(set_attributes(0, file, {.size = 2}).has_value(),
                               [&] { return read(1, file) == "xx"; }));
  ASSERT_TRUE(check_after_loss(set_attributes(0, file, {.mode = 0600}).has_value(),
                               [&] { return get_attributes(1, file).mode == (S_IFREG | 0600); }));
  ASSERT_TRUE(check_after_loss(
      run(0, get_node(0).set_xattr(caller, file, "user.a", "value", 0)).has_value(), [&] {
        return run(1, get_node(1).get_xattr(caller, file, "user.a")).value_or("") == "value";
      }));
  EXPECT_EQ(read(0, file), "xx");
  EXPECT_EQ(get_counter("fs.fatal_errors"), failure_count);
}

TEST_F(ReturnedCallTest, CreationSurvivesAPowerLossAfterWhichItsJournalIsBrieflyUnreadable) {
  create_shared_file("file");
  ASSERT_TRUE(create(0, root, "lock"));
  restart_block_server_with_loss();
  SimulatedDisk& disk = cluster.get_disk();
  const uint64_t address = cluster.get_superblock().get_journal_header_address(0);
  const Bytes header = disk.read_immediately(address, kSectorBytes);
  disk.write_immediately(address, Bytes(kSectorBytes, 0xff));
  simulator.run_for(2s);
  disk.write_immediately(address, header);
  ASSERT_EQ(get_error(create(1, root, "lock")), EEXIST);
  EXPECT_TRUE(unlink(0, root, "lock"));
}

// fsck --repair does such a replay.
TEST_F(ReturnedCallTest, CreationSurvivesAnOfflineReplayWhileItsNodeStaysMounted) {
  create_shared_file("file");
  ASSERT_TRUE(create(0, root, "lock"));
  expect_faults();
  cluster.kill_process(kBlockServerHost, KillMode::kHost);
  cluster.get_disk().lose_power(PowerLossMode::kDropAll);
  ASSERT_TRUE(simulator.run(replay_journals(cluster.get_disk(), std::nullopt)));
  cluster.start_process(kBlockServerHost);
  ASSERT_EQ(get_error(create(1, root, "lock")), EEXIST);
  EXPECT_TRUE(unlink(0, root, "lock"));
}

TEST_F(ReturnedCallTest, WriteNeedsNoFreeSpaceAtTheRejoin) {
  const InodeId file = create_shared_file("file");
  const InodeId filler = create_file(1, root, "filler");
  const std::string content(kMebibyte, 'x');
  ASSERT_EQ(write(0, file, 0, content).value().byte_count, content.size());
  isolate_first_node();
  simulator.run_for(15s);
  ASSERT_EQ(get_error(run(1, get_node(1).allocate_range(caller, filler, 0, 0, kGibibyte))), ENOSPC);
  end_isolation();
  EXPECT_TRUE(sync(0, file));
  EXPECT_TRUE(read(1, file) == content);
}

// Each write splits an unwritten extent, so the extent tree needs more pages than are free.
TEST_F(ReturnedCallTest, WritesToFragmentedPreallocatedBlocksOfAFullVolumeAreKept) {
  constexpr uint64_t kWriteBytes = 256 * kKibibyte;
  constexpr uint64_t kFileBytes = 8 * kMebibyte;
  const InodeId file = create_file(0, root, "file");
  const InodeId filler = create_file(0, root, "filler");
  for (uint64_t offset = 0, length = 0; offset < kFileBytes; offset += length) {
    length = kBlockBytes * ((offset + kBlockBytes) % kWriteBytes == 0 ? 2 : 1);
    for (const InodeId inode : {file, filler}) {
      ASSERT_TRUE(run(0, get_node(0).allocate_range(caller, inode, 0, offset, length)));
    }
  }
  ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))), ENOSPC);
  ASSERT_TRUE(
      set_attributes(0, filler, {.size = get_attributes(0, filler).size - 6 * kBlockBytes}));
  simulator.run_for(1s);
  const std::string part(kWriteBytes, 'x');
  uint64_t end_offset = kWriteBytes;
  for (; end_offset < kFileBytes; end_offset += kWriteBytes) {
    if (const int error = get_error(write(0, file, end_offset, part)); error != 0) {
      EXPECT_EQ(error, ENOSPC);
      break;
    }
  }
  const uint64_t written_bytes = end_offset - kWriteBytes;
  EXPECT_GT(written_bytes, 0U);
  EXPECT_TRUE(read(1, file, kWriteBytes, written_bytes) == std::string(written_bytes, 'x'));
}

TEST_F(ReturnedCallTest, AppendThatCannotReadTheLastBlockFailsWithoutEffect) {
  const std::string content(700'001, 'x');
  const InodeId file = create_file(0, root, "file", content);
  simulator.run_for(1s);
  cluster.get_disk().set_reads_failing(true);
  EXPECT_EQ(append(file, open_handle(), "lost"), EIO);
  cluster.get_disk().set_reads_failing(false);
  EXPECT_EQ(append(file, open_handle(), "tail"), 0);
  EXPECT_TRUE(read(1, file) == content + "tail");
}

// The faults cover the whole duration of the calls: before their record is sent, while it is in
// flight, and while the reply is.
TEST_F(ReturnedCallTest, InterruptedCallsTakeEffectExactlyOnce) {
  const InodeId file = create_shared_file("file");
  const uint64_t initial_committed_count = get_counter("fs.operations_found_committed");
  std::string expected = "head";
  for (int round = 0; round < 80; ++round) {
    const std::string name = std::to_string(round);
    create_file(0, root, "old");
    ASSERT_EQ(append(file, {}, ","), 0);
    std::array<std::optional<int>, 3> results;
    start_call(0, get_node(0).write(caller, file, std::nullopt, as_byte_span(name)), results[0]);
    start_call(0, get_node(0).create(caller, root, name, {.mode = S_IFREG}), results[1]);
    start_call(0, get_node(0).unlink(caller, root, "old"), results[2]);
    simulator.run_for(round * 10us);
    if (round % 2 == 0) {
      restart_block_server_with_loss();
    } else {
      simulator.get_network().reset_connections("node0", "block");
    }
    simulator.run_for(10s);
    ASSERT_THAT(results, testing::Each(0)) << round;
    expected += "," + name;
    ASSERT_EQ(read(1, file), expected);
    ASSERT_TRUE(lookup(1, root, name));
    ASSERT_EQ(get_error(lookup(1, root, "old")), ENOENT);
  }
  EXPECT_GT(get_counter("fs.operations_found_committed"), initial_committed_count);
}

TEST_F(ReturnedCallTest, NoLocalCallerSeesAWriteBeforeItIsDurable) {
  const InodeId file = create_shared_file("file");
  expect_faults();
  simulator.get_network().partition("node0", "block");
  std::array<std::optional<int>, 3> results;
  const std::string block(kBlockBytes, 'x');
  start_call(0, get_node(0).write(caller, file, 0, as_byte_span(block)), results[0]);
  simulator.run_for(10ms);
  start_call(0, get_node(0).read(file, 0, 1), results[1]);
  start_call(0, get_node(0).get_attributes(file), results[2]);
  simulator.run_for(100ms);
  EXPECT_THAT(results, testing::Each(std::nullopt));
  EXPECT_EQ(read(1, file), "head");
  end_isolation();
  simulator.run_for(5s);
  EXPECT_THAT(results, testing::Each(0));
  EXPECT_EQ(read(1, file), block);
}

}  // namespace
}  // namespace tandemfs
