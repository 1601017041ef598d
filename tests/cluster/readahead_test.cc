// Readahead that outlives the call that started it.

#include <sys/file.h>

#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

TEST_F(PageCacheTest, FlockIsFreeAfterACloseDuringReadahead) {
  create_file(generate_data(2 * kMebibyte, 1));
  const std::array competitors = {open_on(0, O_RDONLY), open_on(1, O_RDONLY)};
  for (size_t round = 0; round < 100; ++round) {
    {
      const FileDescriptor holder = open_on(0, O_RDONLY);
      ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
      ASSERT_EQ(posix_fadvise(holder.get(), 0, 0, POSIX_FADV_WILLNEED), 0);
    }
    const FileDescriptor& competitor = competitors.at(round % 2);
    ASSERT_EQ(get_errno(flock(competitor.get(), LOCK_EX | LOCK_NB)), 0) << "round " << round;
    ASSERT_EQ(flock(competitor.get(), LOCK_UN), 0);
  }
}

}  // namespace
}  // namespace tandemfs
