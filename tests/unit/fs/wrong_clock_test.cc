// The times of directories and files with one writer at a time, during and after a wrong clock.

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMonth = 30 * 24h;

// As Python's os.path.getmtime, whose results mailbox.Maildir compares with >.
double convert_to_seconds(int64_t time_ns) {
  const auto time = std::div(time_ns, int64_t{1'000'000'000});
  return static_cast<double>(time.quot) + 1e-9 * static_cast<double>(time.rem);
}

class WrongClockTest : public FileSystemTest {
 protected:
  void SetUp() override {
    FileSystemTest::SetUp();
    directory = create_directory(0, root, "directory");
  }

  // Runs `change` while the clock of node 0 is wrong by `offset`.
  void run_with_clock_offset(Duration offset, const std::function<void()>& change) {
    get_process(0).shift_wall_clock(offset);
    change();
    get_process(0).shift_wall_clock(-offset);
  }

  void create_entry(uint32_t node = 0) { create_file(node, directory, std::to_string(++count_)); }
  int64_t read_time_ns() { return get_attributes(1, directory).modification_time_ns; }
  Duration get_lead() { return Duration(read_time_ns() - get_process(1).get_wall_time_ns()); }

  void expect_visible_change(int64_t Attributes::* time, const std::function<void()>& change) {
    const int64_t before_ns = get_attributes(1, directory).*time;
    change();
    const int64_t after_ns = get_attributes(1, directory).*time;
    EXPECT_GT(convert_to_seconds(after_ns), convert_to_seconds(before_ns));
    EXPECT_GT(after_ns / 1000, before_ns / 1000);
  }

  void expect_visible_entries() {
    for (const uint32_t node : {0, 0, 1, 0}) {
      expect_visible_change(&Attributes::modification_time_ns, [&] { create_entry(node); });
      expect_visible_change(&Attributes::change_time_ns, [&] { create_entry(node); });
    }
  }

  void set_time(int64_t time_ns) {
    ASSERT_TRUE(
        set_attributes(0, directory, {.access_time_ns = time_ns, .modification_time_ns = time_ns}));
  }

  InodeId directory;

 private:
  uint64_t count_ = 0;
};

TEST_F(WrongClockTest, ChangesAreVisibleAfterAClockWasAhead) {
  run_with_clock_offset(kMonth, [&] { create_entry(); });
  expect_visible_entries();
}

TEST_F(WrongClockTest, ChangesAreVisibleWhileAClockIsBehind) {
  run_with_clock_offset(-kMonth, [&] { expect_visible_entries(); });
  create_entry();
  EXPECT_LT(abs(get_lead()), 1s);
}

TEST_F(WrongClockTest, ChangesAreVisibleAfterAChangeOfModeUnderAClockThatWasAhead) {
  run_with_clock_offset(kMonth, [&] { ASSERT_TRUE(set_attributes(0, directory, {.mode = 0700})); });
  expect_visible_entries();
}

TEST_F(WrongClockTest, ChangesOfAttributesAreVisibleAfterAClockWasAhead) {
  run_with_clock_offset(kMonth, [&] { create_entry(); });
  expect_visible_change(&Attributes::change_time_ns,
                        [&] { ASSERT_TRUE(set_attributes(0, directory, {.mode = 0700})); });
  expect_visible_change(&Attributes::change_time_ns, [&] {
    ASSERT_TRUE(run(0, get_node(0).set_xattr(caller, directory, "user.name", "value", 0)));
  });
}

TEST_F(WrongClockTest, ClockThatIsBehindDoesNotPushTheTimeAhead) {
  create_entry(1);
  run_with_clock_offset(-1h, [&] { create_entry(0); });
  EXPECT_LE(get_lead().count(), 0);
}

TEST_F(WrongClockTest, RenameAndRemovalDoNotLowerTheChangeTimeOfADirectory) {
  run_with_clock_offset(kMonth, [&] { ASSERT_TRUE(set_attributes(0, directory, {.mode = 0700})); });
  const int64_t time_ns = get_attributes(0, directory).change_time_ns;
  ASSERT_TRUE(rename(0, root, "directory", root, "renamed"));
  EXPECT_GE(get_attributes(0, directory).change_time_ns, time_ns);
  ASSERT_TRUE(remove_directory(0, root, "renamed"));
  EXPECT_GE(get_attributes(0, directory).change_time_ns, time_ns);
}

TEST_F(WrongClockTest, TouchAdvancesATimeThatIsHoursAhead) {
  run_with_clock_offset(14h, [&] { create_entry(); });
  expect_visible_change(&Attributes::modification_time_ns,
                        [&] { set_time(AttributeChanges::kCurrentTime); });
}

TEST_F(WrongClockTest, TouchResetsATimeThatIsDaysAhead) {
  run_with_clock_offset(kMonth, [&] { create_entry(); });
  set_time(AttributeChanges::kCurrentTime);
  expect_visible_entries();
  EXPECT_LT(abs(get_lead()), 1s);
  EXPECT_EQ(get_attributes(1, directory).change_time_ns, read_time_ns());
}

TEST_F(WrongClockTest, ExplicitFutureTimeEndsWithTheNextChange) {
  set_time(read_time_ns() + kMonth.count());
  EXPECT_GT(get_lead(), kMonth - 1s);
  create_entry();
  EXPECT_LT(abs(get_lead()), 1s);
}

TEST_F(WrongClockTest, TimesOfAFileReturnToTheClockWithTheNextWrite) {
  const InodeId file = create_file(0, directory, "file");
  run_with_clock_offset(kMonth, [&] { ASSERT_TRUE(write(0, file, 0, "first")); });
  ASSERT_TRUE(write(0, file, 0, "other"));
  const Attributes attributes = get_attributes(1, file);
  EXPECT_LT(abs(Duration(attributes.modification_time_ns - get_process(1).get_wall_time_ns())), 1s);
  EXPECT_EQ(attributes.change_time_ns, attributes.modification_time_ns);
}

}  // namespace
}  // namespace tandemfs
