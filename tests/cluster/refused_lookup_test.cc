// Linux 6.1 and 6.12 unhash a dentry whose revalidation fails, and detach the mounts below it.

#include <sys/file.h>

#include <atomic>
#include <thread>

#include "cluster/hidden_callers.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using RefusedLookupTest = ClusterTest;
using FormerHolderRefusedLookupTest = FaultFixture;

TEST_F(RefusedLookupTest, MountsSurviveWalksThatRaceAChangeOfTheMode) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const std::array<std::string, 2> files = {"home/box/mounted/file", "home/mounted/file"};
  run_in_parallel(1, [&](size_t) {
    for (const std::string& file : files) {
      create_directories((get_mount(0) / file).parent_path());
      mount_private_tmpfs((get_mount(0) / file).parent_path());
      write_file(get_mount(0) / file, "");
    }
    const FileDescriptor root = open_file(get_mount(0), O_PATH);
    std::atomic<bool> is_finished = false;
    run_in_parallel(1 + files.size(), [&](size_t thread) {
      if (thread < files.size()) {
        run_as_user({1000, 1000, {}}, [&] {
          while (!is_finished) {
            ASSERT_THAT(get_errno(faccessat(root.get(), files[thread].c_str(), F_OK, AT_EACCESS)),
                        testing::AnyOf(0, EACCES));
          }
        });
        return;
      }
      for (int round = 0; round < 40; ++round) {
        EXPECT_EQ(chmod((get_mount(1) / "home").c_str(), round % 2 == 0 ? 0700 : 0755), 0);
      }
      is_finished = true;
    });
    for (const std::string& file : files) {
      EXPECT_EQ(try_open(get_mount(0) / file, O_RDONLY), 0) << file;
    }
  });
}

// The lock's user may not signal the holder, so the node refuses its calls instead of killing it.
// The pause leaves some of its threads with an unread LOOKUP.
TEST_F(FormerHolderRefusedLookupTest, MountSurvivesWalksDuringTheLossOfALock) {
  constexpr const char* kScript = R"py(
import errno, os, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
mount, file, marker = sys.argv[1:]
root = os.open(mount, os.O_PATH)
subprocess.run(["setpriv", "--reuid=5001", "flock", "0"], stdin=os.open(f"{mount}/lock", 0), check=True)
def walk_until_error(index):
    while True:
        try:
            os.stat(file, dir_fd=root)
            if index == 15 and not os.path.exists(marker):
                os.mkdir(marker)
        except InterruptedError:
            pass
        except OSError as error:
            return errno.errorcode[error.errno]
print(*set(ThreadPoolExecutor(16).map(walk_until_error, range(16))))
)py";
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const Path file = "a/b/c/mounted/file";
  const Path marker = get_directory() / "walking";
  create_directories((get_mount(0) / file).parent_path());
  write_file(get_mount(0) / "lock", "");
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs((get_mount(1) / file).parent_path());
    write_file(get_mount(1) / file, "");
    Subprocess holder({"python3", "-c", kScript, get_mount(1), file, marker});
    ASSERT_TRUE(wait_until([&] { return exists(marker); }));
    pause_process("node-1");
    EXPECT_EQ(get_errno(flock(open_file(get_mount(0) / "lock", O_RDONLY).get(), LOCK_EX)), 0);
    signal_process("node-1", SIGCONT);
    EXPECT_EQ(holder.wait_for_exit(60s).output, "EIO\n");
    EXPECT_EQ(try_open(get_mount(1) / file, O_RDONLY), 0);
  });
}

}  // namespace
}  // namespace tandemfs
