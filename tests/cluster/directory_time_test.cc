// Programs that compare a directory's attributes, after several nodes have written it at once.

#include <fmt/format.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

class DirectoryTimeTest : public ClusterTest {
 protected:
  static constexpr size_t kWriterCount = 2;
  static constexpr size_t kReaderNode = 2;

  void SetUp() override { start_cluster({.node_count = 3}); }

  uint64_t sum_writer_counters(const std::string& counter) {
    return query_counter("node-0", counter) + query_counter("node-1", counter);
  }

  // Each writer creates 300 files at a time, until their contention has started a shared period.
  void fill_directory(const std::string& name) {
    std::filesystem::create_directory(get_mount(0) / name);
    const uint64_t period_count = sum_writer_counters("fs.shared_periods_started");
    size_t batch_index = 0;
    ASSERT_TRUE(wait_until([&] {
      run_in_parallel(kWriterCount, [&](size_t node) {
        for (size_t index = 0; index < 300; ++index) {
          write_file(get_mount(node) / name / fmt::format("{}-{}-{}", batch_index, node, index),
                     "");
        }
      });
      ++batch_index;
      return sum_writer_counters("fs.shared_periods_started") > period_count;
    }));
  }
};

TEST_F(DirectoryTimeTest, TarSeesNoChangeAfterTheLastCreation) {
  fill_directory("shared");
  const ProcessResult result = run_command(
      {"tar", "-cf", get_directory() / "archive.tar", "-C", get_mount(kReaderNode), "shared"});
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_EQ(result.error_output, "");
}

TEST_F(DirectoryTimeTest, TimeIsStableAcrossTheCrashOfAWriter) {
  fill_directory("shared");
  const int64_t time_ns = get_modification_time_ns(get_mount(kReaderNode) / "shared");
  EXPECT_LE(std::chrono::nanoseconds(time_ns), std::chrono::system_clock::now().time_since_epoch());
  kill_processes({"node-1"});
  EXPECT_EQ(get_modification_time_ns(get_mount(0) / "shared"), time_ns);
  restart_processes();
  EXPECT_EQ(get_modification_time_ns(get_mount(1) / "shared"), time_ns);
}

}  // namespace
}  // namespace tandemfs
