// A node that trusts its lease, and is frozen past that lease together with its notifier process.

#include <fmt/format.h>
#include <sys/xattr.h>

#include "cluster/cached_paths.h"
#include "cluster/cpu_occupation.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class FrozenNodeTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    if (IsSkipped()) {
      return;
    }
    write_file(get_config_path(), "disable = ['cpu_placement']\n");
    start_cluster({.node_count = 2, .lock_server_count = 1, .clock_mode = "continuous"});
    local = get_mount(0) / "directory";
    remote = get_mount(1) / "directory";
    ASSERT_EQ(get_errno(mkdir(local.c_str(), 0700)), 0);
    notifier_id_ =
        std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", get_process_id("node-0"))));
  }

  void freeze_notifier() const {
    EXPECT_EQ(kill(notifier_id_, SIGSTOP), 0);
    const Path status_path = fmt::format("/proc/{}/status", notifier_id_);
    EXPECT_TRUE(
        wait_until([&] { return read_file(status_path).find("(stopped)") != std::string::npos; }));
  }

  // Returns the result of `call`, which starts while the node is still frozen.
  int thaw_node_during_call(const std::function<int()>& call) {
    auto result = std::async(std::launch::async, call);
    result.wait_for(200ms);
    EXPECT_EQ(kill(notifier_id_, SIGCONT), 0);
    signal_process("node-0", SIGCONT);
    return result.get();
  }

  Path local;
  Path remote;

 private:
  pid_t notifier_id_ = 0;
};

// Bug 330. The kernel's ACLs have no timeout.
TEST_F(FrozenNodeTest, DescriptorOfACachedDirectoryHasNoOldAcl) {
  const FileDescriptor directory = open_file(local, O_DIRECTORY);
  const auto read_acl = [&] {
    return get_errno(fgetxattr(directory.get(), "system.posix_acl_access", nullptr, 0));
  };
  for (const bool has_acl : {false, true}) {
    cache_directory(local / ".");
    EXPECT_EQ(read_acl(), has_acl ? 0 : ENODATA);
    pause_process("node-0");
    freeze_notifier();
    run_checked_command({"setfacl", has_acl ? "-b" : "-mu:1000:r", remote});
    EXPECT_EQ(thaw_node_during_call(read_acl), has_acl ? ENODATA : 0);
  }
}

TEST_F(FrozenNodeTest, DescriptorOfACachedDirectoryHasNoOldMode) {
  const FileDescriptor directory = open_file(local, O_PATH);
  cache_directory(local / ".");
  pause_process("node-0");
  freeze_notifier();
  EXPECT_EQ(get_errno(chmod(remote.c_str(), 0711)), 0);
  EXPECT_EQ(thaw_node_during_call([&] { return get_status(directory).st_mode & 0777; }), 0711);
}

// Bug 331. A timeout in a GETATTR reply would start when its caller runs again.
class LateTimeoutTest : public FrozenNodeTest {
 protected:
  void SetUp() override {
    if (!occupy_cpu(sched_getcpu()).joinable()) {
      GTEST_SKIP() << "SCHED_FIFO is not permitted";
    }
    FrozenNodeTest::SetUp();
  }

  // Pauses node 0 while a caller has a reply but no CPU, and changes the mode on node 1.
  bool is_new_mode_visible(bool freezes_notifier) {
    const int cpu = sched_getcpu();
    const FileDescriptor directory = open_file(local, O_PATH);
    cache_directory(local / ".");
    pause_process("node-0");
    auto caller = std::async(std::launch::async, [&] {
      pin_thread(cpu);
      struct statx status{};
      return get_errno(statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
                             STATX_BASIC_STATS, &status));
    });
    caller.wait_for(50ms);
    std::jthread occupant = occupy_cpu(cpu);
    signal_process("node-0", SIGCONT);
    std::this_thread::sleep_for(50ms);
    pause_process("node-0");
    if (freezes_notifier) {
      freeze_notifier();
    }
    // Each occupant ends after 500 ms.
    std::this_thread::sleep_for(300ms);
    occupant = occupy_cpu(cpu);
    EXPECT_EQ(get_errno(chmod(remote.c_str(), 0711)), 0);
    const int mode = thaw_node_during_call([&] { return get_status(directory).st_mode & 0777; });
    EXPECT_EQ(caller.get(), 0);
    return mode == 0711;
  }
};

TEST_F(LateTimeoutTest, PausedNodeShowsNoOldMode) { EXPECT_TRUE(is_new_mode_visible(false)); }

TEST_F(LateTimeoutTest, NodeWithAFrozenNotifierShowsNoOldMode) {
  EXPECT_TRUE(is_new_mode_visible(true));
}

}  // namespace
}  // namespace tandemfs
