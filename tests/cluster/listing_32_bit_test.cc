// Listings by 32-bit programs, whose libc keeps a position in a 32-bit long.

#include <dirent.h>
#include <fmt/format.h>

#include "cluster/caller_32.h"
#include "cluster/local_cluster.h"

#ifdef __x86_64__
namespace tandemfs {
namespace {

class Listing32BitTest : public ClusterTest {
 protected:
  struct Entry {
    std::string name;
    int64_t next_offset = 0;
  };

  void SetUp() override {
    start_cluster({.node_count = 1, .lock_server_count = 1});
    if (!Caller32::is_supported()) {
      GTEST_SKIP() << "the kernel runs no 32-bit programs";
    }
    ASSERT_EQ(mkdir(path.c_str(), 0755), 0);
    // The hashes of one host's Maildir names have the same high bits.
    for (int index = 0; index < 300; ++index) {
      const std::string name = fmt::format("1700000000.M{}.host", index);
      ASSERT_EQ(mknod((path / name).c_str(), S_IFREG | 0644, 0), 0);
      expected_names.insert(name);
    }
    directory = open_file(path, O_RDONLY | O_DIRECTORY);
  }

  // Makes one system call.
  std::vector<Entry> read_batch() {
    std::string records(1024, '\0');
    const int byte_count = caller.read_directory(directory.get(), records);
    EXPECT_GE(byte_count, 0);
    std::vector<Entry> entries;
    for (int offset = 0; offset < byte_count;) {
      dirent64 header{};
      std::memcpy(&header, &records[offset], offsetof(dirent64, d_name));
      entries.push_back({&records[offset + offsetof(dirent64, d_name)], header.d_off});
      offset += header.d_reclen;
    }
    return entries;
  }

  std::vector<Entry> read_remaining_entries() {
    std::vector<Entry> entries;
    for (std::vector<Entry> batch; !(batch = read_batch()).empty();) {
      entries.insert(entries.end(), batch.begin(), batch.end());
    }
    return entries;
  }

  static std::multiset<std::string> collect_names(std::span<const Entry> entries) {
    std::multiset<std::string> names;
    for (const Entry& entry : entries) {
      names.insert(entry.name);
    }
    return names;
  }

  void seek_to_offset(int64_t offset) {
    ASSERT_EQ(caller.seek_to_offset(directory.get(), static_cast<uint32_t>(offset)), offset);
  }

  const Path path = get_mount(0) / "new";
  const Caller32 caller;
  FileDescriptor directory;
  std::multiset<std::string> expected_names = {".", ".."};
};

TEST_F(Listing32BitTest, OffsetsFitInto31Bits) {
  const std::vector<Entry> entries = read_remaining_entries();
  EXPECT_EQ(collect_names(entries), expected_names);
  for (const Entry& entry : entries) {
    ASSERT_LE(entry.next_offset, INT32_MAX) << entry.name;
  }
}

TEST_F(Listing32BitTest, OffsetStaysValidAfterRemovalsAndARewind) {
  const std::vector<Entry> entries = read_remaining_entries();
  ASSERT_EQ(entries.size(), expected_names.size());
  // A gap before the next offset shows that the two names have no hash collision.
  const auto last_read = std::adjacent_find(entries.begin() + 100, entries.end(),
                                            [](const Entry& first, const Entry& second) {
                                              return second.next_offset > first.next_offset + 1;
                                            });
  ASSERT_NE(last_read, entries.end());
  for (const Entry& entry : std::span(entries).subspan(2, 50)) {
    ASSERT_EQ(unlink((path / entry.name).c_str()), 0);
  }
  seek_to_offset(0);
  EXPECT_EQ(read_remaining_entries().size(), entries.size() - 50);
  seek_to_offset(last_read->next_offset);
  EXPECT_EQ(collect_names(read_remaining_entries()), collect_names({last_read + 1, entries.end()}));
}

TEST_F(Listing32BitTest, PassContinuesAfterACrashOfTheNode) {
  const std::vector<Entry> first_entries = read_batch();
  ASSERT_GT(first_entries.size(), 2U);
  crash_node_process("node-0");
  seek_to_offset(first_entries.back().next_offset);
  std::multiset<std::string> names = collect_names(read_remaining_entries());
  names.merge(collect_names(first_entries));
  EXPECT_EQ(names, expected_names);
}

}  // namespace
}  // namespace tandemfs
#endif
