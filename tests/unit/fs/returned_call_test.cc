// A call that has returned stays done, through fences and restarts of the block server.

#include <fcntl.h>

#include "fs/file_locks.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class ReturnedCallTest : public FaultInjectionTest {
 protected:
  OpenFile open_handle() { return {get_node(0).get_file_locks().create_handle()}; }
  int append(InodeId file, OpenFile handle, std::string_view text) {
    return get_error(
        run(0, get_node(0).write(caller, file, std::nullopt, as_byte_span(text), handle)));
  }
  int close_handle(InodeId file, OpenFile handle) {
    return get_error(run(0, get_node(0).flush(file, handle)));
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
  const std::string batched_text(700'000, 'x');
  const OpenFile handle = open_handle();
  ASSERT_EQ(append(large, handle, batched_text), 0);
  ASSERT_EQ(close_handle(large, handle), 0);
  ASSERT_EQ(append(small, handle, "tail"), 0);
  ASSERT_EQ(close_handle(small, handle), 0);
  isolate_first_node();
  EXPECT_EQ(read(1, small), "headtail");
  EXPECT_TRUE(read(1, large) == "head" + batched_text);
}

TEST_F(ReturnedCallTest, NoLocalCallerSeesAChangeBeforeItIsReceived) {
  const InodeId file = create_shared_file("file");
  create_file(0, root, "other");
  expect_faults();
  simulator.get_network().partition("node0", "block");
  std::array<std::optional<int>, 5> results;
  start_call(0, get_node(0).create(caller, root, "lock", {.mode = S_IFREG}), results[0]);
  start_call(0, get_node(0).set_attributes(caller, file, {.mode = 0600}), results[1]);
  simulator.run_for(1ms);
  start_call(0, get_node(0).lookup(caller, root, "lock"), results[2]);
  start_call(0, get_node(0).get_attributes(file), results[3]);
  start_call(0, get_node(0).lookup(caller, root, "absent"), results[4]);
  simulator.run_for(100ms);
  EXPECT_THAT(results,
              testing::ElementsAre(std::nullopt, std::nullopt, std::nullopt, std::nullopt, ENOENT));
  ASSERT_TRUE(create(1, root, "lock"));
  end_isolation();
  simulator.run_for(5s);
  EXPECT_THAT(results, testing::ElementsAre(EEXIST, 0, 0, 0, ENOENT));
}

TEST_F(ReturnedCallTest, LostWriteFailsOnlyTheCloseOfItsWriter) {
  const InodeId file = create_shared_file("file");
  const OpenFile reader = open_handle();
  const OpenFile writer = open_handle();
  ASSERT_EQ(append(file, writer, "tail"), 0);
  isolate_first_node();
  ASSERT_TRUE(set_attributes(1, file, {.modification_time_ns = 7}));
  end_isolation();
  EXPECT_EQ(close_handle(file, writer), EIO);
  EXPECT_EQ(close_handle(file, reader), 0);
  EXPECT_EQ(read(0, file), "head");
  EXPECT_EQ(get_attributes(0, file).modification_time_ns, 7);
  EXPECT_EQ(get_error(rename(0, root, "file", root, "published")), EIO);
  EXPECT_TRUE(run(0, get_node(0).open_or_create(caller, root, "file", 0644, O_WRONLY | O_TRUNC)));
  EXPECT_TRUE(rename(0, root, "file", root, "published"));
}

TEST_F(ReturnedCallTest, BufferedWritesSurviveAFenceDuringTheirRepetition) {
  constexpr uint64_t kWriteCount = 4;
  for (uint64_t repeated_count = 1; repeated_count <= kWriteCount; ++repeated_count) {
    const std::array files = {create_shared_file("a" + std::to_string(repeated_count)),
                              create_shared_file("b" + std::to_string(repeated_count))};
    const OpenFile handle = open_handle();
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      const std::string text = std::to_string(index);
      ASSERT_TRUE(
          run(0, get_node(0).write(caller, files[index % 2], index, as_byte_span(text), handle)));
    }
    const int64_t time_ns = get_attributes(0, files[0]).modification_time_ns;
    const uint64_t initial_count = get_counter("fs.operations_redone");
    isolate_first_node();
    end_isolation();
    ASSERT_TRUE(simulator.run_until(
        [&] { return get_counter("fs.operations_redone") >= initial_count + repeated_count; }));
    simulator.get_network().reset_connections("node0", "block");
    EXPECT_EQ(close_handle(files[0], handle), 0);
    EXPECT_EQ(close_handle(files[1], handle), 0);
    EXPECT_GT(get_counter("fs.operations_redone"), initial_count + kWriteCount);
    EXPECT_EQ(read(1, files[0]), "0e2d");
    EXPECT_EQ(read(1, files[1]), "h1a3");
    EXPECT_EQ(get_attributes(1, files[0]).modification_time_ns, time_ns);
  }
}

TEST_F(ReturnedCallTest, NodeRestoresItsRecordsBeforeAnyLockIsGranted) {
  create_shared_file("file");
  const uint64_t restoration_count = get_counter("journal.restored_tails");
  ASSERT_TRUE(create(0, root, "lock"));
  restart_block_server_with_loss();
  EXPECT_EQ(get_error(create(1, root, "lock")), EEXIST);
  EXPECT_GT(get_counter("journal.restored_tails"), restoration_count);
  EXPECT_TRUE(unlink(0, root, "lock"));
}

TEST_F(ReturnedCallTest, NodeThatMissesTheRestorationFails) {
  create_shared_file("file");
  const uint64_t failure_count = get_counter("fs.fatal_errors");
  ASSERT_TRUE(create(0, root, "lock"));
  simulator.get_network().isolate("node0");
  restart_block_server_with_loss();
  create_file(1, root, "lock", "second");
  end_isolation();
  simulator.run_for(10s);
  EXPECT_EQ(get_counter("fs.fatal_errors"), failure_count + 1);
  EXPECT_EQ(read_path(1, root, "lock"), "second");
}

TEST_F(ReturnedCallTest, CloseDoesNotConfirmAWriteThatAPausedNodeCouldNotRestore) {
  const InodeId file = create_shared_file("file");
  const OpenFile handle = open_handle();
  ASSERT_TRUE(run(0, get_node(0).write(caller, file, 0, as_byte_span("lost"), handle)));
  ASSERT_TRUE(set_attributes(0, file, {.mode = 0600}));
  get_process(0).pause();
  restart_block_server_with_loss();
  ASSERT_EQ(read(1, file), "head");
  std::optional<int> close_result;
  start_call(0, get_node(0).flush(file, handle), close_result);
  get_process(0).resume();
  simulator.run_for(10s);
  EXPECT_EQ(close_result, std::nullopt);
}

}  // namespace
}  // namespace tandemfs
