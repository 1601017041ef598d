#include "history/checker_fixture.h"

namespace tandemfs::history {
namespace {

TEST_F(Checker, OldNameOfAJobMustNotResolve) {
  add_record({0, 10, 20}, {.kind = Kind::kMoveJob});
  add_record({1, 19, 30}, {.kind = Kind::kFindJob});
  add_record({1, 31, 32, ENOENT}, {.kind = Kind::kFindJob});
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({2, 21, 22}, {.kind = Kind::kFindJob});
  EXPECT_EQ(find_violated_rules(), Rules{"old-name"});
}

TEST_F(Checker, CurrentNameOfAJobMustResolve) {
  add_record({0, 10, 20}, {.kind = Kind::kMoveJob});
  add_record({1, 19, 30, ENOENT}, {.kind = Kind::kFindJob, .value = 1});
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({2, 21, 22, ENOENT}, {.kind = Kind::kMoveJob, .value = 1});
  EXPECT_EQ(find_violated_rules(), Rules{"current-name"});
}

TEST_F(Checker, ParentOfAJobMustBeCurrent) {
  add_record({0, 10, 20}, {.kind = Kind::kMoveJob});
  add_record({0, 30, 40}, {.kind = Kind::kMoveJob, .value = 1});
  add_record({1, 19, 21}, {.kind = Kind::kStatJobParent, .value = 0});
  add_record({1, 29, 31}, {.kind = Kind::kStatJobParent, .value = 2});
  EXPECT_EQ(find_violated_rules(), Rules{});
  for (const uint64_t queue : {0, 2}) {
    records[2].clear();
    add_record({2, 21, 29}, {.kind = Kind::kStatJobParent, .value = queue});
    EXPECT_EQ(find_violated_rules(), Rules{"parent"});
  }
}

TEST_F(Checker, InterruptedMoveOfAJobPermitsBothParentsUntilTheNextMove) {
  faults = "0.015 0.1 kill node-0";
  add_record({0, 10, 20, ENOTCONN}, {.kind = Kind::kMoveJob});
  add_session(0, 100);
  add_record({1, 30, 31}, {.kind = Kind::kStatJobParent, .value = 0});
  add_record({1, 32, 33}, {.kind = Kind::kStatJobParent, .value = 1});
  add_record({1, 200, 210}, {.kind = Kind::kMoveJob, .value = 1});
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_record({2, 220, 221}, {.kind = Kind::kStatJobParent, .value = 0});
  EXPECT_EQ(find_violated_rules(), Rules{"parent"});
}

}  // namespace
}  // namespace tandemfs::history
