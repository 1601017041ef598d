// Histories of calls without an fsync, around a fence of node 0 (promise P6).

#include "history/checker_fixture.h"

namespace tandemfs::history {
namespace {

class RegisterChecker : public Checker {
 protected:
  // Starts a new history of one register.
  void select_register(RegisterType type) {
    records = {};
    faults = "0.03 3 stop node-0";
    key = static_cast<uint64_t>(type);
    violation = {std::string("linearizable (") + get_register_type_name(key) + ")"};
  }
  void add_set(Call call, RegisterAccess access, uint8_t value) {
    add_record(call, {.kind = Kind::kSetRegister,
                      .source = access,
                      .target = value,
                      .key = key,
                      .value = ++set_count});
  }
  // Closes the descriptor of the last add_set.
  void add_close(Call call) {
    add_record(call, {.kind = Kind::kCloseRegister, .key = key, .value = set_count});
  }
  void add_get(Call call, uint64_t value) {
    add_record(call, {.kind = Kind::kGetRegister, .key = key, .value = value});
  }

  uint64_t key = 0;
  uint64_t set_count = 0;
  Rules violation;
};

TEST_F(RegisterChecker, CrashHidesNoChange) {
  for (const auto& [type, access] : {std::pair{RegisterType::kMode, kByPath},
                                     {RegisterType::kXattr, kByPath},
                                     {RegisterType::kSize, kByPath},
                                     {RegisterType::kSize, kAllocate},
                                     {RegisterType::kLockFile, kExclusive},
                                     {RegisterType::kLockDirectory, kExclusive},
                                     {RegisterType::kByte, kDescriptor}}) {
    select_register(type);
    add_set({0, 10, 11}, access, 1);
    if (access == kDescriptor) {
      add_close({0, 12, 13});
    }
    add_get({1, 40, 2500}, 0);
    EXPECT_EQ(find_violated_rules(), violation);
    add_session(0, 4000);
    EXPECT_EQ(find_violated_rules(), violation) << get_register_type_name(key);
    add_get({2, 20, 21}, 1);
    EXPECT_EQ(find_violated_rules(), violation);
  }
}

TEST_F(RegisterChecker, ChangeOfModeIsNotRepeatedAfterARejoin) {
  select_register(RegisterType::kMode);
  add_set({0, 10, 11}, kByPath, 066);
  add_set({1, 40, 2500}, kByPath, 0);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_get({1, 3500, 3501}, 066);
  EXPECT_EQ(find_violated_rules(), violation);
}

TEST_F(RegisterChecker, ExclusiveCreateHasOneWinner) {
  select_register(RegisterType::kLockFile);
  add_set({1, 40, 2500, EEXIST}, kExclusive, 1);
  EXPECT_EQ(find_violated_rules(), violation);
  add_set({0, 10, 11}, kExclusive, 1);
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].back().error = 0;
  EXPECT_EQ(find_violated_rules(), violation);
}

TEST_F(RegisterChecker, UnlinkDoesNotRemoveALaterFile) {
  select_register(RegisterType::kLockFile);
  add_set({1, 1, 2}, kExclusive, 1);
  add_set({0, 10, 11}, kRemove, 0);
  add_set({1, 40, 2500}, kByPath, 1);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_set({1, 3500, 3501, ENOENT}, kRemove, 0);
  EXPECT_EQ(find_violated_rules(), violation);
}

TEST_F(RegisterChecker, AllocationNeverShrinksAFile) {
  select_register(RegisterType::kSize);
  add_set({1, 1, 2}, kByPath, 9);
  add_set({2, 3, 4}, kAllocate, 5);
  add_get({1, 5, 6}, 9);
  EXPECT_EQ(find_violated_rules(), Rules{});
  records[1].back().value = 5;
  EXPECT_EQ(find_violated_rules(), violation);
}

TEST_F(RegisterChecker, FenceNeitherHidesAnOpenWriteNorFailsItsClose) {
  select_register(RegisterType::kByte);
  add_set({0, 10, 11}, kDescriptor, 7);
  add_close({0, 29, 3100, EIO});
  add_get({1, 40, 2500}, 0);
  violation.insert("errno (EIO from close-register)");
  EXPECT_EQ(find_violated_rules(), violation);
}

TEST_F(RegisterChecker, OpenWriteNeverReplacesTheWriteOfAnotherNode) {
  select_register(RegisterType::kMappedByte);
  add_set({0, 10, 11}, kDescriptor, 7);
  add_close({0, 29, 3100});
  add_set({1, 40, 2500}, kPunchHole, 0);
  EXPECT_EQ(find_violated_rules(), Rules{});
  add_get({1, 3200, 3201}, 7);
  EXPECT_EQ(find_violated_rules(), violation);
}

TEST_F(RegisterChecker, FenceDoesNotFailAChangeByPath) {
  select_register(RegisterType::kMode);
  add_set({0, 29, 3100, EIO}, kByPath, 1);
  EXPECT_EQ(find_violated_rules(), Rules{"errno (EIO from set-register)"});
}

}  // namespace
}  // namespace tandemfs::history
