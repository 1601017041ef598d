// Hand-written histories show that the checkers accept what the promises permit and no more.

#include <gtest/gtest.h>

#include "simulation/checker/directory_times.h"
#include "simulation/checker/history.h"
#include "simulation/checker/linearizability.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class CheckerTest : public testing::Test {
 protected:
  Timestamp take_timestamp() { return {++order, now += 1ms}; }

  static Attributes make_attributes(FileTag file, uint64_t size = 0) {
    return {.id = {.number = file},
            .mode = S_IFREG | kInitialPermissions,
            .link_count = 1,
            .gid = file,
            .size = size};
  }

  size_t invoke(Operation operation) {
    operation.invoke_time = take_timestamp();
    return history.add_operation(std::move(operation));
  }
  void complete(size_t index) { history.get_operation(index).return_time = take_timestamp(); }
  void run(Operation operation) { complete(invoke(std::move(operation))); }

  Operation make_path_operation(OperationType type, uint32_t node, const std::string& name) {
    return {.type = type, .node = node, .directory = kRootTag, .name = history.intern_name(name)};
  }
  FileTag create(uint32_t node, const std::string& name) {
    Operation operation = make_path_operation(OperationType::kCreate, node, name);
    operation.file = history.allocate_tag(false);
    operation.permissions = kInitialPermissions;
    operation.attributes = make_attributes(operation.file);
    run(operation);
    return operation.file;
  }
  void lookup(uint32_t node, const std::string& name, FileTag result, uint64_t size = 0) {
    Operation operation = make_path_operation(OperationType::kLookup, node, name);
    operation.error = result == kNoFile ? ENOENT : 0;
    operation.attributes = make_attributes(result, size);
    run(operation);
  }
  Operation make_rename(uint32_t node, const std::string& source, const std::string& target,
                        FileTag file) {
    Operation operation = make_path_operation(OperationType::kRename, node, source);
    operation.target_directory = kRootTag;
    operation.target_name = history.intern_name(target);
    operation.renamed.source.number = file;
    return operation;
  }
  void unlink(uint32_t node, const std::string& name) {
    run(make_path_operation(OperationType::kUnlink, node, name));
  }
  void append(uint32_t node, FileTag file, uint64_t end_offset) {
    run({.type = OperationType::kWrite,
         .node = node,
         .file = file,
         .is_append = true,
         .length = 1,
         .byte_count = 1,
         .end_offset = end_offset});
  }
  void sync(uint32_t node, FileTag file) {
    run({.type = OperationType::kSync, .node = node, .file = file});
  }
  void close(uint32_t node, FileTag file) {
    run({.type = OperationType::kClose, .node = node, .file = file});
  }
  void truncate(uint32_t node, FileTag file, uint64_t size) {
    run({.type = OperationType::kTruncate,
         .node = node,
         .file = file,
         .length = size,
         .attributes = make_attributes(file, size)});
  }
  void stat_root(uint32_t node, int64_t modification_time_ns) {
    run({.type = OperationType::kGetAttributes,
         .node = node,
         .file = kRootTag,
         .attributes = {.link_count = 2, .modification_time_ns = modification_time_ns}});
  }
  void fail_node(uint32_t node, NodeFailure::Type type) {
    faults.impairments.push_back({node, now, now});
    faults.failures.push_back({type, node, take_timestamp()});
  }
  void kill_node(uint32_t node) { fail_node(node, NodeFailure::Type::kKilled); }
  void fence_node(uint32_t node) { fail_node(node, NodeFailure::Type::kRecovered); }

  bool is_linearizable() const { return check_linearizability(history, faults).has_value(); }

  // Lists the root during a rename of "a" to "b", with the given result.
  bool is_listing_accepted(const std::vector<std::string>& names) {
    history = History("test");
    const FileTag file = create(0, "a");
    Operation listing = make_path_operation(OperationType::kList, 1, "");
    for (const std::string& name : names) {
      listing.listed_names.push_back({history.intern_name(name), file});
    }
    const size_t index = invoke(listing);
    run(make_rename(0, "a", "b", file));
    complete(index);
    return is_linearizable();
  }

  History history{"test"};
  FaultLog faults;
  uint64_t order = 0;
  Duration now{};
};

TEST_F(CheckerTest, ConcurrentRenameIsSeenEntirelyBeforeOrAfter) {
  const FileTag file = create(0, "a");
  const size_t rename = invoke(make_rename(0, "a", "b", file));
  lookup(1, "a", file);
  lookup(1, "b", file);
  complete(rename);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "a", file);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, InterruptedRenameLeavesOneName) {
  const FileTag file = create(1, "a");
  invoke(make_rename(0, "a", "b", file));
  kill_node(0);
  lookup(1, "a", kNoFile);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "b", kNoFile);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, InterruptedWriteIsShortOnlyAtABlockBoundaryOfAFullVolume) {
  const FileTag file = create(1, "a");
  append(1, file, 1);
  invoke({.type = OperationType::kWrite, .file = file, .is_append = true, .length = 10'000});
  kill_node(0);
  lookup(1, "a", file, 8192);
  EXPECT_FALSE(is_linearizable());
  faults.may_run_out_of_space = true;
  EXPECT_TRUE(is_linearizable());
  history.get_operation(history.get_operations().size() - 1).attributes.size = 8193;
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, CoalescingRenameReportsExactlyTheFileBeforeTheCoalescedOne) {
  const FileTag replaced = create(0, "name");
  const FileTag coalesced = create(1, "a");
  const FileTag last = create(2, "b");
  const size_t coalesced_rename = invoke(make_rename(1, "a", "name", coalesced));
  const size_t last_rename = invoke(make_rename(2, "b", "name", last));
  complete(last_rename);
  complete(coalesced_rename);
  lookup(0, "name", last);
  history.get_operation(coalesced_rename).renamed.is_coalesced = true;
  std::optional<InodeId>& target = history.get_operation(last_rename).renamed.target;
  EXPECT_FALSE(is_linearizable());
  target = {.number = coalesced};
  EXPECT_FALSE(is_linearizable());
  target = {.number = replaced};
  EXPECT_TRUE(is_linearizable());
  history.get_operation(coalesced_rename).renamed.target = target;
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, CoalescedFileIsNeverSeenUnderItsTargetName) {
  create(0, "name");
  const FileTag coalesced = create(1, "a");
  Operation rename = make_rename(1, "a", "name", coalesced);
  rename.renamed.is_coalesced = true;
  run(rename);
  lookup(0, "name", coalesced);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, ReturnedCreateMustSurviveCrash) {
  create(0, "a");
  kill_node(0);
  lookup(1, "a", kNoFile);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, InterruptedUnlinkThatItsOwnNodeObservedMustSurviveCrash) {
  const FileTag file = create(1, "a");
  invoke(make_path_operation(OperationType::kUnlink, 0, "a"));
  lookup(0, "a", kNoFile);
  kill_node(0);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "a", file);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, RenameMakesEarlierWritesDurable) {
  const FileTag file = create(0, "a");
  append(0, file, 1);
  run(make_rename(0, "a", "b", file));
  kill_node(0);
  lookup(1, "b", file, 0);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceMustNotHideCreateEvenIfNodeCrashesLater) {
  create(0, "a");
  fence_node(0);
  lookup(1, "a", kNoFile);
  EXPECT_FALSE(is_linearizable());
  kill_node(0);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, ExclusiveCreateMustExcludeAnotherAcrossFence) {
  create(0, "a");
  fence_node(0);
  create(1, "a");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceMustNotHideUnlink) {
  const FileTag file = create(1, "a");
  unlink(0, "a");
  fence_node(0);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "a", file);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceMustNotHideChangeOfMode) {
  const FileTag file = create(1, "a");
  Attributes attributes = make_attributes(file);
  attributes.mode = S_IFREG | 0600;
  run({.type = OperationType::kChangeMode,
       .file = file,
       .permissions = 0600,
       .attributes = attributes});
  fence_node(0);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "a", file);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceMustNotHideXattr) {
  const FileTag file = create(1, "a");
  run({.type = OperationType::kSetXattr, .file = file, .xattr_checksum = 7});
  fence_node(0);
  EXPECT_TRUE(is_linearizable());
  run({.type = OperationType::kGetXattr, .node = 1, .file = file, .error = ENODATA});
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceMustNotHideTruncation) {
  const FileTag file = create(1, "a");
  truncate(0, file, 5);
  fence_node(0);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "a", file, 0);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceMustNotHideWriteToOpenFile) {
  const FileTag file = create(1, "a");
  append(0, file, 1);
  fence_node(0);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "a", file, 0);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, WriteToOpenFileMustSurviveCrash) {
  const FileTag file = create(1, "a");
  append(0, file, 1);
  kill_node(0);
  EXPECT_TRUE(is_linearizable());
  lookup(1, "a", file, 0);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceMustNotChangeInodeNumber) {
  const FileTag file = create(0, "a");
  fence_node(0);
  lookup(0, "a", file);
  EXPECT_TRUE(is_linearizable());
  history.get_operation(1).attributes.id.number += 100;
  EXPECT_FALSE(is_linearizable());
}

TEST_F(CheckerTest, FenceAndRemoteTruncationPermitNoError) {
  const FileTag file = create(1, "a");
  append(0, file, 1);
  fence_node(0);
  truncate(1, file, 0);
  const size_t first_index = history.get_operations().size();
  sync(0, file);
  close(0, file);
  run(make_rename(0, "a", "b", file));
  EXPECT_TRUE(is_linearizable());
  for (size_t index = first_index; index < history.get_operations().size(); ++index) {
    history.get_operation(index).error = EIO;
    EXPECT_FALSE(is_linearizable()) << index;
    history.get_operation(index).error = 0;
  }
}

TEST_F(CheckerTest, ListingShowsExactlyOneNameOfRename) {
  EXPECT_TRUE(is_listing_accepted({"a"}));
  EXPECT_TRUE(is_listing_accepted({"b"}));
  EXPECT_FALSE(is_listing_accepted({}));
  EXPECT_FALSE(is_listing_accepted({"a", "b"}));
  EXPECT_FALSE(is_listing_accepted({"c"}));
}

TEST_F(CheckerTest, DirectoryTimeMustShowChange) {
  stat_root(1, 5);
  create(0, "a");
  stat_root(1, 1005);
  EXPECT_TRUE(check_directory_times(history, faults));
  create(0, "b");
  stat_root(1, 2004);
  EXPECT_FALSE(check_directory_times(history, faults));
}

TEST_F(CheckerTest, DirectoryTimeMustNotGoBack) {
  faults.max_wall_clock_skew = 1s;
  stat_root(1, 5);
  create(0, "a");
  create(2, "b");
  stat_root(3, 4);
  EXPECT_FALSE(check_directory_times(history, faults));
}

TEST_F(CheckerTest, QuietDirectoryTimeMustBeStable) {
  create(0, "a");
  stat_root(1, 5);
  fence_node(0);
  kill_node(2);
  stat_root(1, 6);
  EXPECT_FALSE(check_directory_times(history, faults));
}

}  // namespace
}  // namespace tandemfs
