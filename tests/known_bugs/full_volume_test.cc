// Operations that need free space although they should not.

#include "known_bugs/full_orphan_table_fixture.h"

namespace tandemfs {
namespace {

using FullVolumeTest = FullOrphanTableFixture;

// The unlink fails with ENOSPC after 20 s.
TEST_F(FullVolumeTest, OpenUnlinkedFilesPreventNoUnlinkOfAnOpenFile) {
  const std::promise<void> release_signal = fill_orphan_table();
  const BackgroundCall call = start_call([path = get_mount(0) / "filler"] {
    const FileDescriptor file = open_file(path, O_RDONLY);
    return get_errno(unlink(path.c_str()));
  });
  const int result = wait_for_result(call, 3s);
  ASSERT_THAT(result, testing::AnyOf(0, ENOSPC, kStillBlocked));
  EXPECT_INTERMITTENT_BUG(40, result == 0);
}

}  // namespace
}  // namespace tandemfs
