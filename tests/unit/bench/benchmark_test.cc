#include "bench/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "bench/message.h"
#include "bench/phase.h"
#include "bench/posix.h"
#include "bench/record_file.h"
#include "bench/verifier.h"

namespace tandemfs::bench {
namespace {

namespace fs = std::filesystem;
using Counts = std::map<std::string, uint64_t>;

class Benchmark : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "bench_test.XXXXXX";
    ASSERT_NE(::mkdtemp(path.data()), nullptr);
    root = path;
    options.mounts = {path, path, path};
    options.workload.directory = "mail";
    options.threads_per_mount = 2;
    options.delivery_count = 200;
    options.skip_fsync = true;
    options.show_progress = false;
    options.record_path = root / "record";
  }
  void TearDown() override { fs::remove_all(root); }

  Report run_successfully() {
    Report report = run_benchmark(options).value();
    EXPECT_TRUE(report.is_successful()) << format_as_text(report);
    EXPECT_GT(report.verified_count, 0);
    EXPECT_EQ(report.verified_count, report.acknowledged_count);
    BenchOptions verify_options = options;
    verify_options.verify_path = options.record_path;
    recorded = read_record(verify_options).value();
    return report;
  }

  Counts find_mismatches(bool were_mounts_lost = false) {
    EXPECT_TRUE(verify_deliveries(*recorded, std::vector(kMaxMountCount, were_mounts_lost)));
    Report report;
    collect_counts(*recorded, report);
    return report.mismatches;
  }

  fs::path get_path(uint64_t id) const { return root / recorded->workload.get_delivered_path(id); }

  void write_message(const fs::path& path, uint64_t id, uint64_t run_id_offset = 0) const {
    Bytes buffer;
    std::ofstream(path) << as_string_view(
        encode_message(recorded->options.workload.run_id + run_id_offset, id, 4096, buffer));
  }

  ptrdiff_t count_entries(const std::string& directory) const {
    return std::distance(fs::directory_iterator(root / "mail" / directory), {});
  }

  fs::path root;
  BenchOptions options;
  std::unique_ptr<RunState> recorded;
};

TEST_F(Benchmark, TimelineHasOneElementForEachInterval) {
  options.delivery_count = 0;
  options.rate = 200;
  options.duration_seconds = 1;
  options.interval_seconds = 0.1;
  const auto start_unix_seconds = static_cast<double>(std::time(nullptr));
  const LoadReport load = run_successfully().load.value();
  // More than intervals of a second would give. A loaded machine can lose some, or add some.
  EXPECT_GE(load.timeline.size(), 3);
  EXPECT_GE(load.timeline_start_unix_seconds, start_unix_seconds);
  EXPECT_LE(load.timeline_start_unix_seconds, static_cast<double>(std::time(nullptr)) + 1);
}

TEST_F(Benchmark, UnmeasuredMountsAreVerifiedButNotMeasured) {
  options.unmeasured_mounts = {root};
  const Report report = run_successfully();
  EXPECT_EQ(report.verified_count, options.delivery_count);
  EXPECT_EQ(report.load.value().delivery_count, 0);
  options.unmeasured_mounts = {root / "other"};
  EXPECT_EQ(run_benchmark(options).error().code, EINVAL);
}

TEST_F(Benchmark, DeliveriesWithDirectoryDescriptorsAreVerifiedAndLabelled) {
  options.uses_directory_descriptors = true;
  const Report report = run_successfully();
  EXPECT_EQ(report.verified_count, options.delivery_count);
  EXPECT_NE(format_as_text(report).find("directory descriptors"), std::string::npos);
  EXPECT_NE(format_as_json(report).find("directory_descriptors"), std::string::npos);
  options.workload.layout = Layout::kSpread;
  EXPECT_EQ(run_benchmark(options).error().code, EINVAL);
}

TEST_F(Benchmark, MountsOfOneProcessKeepTheirWorkingDirectories) {
  options.cpus.assign(options.mounts.size(), sched_getcpu());
  options.has_process_per_cpu = true;
  EXPECT_EQ(run_successfully().verified_count, options.delivery_count);
  options.mounts = {root / "first", root / "second"};
  options.cpus.resize(2);
  std::ranges::for_each(options.mounts, [](const auto& path) { fs::create_directory(path); });
  RunState state(options);
  std::atomic<uint64_t>& started_count = state.get_counters().next_item;
  const auto create_file = [&](size_t mount_index, size_t /*thread_index*/) {
    for (++started_count; started_count < 2;) {
      std::this_thread::yield();
    }
    state.report_status(
        mount_index,
        File::open(std::to_string(getpid()), O_WRONLY | O_CREAT).map([](const File&) {}));
  };
  ASSERT_TRUE(run_on_mounts(state, {0, 1}, 1, create_file, [] {}));
  ASSERT_FALSE(fs::is_empty(root / "first"));
  EXPECT_TRUE(
      fs::exists(root / "second" / fs::directory_iterator(root / "first")->path().filename()));
}

TEST_F(Benchmark, MaildirsArePrivateAndBelowTheirDomain) {
  options.workload.layout = Layout::kMaildirs;
  options.workload.mailbox_count = 1;
  run_successfully();
  const std::string maildir = "domain0/user000000/Maildir";
  EXPECT_EQ(count_entries(maildir + "/new"), options.delivery_count);
  EXPECT_EQ(status(root / options.workload.directory / maildir).permissions(),
            std::filesystem::perms::owner_all);
}

TEST_F(Benchmark, NamesHaveTheHostNumberOfAMount) {
  options.mounts_per_host = 1;
  options.workload.race_percent = 10;
  run_successfully();
  size_t name_count = 0;
  for (const auto& entry :
       std::filesystem::directory_iterator(root / options.workload.directory / "new")) {
    EXPECT_THAT(entry.path().string(), testing::ContainsRegex(R"(\.mx[1-9]\.mail\.example$)"));
    ++name_count;
  }
  EXPECT_GT(name_count, options.delivery_count / 2);
}

TEST_F(Benchmark, CpusMustExistAndMatchTheMounts) {
  options.cpus.assign(options.mounts.size(), sched_getcpu());
  EXPECT_EQ(run_successfully().verified_count, options.delivery_count);
  options.cpus.assign(options.mounts.size(), 1'000'000);
  const Result<Report> report = run_benchmark(options);
  EXPECT_FALSE(report && report->is_successful());
  options.cpus.push_back(0);
  EXPECT_EQ(run_benchmark(options).error().code, EINVAL);
}

TEST_F(Benchmark, SmallPercentileCountsOnlyBodiesUpTo64KiB) {
  options.workload.fixed_size_bytes = 65536;
  const LoadReport small = run_successfully().load.value();
  EXPECT_EQ(small.small_p99_ms, small.p99_ms);
  options.workload.directory = "large";
  options.workload.fixed_size_bytes = 65537;
  EXPECT_EQ(run_successfully().load.value().small_p99_ms, 0);
}

TEST_F(Benchmark, DeliversTheRequestedCount) {
  options.skip_fsync = false;
  options.fsync_directory = true;
  EXPECT_EQ(run_successfully().load->delivery_count, 200);
  EXPECT_EQ(count_entries("new"), 200);
  EXPECT_EQ(count_entries("tmp"), 0);
}

TEST_F(Benchmark, OpenLoopStartsNoMoreThanTheRate) {
  options.delivery_count = 0;
  options.rate = 300;
  options.duration_seconds = 1;
  const Report report = run_successfully();
  EXPECT_EQ(report.acknowledged_count + report.load->unsent_count, 300);
}

TEST_F(Benchmark, ClosedLoopHasNoUnsentDeliveries) {
  options.delivery_count = 0;
  options.duration_seconds = 0.5;
  options.workload.layout = Layout::kRace;
  EXPECT_EQ(run_successfully().load->unsent_count, 0);
}

TEST_F(Benchmark, PrefillIsReusedAndSurvivesCleanup) {
  options.cleanup = true;
  options.prefill_count = 50;
  run_successfully();
  options.prefill_count = 80;
  run_successfully();
  EXPECT_EQ(count_entries("new"), 80);
}

TEST_F(Benchmark, ConsumersRemoveEveryMessageOnce) {
  options.workload.layout = Layout::kSpread;
  options.workload.mailbox_count = 20;
  options.workload.sizes = SizeDistribution::kMixed;
  options.consumers_per_mount = 2;
  options.consumers_rename = true;
  EXPECT_EQ(run_successfully().consumed_count, 200);
  EXPECT_EQ(count_entries("user000000/new") + count_entries("user000000/cur"), 0);
}

TEST_F(Benchmark, RacingLinksRejectOneOfEachPair) {
  options.workload.deliver_by_link = true;
  options.workload.race_percent = 100;
  EXPECT_EQ(run_successfully().acknowledged_count, 100);
  EXPECT_EQ(count_entries("new"), 100);
}

TEST_F(Benchmark, DetectsMissingMessage) {
  run_successfully();
  fs::remove(get_path(17));
  options.verify_path = options.record_path;
  const Report report = run_benchmark(options).value();
  EXPECT_EQ(report.mismatches, (Counts{{"missing", 1}}));
  EXPECT_EQ(report.verified_count, 199);
  EXPECT_FALSE(report.is_successful());
}

TEST_F(Benchmark, DetectsTruncatedAndExtendedMessages) {
  run_successfully();
  fs::resize_file(get_path(1), 0);
  fs::resize_file(get_path(2), 4095);
  fs::resize_file(get_path(3), 4097);
  EXPECT_EQ(find_mismatches(), (Counts{{"corrupt", 3}}));
  EXPECT_EQ(recorded->get_counters().verified_count, 197);
}

TEST_F(Benchmark, DetectsContentOfAnotherRunOrName) {
  run_successfully();
  write_message(get_path(1), 1, 1);
  write_message(get_path(2), 3);
  EXPECT_EQ(find_mismatches(), (Counts{{"corrupt", 1}, {"wrong_message", 1}}));
}

TEST_F(Benchmark, DetectsRemainingTemporaryNameEvenOfALostMount) {
  run_successfully();
  write_message(root / recorded->workload.get_temporary_path(5), 5);
  EXPECT_EQ(find_mismatches(true), (Counts{{"temporary_name", 1}}));
}

TEST_F(Benchmark, AcceptsAnyOutcomeOfADeliveryThatALostMountDidNotAcknowledge) {
  run_successfully();
  recorded->deliveries[5].flags = Delivery::kFinished;
  recorded->deliveries[6].flags = Delivery::kFinished;
  fs::rename(get_path(5), root / recorded->workload.get_temporary_path(5));
  EXPECT_EQ(find_mismatches(true), Counts{});
}

TEST_F(Benchmark, DetectsConsumedMessageThatReappears) {
  options.consumers_per_mount = 1;
  run_successfully();
  write_message(get_path(9), 9);
  EXPECT_EQ(find_mismatches(), (Counts{{"duplicate", 1}}));
}

TEST_F(Benchmark, DetectsRaceWonByAReplacedMessage) {
  options.workload.layout = Layout::kRace;
  options.workload.race_name_count = 1;
  options.mounts.resize(1);
  options.threads_per_mount = 1;
  run_successfully();
  EXPECT_EQ(count_entries("new"), 1);
  write_message(get_path(0), 198);
  EXPECT_EQ(find_mismatches(), (Counts{{"wrong_message", 1}}));
}

TEST_F(Benchmark, RefusesMountsOfDifferentFilesystems) {
  fs::create_directory(root / "other");
  options.mounts[1] = root / "other";
  EXPECT_EQ(run_benchmark(options).error().code, ENOENT);
}

TEST_F(Benchmark, RefusesTruncatedRecord) {
  run_successfully();
  fs::resize_file(options.record_path, fs::file_size(options.record_path) - sizeof(Delivery));
  options.verify_path = options.record_path;
  EXPECT_EQ(run_benchmark(options).error().code, EINVAL);
}

}  // namespace
}  // namespace tandemfs::bench
