#include "cluster/forking_reader.h"

namespace tandemfs {
namespace {

using ForkingReaderTest = ClusterTest;

// Only a kernel that does not pin the buffer, such as Linux 6.1, can fail it.
TEST_F(ForkingReaderTest, ReadsGetTheirDataWhileAnotherThreadForks) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  EXPECT_EQ(count_wrong_reads_during_forks(get_mount(0) / "file"), 0);
}

// The test's own process always has a second thread. The node stays paused from before the read
// until the forking thread has exited.
TEST_F(ForkingReaderTest, ReadGetsItsDataAfterTheForkingThreadHasExited) {
  constexpr const char* kScript = R"script(
import os, pathlib, signal, sys, threading, time
descriptor, node = os.open(sys.argv[1], os.O_RDONLY), int(sys.argv[2])
memory = bytearray(8)
def wait_until(condition):
    while not condition():
        time.sleep(0.001)
def fork_and_store():
    call = pathlib.Path("/proc/self/syscall")
    wait_until(lambda: call.read_text().split()[1:2] == [hex(descriptor)])
    thread = pathlib.Path("/proc/thread-self").resolve()
    if os.fork() == 0:
        wait_until(lambda: not os.path.exists(thread))
        os.kill(node, signal.SIGCONT)
        os._exit(0)
    memory[0] = ord("+")
os.kill(node, signal.SIGSTOP)
wait_until(lambda: ") T " in pathlib.Path(f"/proc/{node}/stat").read_text())
threading.Thread(target=fork_and_store).start()
os.readv(descriptor, [memoryview(memory)[1:]])
os.wait()
assert memory == b"+content", memory
)script";
  start_cluster({.node_count = 1, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "content");
  EXPECT_NO_THROW(run_checked_command({"python3", "-c", kScript, get_mount(0) / "file",
                                       read_file(get_directory() / "run/node-0.pid")}));
}

}  // namespace
}  // namespace tandemfs
