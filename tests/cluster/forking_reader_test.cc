#include "cluster/forking_reader.h"

namespace tandemfs {
namespace {

using ForkingReaderTest = ClusterTest;

// Only a kernel that does not pin the buffer, such as Linux 6.1, can fail it.
TEST_F(ForkingReaderTest, ReadsGetTheirDataWhileAnotherThreadForks) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  EXPECT_EQ(count_wrong_reads_during_forks(get_mount(0) / "file"), 0);
}

}  // namespace
}  // namespace tandemfs
