#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using TruncatingOpenTest = ClusterTest;

// The kernel refuses this truncation only after OPEN has succeeded.
TEST_F(TruncatingOpenTest, FailedOpenOfARunningProgramKeepsItsContent) {
  start_cluster({.node_count = 1});
  const Path program = get_mount(0) / "cat";
  write_file(program, read_file("/bin/cat"));
  ASSERT_EQ(chmod(program.c_str(), 0755), 0);
  Subprocess process({program});
  EXPECT_EQ(try_open(program, O_RDONLY | O_TRUNC), ETXTBSY);
  EXPECT_TRUE(read_file(program) == read_file("/bin/cat"));
  EXPECT_EQ(process.wait_for_exit().exit_code, 0);
}

}  // namespace
}  // namespace tandemfs
