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

}  // namespace
}  // namespace tandemfs
