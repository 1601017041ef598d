#include <atomic>
#include <future>
#include <thread>

#include "cluster/local_cluster.h"
#include "library/tandemfs.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

using Watch = std::unique_ptr<tandemfs_watch, void (*)(tandemfs_watch*)>;

Watch open_watch(const Path& directory) {
  const FileDescriptor file = open_file(directory, O_PATH);
  return {tandemfs_open_watch(file.get()), tandemfs_close_watch};
}

// Returns "" after the timeout.
std::string read_event(const Watch& watch, int timeout_ms = 60'000) {
  tandemfs_event event{};
  const int event_count = tandemfs_read_event(watch.get(), &event, timeout_ms);
  EXPECT_EQ(get_errno(event_count), 0);
  return event_count <= 0 ? "" : " !+-"[event.kind] + std::string(event.name);
}

class WatchTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 3, .serves_rename_ioctl = true});
    fs::create_directory(local);
  }

  // The greeting of a node that has just joined causes another rescan.
  static void skip_rescans(const Watch& watch) {
    EXPECT_EQ(read_event(watch), "!");
    while (read_event(watch, 500) == "!") {
    }
  }

  const Path local = get_mount(0) / "watched";
  const Path remote = get_mount(1) / "watched";
};

TEST_F(WatchTest, ShowsTheChangesOfEachNode) {
  const Watch watch = open_watch(local);
  skip_rescans(watch);
  const std::string long_name(255, 'n');
  for (const Path& directory : {local, remote}) {
    write_file(directory / long_name, "");
    ASSERT_EQ(try_rename(directory / long_name, directory / "renamed"), 0);
    fs::remove(directory / "renamed");
    for (const std::string& expected :
         std::vector<std::string>{"+" + long_name, "-" + long_name, "+renamed", "-renamed"}) {
      EXPECT_EQ(read_event(watch), expected);
    }
  }
  EXPECT_EQ(read_event(watch, 50), "");
}

TEST_F(WatchTest, RemovalOfTheDirectoryEndsTheWatch) {
  for (const Path& directory : {local, remote}) {
    for (const bool is_replaced : {false, true}) {
      const Watch watch = open_watch(local);
      skip_rescans(watch);
      fs::create_directory(directory.parent_path() / "next");
      if (!is_replaced) {
        fs::remove(directory);
      }
      ASSERT_EQ(try_rename(directory.parent_path() / "next", directory), 0);
      // A rescan of another cause can precede the error.
      tandemfs_event event{};
      int result = 0;
      while ((result = tandemfs_read_event(watch.get(), &event, 20'000)) > 0) {
        ASSERT_EQ(event.kind, TANDEMFS_RESCAN);
      }
      ASSERT_EQ(get_errno(result), ENOENT);
      EXPECT_EQ(get_errno(tandemfs_read_event(watch.get(), &event, 0)), ENOENT);
    }
  }
}

TEST_F(WatchTest, PendingRescanIsReadWhileTheNodeStalls) {
  const Watch watch = open_watch(local);
  const Watch witness = open_watch(local);
  EXPECT_EQ(read_event(witness), "!");
  pause_process("block");
  std::this_thread::sleep_for(3s);  // The lease ends.
  std::future<void> reader = std::async(std::launch::async, [&] { read_event(watch, 0); });
  EXPECT_EQ(reader.wait_for(20s), std::future_status::ready);
  signal_process("block", SIGCONT);
}

TEST_F(WatchTest, CopyOfABusyDirectoryStaysRightThroughFaults) {
  const Watch watch = open_watch(local);
  std::atomic<bool> is_stopping = false;
  std::set<std::string> names;
  int rescan_count = 0;
  run_in_parallel(8, [&](size_t index) {
    if (index == 0) {
      for (const char* name : {"node-0", "node-1", "block"}) {
        std::this_thread::sleep_for(500ms);
        if (name == std::string("block")) {
          kill_processes({name});
          restart_processes();
        } else {
          crash_node_process(name);
        }
        for (size_t node = 0; node < 3; ++node) {
          get_status(get_mount(node));
        }
      }
      std::this_thread::sleep_for(2s);
      is_stopping = true;
    } else if (index == 1) {
      for (std::string event; !(event = read_event(watch, 3000)).empty() || !is_stopping;) {
        if (event == "!") {
          ++rescan_count;
          const std::vector<std::string> listed = list_names(local);
          names = {listed.begin(), listed.end()};
        } else if (event.starts_with('+')) {
          names.insert(event.substr(1));
        } else if (!event.empty()) {
          names.erase(event.substr(1));
        }
      }
    }
    for (uint64_t round = index; index > 1 && !is_stopping;
         round = round * 6364136223846793005 + 1) {
      const Path path = get_mount(index % 3) / "watched" / std::to_string(round >> 57);
      ASSERT_THAT((round >> 40 & 1) != 0 ? get_errno(mknod(path.c_str(), S_IFREG, 0))
                                         : get_errno(unlink(path.c_str())),
                  testing::AnyOf(0, EEXIST, ENOENT));
    }
  });
  EXPECT_THAT(names, testing::ElementsAreArray(list_names(remote)));
  EXPECT_GE(rescan_count, 4);
  EXPECT_GT(query_counter("node-0", "fs.overtaken_watch_events"), 0);
}

TEST_F(WatchTest, NeedsReadPermissionAndHasALimit) {
  ASSERT_EQ(chmod(get_mount(0).c_str(), 0755), 0);
  ASSERT_EQ(chmod(local.c_str(), 0733), 0);
  const auto try_watch = [](const Path& directory) { return open_watch(directory) ? 0 : errno; };
  run_as_user({5001, 6001}, [&] { EXPECT_EQ(try_watch(local), EACCES); });
  EXPECT_EQ(try_watch(get_directory()), EOPNOTSUPP);
  std::vector<Watch> watches;
  for (const auto& [uid, total_count] : {std::pair(5001U, 128U), std::pair(5002U, 192U)}) {
    run_as_user({uid, 6001}, [&] {
      while (Watch watch = open_watch(get_mount(0))) {
        watches.push_back(std::move(watch));
      }
      EXPECT_EQ(errno, EMFILE);
    });
    EXPECT_EQ(watches.size(), total_count);
  }
  while (watches.size() < 256) {
    ASSERT_TRUE(watches.emplace_back(open_watch(local)));
  }
  EXPECT_EQ(try_watch(local), EMFILE);
  watches.clear();
  EXPECT_TRUE(wait_until([&] { return try_watch(local) == 0; }));
}

TEST_F(WatchTest, CommandPrintsNamesAsDataAndEndsOnASignal) {
  const Path output = get_directory() / "events";
  write_file(output, "");
  CommandLine command = make_tandemfs_command({"watch", local});
  command.insert(command.begin(), {"sh", "-c", R"(exec "$@" >"$0")", output});
  Subprocess watcher(command);
  const auto wait_for_line = [&](const std::string& line) {
    EXPECT_TRUE(wait_until([&] {
      return read_file(output).find(line + "\n") != std::string::npos;
    })) << read_file(output);
  };
  wait_for_line(R"({"event":"rescan"})");
  std::this_thread::sleep_for(500ms);
  write_file(remote / "a\"\n\x1b", "");
  write_file(remote / "\xff\x01", "");
  fs::remove(remote / "\xff\x01");
  wait_for_line(R"({"event":"added","name":"a\"\n\u001b"})");
  wait_for_line(R"({"event":"removed","name_hex":"ff01"})");
  watcher.send_signal(SIGTERM);
  EXPECT_EQ(watcher.wait_for_exit(30s).exit_code, 128 + SIGTERM);
  EXPECT_THAT(run_command(make_tandemfs_command({"watch", get_directory()})).error_output,
              HasSubstr("is not on a tandemfs mount"));
}

}  // namespace
}  // namespace tandemfs
