// Whole workloads without faults.

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using WorkloadTest = ClusterTest;

TEST_F(WorkloadTest, ManyMountsDeliverIntoOneDirectory) {
  start_cluster({.node_count = select_size(8, 64)});
  const uint64_t count = select_size(5000, 200'000);
  const nlohmann::json report =
      run_bench({"--directory", "mail", "--threads", "2", "--count", std::to_string(count)});
  EXPECT_EQ(report.at("verified"), count);
  EXPECT_EQ(list_names(get_mount(1) / "mail/new").size(), count);
}

TEST_F(WorkloadTest, RenamesRaceOntoFewNamesAndTheLosersSpaceReturns) {
  start_cluster({.node_count = 8});
  const uint64_t count = select_size(10'000, 100'000);
  constexpr uint64_t kBodyBytes = 32 * kKibibyte;
  const uint64_t initial_free_bytes = get_free_bytes(get_mount(0));
  const nlohmann::json report =
      run_bench({"--layout", "race", "--names", "16", "--readers", "1", "--size",
                 std::to_string(kBodyBytes), "--count", std::to_string(count)});
  EXPECT_EQ(report.at("acknowledged"), count);
  EXPECT_GT(report.at("reads"), 0);
  EXPECT_TRUE(wait_until([&] {
    return get_free_bytes(get_mount(0)) + count * kBodyBytes / 20 > initial_free_bytes;
  })) << initial_free_bytes - get_free_bytes(get_mount(0))
      << " bytes are still in use";
  stop_cluster();
  EXPECT_THAT(run_fsck().output, testing::HasSubstr("\n16 files"));
}

TEST_F(WorkloadTest, ConsumersClaimEachMessageOnceWhileItIsDeliveredByLink) {
  start_cluster({.node_count = 4});
  const nlohmann::json report =
      run_bench({"--link", "--fsync-directory", "--sizes", "mixed", "--consumers", "1",
                 "--consumers-rename", "--count", std::to_string(select_size(3000, 100'000))});
  EXPECT_GT(report.at("consumed"), 0);
}

TEST_F(WorkloadTest, MailOfAllSizesIsSpreadOverMailboxes) {
  start_cluster({.node_count = 4});
  const uint64_t count = select_size(3000, 50'000);
  const nlohmann::json report = run_bench({"--layout", "spread", "--mailboxes", "200", "--sizes",
                                           "mail", "--no-fsync", "--count", std::to_string(count)});
  EXPECT_EQ(report.at("verified"), count);
}

TEST_F(WorkloadTest, SourceTreeIsCopiedComparedAndRemovedOnThreeMounts) {
  start_cluster({});
  const Path source = select_size(0, 1) == 0 ? "/usr/include/c++" : "/usr/include";
  run_checked_command({"cp", "-a", source, get_mount(0) / "tree"});
  run_checked_command({"diff", "-r", "--no-dereference", source, get_mount(1) / "tree"});
  EXPECT_EQ(get_modification_time_ns(get_mount(1) / "tree"), get_modification_time_ns(source));
  run_checked_command({"rm", "-rf", get_mount(2) / "tree"});
  EXPECT_THAT(list_names(get_mount(0)), testing::IsEmpty());
  stop_cluster();
  EXPECT_THAT(run_fsck().output, testing::HasSubstr("\n0 files, 1 directories"));
}

TEST_F(WorkloadTest, KernelForgetsNodesAboveTheLimitButNotTheWorkingDirectory) {
  start_cluster({.node_count = 1});
  const Path working_directory = get_mount(0) / "parent/child";
  std::filesystem::create_directories(working_directory);
  Subprocess shell({"sh", "-c", R"(cd "$0" && touch started && cat && readlink /proc/self/cwd)",
                    working_directory});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(working_directory / "started"); }));
  std::filesystem::remove(working_directory / "started");
  constexpr uint64_t kDefaultMaxNodeCount = 4096;
  constexpr uint64_t kExcessCount = 10'000;
  for (uint64_t index = 0; index < kDefaultMaxNodeCount + kExcessCount; ++index) {
    const Path path = get_mount(0) / std::to_string(index);
    ASSERT_EQ(index % 16 == 0 ? mkdir(path.c_str(), 0755) : mknod(path.c_str(), 0644, 0), 0);
  }
  EXPECT_TRUE(
      wait_until([&] { return query_counter("node-0", "fuse.removed_nodes") >= kExcessCount; }));
  EXPECT_EQ(shell.wait_for_exit().output, working_directory.string() + "\n");
}

}  // namespace
}  // namespace tandemfs
