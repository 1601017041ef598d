#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <atomic>
#include <bit>
#include <cstring>
#include <thread>

#include "cluster/caller_32.h"
#include "cluster/hidden_callers.h"
#include "cluster/kernel_version.h"

namespace tandemfs {
namespace {

// Creates `path`, and reads it while another thread forks and stores next to the buffer. Returns
// the number of reads with wrong bytes.
size_t count_wrong_reads_during_forks(const Path& path) {
  constexpr size_t kLength = (1 << 20) + 3000;  // Two requests.
  constexpr off_t kReadCount = 24;
  std::string content(kLength + kReadCount, 0);
  for (size_t index = 0; index < content.size(); ++index) {
    content[index] = static_cast<char>(1 + index % 251);
  }
  write_file(path, content);
  const FileDescriptor file = open_file(path, O_RDONLY);
  std::string memory(kLength + 2, 0);
  char* const buffer = &memory[1];
  const std::jthread forker([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const pid_t child = fork();
      if (child == 0) {
        _exit(0);
      }
      ++std::atomic_ref(memory.front());
      ++std::atomic_ref(memory.back());
      waitpid(child, nullptr, 0);
    }
  });
  const std::array<iovec, 3> segments = {{{buffer, 10}, {nullptr, 0}, {buffer + 10, kLength - 10}}};
  const std::array<std::function<ssize_t(off_t)>, 4> reads = {
      [&](off_t) { return read(file.get(), buffer, kLength); },
      [&](off_t) { return readv(file.get(), segments.data(), segments.size()); },
      [&](off_t offset) { return pread(file.get(), buffer, kLength, offset); },
      [&](off_t offset) { return preadv(file.get(), segments.data(), segments.size(), offset); }};
  size_t wrong_count = 0;
  for (off_t offset = 0; offset < kReadCount; ++offset) {
    std::fill_n(buffer, kLength, 0);
    lseek(file.get(), offset % 4 < 2 ? offset : 0, SEEK_SET);
    EXPECT_EQ(reads[offset % 4](offset), kLength);
    wrong_count += content.compare(offset, kLength, buffer, kLength) != 0 ? 1 : 0;
  }
  return wrong_count;
}

bool does_kernel_pin_buffers() { return !is_kernel_older_than("6.12"); }

// Returns the byte count, or the negated errno.
int64_t read_by_io_submit(const FileDescriptor& file, std::string& buffer) {
  aio_context_t context = 0;
  iocb block{.aio_lio_opcode = IOCB_CMD_PREAD,
             .aio_fildes = static_cast<uint32_t>(file.get()),
             .aio_buf = std::bit_cast<uintptr_t>(buffer.data()),
             .aio_nbytes = buffer.size()};
  std::array blocks = {&block};
  io_event event{};
  EXPECT_TRUE(syscall(SYS_io_setup, 1, &context) == 0 &&
              syscall(SYS_io_submit, context, 1, blocks.data()) == 1 &&
              syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) == 1);
  syscall(SYS_io_destroy, context);
  return event.res;
}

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

TEST_F(ForkingReaderTest, ReadIntoAnUnknownBufferIsRefusedUnlessTheKernelPinsIt) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "data");
  const FileDescriptor file = open_file(get_mount(0) / "file", O_RDONLY);
  std::string buffer;
  const auto expect_result = [&](const std::function<int64_t()>& read_into_buffer) {
    buffer = "....";
    EXPECT_EQ(read_into_buffer(), does_kernel_pin_buffers() ? 4 : -EOPNOTSUPP);
    EXPECT_EQ(buffer, does_kernel_pin_buffers() ? "data" : "....");
  };
  expect_result([&] { return read_by_io_submit(file, buffer); });
  if (is_io_uring_permitted()) {
    expect_result([&] {
      return run_with_io_uring([&](io_uring_sqe* entry) {
        io_uring_prep_read(entry, file.get(), buffer.data(), buffer.size(), 0);
      });
    });
  }
#ifdef __x86_64__
  if (Caller32::is_supported()) {
    expect_result([&] { return Caller32().read_from_start(file.get(), buffer); });
  }
#endif
  run_in_parallel(1, [&](size_t) {
    const Path overlay = get_directory() / "overlay";
    std::filesystem::create_directory(overlay);
    mount_private_tmpfs(overlay);
    const std::string options = "lowerdir=" + get_mount(0).string() + ':' + overlay.string();
    ASSERT_EQ(get_errno(mount("none", overlay.c_str(), "overlay", MS_RDONLY, options.c_str())), 0);
    const FileDescriptor lower_file = open_file(overlay / "file", O_RDONLY);
    expect_result([&] {
      const ssize_t byte_count = read(lower_file.get(), buffer.data(), buffer.size());
      return byte_count < 0 ? -errno : byte_count;
    });
  });
  EXPECT_EQ(read_log("node-0").find("need Linux 6.12") == std::string::npos,
            does_kernel_pin_buffers());
}

TEST_F(ForkingReaderTest, ThreadedCallerCanExecuteAndSendAFile) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path program = get_mount(0) / "echo";
  copy_file("/bin/echo", program);
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  ASSERT_EQ(sendfile(copy.get(), open_file(program, O_RDONLY).get(), nullptr, 4), 4);
  EXPECT_EQ(read_contents(copy), "\177ELF");
  constexpr const char* kScript = R"py(
import os, sys, threading
threading.Thread(target=threading.Event().wait).start()
os.execv(sys.argv[1], ["echo", "executed"])
)py";
  EXPECT_EQ(run_checked_command({"python3", "-c", kScript, program}).output, "executed\n");
}

}  // namespace
}  // namespace tandemfs
