// flock and fcntl locks on real mounts.

#include <sys/file.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

int set_lock(const FileDescriptor& file, int command, int16_t type, off_t start = 0,
             off_t length = 0) {
  struct flock lock{.l_type = type, .l_start = start, .l_len = length};
  return get_errno(fcntl(file.get(), command, &lock));
}

// A child process that runs `function`, which must not allocate, and then waits to be killed.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& function) {
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe(ends.data()), 0);
    const FileDescriptor reader(ends[0]);
    const FileDescriptor writer(ends[1]);
    char byte = 0;
    process_id_ = fork();
    if (process_id_ == 0) {
      function();
      std::ignore = write(writer.get(), &byte, 1);
      pause();
      _exit(0);
    }
    EXPECT_EQ(read(reader.get(), &byte, 1), 1);
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }

  pid_t get_process_id() const { return process_id_; }

 private:
  pid_t process_id_ = 0;
};

class FileLockTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 2});
    write_file(get_mount(0) / "file", "00000000");
  }
  FileDescriptor open_on(size_t node) { return open_file(get_mount(node) / "file", O_RDWR); }

  uint64_t count_waits() {
    return query_counter("lock-0", "lock.server.file_lock_waits") +
           query_counter("lock-1", "lock.server.file_lock_waits");
  }
};

TEST_F(FileLockTest, ProcessLocksCoverEveryNameAndEndWithAnyCloseOrExit) {
  const FileDescriptor remote = open_on(1);
  std::filesystem::create_hard_link(get_mount(0) / "file", get_mount(0) / "alias");
  const FileDescriptor file = open_on(0);
  ASSERT_EQ(set_lock(file, F_SETLK, F_WRLCK, 2, 3), 0);
  EXPECT_EQ(set_lock(remote, F_SETLK, F_RDLCK, 4, 1), EAGAIN);
  EXPECT_EQ(set_lock(remote, F_SETLK, F_RDLCK, 5, 1), 0);
  EXPECT_EQ(set_lock(remote, F_SETLK, F_UNLCK), 0);
  {
    const FileDescriptor alias = open_file(get_mount(0) / "alias", O_RDONLY);
    EXPECT_EQ(set_lock(alias, F_OFD_SETLK, F_RDLCK), EAGAIN);
  }
  EXPECT_EQ(set_lock(remote, F_SETLK, F_WRLCK, 0, 10), 0);
  {
    const ChildProcess child([&] { set_lock(file, F_SETLK, F_RDLCK, 10); });
    for (const FileDescriptor* descriptor : {&file, &remote}) {
      struct flock lock{.l_type = F_WRLCK, .l_start = 20, .l_len = 1};
      ASSERT_EQ(fcntl(descriptor->get(), F_GETLK, &lock), 0);
      EXPECT_EQ(std::tuple(lock.l_type, lock.l_start, lock.l_len), std::tuple(F_RDLCK, 10, 0));
      EXPECT_EQ(lock.l_pid, descriptor == &file ? child.get_process_id() : 0);
    }
  }
  EXPECT_EQ(set_lock(remote, F_SETLK, F_WRLCK), 0);
}

TEST_F(FileLockTest, DescriptionLocksEndWithTheLastClose) {
  const std::array<std::function<int(const FileDescriptor&)>, 2> lock_functions = {
      [](const FileDescriptor& file) { return get_errno(flock(file.get(), LOCK_EX | LOCK_NB)); },
      [](const FileDescriptor& file) { return set_lock(file, F_OFD_SETLK, F_WRLCK); }};
  for (const auto& try_lock : lock_functions) {
    FileDescriptor file = open_on(0);
    ASSERT_EQ(try_lock(file), 0);
    FileDescriptor duplicate(dup(file.get()));
    file = FileDescriptor();
    EXPECT_EQ(try_lock(open_on(0)), EAGAIN);
    const FileDescriptor remote = open_on(1);
    EXPECT_EQ(try_lock(remote), EAGAIN);
    duplicate = FileDescriptor();
    EXPECT_TRUE(wait_until([&] { return try_lock(remote) == 0; }));
  }
}

TEST_F(FileLockTest, LockOnADeliveryFileEndsWithTheCloseOfAnyDuplicate) {
  const FileDescriptor file = open_file(get_mount(0) / "new", O_WRONLY | O_CREAT | O_EXCL);
  ASSERT_EQ(set_lock(file, F_SETLK, F_WRLCK), 0);
  const FileDescriptor remote = open_file(get_mount(1) / "new", O_RDWR);
  EXPECT_EQ(set_lock(remote, F_SETLK, F_WRLCK), EAGAIN);
  ASSERT_EQ(close(dup(file.get())), 0);
  EXPECT_EQ(set_lock(remote, F_SETLK, F_WRLCK), 0);
}

TEST_F(FileLockTest, SignalInterruptsAWaitAndDeadlockIsReported) {
  const FileDescriptor first = open_on(0);
  const FileDescriptor second = open_on(1);
  ASSERT_EQ(set_lock(first, F_SETLK, F_WRLCK, 0, 1), 0);
  ASSERT_EQ(set_lock(second, F_SETLK, F_WRLCK, 1, 1), 0);
  struct sigaction action{};
  action.sa_handler = [](int) {};
  ASSERT_EQ(sigaction(SIGUSR2, &action, nullptr), 0);
  int error = 0;
  std::thread waiter([&] { error = set_lock(second, F_SETLKW, F_WRLCK, 0, 1); });
  EXPECT_TRUE(wait_until([&] { return count_waits() == 1; }));
  EXPECT_EQ(set_lock(first, F_SETLKW, F_WRLCK, 1, 1), EDEADLK);
  pthread_kill(waiter.native_handle(), SIGUSR2);
  waiter.join();
  EXPECT_EQ(error, EINTR);
  EXPECT_EQ(set_lock(first, F_SETLK, F_UNLCK), 0);
  EXPECT_TRUE(wait_until([&] { return set_lock(first, F_SETLK, F_WRLCK, 0, 1) == 0; }));
}

TEST_F(FileLockTest, ShutdownFailsAWaitWithEnotconn) {
  const FileDescriptor holder = open_on(1);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  std::thread waiter([&] {
    const FileDescriptor file = open_on(0);
    EXPECT_EQ(get_errno(flock(file.get(), LOCK_EX)), ENOTCONN);
  });
  EXPECT_TRUE(wait_until([&] { return count_waits() == 1; }));
  signal_process("node-0", SIGTERM);
  waiter.join();
  wait_for_process_exit("node-0");
  restart_processes();
}

TEST_F(FileLockTest, CounterStaysExactWhileALockServerFails) {
  const uint64_t increment_count = select_size(100, 3000);
  run_in_parallel(4, [&](size_t index) {
    const FileDescriptor file = open_on(index % 2);
    for (uint64_t step = 0; step < increment_count; ++step) {
      ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
      const uint64_t value = std::stoull(read_contents(file));
      if (value == increment_count) {
        kill_processes({"lock-0"});
      }
      write_range(file, 0, std::to_string(100'000'001 + value).substr(1));
      ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
    }
  });
  EXPECT_EQ(std::stoull(read_file(get_mount(0) / "file")), 4 * increment_count);
  restart_processes();
}

// Sends a signal, whose handler does not restart calls, to the calling thread until destruction.
std::jthread start_signal_sender() {
  struct sigaction action{};
  action.sa_handler = [](int) {};
  EXPECT_EQ(sigaction(SIGUSR2, &action, nullptr), 0);
  return std::jthread([thread = pthread_self()](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      pthread_kill(thread, SIGUSR2);
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  });
}

TEST_F(FileLockTest, SignalDoesNotInterruptAnUncontendedLock) {
  const FileDescriptor file = open_on(0);
  const std::jthread sender = start_signal_sender();
  for (int round = 0; round < 300; ++round) {
    ASSERT_EQ(set_lock(file, F_SETLKW, F_WRLCK), 0);
    ASSERT_EQ(set_lock(file, F_SETLKW, F_UNLCK), 0);
    ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
    ASSERT_EQ(get_errno(flock(file.get(), LOCK_UN)), 0);
  }
}

}  // namespace
}  // namespace tandemfs
