#include <unistd.h>

#include "fs/data/write_buffers.h"
#include "recovery_fixture.h"
#include "simulation/checker/file_content.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class WriteBufferTest : public FaultInjectionTest {
 protected:
  explicit WriteBufferTest(uint64_t disk_bytes = 256 * kMebibyte)
      : FaultInjectionTest({.node_count = 3,
                            .disk_bytes = disk_bytes,
                            .flush_latency = 1ms,
                            .buffers_writes = true}) {
    caller.permits_write_buffer = true;
  }

  // Returns root/name, whose content "data" is only in the buffer of node 0.
  InodeId create_buffered_file(std::string_view name = "name") {
    const uint64_t write_count = get_counter("fs.buffered_writes");
    const InodeId file = create_file(0, root, name, "data");
    EXPECT_EQ(get_counter("fs.buffered_writes"), write_count + 1);
    return file;
  }
  bool is_buffering(InodeId file) { return get_node(0).get_write_buffers().has_buffer(file); }

  void expect_lost_data(uint32_t node) {
    const InodeId file = lookup(node, root, "name").value().id;
    EXPECT_EQ(get_error(rename(node, root, "name", root, "published")), EIO);
    EXPECT_EQ(get_error(link(node, file, root, "published")), EIO);
    EXPECT_EQ(get_error(run(node, get_node(node).read(file, 0, 1))), EIO);
    EXPECT_EQ(get_error(run(node, get_node(node).check_access(caller, file, R_OK))), EIO);
    EXPECT_EQ(get_error(run(node, get_node(node).open_or_create(caller, root, "name", 0644, 0))),
              EIO);
    EXPECT_EQ(get_error(set_attributes(node, file, {.size = 0})), EIO);
    EXPECT_NE(get_error(write(node, file, std::nullopt, "more")), 0);
    EXPECT_NE(get_error(sync(node, file)), 0);
    EXPECT_EQ(get_attributes(node, file).link_count, 1);
  }
};

TEST_F(WriteBufferTest, SmallWritesShareTransactions) {
  const InodeId file = create(0, root, "name").value().id;
  const Bytes content = generate_data(1, 3'000'000);
  const uint64_t commit_count = get_counter("fs.transaction_commits");
  for (size_t offset = 0; offset < content.size(); offset += 1000) {
    ASSERT_TRUE(write(0, file, offset, as_string_view(content).substr(offset, 1000)));
  }
  ASSERT_TRUE(sync(0, file));
  EXPECT_LT(get_counter("fs.transaction_commits") - commit_count, 60);
  restart_after_power_loss();
  EXPECT_TRUE(read_path(1, root, "name") == as_string_view(content));
}

TEST_F(WriteBufferTest, EachOtherUseMakesTheDataAndLaterWritesDurable) {
  const std::vector<std::function<bool(InodeId, const std::string&)>> uses = {
      [&](InodeId file, auto&) { return sync(0, file).has_value(); },
      [&](InodeId, auto& name) { return lookup(0, root, name)->size == 4; },
      [&](InodeId, auto& name) { return lookup(1, root, name)->size == 4; },
      [&](InodeId file, auto&) { return read(0, file) == "data"; },
      [&](InodeId file, auto&) { return write(0, file, 0, "d").has_value(); },
      [&](InodeId file, auto&) { return set_attributes(0, file, {.mode = 0600})->size == 4; },
      [&](InodeId file, auto& name) { return link(0, file, root, name + "l")->size == 4; },
      [&](InodeId, auto& name) {
        return rename(1, root, name, root, "moved") && rename(1, root, "moved", root, name);
      }};
  for (size_t index = 0; index < uses.size(); ++index) {
    const std::string name = std::to_string(index);
    const InodeId file = create_buffered_file(name);
    EXPECT_TRUE(uses[index](file, name)) << index;
    EXPECT_FALSE(is_buffering(file)) << index;
    ASSERT_TRUE(write(0, file, std::nullopt, "+"));
  }
  restart_after_power_loss();
  for (size_t index = 0; index < uses.size(); ++index) {
    EXPECT_EQ(read_path(1, root, std::to_string(index)), "data+") << index;
  }
}

TEST_F(WriteBufferTest, StatOfTheCreatorShowsTheSizeAndKeepsTheBuffer) {
  const InodeId file = create_buffered_file();
  EXPECT_EQ(get_attributes(0, file).size, 4);
  EXPECT_TRUE(is_buffering(file));
}

TEST_F(WriteBufferTest, SetIdAndSynchronousFilesHaveNoBuffer) {
  EXPECT_FALSE(is_buffering(create(0, root, "set-id", S_IFREG | 04755).value().id));
  caller.permits_write_buffer = false;
  EXPECT_FALSE(is_buffering(create(0, root, "synchronous").value().id));
}

TEST_F(WriteBufferTest, IdleBufferEnds) {
  create_buffered_file();
  simulator.run_for(2 * WriteBuffers::kMaxAge + 100ms);
  restart_after_power_loss();
  EXPECT_EQ(read_path(1, root, "name"), "data");
}

TEST_F(WriteBufferTest, UnmountStoresTheData) {
  create_buffered_file();
  cluster.request_unmount(0);
  ASSERT_TRUE(simulator.run_until([this] { return !cluster.is_mounted(0); }));
  EXPECT_EQ(read_path(1, root, "name"), "data");
}

TEST_F(WriteBufferTest, WritesWaitAtTheLimitOfTheNode) {
  const std::string content(WriteBuffers::kBatchBytes / 2, 'c');
  const uint64_t max_file_count = WriteBuffers::kMaxTotalBytes / content.size();
  std::vector<InodeId> files;
  while (files.size() < max_file_count + 8) {
    files.push_back(create(0, root, std::to_string(files.size())).value().id);
  }
  expect_faults();
  simulator.get_network().isolate("node0");
  uint64_t returned_count = 0;
  const auto write_file = [&](InodeId file) -> Task<> {
    EXPECT_TRUE(co_await get_node(0).write(caller, file, 0, as_byte_span(content)));
    ++returned_count;
  };
  for (const InodeId file : files) {
    cluster.spawn_client(0, write_file(file));
  }
  simulator.run_for(100ms);
  EXPECT_EQ(returned_count, max_file_count);
  end_isolation();
  ASSERT_TRUE(simulator.run_until([&] { return returned_count == files.size(); }));
  EXPECT_TRUE(read_path(1, root, std::to_string(max_file_count)) == content);
}

TEST_F(WriteBufferTest, CrashFailsTheFileOnEveryNodeUntilItIsReplacedOrRemoved) {
  create_buffered_file();
  create_buffered_file("other");
  restart_after_power_loss();
  expect_lost_data(1);
  expect_lost_data(0);
  EXPECT_TRUE(unlink(2, root, "other"));
  create_file(2, root, "new", "new");
  EXPECT_TRUE(rename(2, root, "new", root, "name"));
  EXPECT_EQ(read_path(0, root, "name"), "new");
}

TEST_F(WriteBufferTest, FenceLosesNothingIfNobodyUsesTheFile) {
  const InodeId file = create_buffered_file();
  isolate_first_node();
  end_isolation();
  EXPECT_TRUE(sync(0, file));
  EXPECT_EQ(read_path(1, root, "name"), "data");
}

TEST_F(WriteBufferTest, UseDuringAFenceFailsTheFileForItsCreator) {
  const InodeId file = create_buffered_file();
  isolate_first_node();
  expect_lost_data(1);
  end_isolation();
  EXPECT_EQ(get_error(sync(0, file)), EIO);
  expect_lost_data(0);
}

class FullWriteBufferTest : public WriteBufferTest {
 protected:
  FullWriteBufferTest() : WriteBufferTest(32 * kMebibyte) {}
};

TEST_F(FullWriteBufferTest, ShortageFailsEveryLaterCall) {
  const InodeId file = create(0, root, "name").value().id;
  const std::string part(64 * kKibibyte, 'p');
  int error = 0;
  while (error == 0) {
    error = get_error(write(0, file, std::nullopt, part));
  }
  EXPECT_EQ(error, ENOSPC);
  EXPECT_EQ(get_error(sync(0, file)), ENOSPC);
  expect_lost_data(1);
  expect_lost_data(0);
  EXPECT_TRUE(unlink(0, root, "name"));
}

}  // namespace
}  // namespace tandemfs
