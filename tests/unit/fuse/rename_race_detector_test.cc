#include "fuse/rename_race_detector.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

class RenameRaceDetectorTest : public testing::Test {
 protected:
  static constexpr pid_t kThreadId = 100;

  bool record_lookup(std::string_view name, pid_t thread_id = kThreadId, uint32_t link_count = 1) {
    return detector.record_found_name(thread_id, {.number = 1}, name,
                                      {.id = {.number = 2}, .link_count = link_count});
  }

  RenameRaceDetector detector;
};

TEST_F(RenameRaceDetectorTest, RestartsACallOnlyOnce) {
  EXPECT_FALSE(record_lookup("source"));
  EXPECT_TRUE(record_lookup("target"));
  detector.record_failed_lookup(kThreadId);
  EXPECT_FALSE(record_lookup("source"));
  EXPECT_FALSE(record_lookup("target"));
}

TEST_F(RenameRaceDetectorTest, RestartsTheNextCallAfterTheSourceWasNotFound) {
  for (int call = 0; call < 2; ++call) {
    EXPECT_FALSE(record_lookup("source"));
    EXPECT_TRUE(record_lookup("target"));
    detector.record_failed_lookup(kThreadId);
    detector.record_failed_lookup(kThreadId);
  }
}

TEST_F(RenameRaceDetectorTest, IgnoresRepeatedNamesHardLinksAndOtherCalls) {
  EXPECT_FALSE(record_lookup("first"));
  EXPECT_FALSE(record_lookup("first"));
  EXPECT_FALSE(record_lookup("second", kThreadId + 1));
  EXPECT_FALSE(record_lookup("second", kThreadId, 2));
  detector.record_other_request(kThreadId);
  EXPECT_FALSE(record_lookup("third"));
  EXPECT_FALSE(record_lookup("first", 0));
  EXPECT_FALSE(record_lookup("second", 0));
}

}  // namespace
}  // namespace tandemfs
