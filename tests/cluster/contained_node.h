#pragma once

#include <sched.h>
#include <sys/mount.h>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Mounts node 7 on `mount_point` from a PID namespace of its own, as a container without
// --pid=host does, and calls `function` outside that namespace. Then unmounts, also from outside,
// and returns the node's log. The mount is visible only to `function` and its child processes.
inline std::string run_outside_contained_node(const Path& config_path, const Path& mount_point,
                                              const std::function<void()>& function) {
  std::string log;
  run_in_parallel(1, [&](size_t) {
    create_directory(mount_point);
    ASSERT_EQ(unshare(CLONE_NEWNS | CLONE_FS), 0);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), 0);
    ASSERT_EQ(mount(mount_point.c_str(), mount_point.c_str(), nullptr, MS_BIND, nullptr), 0);
    ASSERT_EQ(mount(nullptr, mount_point.c_str(), nullptr, MS_SHARED, nullptr), 0);
    CommandLine command =
        make_tandemfs_command({"mount", mount_point, "--config", config_path, "--id", "7"});
    command.insert(command.begin(), {"setpriv", "--pdeathsig=KILL", "unshare", "--pid",
                                     "--kill-child", "--mount-proc", "--propagation=unchanged"});
    Subprocess node(command);
    const std::string mount_entry = mount_point.string() + " fuse.tandemfs ";
    ASSERT_TRUE(wait_until([&] {
      return run_command({"grep", "-qF", mount_entry, "/proc/self/mounts"}).exit_code == 0;
    })) << node.wait_for_exit(std::chrono::seconds(1)).error_output;
    function();
    run_checked_command({"umount", "--internal-only", mount_point});
    const ProcessResult result = node.wait_for_exit(std::chrono::seconds(60));
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
    log = result.error_output;
  });
  return log;
}

}  // namespace tandemfs
