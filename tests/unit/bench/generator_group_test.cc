#include <gtest/gtest.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "bench/benchmark.h"
#include "bench/posix.h"

namespace tandemfs::bench {
namespace {

namespace fs = std::filesystem;

class GeneratorGroup : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "group_test.XXXXXX";
    ASSERT_NE(::mkdtemp(path.data()), nullptr);
    root = path;
    options.mounts = {path};
    options.workload.directory = "mail";
    options.group = {.name = "run", .size = 3};
    options.delivery_count = 200;
    options.skip_fsync = true;
    options.show_progress = false;
  }
  void TearDown() override { fs::remove_all(root); }

  // A generator forks, so it needs a process of its own.
  pid_t start_generator(uint32_t index) {
    const pid_t child = ::fork();
    if (child == 0) {
      options.group.index = index;
      const Result<Report> report = run_benchmark(options);
      ::_exit(report && report->is_successful() ? 0 : 1);
    }
    return child;
  }

  static int wait_for_exit_code(pid_t child) {
    int status = 0;
    ::waitpid(child, &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  }

  void join_phase(const std::string& phase, uint32_t index) const {
    const fs::path directory = root / "mail/group-run" / phase;
    fs::create_directories(directory);
    ASSERT_TRUE(File::open(directory / std::to_string(index), O_WRONLY | O_CREAT));
  }

  ptrdiff_t count_entries(const std::string& directory) const {
    return std::distance(fs::directory_iterator(root / "mail" / directory), {});
  }

  fs::path root;
  BenchOptions options;
};

TEST_F(GeneratorGroup, DividesTheLoadAndMergesTheResults) {
  options.prefill_count = 100;
  const std::array children = {start_generator(1), start_generator(2)};
  const Report report = run_benchmark(options).value();
  for (const pid_t child : children) {
    EXPECT_EQ(wait_for_exit_code(child), 0);
  }
  EXPECT_TRUE(report.is_successful()) << format_as_text(report);
  EXPECT_EQ(report.acknowledged_count, 200);
  EXPECT_EQ(report.verified_count, 200);
  const LoadReport load = report.load.value_or(LoadReport{});
  EXPECT_EQ(load.delivery_count, 200);
  EXPECT_GT(load.p50_ms, 0);
  EXPECT_LE(load.p99_ms, load.max_ms);
  EXPECT_EQ(count_entries("new"), 300);
  EXPECT_EQ(run_benchmark(options).error().code, EEXIST);
}

TEST_F(GeneratorGroup, EachGeneratorHasItsOwnHostNameAndReportsItsOwnMounts) {
  options.delivery_count = 0;
  options.mount_delivery_count = 20;
  options.prefill_count = 30;
  options.mounts_per_host = 1;
  options.reports_mounts = true;
  const std::array children = {start_generator(1), start_generator(2)};
  const Report report = run_benchmark(options).value();
  for (const pid_t child : children) {
    EXPECT_EQ(wait_for_exit_code(child), 0);
  }
  EXPECT_EQ(report.verified_count, 60);
  const LoadReport load = report.load.value_or(LoadReport{});
  EXPECT_GT(load.step_p99_ms[static_cast<size_t>(Step::kRename)], 0);
  ASSERT_EQ(load.mounts.size(), 1);
  EXPECT_EQ(load.mounts[0].delivery_count, 20);
  EXPECT_GE(load.mounts[0].latency_seconds, load.mounts[0].call_seconds);
  for (const char* host : {".mx1.mail.example", ".mx2.mail.example", ".mx3.mail.example"}) {
    EXPECT_EQ(
        std::count_if(fs::directory_iterator(root / "mail/new"), {},
                      [&](const auto& entry) { return entry.path().string().ends_with(host); }),
        30);
  }
}

TEST_F(GeneratorGroup, EveryGeneratorFailsIfOneDeliveryIsMissing) {
  // Generator 1 starts only after generator 0 has delivered, and then verifies those deliveries.
  options.group.size = 2;
  join_phase("prepared", 2);
  const pid_t first = start_generator(0);
  while (!fs::exists(root / "mail/group-run/recorded/0")) {
    ASSERT_EQ(::waitpid(first, nullptr, WNOHANG), 0);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  fs::remove(*fs::directory_iterator(root / "mail/new"));
  options.group.index = 1;
  const Report report = run_benchmark(options).value();
  EXPECT_EQ(report.mismatches, (std::map<std::string, uint64_t>{{"missing", 1}}));
  EXPECT_EQ(report.verified_count, 199);
  EXPECT_EQ(wait_for_exit_code(first), 1);
}

TEST_F(GeneratorGroup, RefusesAnIndexOutsideTheGroup) {
  options.group.index = 3;
  EXPECT_EQ(run_benchmark(options).error().code, EINVAL);
}

}  // namespace
}  // namespace tandemfs::bench
