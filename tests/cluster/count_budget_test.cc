// The work for one delivery. Each limit is the count that has been reached: lower it with a gain.
// bench/counts has the budgets, and the counts that depend on a load.

#include <fmt/format.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

constexpr uint64_t kDeliveryCount = 200;
constexpr int kCreateFlags = O_WRONLY | O_CREAT | O_EXCL;
// For checkpoints, reservations, bucket splits, and the pings of an idle connection.
constexpr double kBackgroundAllowance = 0.5;
// Timers start that work, and the lookups that renew cached entries. A slow machine gets the
// allowance for each such interval, but never enough for one more event in each delivery.
constexpr std::chrono::duration<double> kBackgroundInterval(2);
constexpr double kMaxIntervalCount = 1.98;
// CallerFilter inspects each thread once a second.
constexpr double kProcfsReadCount = 0.01;
// A create's permission check pings on a kernel whose compiler has inlined lookup_open.
constexpr double kInlinedCheckCount = 1;

struct CountLimit {
  std::string process;
  std::string counter;
  double count_per_delivery = 0;
};

class CountBudgetTest : public ClusterTest {
 protected:
  // Creates tmp/ and new/ below `relative_path`, all owned by the user who delivers.
  Path create_mailbox(const Path& relative_path, std::filesystem::perms permissions) {
    Path mailbox = get_mount(0);
    EXPECT_EQ(chown(mailbox.c_str(), user_.uid, user_.gid), 0);
    run_as_user(user_, [&] {
      const auto create = [&](const Path& path) {
        std::filesystem::create_directory(path);
        std::filesystem::permissions(path, permissions);
      };
      for (const Path& component : relative_path) {
        create(mailbox /= component);
      }
      create(mailbox / "tmp");
      create(mailbox / "new");
    });
    return mailbox;
  }

  void check_counts(const Path& mailbox, const std::vector<CountLimit>& limits) {
    deliver_messages(mailbox);
    const auto start_time = std::chrono::steady_clock::now();
    std::vector<uint64_t> initial_values;
    initial_values.reserve(limits.size());
    for (const CountLimit& limit : limits) {
      initial_values.push_back(query_counter(limit.process, limit.counter));
    }
    deliver_messages(mailbox);
    for (size_t index = 0; index < limits.size(); ++index) {
      const CountLimit& limit = limits[index];
      const uint64_t total = query_counter(limit.process, limit.counter) - initial_values[index];
      const double count = static_cast<double>(total) / kDeliveryCount;
      fmt::print("{}: {:.2f}\n", limit.counter, count);
      const double interval_count =
          std::clamp((std::chrono::steady_clock::now() - start_time) / kBackgroundInterval, 1.0,
                     kMaxIntervalCount);
      EXPECT_LE(count, limit.count_per_delivery + kBackgroundAllowance * interval_count)
          << limit.counter;
      EXPECT_TRUE(total != 0 || limit.count_per_delivery == 0) << limit.counter << " is 0";
    }
    EXPECT_EQ(list_names(mailbox / "new").size(), message_count_);
  }

  bool uses_directory_descriptors = false;

 private:
  void deliver_relative_to_directories(const Path& mailbox) {
    const FileDescriptor source = open_file(mailbox / "tmp", O_PATH);
    const FileDescriptor target = open_file(mailbox / "new", O_PATH);
    for (uint64_t index = 0; index < kDeliveryCount; ++index) {
      const std::string name = std::to_string(++message_count_);
      write_message(FileDescriptor(openat(source.get(), name.c_str(), kCreateFlags, 0600)));
      ASSERT_EQ(renameat(source.get(), name.c_str(), target.get(), ("final." + name).c_str()), 0);
    }
  }

  void write_message(const FileDescriptor& file) const {
    ASSERT_EQ(try_write(file, generate_data(4096, message_count_)), 0);
    ASSERT_EQ(fsync(file.get()), 0);
  }

  void deliver_messages(const Path& mailbox) {
    run_as_user(user_, [&] {
      if (uses_directory_descriptors) {
        deliver_relative_to_directories(mailbox);
        return;
      }
      for (uint64_t index = 0; index < kDeliveryCount; ++index) {
        const Path source = mailbox / "tmp" / fmt::format("temporary.{}", ++message_count_);
        write_message(open_file(source, kCreateFlags, 0600));
        ASSERT_EQ(try_rename(source, mailbox / "new" / fmt::format("final.{}", message_count_)), 0);
      }
    });
  }

  const User user_{.uid = 1000, .gid = 1000};
  uint64_t message_count_ = 0;
};

TEST_F(CountBudgetTest, DeliveryIntoATopLevelDirectory) {
  start_cluster({.node_count = 1, .clock_mode = "continuous"});
  check_counts(create_mailbox("", std::filesystem::perms(0755)),
               {{"node-0", "fuse.requests", 19},
                {"node-0", "fuse.procfs_reads", kProcfsReadCount},
                {"node-0", "block.client.pings", 0},
                {"block", "block.server.durable_writes", 3},
                {"block", "block.storage.commits", 3}});
}

// Each permission check reads an ACL.
TEST_F(CountBudgetTest, DeliveryIntoAnotherUsersDirectoryWithAStoppableClock) {
  start_cluster({.node_count = 1, .clock_mode = "stoppable"});
  const Path mailbox = create_mailbox("", std::filesystem::perms::all);
  for (const Path& path : {mailbox, mailbox / "tmp", mailbox / "new"}) {
    ASSERT_EQ(chown(path.c_str(), 0, 0), 0);
  }
  check_counts(mailbox, {{"node-0", "fuse.requests", 28},
                         {"node-0", "fuse.xattr_reads", 9},
                         {"node-0", "block.client.pings", 7 + kInlinedCheckCount}});
}

TEST_F(CountBudgetTest, DeliveryIntoAPrivateMaildir) {
  start_cluster({.node_count = 1, .clock_mode = "continuous"});
  check_counts(create_mailbox("domain/user/Maildir", std::filesystem::perms::owner_all),
               {{"node-0", "fuse.requests", 28},
                {"node-0", "fuse.procfs_reads", kProcfsReadCount},
                {"node-0", "fs.attribute_cache_misses", 3},
                {"node-0", "block.client.pings", 0}});
}

TEST_F(CountBudgetTest, DeliveryIntoAPrivateMaildirWithDirectoryDescriptors) {
  start_cluster({.node_count = 1, .clock_mode = "continuous"});
  uses_directory_descriptors = true;
  check_counts(create_mailbox("domain/user/Maildir", std::filesystem::perms::owner_all),
               {{"node-0", "fuse.requests", 16}});
}

TEST_F(CountBudgetTest, DeliveryIntoATopLevelDirectoryWithAStoppableClock) {
  start_cluster({.node_count = 1, .clock_mode = "stoppable"});
  check_counts(
      create_mailbox("", std::filesystem::perms(0755)),
      {{"node-0", "fuse.requests", 19}, {"node-0", "block.client.pings", 7 + kInlinedCheckCount}});
}

TEST_F(CountBudgetTest, DeliveryIntoAPrivateMaildirWithAStoppableClock) {
  start_cluster({.node_count = 1, .clock_mode = "stoppable"});
  check_counts(
      create_mailbox("domain/user/Maildir", std::filesystem::perms::owner_all),
      {{"node-0", "fuse.requests", 28}, {"node-0", "block.client.pings", 16 + kInlinedCheckCount}});
}

}  // namespace
}  // namespace tandemfs
