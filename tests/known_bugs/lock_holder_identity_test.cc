// The node misjudges which processes of its machine are former holders of a file lock.

#include <boost/scope_exit.hpp>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using LockHolderIdentityTest = FaultFixture;

// The lock's user may not signal the shell, so the node does not kill it. Without CAP_SYS_RESOURCE,
// the node may not set a limit of a process with another group id.
TEST_F(LockHolderIdentityTest, OrphanOfAnUntaggedHolderCannotWrite) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  start_node(1, {}, {"setpriv", "--bounding-set=-sys_resource", "--inh-caps=-sys_resource"});
  ASSERT_TRUE(wait_for_mount(1));
  constexpr const char* kScript = R"sh(
exec 8<&0 9>"$1/lock"
setpriv --reuid=5001 flock 9 && touch "$0/locked"
until [ -e "$0/lost" ]; do sleep 0.05; done
mkdir "$1/refused" || echo refused
exec 9>&-
(while kill -0 $$; do sleep 0.01; done; touch "$0/orphaned"; cat <&8; mkdir "$1/stale"; echo done) &
)sh";
  Subprocess holder({"sh", "-c", R"(setpriv --regid=5002 --clear-groups sh -c "$0" "$@" | cat)",
                     kScript, get_directory(), get_mount(1)});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_directory() / "locked"); }));
  pause_process("node-1");
  EXPECT_EQ(run_command({"flock", get_mount(0) / "lock", "true"}).exit_code, 0);
  signal_process("node-1", SIGCONT);
  write_file(get_directory() / "lost", "");
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_directory() / "orphaned"); }));
  ASSERT_EQ(holder.wait_for_exit().output, "refused\ndone\n");
  EXPECT_KNOWN_BUG(44, !std::filesystem::exists(get_mount(0) / "stale"));
}

TEST_F(LockHolderIdentityTest, CopyMountsBesideAWaitingNodeWithALockHolder) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  const Path marker = get_directory() / "locked";
  const Path copy_directory = get_directory() / "copy";
  std::filesystem::create_directory(copy_directory);
  const Subprocess holder({"flock", "--no-fork", get_mount(0) / "lock", "sh", "-c",
                           R"(: >"$0"; exec sleep 600)", marker});
  // The holder's exit would wait for the block server.
  BOOST_SCOPE_EXIT_ALL(&) {
    kill_cluster();
    run_command(make_tandemfs_command({"cluster", "down", copy_directory}));
  };
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  terminate_process("block");
  ASSERT_TRUE(wait_for_log("node-0", "is waiting for the block server"));
  run_checked_command({"cp", "--sparse=always", get_image_path(), copy_directory});
  const Subprocess start(
      make_tandemfs_command({"cluster", "up", copy_directory, "--nodes", "1", "--lock-servers", "1",
                             "--metrics-address", "off"}));
  const auto has_logged = [&](const std::string& text) {
    const Path log_path = copy_directory / "log" / "node-0.log";
    return std::filesystem::exists(log_path) && read_file(log_path).find(text) != std::string::npos;
  };
  ASSERT_TRUE(wait_until(
      [&] { return has_logged("is mounted on") || has_logged("does not answer"); }, 60s));
  EXPECT_KNOWN_BUG(169, has_logged("is mounted on"));
}

}  // namespace
}  // namespace tandemfs
