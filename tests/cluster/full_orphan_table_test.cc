// Unlinks while open files fill an orphan table that cannot grow.

#include "known_bugs/full_orphan_table_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using FullOrphanTableTest = FullOrphanTableFixture;

TEST_F(FullOrphanTableTest, OpenUnlinkedFilesPreventNoUnlinkOfAClosedFile) {
  const std::promise<void> release_signal = fill_orphan_table();
  EXPECT_EQ(
      wait_for_result(
          start_call([this] { return get_errno(unlink((get_mount(0) / "filler").c_str())); }), 3s),
      0);
}

// The unlink waits 10 leases for an entry of the table, and fails. That must change nothing.
TEST_F(FullOrphanTableTest, OpenUnlinkedFilesPreventNoUnlinkOfAnOpenFile) {
  std::optional<std::promise<void>> release_signal = fill_orphan_table();
  const Path path = get_mount(0) / "filler";
  const FileDescriptor file = open_file(path, O_RDONLY);
  const struct stat old_status = get_status(file);
  const int unlink_error = get_errno(unlink(path.c_str()));
  EXPECT_TRUE(read_contents(file) == std::string(old_status.st_size, 'x'));
  if (unlink_error != 0) {
    ASSERT_EQ(unlink_error, ENOSPC);
    const struct stat new_status = get_status(path);
    EXPECT_EQ(new_status.st_ino, old_status.st_ino);
    EXPECT_EQ(new_status.st_nlink, 1);
    EXPECT_EQ(new_status.st_ctim.tv_nsec, old_status.st_ctim.tv_nsec);
    release_signal.reset();
    EXPECT_EQ(get_errno(unlink(path.c_str())), 0);
  }
  EXPECT_KNOWN_BUG(726, unlink_error == 0);
}

}  // namespace
}  // namespace tandemfs
