// SizeChannel's calls check the root's permissions. A lookup of its control directory also takes
// the root's i_rwsem.

#include "cluster/blocked_write.h"
#include "cluster/paused_root_holder_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using ControlDirectoryTest = FaultFixture;

TEST_F(ControlDirectoryTest, RootLockDoesNotBlockANodeThatCannotOpenHandles) {
  if (geteuid() != 0 || !BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "mount and userfaultfd require root";
  }
  start_cluster({.node_count = 1, .lock_server_count = 1});
  start_node(1, {}, {"setpriv", "--bounding-set=-dac_read_search", "--inh-caps=-dac_read_search"});
  ASSERT_TRUE(wait_for_mount(1));
  truncate_while_root_is_locked(get_mount(1), get_mount(0));
  EXPECT_INTERMITTENT_BUG(183, query_counter("node-1", "fuse.size_update_timeouts") == 0);
}

TEST_F(PausedRootHolderTest, AppendDoesNotWaitForTheRoot) {
  ASSERT_EQ(send_file_after_append(), "abcd");
  EXPECT_INTERMITTENT_BUG(205, query_counter("node-1", "fuse.size_update_timeouts") == 0);
}

}  // namespace
}  // namespace tandemfs
