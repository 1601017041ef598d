// A daemon ends, or fails without ending.

#include <fmt/format.h>
#include <sys/mount.h>

#include <boost/scope_exit.hpp>

#include "cluster/mapping_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

pid_t get_first_child_id(pid_t process_id) {
  return std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", process_id)));
}

using DaemonFailureTest = FaultFixture;

TEST_F(DaemonFailureTest, MappingIsNotStaleIfNotifierAndWatchdogDieDuringAPause) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "old");
  const Mapping mapping(open_file(get_mount(1) / "file", O_RDONLY), 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  pause_process("node-1");
  const pid_t notifier_id = get_first_child_id(get_process_id("node-1"));
  EXPECT_EQ(kill(get_first_child_id(notifier_id), SIGKILL), 0);
  EXPECT_EQ(kill(notifier_id, SIGKILL), 0);
  write_range(open_file(get_mount(0) / "file", O_WRONLY), 0, "new");
  auto load = std::async(std::launch::async, [&] { return mapping.try_load(0, 3); });
  load.wait_for(kHangTimeout);
  kill_processes({"node-1"});
  EXPECT_INTERMITTENT_BUG(61, load.get() != "old");
}

}  // namespace
}  // namespace tandemfs
