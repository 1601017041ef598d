// A node's process dies, and its supervisor starts another behind the same mount.

#include <dirent.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/xattr.h>

#include <boost/scope_exit.hpp>

#include "cluster/directory_streams.h"
#include "cluster/mapping_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr int kKilledExitCode = 128 + SIGKILL;

// Each fails, or leaves another result, if it runs twice in a directory from prepare_directory.
struct SingleCall {
  std::string name;
  int (*run)(const Path& directory);
  std::vector<std::string> expected_names = {"directory", "file"};
};

std::vector<SingleCall> list_single_calls() {
  return {{"create",
           [](const Path& path) { return try_open(path / "new", O_WRONLY | O_CREAT | O_EXCL); },
           {"directory", "file", "new"}},
          {"mkdir",
           [](const Path& path) { return get_errno(mkdir((path / "new").c_str(), 0755)); },
           {"directory", "file", "new"}},
          {"symlink",
           [](const Path& path) { return get_errno(symlink("file", (path / "new").c_str())); },
           {"directory", "file", "new"}},
          {"link",
           [](const Path& path) {
             return get_errno(link((path / "file").c_str(), (path / "new").c_str()));
           },
           {"directory", "file", "new"}},
          {"rename",
           [](const Path& path) { return try_rename(path / "file", path / "new"); },
           {"directory", "new"}},
          {"unlink",
           [](const Path& path) { return get_errno(unlink((path / "file").c_str())); },
           {"directory"}},
          {"rmdir",
           [](const Path& path) { return get_errno(rmdir((path / "directory").c_str())); },
           {"file"}},
          {"setxattr",
           [](const Path& path) {
             return get_errno(setxattr((path / "file").c_str(), "user.a", "b", 1, XATTR_CREATE));
           }},
          {"append", [](const Path& path) {
             return try_write(open_file(path / "file", O_WRONLY | O_APPEND),
                              generate_data(20'000, 1));
           }}};
}

pid_t get_first_child_id(pid_t process_id) {
  return std::stoi(read_file(fmt::format("/proc/{0}/task/{0}/children", process_id)));
}

void prepare_directory(const Path& path) {
  fs::create_directories(path / "directory");
  write_file(path / "file", "");
}

class RestartTest : public FaultFixture {
 protected:
  void prepare_calls(size_t node) {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    for (const SingleCall& call : list_single_calls()) {
      prepare_directory(get_mount(node) / call.name);
    }
  }

  // Starts each call on node 0, and then runs `crash_node`.
  void check_calls_in_flight(const std::function<void()>& crash_node) {
    std::vector<BackgroundCall> results;
    for (const SingleCall& call : list_single_calls()) {
      results.push_back(start_call(std::bind_front(call.run, get_mount(0) / call.name)));
    }
    crash_node();
    for (size_t index = 0; const SingleCall& call : list_single_calls()) {
      ASSERT_EQ(wait_for_result(results[index++], 60s), 0) << call.name;
      EXPECT_EQ(list_names(get_mount(1) / call.name), call.expected_names) << call.name;
    }
    EXPECT_EQ(read_file(get_mount(1) / "append/file"), generate_data(20'000, 1));
    fmt::print("{} requests had committed\n",
               query_counter("node-0", "fuse.requests_found_committed_after_restart"));
  }

  // `script` runs in the mount of node 0, and creates the file $0 when it is ready.
  std::unique_ptr<Subprocess> start_script(const std::string& script) {
    const Path marker = get_directory() / "ready";
    auto process = std::make_unique<Subprocess>(
        CommandLine{"env", "--chdir", get_mount(0), "sh", "-c", script, marker});
    EXPECT_TRUE(wait_until([&] { return fs::remove(marker); }));
    return process;
  }
};

// Postfix bounces a message after ENOTCONN.
TEST_F(RestartTest, CallWaitsForTheRestartOfADeadDaemon) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .mounts_per_node = 2});
  for (const int signal_number : {SIGKILL, SIGALRM}) {
    ASSERT_EQ(kill(get_process_id("node-0"), signal_number), 0);
    ASSERT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
    ASSERT_EQ(wait_for_result(start_read(get_directory() / "mnt/0.1/file"), 60s), 0);
  }
  terminate_process("node-0");
  EXPECT_THAT(read_log("node-0"), testing::HasSubstr("has left the cluster"));
  EXPECT_EQ(try_open(get_mount(0) / "file", O_RDONLY), ENOENT);
}

// In these two, the results must be the same however far the calls have come.
TEST_F(RestartTest, CallsThatWaitForTheirRecordTakeEffectOnce) {
  prepare_calls(0);
  terminate_process("block");
  start_daemon("block", {"block-server", get_image_path(), "--flush-latency=300ms"});
  prepare_directory(get_mount(0) / "rejoined");
  const auto count_commits = [&] { return query_counter("node-0", "fs.transaction_commits"); };
  const uint64_t min_commit_count = count_commits() + list_single_calls().size();
  check_calls_in_flight([&] {
    EXPECT_TRUE(wait_until([&] { return count_commits() >= min_commit_count; }));
    crash_node_process("node-0");
  });
}

TEST_F(RestartTest, SuccessorEndsTheLeaseUnlessTheKernelMayHavePages) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const auto count_replacements = [&] {
    crash_node_process("node-0");
    EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "other"), 60s), 0);
    return query_counter("lock-0", "membership.replaced_processes");
  };
  write_file(get_mount(0) / "file", "old");
  const FileDescriptor file = open_file(get_mount(0) / "file", O_RDONLY);
  const Mapping mapping(file, 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  EXPECT_EQ(count_replacements(), 0);
  // On a busy machine, the lease can expire before the successor connects.
  EXPECT_TRUE(wait_until([&] { return count_replacements() > 0; }, 60s));
}

TEST_F(RestartTest, CallsThatWaitForALockTakeEffectOnce) {
  prepare_calls(1);
  pause_process("lock-0");
  const auto count_requests = [&] { return query_counter("node-0", "fuse.requests"); };
  const uint64_t min_request_count = count_requests() + list_single_calls().size();
  check_calls_in_flight([&] {
    EXPECT_TRUE(wait_until([&] { return count_requests() >= min_request_count; }));
    crash_node_process("node-0");
    signal_process("lock-0", SIGCONT);
  });
}

TEST_F(RestartTest, NoCallFailsDuringRepeatedCrashes) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const auto round_count = std::make_shared<std::atomic<uint64_t>>();
  const std::stop_source stop;
  BOOST_SCOPE_EXIT_ALL(&) { std::ignore = stop.request_stop(); };
  std::vector<BackgroundCall> results;
  for (const SingleCall& call : list_single_calls()) {
    results.push_back(start_call([=, path = get_mount(0) / call.name] {
      for (; !stop.stop_requested(); ++*round_count) {
        prepare_directory(path);
        if (const int error = call.run(path); error != 0) {
          return error;
        }
        EXPECT_TRUE(call.name != "append" || read_file(path / "file") == generate_data(20'000, 1));
        for (const std::string& name : call.expected_names) {
          EXPECT_TRUE(fs::remove(path / name)) << path / name;
        }
        EXPECT_TRUE(fs::remove(path));
      }
      return 0;
    }));
  }
  for (uint64_t index = 0; index < select_size(4, 100); ++index) {
    const uint64_t min_round_count = *round_count + 50;
    ASSERT_TRUE(wait_until([&] { return *round_count >= min_round_count; }));
    crash_node_process("node-0");
  }
  std::ignore = stop.request_stop();
  for (const BackgroundCall& result : results) {
    EXPECT_EQ(wait_for_result(result, 60s), 0);
  }
}

TEST_F(RestartTest, DescriptorsAndMappingsKeepTheirFile) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "old");
  const FileDescriptor file = open_file(get_mount(0) / "file", O_RDWR | O_APPEND);
  const Mapping mapping(file, 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  crash_node_process("node-0");
  write_file(get_mount(1) / "file", "newer");
  fs::rename(get_mount(1) / "file", get_mount(1) / "moved");
  write_file(get_mount(1) / "file", "other");
  EXPECT_EQ(mapping.try_load(0, 3), "new");
  EXPECT_EQ(try_write(file, "+tail"), 0);
  EXPECT_EQ(read_file(get_mount(1) / "moved"), "newer+tail");
  EXPECT_EQ(read_file(get_mount(0) / "file"), "other");
}

TEST_F(RestartTest, WorkingDirectoryFollowsAMoveDuringTheOutage) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  fs::create_directories(get_mount(0) / "first/work");
  prepare_directory(get_mount(0) / "second");
  const auto shell = start_script(R"(cd first/work; touch "$0"; cat; ls ..; env pwd -P)");
  pause_process("node-0");
  fs::rename(get_mount(1) / "first/work", get_mount(1) / "second/work");
  crash_node_process("node-0");
  EXPECT_EQ(shell->wait_for_exit(60s).output,
            fmt::format("directory\nfile\nwork\n{}/second/work\n", get_mount(0).string()));
}

// getcwd sends no request, so the next process must notice the move by itself.
TEST_F(RestartTest, IdleWorkingDirectoryFollowsAMoveDuringTheOutage) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  fs::create_directory(get_mount(0) / "old");
  const auto shell = start_script(R"(cd old; echo $$ >"$0.pid"; : >"$0"; read line)");
  const Path link =
      fmt::format("/proc/{}/cwd", std::stoi(read_file(get_directory() / "ready.pid")));
  pause_process("node-0");
  fs::rename(get_mount(1) / "old", get_mount(1) / "new");
  crash_node_process("node-0");
  EXPECT_TRUE(wait_until([&] { return fs::read_symlink(link) == get_mount(0) / "new"; }));
}

TEST_F(RestartTest, PartlyReadDirectoryContinuesItsPass) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  for (int index = 0; index < 60; ++index) {
    write_file(get_mount(0) / fmt::format("{:0100}", index), "");
  }
  const std::vector<std::string> old_names = list_names(get_mount(0));
  const std::vector<std::string> expected_names = read_names(open_file(get_mount(0), O_RDONLY));
  const FileDescriptor directory = open_file(get_mount(0), O_RDONLY);
  std::vector<std::string> names = read_names(directory, 20);
  for (const std::string& name : old_names) {
    fs::rename(get_mount(1) / name, get_mount(1) / (name + ".new"));
  }
  for (const size_t min_count : {size_t{20}, SIZE_MAX}) {
    crash_node_process("node-0");
    std::ranges::copy(read_names(directory, min_count), std::back_inserter(names));
  }
  EXPECT_EQ(names, expected_names);
  ASSERT_EQ(lseek(directory.get(), 0, SEEK_SET), 0);
  EXPECT_THAT(read_names(directory), testing::Contains(testing::EndsWith(".new")).Times(60));
}

// The last stream has several batches in the file, whose earlier content has been truncated.
TEST_F(RestartTest, PassesBeyondTheMemoryLimitContinue) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path path = get_mount(0) / "large";
  fs::create_directory(path);
  write_file(path / "file", "");
  for (int index = 0; index < 1100; ++index) {
    fs::create_hard_link(path / "file", path / fmt::format("{:0250}", index));
  }
  fill_listing_table(get_mount(0));
  std::vector<FileDescriptor> directories = fill_listing_table(get_mount(0));
  const std::vector<std::string> root_names = read_names(open_file(get_mount(0), O_RDONLY));
  const std::vector<std::string> expected_names = read_names(open_file(path, O_RDONLY));
  FileDescriptor large_directory = open_file(path, O_RDONLY);
  std::vector<std::string> names = read_names(large_directory, 1);
  fs::rename(path / "file", path / "renamed");
  for (const size_t min_count : {size_t{500}, SIZE_MAX}) {
    crash_node_process("node-0");
    std::ranges::copy(read_names(large_directory, min_count), std::back_inserter(names));
  }
  ASSERT_EQ(names, expected_names);
  EXPECT_THAT(root_names, testing::IsSupersetOf(read_names(directories.back())));
  EXPECT_EQ(read_names(directories[directories.size() - 2]), read_names(directories.front()));

  const auto get_temporary_bytes = [&] {
    off_t byte_count = 0;
    for (const Path& entry :
         fs::directory_iterator(fmt::format("/proc/{}/fd", get_process_id("node-0")))) {
      if (struct stat status{};
          stat(entry.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 0) {
        byte_count += status.st_size;
      }
    }
    return byte_count;
  };
  ASSERT_GT(get_temporary_bytes(), 0);
  directories.clear();
  large_directory = FileDescriptor();
  EXPECT_TRUE(wait_until([&] { return get_temporary_bytes() == 0; }));
}

TEST_F(RestartTest, OomKillerPrefersTheNodeProcessToItsSupervisor) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const auto read_adjustment = [&](const std::string& name) {
    return std::stoi(read_file(fmt::format("/proc/{}/oom_score_adj", get_process_id(name))));
  };
  const int supervisor_adjustment = read_adjustment(*find_supervisor_name("node-0"));
  if (std::abs(supervisor_adjustment) == 1000) {
    GTEST_SKIP() << "oom_score_adj is at its limit";
  }
  EXPECT_GT(read_adjustment("node-0"), supervisor_adjustment);
}

TEST_F(RestartTest, HangupAndUnusedSignalsKeepTheMount) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const pid_t process_id = get_process_id("node-0");
  for (const int signal_number : {SIGHUP, SIGUSR2}) {
    ASSERT_EQ(kill(get_process_id(*find_supervisor_name("node-0")), signal_number), 0);
    ASSERT_EQ(kill(process_id, signal_number), 0);
  }
  EXPECT_EQ(try_write_file(get_mount(0) / "file", "data"), 0);
  EXPECT_EQ(get_process_id("node-0"), process_id);
}

TEST_F(RestartTest, PassBeyondTheRecordedBytesFailsUntilItIsRewound) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  limit_listing_file(get_process_id("node-0"));
  const std::vector<FileDescriptor> directories = fill_listing_table(get_mount(0));
  crash_node_process("node-0");
  std::array<char, kBlockBytes> buffer{};
  EXPECT_EQ(get_errno(getdents64(directories.back().get(), buffer.data(), buffer.size())), EIO);
  ASSERT_EQ(lseek(directories.back().get(), 0, SEEK_SET), 0);
  const std::vector<std::string> names = read_names(directories.back());
  EXPECT_EQ(read_names(directories.front()), std::vector(names.begin() + 2, names.end()));
}

TEST_F(RestartTest, ClosedDirectoriesLeaveSpaceForLaterPasses) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  fill_listing_table(get_mount(0));
  limit_listing_file(get_process_id("node-0"), 0);
  const size_t name_count = list_names(get_mount(0)).size() + 2;
  const FileDescriptor directory = open_file(get_mount(0), O_RDONLY);
  const size_t read_count = read_names(directory, 1).size();
  crash_node_process("node-0");
  EXPECT_EQ(read_count + read_names(directory).size(), name_count);
}

// The second path leads through the first mount.
TEST_F(RestartTest, MountPointsMayHaveDotComponents) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path first = get_mount(1);
  const Path second = get_mount(1) += ".1";
  fs::create_directory(first);
  fs::create_directory(second);
  start_daemon("node-1", {"mount", first / ".", first / ".." / second.filename(), "--id", "1"});
  ASSERT_TRUE(wait_for_log("node-1", "is mounted on", 30s));
  EXPECT_EQ(wait_for_result(start_write(second / "file"), 30s), 0);
  EXPECT_THAT(list_names(first), ElementsAre("file"));
}

TEST_F(RestartTest, BindMountOutlivesTheNodeProcess) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path path = get_directory() / "bind";
  fs::create_directory(path);
  ASSERT_EQ(mkdir((get_mount(0) / "directory").c_str(), 0755), 0);
  ASSERT_EQ(mount(get_mount(0).c_str(), path.c_str(), nullptr, MS_BIND, nullptr), 0);
  BOOST_SCOPE_EXIT_ALL(&) { umount2(path.c_str(), MNT_FORCE | MNT_DETACH); };
  ASSERT_EQ(umount2(get_mount(0).c_str(), MNT_DETACH), 0);
  crash_node_process("node-0");
  EXPECT_EQ(wait_for_result(start_write(path / "file"), 60s), 0);
  kill_processes({"node-0"});
}

// An equal share of the request table would be 4,096 records for each mount.
TEST_F(RestartTest, OneOfManyMountsCanHaveMostOfTheRequests) {
  constexpr uint64_t kWaiterCount = 4200;
  start_cluster({.node_count = 1, .lock_server_count = 1, .mounts_per_node = 64});
  const auto waiters = start_script(fmt::format(R"(exec python3 -c "import _thread, fcntl, os, sys
holder, waiter = open('lock', 'w'), open('lock')
fcntl.flock(holder, fcntl.LOCK_EX)
_thread.stack_size(65536)
for _ in range({}):
    _thread.start_new_thread(fcntl.flock, (waiter, fcntl.LOCK_SH))
open('$0', 'w').close()
sys.stdin.read()
os._exit(0)
")",
                                                kWaiterCount));
  EXPECT_TRUE(
      wait_until([&] { return query_counter("node-0", "fuse.requests") >= kWaiterCount; }, 60s));
  EXPECT_EQ(waiters->wait_for_exit(60s).exit_code, 0);
  crash_node_process("node-0");
  EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
}

TEST_F(RestartTest, CrashesOfProcessesThatHaveServedKeepTheMount) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 3; ++index) {
      crash_node_process("node-0", SIGALRM);
    }
    ASSERT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
  }
}

// In each script, the process that set the lock has exited.
TEST_F(RestartTest, LockHoldersAreKilledIfTheSuccessorIsTooLate) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const auto idle = start_script(R"(exec 9>lock; flock -s 9; : >"$0"; read line; mkdir stale)");
  const auto closer =
      start_script(R"(exec 9>lock; flock -s 9; : >"$0"; read line; exec 9>&-; mkdir stale)");
  const auto unlocker =
      start_script(R"(exec 9>lock; flock -s 9; flock -u 9; : >"$0"; read line; mkdir valid)");
  pause_process("supervisor-0");
  ASSERT_EQ(kill(get_process_id("node-0"), SIGKILL), 0);
  EXPECT_EQ(run_command({"flock", get_mount(1) / "lock", "true"}).exit_code, 0);
  signal_process("supervisor-0", SIGCONT);
  EXPECT_EQ(closer->wait_for_exit(60s).exit_code, kKilledExitCode);
  EXPECT_EQ(idle->wait_for_exit(60s).exit_code, kKilledExitCode);
  EXPECT_EQ(unlocker->wait_for_exit(60s).exit_code, 0);
  EXPECT_THAT(list_names(get_mount(1)), ElementsAre("lock", "valid"));
  EXPECT_EQ(run_command({"flock", "--timeout=60", get_mount(0) / "lock", "true"}).exit_code, 0);
}

TEST_F(RestartTest, StopBeforeTheSuccessorHasJoinedUnmounts) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  Subprocess& node = start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  write_file(get_mount(1) / "file", "");
  pause_process("lock-0");
  crash_node_process("node-1");
  signal_process("supervisor-1", SIGTERM);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
  signal_process("lock-0", SIGCONT);
  EXPECT_EQ(try_open(get_mount(1) / "file", O_RDONLY), ENOENT);
}

TEST_F(RestartTest, ClusterDownResumesAPausedNodeProcess) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  pause_process("node-0");
  stop_cluster();
  EXPECT_THAT(read_log("node-0"), testing::HasSubstr("stopping on signal"));
  restart_processes();
}

// After another exit code, systemd would mount again.
TEST_F(RestartTest, UnmountBeforeTheSuccessorHasJoinedIsNoFailure) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "umount2 needs root";
  }
  start_cluster({.node_count = 1, .lock_server_count = 1});
  Subprocess& node = start_node(1);
  ASSERT_TRUE(wait_for_mount(1));
  ASSERT_EQ(mkdir((get_mount(1) / "directory").c_str(), 0755), 0);
  pause_process("lock-0");
  crash_node_process("node-1");
  EXPECT_EQ(umount2(get_mount(1).c_str(), MNT_FORCE | MNT_DETACH), 0);
  signal_process("lock-0", SIGCONT);
  EXPECT_EQ(node.wait_for_exit(60s).exit_code, 0);
}

TEST_F(RestartTest, SuccessorRefusesAnImageWithoutItsDurableRecords) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path copy = get_directory() / "copy";
  fs::create_directory(copy);
  const auto copy_image = [](const Path& image, const Path& directory) {
    run_checked_command({"sh", "-c", R"(cp --sparse=always "$0"* "$1")", image, directory});
  };
  pause_process("block");
  copy_image(get_image_path(), copy);
  signal_process("block", SIGCONT);
  write_file(get_mount(0) / "file", "durable");
  kill_processes({"block"});
  copy_image(copy / get_image_path().filename(), get_image_path().parent_path());
  // If the boot id has advanced since the copy, this file would make the server refuse it first.
  run_checked_command({"find", get_directory(), "-maxdepth", "1", "-name", "boot-id-*", "-delete"});
  crash_node_process("node-0");
  start_daemon("block", {"block-server", get_image_path()});
  EXPECT_TRUE(wait_until([&] {
    return read_log("node-0").find("has lost acknowledged writes") != std::string::npos;
  }));
  EXPECT_EQ(wait_for_result(start_read(get_mount(0) / "file"), 1s), kStillBlocked);
}

TEST_F(RestartTest, CallsWaitDuringRepeatedCrashesBeforeTheJoin) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  pause_process("lock-0");
  crash_node_process("node-0", SIGALRM);
  const BackgroundCall call = start_write(get_mount(0) / "file");
  for (int index = 0; index < 7; ++index) {
    crash_node_process("node-0", SIGALRM);
  }
  EXPECT_EQ(wait_for_result(call, 0s), kStillBlocked);
  signal_process("lock-0", SIGCONT);
  EXPECT_EQ(wait_for_result(call, 60s), 0);
}

// Only the first of the processes has run the call, so it cannot be the cause of the crashes.
TEST_F(RestartTest, CallInProgressSurvivesRepeatedCrashesBeforeTheJoin) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  pause_process("block");
  const uint64_t request_count = query_counter("node-0", "fuse.requests");
  const BackgroundCall call = start_write(get_mount(0) / "file");
  ASSERT_TRUE(wait_until([&] { return query_counter("node-0", "fuse.requests") > request_count; }));
  for (int index = 0; index < 5; ++index) {
    crash_node_process("node-0", SIGALRM);
  }
  signal_process("block", SIGCONT);
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_THAT(list_names(get_mount(0)), testing::ElementsAre("file"));
}

// The call may be the cause of the crashes. Postfix bounces a message after most other errors.
TEST_F(RestartTest, OnlyACallThatRanInEachCrashedProcessGivesEagain) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .lease = "60s"});
  // The recovery of a node without a file lock waits until the lock server is half a lease old.
  const auto holder =
      start_script(R"(exec 8>lock 9>../1/lock; flock -s 8; flock -s 9; : >"$0"; cat)");
  // Node 1 keeps the locks of both files until it has a successor, so the calls of node 0 wait.
  write_file(get_mount(1) / "early", "data");
  write_file(get_mount(1) / "late", "data");
  pause_process("supervisor-1");
  ASSERT_EQ(kill(get_process_id("node-1"), SIGKILL), 0);
  const auto start_chmod = [this](const Path& path) {
    const uint64_t request_count = query_counter("node-0", "fuse.requests");
    BackgroundCall call = start_call([path] { return get_errno(chmod(path.c_str(), 0400)); });
    EXPECT_TRUE(
        wait_until([&] { return query_counter("node-0", "fuse.requests") > request_count; }));
    return call;
  };
  const BackgroundCall early_call = start_chmod(get_mount(0) / "early");
  // The supervisor counts a crash only once the next process has answered the dead one's threads.
  int crash_count = 0;
  for (; crash_count < 10 && wait_for_result(early_call, 0s) == kStillBlocked; ++crash_count) {
    crash_node_process("node-0", SIGALRM);
    EXPECT_TRUE(wait_until([&] {
      // The first request is the repeated INIT, which precedes the inherited calls.
      return wait_for_result(early_call, 0s) != kStillBlocked ||
             query_counter("node-0", "fuse.requests") > 1;
    }));
  }
  EXPECT_GE(crash_count, 5);
  const BackgroundCall late_call = start_chmod(get_mount(0) / "late");
  crash_node_process("node-0", SIGALRM);
  signal_process("supervisor-1", SIGCONT);
  EXPECT_EQ(wait_for_result(early_call, 60s), EAGAIN);
  EXPECT_EQ(wait_for_result(late_call, 60s), 0);
  EXPECT_NE(std::filesystem::status(get_mount(1) / "early").permissions(),
            std::filesystem::perms::owner_read);
}

TEST_F(RestartTest, MappingIsNotStaleIfTheNotifierDiesDuringAPause) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "old");
  const Mapping mapping(open_file(get_mount(1) / "file", O_RDONLY), 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  pause_process("node-1");
  const pid_t notifier_id = get_first_child_id(get_process_id("node-1"));
  EXPECT_EQ(kill(notifier_id, SIGKILL), 0);
  write_range(open_file(get_mount(0) / "file", O_WRONLY), 0, "new");
  auto load = std::async(std::launch::async, [&] { return mapping.try_load(0, 3); });
  load.wait_for(kHangTimeout);
  kill_processes({"node-1"});
  EXPECT_NE(load.get(), "old");
}

TEST_F(RestartTest, FailedThreadStartOfTheNotifierIsRetried) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "data");
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  const pid_t node_id = get_process_id("node-1");
  const pid_t notifier_id = get_first_child_id(node_id);
  // Its main thread, and those for the daemon's exit, the commands and the expired pages.
  ASSERT_TRUE(wait_until(
      [&] { return list_names(fmt::format("/proc/{}/task", notifier_id)).size() >= 4; }));
  rlimit limit{1, RLIM_INFINITY};
  ASSERT_EQ(prlimit(notifier_id, RLIMIT_AS, &limit, nullptr), 0);
  const BackgroundCall writer = start_call(
      [this] { return try_write(open_file(get_mount(0) / "file", O_WRONLY | O_APPEND), "more"); });
  ASSERT_TRUE(wait_for_log("node-1", "cache is delayed: cannot start a thread"));
  limit.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(prlimit(notifier_id, RLIMIT_AS, &limit, nullptr), 0);
  ASSERT_EQ(wait_for_result(writer, 60s), 0);
  EXPECT_EQ(read_contents(file), "datamore");
  EXPECT_EQ(get_process_id("node-1"), node_id);
}

}  // namespace
}  // namespace tandemfs
