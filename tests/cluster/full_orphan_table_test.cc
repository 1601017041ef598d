// Unlinks while open files fill an orphan table that cannot grow.

#include "known_bugs/full_orphan_table_fixture.h"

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

TEST_F(FullOrphanTableTest, OpenUnlinkedFilesPreventNoUnlinkOfAnOpenFile) {
  const std::promise<void> release_signal = fill_orphan_table();
  const Path path = get_mount(0) / "filler";
  FileDescriptor file = open_file(path, O_RDONLY);
  const off_t size = get_status(file).st_size;
  ASSERT_EQ(get_errno(unlink(path.c_str())), 0);
  EXPECT_TRUE(read_contents(file) == std::string(size, 'x'));
  file = FileDescriptor();
  EXPECT_TRUE(wait_until([&] { return try_write_file(path, std::string(kMebibyte, 'y')) == 0; }));
}

}  // namespace
}  // namespace tandemfs
