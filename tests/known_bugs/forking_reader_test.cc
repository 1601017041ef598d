#include "cluster/forking_reader.h"

#include "cluster/hidden_callers.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using ForkingReaderTest = ClusterTest;

// The bug needs a kernel that does not pin the buffer, such as Linux 6.1.
TEST_F(ForkingReaderTest, UnidentifiedReadsGetTheirDataWhileAnotherThreadForks) {
  if (!can_create_pid_namespace()) {
    GTEST_SKIP() << "cannot create a PID namespace";
  }
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const ContainedNode node(get_config_path(), get_directory() / "contained");
  const size_t wrong_count = count_wrong_reads_during_forks(node.get_mount() / "file");
  EXPECT_INTERMITTENT_BUG(163, wrong_count == 0);
}

}  // namespace
}  // namespace tandemfs
