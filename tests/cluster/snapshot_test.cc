// Snapshots of a running cluster whose image is on XFS.

#include <fmt/format.h>

#include <thread>

#include "cluster/local_cluster.h"
#include "cluster/loop_device.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr size_t kNodeCount = 3;

// Unmounts when the test closes the script's standard input or dies.
constexpr const char* kStorageScript = R"(
set -e
mkdir "$0" "$0/xfs" "$0/view"
trap 'umount --lazy --quiet "$0/view" || :; umount --lazy "$0/xfs"; rm -rf --one-file-system "$0"' EXIT
truncate --size 4G "$0/xfs.img"
/sbin/mkfs.xfs -q "$0/xfs.img"
mount -o loop "$0/xfs.img" "$0/xfs"
touch "$0/ready"
cat >/dev/null
)";

// Its first argument is the storage's directory. The file `delay` prolongs a capture, during which
// the file `suspended` exists.
constexpr const char* kSnapshotProgram = R"(#!/bin/sh
set -e
cd "$1/xfs"
case $2 in
  capture) mkdir "capture.$3"; cp --reflink volume.img* "capture.$3"
    if [ -e delay ]; then touch suspended; sleep 3; rm suspended; fi ;;
  attach) ln -s "$PWD/capture.$3/volume.img" "$4" ;;
  delete) rm -rf "capture.$3" ;;
esac
)";

// Each node delivers the numbers 0, 1, ... in order, each as the name and the body of a file.
class OrderedLoad {
 public:
  explicit OrderedLoad(const Path& mounts) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      threads_.emplace_back([=, this](const std::stop_token& stop_token) {
        const Path mount = mounts / std::to_string(node);
        const Path temporary = mount / "tmp" / std::to_string(node);
        for (; !stop_token.stop_requested(); ++counts_[node]) {
          const std::string name = fmt::format("{}.{}", node, counts_[node].load());
          ASSERT_EQ(try_write_file(temporary, name), 0);
          ASSERT_EQ(try_rename(temporary, mount / "new" / name), 0);
        }
      });
    }
  }

  // Waits until each node has delivered more, and returns their counts.
  std::vector<size_t> wait_for_progress() const {
    std::vector<size_t> counts;
    for (const std::atomic<size_t>& count : counts_) {
      EXPECT_TRUE(wait_until([&, expected = count + 5] { return count >= expected; }));
      counts.push_back(count);
    }
    return counts;
  }

 private:
  std::array<std::atomic<size_t>, kNodeCount> counts_{};
  std::vector<std::jthread> threads_;
};

class SnapshotTest : public ClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(wait_until([&] { return exists(storage / "ready"); }));
    run_checked_command(
        make_tandemfs_command({"mkfs", storage / "xfs/volume.img", "--size", "2G"}));
    create_symlink(storage / "xfs/volume.img", get_image_path());
    run_checked_command(make_tandemfs_command({"cluster", "up", get_directory()}));
    create_directory(get_mount(0) / "tmp");
    create_directory(get_mount(0) / "new");
  }

  void TearDown() override {
    ClusterTest::TearDown();
    EXPECT_EQ(storage_process.wait_for_exit().exit_code, 0);
  }

  void use_snapshot_program(const std::string& script = kSnapshotProgram) {
    const Path program = storage / "program";
    write_file(program, script);
    permissions(program, std::filesystem::perms::owner_all);
    options = {"--snapshot-command", fmt::format("{},{}", program.string(), storage.string())};
  }

  CommandLine make_snapshot_command(CommandLine arguments) const {
    arguments.insert(arguments.begin(), "snapshot");
    arguments.insert(arguments.end(), {"--config", get_config_path()});
    arguments.insert(arguments.end(), options.begin(), options.end());
    return make_tandemfs_command(arguments);
  }
  ProcessResult run_snapshot(const CommandLine& arguments) const {
    return run_checked_command(make_snapshot_command(arguments));
  }

  void expect_refusal(const CommandLine& arguments, const std::string& message) const {
    const std::string list = run_snapshot({"list"}).output;
    const ProcessResult result = run_command(make_snapshot_command(arguments));
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.error_output, HasSubstr(message));
    EXPECT_EQ(run_snapshot({"list"}).output, list);
  }

  // By name, the path of each snapshot's image.
  std::map<std::string, std::string> list_snapshots() const {
    std::map<std::string, std::string> images;
    std::istringstream output(run_snapshot({"list"}).output);
    for (std::string name, time, image; output >> name >> time >> image;) {
      images[name] = image;
    }
    return images;
  }

  // The snapshot has a gapless series from each node, at least as long as `counts` states.
  void check_snapshot(const std::string& name, const std::vector<size_t>& counts) const {
    run_checked_command(
        make_tandemfs_command({"fsck", "--verify-data", list_snapshots().at(name)}));
    run_snapshot({"mount", name, view});
    size_t total_count = 0;
    for (size_t node = 0; node < kNodeCount; ++node) {
      size_t count = 0;
      for (std::string file; exists(view / "new" / (file = fmt::format("{}.{}", node, count)));
           ++count) {
        ASSERT_EQ(read_file(view / "new" / file), file);
      }
      EXPECT_GE(count, counts[node]);
      total_count += count;
    }
    EXPECT_EQ(list_names(view / "new").size(), total_count);
    run_checked_command({"umount", view});
  }

  size_t count_captures() const {
    return std::ranges::count_if(list_names(storage / "xfs"), [](const std::string& name) {
      return name.starts_with("capture.");
    });
  }

  bool wait_for_deletion(const std::string& name) const {
    return wait_until(
        [&] { return run_command(make_snapshot_command({"delete", name})).exit_code == 0; });
  }

  const Path storage = get_directory().string() + "-storage";
  const Path view = storage / "view";
  Subprocess storage_process{{"sh", "-c", kStorageScript, storage}};
  CommandLine options;
};

TEST_F(SnapshotTest, HasEveryDeliveryThatHadReturned) {
  const OrderedLoad load(get_directory() / "mnt");
  for (const char* name : {"first", "second", "third"}) {
    const std::vector<size_t> counts = load.wait_for_progress();
    run_snapshot({"create", name});
    load.wait_for_progress();
    check_snapshot(name, counts);
  }
}

// Bug 761. At full size, one reflink of the whole image takes several seconds. In both sizes the
// deliveries change regions that have already been copied.
TEST_F(SnapshotTest, FragmentedImageIsCopiedWhileDeliveriesContinue) {
  stop_cluster();
  {
    const FileDescriptor image = open_file(get_image_path(), O_RDWR);
    const uint64_t step_bytes = select_size(64, 2) * kBlockBytes;
    std::string block(kBlockBytes, 0);
    for (uint64_t offset = 0; offset < 2 * kGibibyte; offset += step_bytes) {
      ASSERT_EQ(pread(image.get(), block.data(), kBlockBytes, offset), kBlockBytes);
      write_range(image, offset, block);
    }
    ASSERT_EQ(fsync(image.get()), 0);
  }
  restart_processes();
  const OrderedLoad load(get_directory() / "mnt");
  const std::vector<size_t> counts = load.wait_for_progress();
  run_snapshot({"create", "daily"});
  check_snapshot("daily", counts);
}

TEST_F(SnapshotTest, MountRestoresARemovedFileAndChangesNothing) {
  write_file(get_mount(0) / "new/message", "body");
  run_snapshot({"create", "daily"});
  remove(get_mount(1) / "new/message");
  stop_cluster();
  const Path image = list_snapshots().at("daily");
  const int64_t modification_time_ns = get_modification_time_ns(image);
  run_snapshot({"mount", "daily", view});
  restart_processes();
  run_checked_command({"cp", "-a", view / "new/message", get_mount(0) / "new"});
  EXPECT_EQ(read_file(get_mount(2) / "new/message"), "body");
  EXPECT_EQ(try_write_file(view / "new/message", "other"), EROFS);
  expect_refusal({"delete", "daily"}, "is mounted");
  EXPECT_EQ(get_modification_time_ns(image), modification_time_ns);
  run_checked_command({"umount", view});
  run_snapshot({"delete", "daily"});
  EXPECT_THAT(list_names(storage / "xfs/snapshots.volume.img"), IsEmpty());
}

TEST_F(SnapshotTest, KilledCommandsLeaveOnlyWholeSnapshots) {
  const OrderedLoad load(get_directory() / "mnt");
  const std::vector<size_t> counts = load.wait_for_progress();
  // The delays grow until a command finishes, so the kills cover its whole duration.
  for (const char* action : {"create", "delete"}) {
    const size_t expected_count = std::string_view(action) == "create" ? 1 : 0;
    for (auto delay = 2ms; list_snapshots().size() != expected_count; delay += delay / 4 + 1ms) {
      ASSERT_LT(delay, 60s);
      const Subprocess command(make_snapshot_command({action, "killed"}));
      std::this_thread::sleep_for(delay);
    }
    if (expected_count == 1) {
      check_snapshot("killed", counts);
    }
  }
  run_snapshot({"create", "last"});
  EXPECT_THAT(list_names(storage / "xfs/snapshots.volume.img"), ElementsAre("last"));
  load.wait_for_progress();
}

TEST_F(SnapshotTest, ProgramCapturesAttachesAndDeletes) {
  use_snapshot_program();
  const OrderedLoad load(get_directory() / "mnt");
  const std::vector<size_t> counts = load.wait_for_progress();
  run_snapshot({"create", "daily"});
  check_snapshot("daily", counts);
  EXPECT_TRUE(wait_for_deletion("daily"));
  EXPECT_EQ(count_captures(), 0);
}

TEST_F(SnapshotTest, TwoHostsWithOneSnapshotNameKeepEachOthersCaptures) {
  use_snapshot_program();
  const std::vector<size_t> counts(kNodeCount);
  run_snapshot({"create", "daily"});
  const CommandLine other_host = {"daily", "--state-directory", storage / "other-host"};
  const auto run_on_other_host = [&](const char* action) {
    CommandLine arguments = other_host;
    arguments.insert(arguments.begin(), action);
    return run_command(make_snapshot_command(arguments)).exit_code;
  };
  write_file(storage / "xfs/delay", "");
  EXPECT_EQ(run_on_other_host("create"), 1);
  ASSERT_EQ(count_captures(), 1);
  remove(storage / "xfs/delay");
  EXPECT_EQ(run_on_other_host("create"), 0);
  EXPECT_EQ(run_on_other_host("delete"), 0);
  ASSERT_EQ(count_captures(), 1);
  check_snapshot("daily", counts);
}

TEST_F(SnapshotTest, CaptureOfAnEarlierReleaseIsDeletedByItsSnapshotName) {
  use_snapshot_program();
  run_snapshot({"create", "daily"});
  const Path image = list_snapshots().at("daily");
  rename(read_symlink(image).parent_path(), storage / "xfs/capture.daily");
  ASSERT_TRUE(remove(image.parent_path() / ".capture-name"));
  run_snapshot({"delete", "daily"});
  EXPECT_EQ(count_captures(), 0);
}

// The owner record of the capture names another device than the one that holds the capture.
TEST_F(SnapshotTest, CaptureOnABlockDeviceGivesNoWarning) {
  run_checked_command(make_tandemfs_command({"cluster", "down", get_directory()}));
  run_checked_command(
      make_tandemfs_command({"cluster", "up", get_directory(), "--durability-mode", "group_sync"}));
  run_checked_command({"truncate", "--size", "2G", storage / "xfs/capture"});
  std::vector<FileDescriptor> descriptors;
  const Path device =
      attach_loop_device(storage / "xfs/capture", /*sector_bytes=*/512, descriptors);
  use_snapshot_program(fmt::format(R"(#!/bin/sh
case $2 in
  capture) exec cp --reflink=always "$1/xfs/volume.img" "$1/xfs/capture" ;;
  attach) exec ln -s {} "$4" ;;
esac
)",
                                   device.string()));
  const ProcessResult result = run_snapshot({"create", "daily"});
  EXPECT_THAT(result.output, StartsWith("daily "));
  EXPECT_THAT(result.error_output, IsEmpty());
  EXPECT_THAT(run_checked_command(make_tandemfs_command({"fsck", device})).error_output,
              HasSubstr("has not been released"));
}

TEST_F(SnapshotTest, SlowCapturesAreAbandonedAndFenceNobody) {
  use_snapshot_program();
  write_file(storage / "xfs/delay", "");
  const OrderedLoad load(get_directory() / "mnt");
  for (int attempt = 0; attempt < 3; ++attempt) {
    expect_refusal({"create", "slow"}, "took longer than the 1s");
    EXPECT_EQ(count_captures(), 0);
    EXPECT_FALSE(exists(storage / "xfs/suspended"));
  }
  load.wait_for_progress();
  EXPECT_THAT(query_status().at("recoveries"), IsEmpty());
}

TEST_F(SnapshotTest, TerminatedCreateLetsItsProgramFinish) {
  use_snapshot_program();
  write_file(storage / "xfs/delay", "");
  Subprocess create(make_snapshot_command({"create", "terminated"}));
  ASSERT_TRUE(wait_until([&] { return exists(storage / "xfs/suspended"); }));
  create.send_signal(SIGTERM);
  EXPECT_NE(create.wait_for_exit().exit_code, 0);
  EXPECT_FALSE(exists(storage / "xfs/suspended"));
  EXPECT_THAT(list_snapshots(), IsEmpty());
}

TEST_F(SnapshotTest, RetentionDeletesOnlyTheOldestAutomaticSnapshots) {
  for (const char* name : {"manual", "auto-b", "auto-a"}) {
    run_snapshot({"create", name});
  }
  run_snapshot({"create", "--keep", "2"});
  EXPECT_THAT(list_snapshots(), ElementsAre(testing::Key(StartsWith("auto-2")),
                                            testing::Key("auto-a"), testing::Key("manual")));
}

TEST_F(SnapshotTest, RefusalsNameTheirCauseAndChangeNothing) {
  run_snapshot({"create", "daily"});
  expect_refusal({"create", "daily"}, "exists");
  expect_refusal({"create", "../outside"}, "invalid snapshot name");
  expect_refusal({"delete", ".."}, "invalid snapshot name");
  expect_refusal({"mount", "absent", view}, "cannot find the snapshot absent");

  const Path other_image = storage / "xfs/other.img";
  run_checked_command(make_tandemfs_command({"mkfs", other_image, "--size", "64M"}));
  expect_refusal({"create", "other", "--image", other_image},
                 "not the one that block_server serves");
  expect_refusal({"create", "other", "--image", "/dev/null"}, "XFS or btrfs");

  const Path filler = storage / "xfs/filler";
  run_checked_command({"fallocate", "--length",
                       std::to_string(get_free_bytes(storage / "xfs") - 32 * kMebibyte), filler});
  expect_refusal({"create", "other"}, "delete a snapshot or enlarge");
  remove(filler);
}

// The snapshot itself needs almost no space, and the volume is idle.
TEST_F(SnapshotTest, NeedsLessFreeSpaceThanTheImageOccupies) {
  const uint64_t image_bytes = get_status(storage / "xfs/volume.img").st_blocks * kSectorBytes;
  const Path filler = storage / "xfs/filler";
  run_checked_command({"fallocate", "--length",
                       std::to_string(get_free_bytes(storage / "xfs") - image_bytes * 3 / 4),
                       filler});
  const ProcessResult result = run_command(make_snapshot_command({"create", "daily"}));
  remove(filler);
  if (result.exit_code != 0) {
    ASSERT_THAT(result.error_output, HasSubstr("delete a snapshot or enlarge"));
  }
  EXPECT_KNOWN_BUG(761, result.exit_code == 0);
}

}  // namespace
}  // namespace tandemfs
