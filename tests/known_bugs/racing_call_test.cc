// Calls whose FUSE requests lack what the node needs to order them with other nodes' calls.

#include <csignal>
#include <future>

#include "cluster/mapping_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;

class RacingCallTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "");
  }

  std::array<FileDescriptor, 2> open_on_both_nodes(int flags) const {
    return {open_file(get_mount(0) / "file", flags), open_file(get_mount(1) / "file", flags)};
  }
};

TEST_F(RacingCallTest, SendfileOnAPausedNodeMissesNoAppend) {
  write_file(get_mount(0) / "file", "old");
  const auto files = open_on_both_nodes(O_RDWR | O_APPEND);
  ASSERT_EQ(read_contents(files[1]), "old");
  pause_process("node-1");
  EXPECT_EQ(try_write(files[0], "new"), 0);
  auto copy = std::async(std::launch::async, [&] { return send_file(files[1], 3); });
  copy.wait_for(2s);
  signal_process("node-1", SIGCONT);
  const std::string data = copy.get();
  ASSERT_THAT(data, AnyOf("", "new"));
  EXPECT_INTERMITTENT_BUG(30, data == "new");
}

}  // namespace
}  // namespace tandemfs
