// SizeChannel's calls check the root's permissions. A lookup of its control directory also takes
// the root's i_rwsem.

#include "cluster/blocked_write.h"
#include "cluster/paused_root_holder_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

TEST_F(PausedRootHolderTest, AppendDoesNotWaitForTheRoot) {
  ASSERT_EQ(send_file_after_append(), "abcd");
  EXPECT_INTERMITTENT_BUG(205, query_counter("node-1", "fuse.size_update_timeouts") == 0);
}

}  // namespace
}  // namespace tandemfs
