// Races between mounts must have only outcomes that a local disk could give.

#include <atomic>
#include <barrier>
#include <random>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::AnyOf;
using testing::UnorderedElementsAre;

constexpr size_t kNodeCount = 3;

class RaceTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = kNodeCount}); }

  // Runs `operation` on all mounts at once, with start times a little apart, and returns each
  // mount's result.
  std::vector<int> race_mounts(
      const std::function<int(const Path& mount, size_t node)>& operation) {
    std::vector<int> results(kNodeCount);
    std::vector<std::chrono::microseconds> delays(kNodeCount);
    std::ranges::generate(delays, [&] { return std::chrono::microseconds(random_() % 500); });
    std::barrier start(kNodeCount);
    run_in_parallel(kNodeCount, [&](size_t node) {
      start.arrive_and_wait();
      std::this_thread::sleep_for(delays[node]);
      results[node] = operation(get_mount(node), node);
    });
    return results;
  }

  // Repeats `observe` on the other mounts while `change` runs on mount 0.
  void observe_during(const std::function<void()>& change,
                      const std::function<void(const Path& mount)>& observe) {
    std::atomic<bool> is_finished = false;
    run_in_parallel(kNodeCount, [&](size_t node) {
      if (node == 0) {
        EXPECT_NO_THROW(change());
        is_finished = true;
        return;
      }
      do {
        observe(get_mount(node));
      } while (!is_finished && !HasFailure());
    });
  }

  const uint64_t round_count = select_size(300, 5000);

 private:
  std::mt19937 random_{1};
};

TEST_F(RaceTest, ExactlyOneMountClaimsANameByRename) {
  std::filesystem::create_directory(get_mount(0) / "new");
  std::filesystem::create_directory(get_mount(0) / "cur");
  for (uint64_t round = 0; round < 2 * round_count; ++round) {
    const std::string name = std::to_string(round);
    const unsigned flags = round % 2 == 0 ? 0 : RENAME_NOREPLACE;
    write_file(get_mount(round % kNodeCount) / "new" / name, name);
    ASSERT_THAT(race_mounts([&](const Path& mount, size_t) {
                  return try_rename(mount / "new" / name, mount / "cur" / name, flags);
                }),
                UnorderedElementsAre(0, ENOENT, ENOENT))
        << "round " << round;
  }
}

TEST_F(RaceTest, ExactlyOneExclusiveCreationSucceeds) {
  const std::function<int(const Path&, const Path&)> operations[] = {
      [](const Path&, const Path& target) { return try_open(target, O_CREAT | O_EXCL); },
      [](const Path&, const Path& target) { return get_errno(mkdir(target.c_str(), 0755)); },
      [](const Path& source, const Path& target) {
        return get_errno(link(source.c_str(), target.c_str()));
      },
      [](const Path& source, const Path& target) {
        return try_rename(source, target, RENAME_NOREPLACE);
      }};
  for (uint64_t round = 0; round < round_count; ++round) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      write_file(get_mount(node) / ("source" + std::to_string(node)), "");
    }
    ASSERT_THAT(race_mounts([&](const Path& mount, size_t node) {
                  return operations[round % std::size(operations)](
                      mount / ("source" + std::to_string(node)), mount / std::to_string(round));
                }),
                UnorderedElementsAre(0, EEXIST, EEXIST))
        << "round " << round;
  }
}

TEST_F(RaceTest, OpenWithCreateUsesTheFileOrLinkThatAppeared) {
  write_file(get_mount(0) / "target", "");
  for (uint64_t round = 0; round < round_count; ++round) {
    const std::string name = std::to_string(round);
    const std::vector<int> results = race_mounts([&](const Path& mount, size_t node) {
      if (node == 0) {
        return get_errno(symlink("target", (mount / name).c_str()));
      }
      return try_write(open_file(mount / name, O_WRONLY | O_CREAT | O_APPEND), "x");
    });
    ASSERT_THAT(results, testing::ElementsAre(AnyOf(0, EEXIST), 0, 0));
    ASSERT_EQ(read_file(get_mount(0) / name), "xx") << "round " << round;
    write_file(get_mount(0) / "target", "");
  }
}

TEST_F(RaceTest, NameThatIsBeingReplacedIsAlwaysUsable) {
  const std::string data = generate_data(5000, 1);
  write_file(get_mount(0) / "name", data);
  observe_during(
      [&] {
        for (uint64_t round = 0; round < 3 * round_count; ++round) {
          write_file(get_mount(0) / "temporary", data);
          ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / "name"), 0);
        }
      },
      [&](const Path& mount) {
        const Path path = mount / "name";
        const Path copy = mount / ("link" + mount.filename().string());
        EXPECT_EQ(get_status(path).st_size, data.size());
        EXPECT_EQ(get_errno(chmod(path.c_str(), 0600)), 0);
        EXPECT_TRUE(read_file(path) == data);
        // ext4 also gives ENOENT when the file loses its last link during the call.
        const int link_error = get_errno(link(path.c_str(), copy.c_str()));
        ASSERT_THAT(link_error, AnyOf(0, ENOENT));
        if (link_error == 0) {
          EXPECT_TRUE(read_file(copy) == data);
          EXPECT_EQ(get_errno(unlink(copy.c_str())), 0);
        }
      });
}

TEST_F(RaceTest, ListingShowsOneNameOfEachFileThatIsBeingRenamed) {
  constexpr size_t kFileCount = 3000;
  std::vector<std::string> names;
  for (size_t index = 0; index < kFileCount; ++index) {
    names.push_back(std::to_string(index) + ":initial");
    write_file(get_mount(0) / names.back(), "");
  }
  observe_during(
      [&] {
        for (uint64_t round = 0; round < 5 * round_count; ++round) {
          const size_t index = round * 7 % kFileCount;
          const std::string name = std::to_string(index) + ":" + std::to_string(round);
          ASSERT_EQ(try_rename(get_mount(0) / names[index], get_mount(0) / name), 0);
          names[index] = name;
        }
      },
      [&](const Path& mount) {
        std::vector<int> name_counts(kFileCount);
        for (const std::string& name : list_names(mount)) {
          ++name_counts.at(std::stoul(name));
        }
        EXPECT_EQ(std::ranges::count(name_counts, 1), kFileCount);
      });
}

TEST_F(RaceTest, DirectoryTimeShowsEveryChangeAndSettles) {
  std::filesystem::create_directory(get_mount(0) / "new");
  int64_t previous_time_ns = get_modification_time_ns(get_mount(0) / "new");
  // The directory grows from one page to many buckets.
  for (uint64_t round = 0; round < 2 * round_count; ++round) {
    const Path directory = get_mount(round % kNodeCount) / "new";
    const auto get_path = [&](uint64_t index) {
      return directory / (std::to_string(index) + std::string(100, 'x'));
    };
    if (round % 4 == 2) {
      ASSERT_EQ(try_rename(get_path(round - 1), get_path(round)), 0);
    } else if (round % 4 == 3) {
      ASSERT_EQ(unlink(get_path(round - 1).c_str()), 0);
    } else {
      write_file(get_path(round), "");
    }
    const int64_t time_ns = get_modification_time_ns(get_mount((round + 1) % kNodeCount) / "new");
    ASSERT_GT(time_ns, previous_time_ns) << "round " << round;
    previous_time_ns = time_ns;
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  EXPECT_EQ(get_modification_time_ns(get_mount(0) / "new"), previous_time_ns);
  EXPECT_EQ(get_modification_time_ns(get_mount(1) / "new"), previous_time_ns);
}

TEST_F(RaceTest, DirectoryMovesNeverFormACycle) {
  for (uint64_t round = 0; round < round_count; ++round) {
    const Path base = std::to_string(round);
    std::vector<FileDescriptor> targets;
    for (size_t node = 0; node < kNodeCount; ++node) {
      std::filesystem::create_directories(get_mount(0) / base / std::to_string(node));
    }
    // Descriptors keep the targets reachable after they move, so only the cycle can fail a move.
    targets.reserve(kNodeCount);
    for (size_t node = 0; node < kNodeCount; ++node) {
      const std::string next = std::to_string((node + 1) % kNodeCount);
      targets.push_back(open_file(get_mount(node) / base / next, O_DIRECTORY));
    }
    ASSERT_THAT(
        race_mounts([&](const Path& mount, size_t node) {
          const Path source = mount / base / std::to_string(node);
          return get_errno(renameat(AT_FDCWD, source.c_str(), targets[node].get(), "child"));
        }),
        UnorderedElementsAre(0, 0, EINVAL))
        << "round " << round;
    const std::filesystem::recursive_directory_iterator tree(get_mount(1) / base);
    ASSERT_EQ(std::distance(begin(tree), end(tree)), kNodeCount);
  }
}

TEST_F(RaceTest, UnrelatedDirectoryMovesAllSucceed) {
  std::filesystem::create_directories(get_mount(0) / "left/deep");
  std::filesystem::create_directories(get_mount(0) / "right/deep");
  run_in_parallel(kNodeCount, [&](size_t node) {
    Path source = get_mount(node) / "left/deep" / std::to_string(node);
    Path target = get_mount(node) / "right/deep" / std::to_string(node);
    std::filesystem::create_directories(source / "child");
    for (uint64_t round = 0; round < 2 * round_count; ++round) {
      ASSERT_EQ(try_rename(source, target), 0);
      std::swap(source, target);
    }
  });
  EXPECT_EQ(get_status(get_mount(0) / "left/deep").st_nlink, 2 + kNodeCount);
  EXPECT_EQ(get_status(get_mount(0) / "right/deep").st_nlink, 2);
}

TEST_F(RaceTest, DirectoryIsRemovedOrGainsAnEntryButNotBoth) {
  for (uint64_t round = 0; round < round_count; ++round) {
    const std::string name = std::to_string(round);
    std::filesystem::create_directory(get_mount(round % kNodeCount) / name);
    ASSERT_THAT(
        race_mounts([&](const Path& mount, size_t node) {
          return node == 0 ? get_errno(rmdir((mount / name).c_str()))
                           : try_open(mount / name / std::to_string(node), O_CREAT);
        }),
        AnyOf(testing::ElementsAre(0, ENOENT, ENOENT), testing::ElementsAre(ENOTEMPTY, 0, 0)))
        << "round " << round;
  }
}

}  // namespace
}  // namespace tandemfs
