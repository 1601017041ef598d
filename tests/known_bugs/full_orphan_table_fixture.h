#pragma once

#include <fmt/format.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {

class FullOrphanTableFixture : public FaultFixture {
 protected:
  static constexpr size_t kThreadCount = 8;
  // Each directory has one page, which no unlink frees. A merge of buckets would return space, and
  // the orphan table could grow. No two threads share a directory.
  static constexpr size_t kDirectoryCount = 10 * kThreadCount;

  void start_full_cluster(size_t message_count) {
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "64M"});
    run_in_parallel(kThreadCount, [&](size_t first_index) {
      for (size_t index = first_index; index < message_count; index += kThreadCount) {
        if (index < kDirectoryCount) {
          std::filesystem::create_directory(get_message_path(index).parent_path());
        }
        write_file(get_message_path(index), "");
      }
    });
    const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
    for (const uint64_t length : {kMebibyte, 64 * kKibibyte, 4 * kKibibyte}) {
      while (try_write(filler, std::string(length, 'x')) == 0) {
      }
    }
    int error = 0;
    for (size_t index = 0; error == 0; ++index) {
      error = try_write_file(get_mount(0) / std::to_string(index), "");
    }
    EXPECT_EQ(error, ENOSPC);
    // That call may have lacked a directory page instead of an inode. These need no new page.
    error = 0;
    for (size_t index = message_count; error == 0; ++index) {
      error = try_write_file(get_message_path(index), "");
    }
    EXPECT_EQ(error, ENOSPC);
  }

  Path get_message_path(size_t index) const {
    return get_mount(0) / fmt::format("inbox-{}/{}", index % kDirectoryCount, index);
  }

  // Fills the volume, and unlinks more open files than the table holds. The destruction of the
  // result closes them.
  std::promise<void> fill_orphan_table() {
    constexpr size_t kMessageCount = 4000;  // More than the orphan table holds.
    start_full_cluster(kMessageCount);
    std::promise<void> release_signal;
    const std::shared_future<void> is_released = release_signal.get_future();
    const auto unlink_count = std::make_shared<std::atomic<size_t>>();
    const auto finished_holder_count = std::make_shared<std::atomic<size_t>>();
    for (size_t holder = 0; holder < kThreadCount; ++holder) {
      start_call([=, this] {
        std::vector<FileDescriptor> files;
        for (size_t index = holder; index < kMessageCount; index += kThreadCount) {
          files.emplace_back(open(get_message_path(index).c_str(), O_RDONLY));
          if (unlink(get_message_path(index).c_str()) != 0) {
            break;
          }
          ++*unlink_count;
        }
        ++*finished_holder_count;
        is_released.wait();
        return 0;
      });
    }
    EXPECT_TRUE(wait_until([&] { return *finished_holder_count == kThreadCount; }, 240s));
    EXPECT_EQ(*unlink_count, kMessageCount);
    EXPECT_EQ(query_counter("node-0", "fs.orphan_overflow_pages_added"), 0);
    return release_signal;
  }
};

}  // namespace tandemfs
