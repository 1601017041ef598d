// A call can fail although it has taken effect, if the node's process dies before the reply.

#include "known_bugs/fault_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using UnansweredCallTest = FaultFixture;

TEST_F(UnansweredCallTest, AllocationThatHasTakenEffectSucceeds) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path path = get_mount(0) / "file";
  write_file(path, "");
  ASSERT_EQ(posix_fallocate(open_file(path, O_WRONLY).get(), 0, kBlockBytes), 0);
  terminate_process("block");
  start_daemon("block", {"block-server", get_image_path(), "--flush-latency=300ms"});
  write_file(path, "data");
  const auto count_commits = [&] { return query_counter("node-0", "fs.transaction_commits"); };
  const uint64_t initial_commit_count = count_commits();
  const BackgroundCall call = start_call([path] {
    return get_errno(fallocate(open_file(path, O_WRONLY).get(), 0, 0, 2 * kBlockBytes));
  });
  ASSERT_TRUE(wait_until([&] { return count_commits() > initial_commit_count; }));
  crash_node_process("node-0");
  const int error = wait_for_result(call, 60s);
  ASSERT_THAT(error, testing::AnyOf(0, EIO));
  EXPECT_EQ(std::filesystem::file_size(path), 2 * kBlockBytes);
  EXPECT_INTERMITTENT_BUG(250, error == 0);
}

}  // namespace
}  // namespace tandemfs
