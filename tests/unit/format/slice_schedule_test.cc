#include "format/slice_schedule.h"

#include <gtest/gtest.h>

#include "format/inode_pages.h"

namespace tandemfs {
namespace {

using enum SlicePeriodState;

constexpr Superblock kSuperblock{.name_hash_key = {1, 2, 3}};

SliceSchedule make_proposal() {
  return {{{100, 2, kActive}, {200, 4, kToBeRemoved}, {300, 4, kActive}, {400, 6, kToBeAdded}}};
}

TEST(SliceScheduleTest, ProposalConflictsExactlyWithTheTimesThatItsAcceptanceChanges) {
  const SliceSchedule proposal = make_proposal();
  SliceSchedule accepted = proposal;
  accepted.accept_proposal();
  SliceSchedule withdrawn = proposal;
  withdrawn.withdraw_proposal();
  EXPECT_EQ(accepted, (SliceSchedule{{{100, 2}, {300, 4}, {400, 6}}}));
  EXPECT_EQ(withdrawn, (SliceSchedule{{{100, 2}, {200, 4}, {300, 4}}}));
  for (uint64_t seconds = 0; seconds < 500; ++seconds) {
    EXPECT_EQ(proposal.get_bit_count(seconds), withdrawn.get_bit_count(seconds));
    EXPECT_EQ(proposal.conflicts_with_proposal(seconds), seconds / 100 == 2 || seconds >= 400);
  }
}

TEST(SliceScheduleTest, InodeRejectsAMalformedSchedule) {
  InodePage inode{{.mode = S_IFDIR, .flags = kInodeFlagTimeSlices}, {}, make_proposal()};
  EXPECT_EQ(InodePage::decode(inode.encode()).value().slice_schedule, make_proposal());
  Bytes truncated_image = inode.encode();
  truncated_image.pop_back();
  EXPECT_FALSE(InodePage::decode(truncated_image));
  for (const SlicePeriod period : {SlicePeriod{399, 1}, SlicePeriod{500, kMaxSliceBitCount + 1}}) {
    inode.slice_schedule = make_proposal();
    inode.slice_schedule.periods.push_back(period);
    EXPECT_FALSE(InodePage::decode(inode.encode()));
  }
}

TEST(SliceScheduleTest, NamesOfMailServersShareTheSliceOfTheirTime) {
  constexpr uint64_t kSliceWidth = kHostGroupWidth >> 6;
  const SliceSchedule schedule{{{1'700'000'000, 6}}};
  // Postfix, Dovecot in new/ and in cur/, and Python's mailbox module.
  for (const char* name : {"1700000010.Vfe00I2a6f1M104522.mx1.example",
                           "1700000011.M104522P811.mx1.example,S=4096,W=4150",
                           "1700000011.M104522P811.mx1.example,S=4096,W=4150:2,S",
                           "1700000010.M104522P811Q7.mx1.example"}) {
    const uint64_t hash = hash_name(kSuperblock, name, NameHashVersion::kHostGroups, schedule);
    EXPECT_EQ(hash / kHostGroupWidth, hash_name(kSuperblock, "mx1.example") / kHostGroupWidth);
    EXPECT_EQ(hash % kHostGroupWidth / kSliceWidth, 5);
    EXPECT_EQ(hash % kSliceWidth, hash_name(kSuperblock, name) % kSliceWidth);
    EXPECT_EQ(hash_name(kSuperblock, name, NameHashVersion::kPlain, schedule) >> 56, 5);
    EXPECT_TRUE(is_possible_name_hash(kSuperblock, name, hash));
    EXPECT_FALSE(is_possible_name_hash(kSuperblock, name, hash + 1));
  }
  for (const char* name : {"1699999999.M1.mx1", "1700000010.txt", "report.1700000010.pdf"}) {
    EXPECT_EQ(hash_name(kSuperblock, name, NameHashVersion::kHostGroups, schedule),
              hash_name(kSuperblock, name, NameHashVersion::kHostGroups));
  }
}

}  // namespace
}  // namespace tandemfs
