// The setting buffered_writes, through the kernel. A buffer that gets no data for a second ends, so
// a test that needs one repeats its steps on a machine that is slower than that.

#include <sys/file.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "cluster/local_cluster.h"
#include "cluster/preload_library.h"
#include "library/tandemfs.h"

namespace tandemfs {
namespace {

constexpr int kCreateFlags = O_RDWR | O_CREAT | O_EXCL;

class BufferedWriteTest : public ClusterTest {
 protected:
  void start_buffering_cluster(const std::string& volume_size = "64G") {
    start_cluster({.node_count = 2,
                   .lock_server_count = 1,
                   .volume_size = volume_size,
                   .serves_rename_ioctl = true,
                   .buffers_writes = true});
  }
  uint64_t count_buffered_writes() { return query_counter("node-0", "fs.buffered_writes"); }
  std::string make_name() { return "file" + std::to_string(++name_count_); }

  // Returns false if the file is whole on the other node instead.
  bool expect_lost_or_whole_file(const std::string& name, const FileDescriptor& file) {
    const int sync_error = get_errno(fsync(file.get()));
    if (sync_error == 0) {
      EXPECT_EQ(read_file(get_mount(1) / name), "data");
      return false;
    }
    expect_lost_file(name, file, EIO);
    return true;
  }

  void expect_lost_file(const std::string& name, const FileDescriptor& file, int error) {
    EXPECT_EQ(get_errno(fsync(file.get())), error);
    EXPECT_EQ(try_write(file, "more"), error);
    EXPECT_EQ(get_errno(flock(file.get(), LOCK_EX)), error);
    EXPECT_EQ(get_errno(close(dup(file.get()))), error);
    EXPECT_EQ(get_errno(ftruncate(file.get(), 0)), EIO);
    for (const Path& mount : {get_mount(0), get_mount(1)}) {
      EXPECT_EQ(try_rename(mount / name, mount / "published"), EIO);
      EXPECT_EQ(get_errno(link((mount / name).c_str(), (mount / "published").c_str())), EIO);
      EXPECT_EQ(try_open(mount / name, O_RDONLY), EIO);
    }
    EXPECT_EQ(get_errno(unlink((get_mount(1) / name).c_str())), 0);
  }

 private:
  size_t name_count_ = 0;
};

TEST_F(BufferedWriteTest, AnotherNodeSeesEveryWriteOfAnOpenFile) {
  start_buffering_cluster();
  const std::string content = generate_data(2'500'000, 1);
  EXPECT_TRUE(wait_until([&] {
    const std::string name = make_name();
    const uint64_t initial_count = count_buffered_writes();
    const FileDescriptor file = open_file(get_mount(0) / name, kCreateFlags | O_APPEND);
    for (size_t offset = 0; offset < content.size(); offset += 5000) {
      EXPECT_EQ(try_write(file, std::string_view(content).substr(offset, 5000)), 0);
      if (offset == 10'000) {
        EXPECT_EQ(get_status(file).st_size, 15'000);
      }
    }
    const FileDescriptor reader = open_file(get_mount(1) / name, O_RDONLY);
    EXPECT_TRUE(read_contents(reader) == content);
    EXPECT_EQ(try_write(file, "end"), 0);
    EXPECT_EQ(read_range(reader, content.size(), 10), "end");
    return count_buffered_writes() - initial_count == 500;
  }));
}

TEST_F(BufferedWriteTest, NoWriteIsBufferedAfterACallThatNeedsDurability) {
  start_buffering_cluster();
  const std::vector<std::function<int(const FileDescriptor&, const Path&)>> calls = {
      [](auto& file, auto&) { return fsync(file.get()); },
      [](auto& file, auto&) { return fdatasync(file.get()); },
      [](auto& file, auto&) { return close(dup(file.get())); },
      [](auto& file, auto&) { return flock(file.get(), LOCK_EX); },
      [](auto& file, auto&) { return lockf(file.get(), F_TLOCK, 0); },
      [](auto&, auto& path) { return try_rename(path, path.string() + ".new"); },
      [](auto&, auto& path) { return link(path.c_str(), (path.string() + ".new").c_str()); },
      [](auto&, auto& path) { return access(path.c_str(), F_OK); },
      [](auto& file, auto&) { return lockf(file.get(), F_TEST, 0); },
      [](auto&, auto& path) {
        const FileDescriptor directory = open_file(path.parent_path(), O_PATH);
        return get_errno(tandemfs_put(directory.get(), path.filename().c_str(), "", 0, 0600,
                                      TANDEMFS_NOREPLACE)) == EEXIST
                   ? 0
                   : -1;
      },
      [](auto&, auto& path) {
        const Path source = path.string() + ".new";
        EXPECT_EQ(mknod(source.c_str(), S_IFREG, 0), 0);
        return try_preloaded_rename(source, path, RENAME_NOREPLACE) == EEXIST ? 0 : -1;
      },
      [](auto& file, auto&) {
        struct statfs statistics{};
        return fstatfs(file.get(), &statistics);
      },
      [](auto& file, auto&) {
        const iovec part{const_cast<char*>("s"), 1};
        return pwritev2(file.get(), &part, 1, -1, RWF_DSYNC) == 1 ? 0 : -1;
      }};
  for (size_t index = 0; index < calls.size(); ++index) {
    const Path path = get_mount(0) / make_name();
    const FileDescriptor file = open_file(path, kCreateFlags);
    EXPECT_EQ(try_write(file, "data"), 0);
    const uint64_t write_count = count_buffered_writes();
    EXPECT_EQ(calls[index](file, path), 0) << index;
    EXPECT_EQ(try_write(file, "more"), 0);
    EXPECT_EQ(count_buffered_writes(), write_count) << index;
  }
  const uint64_t write_count = count_buffered_writes();
  EXPECT_EQ(try_write(open_file(get_mount(0) / make_name(), kCreateFlags | O_SYNC), "data"), 0);
  EXPECT_EQ(try_write(open_file(get_mount(0) / "file1", O_WRONLY | O_CREAT | O_TRUNC), "data"), 0);
  EXPECT_EQ(count_buffered_writes(), write_count);
}

TEST_F(BufferedWriteTest, RestartOfTheNodeProcessFailsEveryLaterCall) {
  start_buffering_cluster();
  const FileDescriptor synced_file = open_file(get_mount(0) / "synced", kCreateFlags);
  EXPECT_EQ(try_write(synced_file, "data"), 0);
  EXPECT_EQ(fsync(synced_file.get()), 0);
  EXPECT_TRUE(wait_until([&] {
    const std::string name = make_name();
    const FileDescriptor file = open_file(get_mount(0) / name, kCreateFlags);
    EXPECT_EQ(try_write(file, "data"), 0);
    crash_node_process("node-0");
    return expect_lost_or_whole_file(name, file);
  }));
  EXPECT_EQ(close(dup(synced_file.get())), 0);
  EXPECT_EQ(read_file(get_mount(1) / "synced"), "data");
}

TEST_F(BufferedWriteTest, AnotherNodeCannotPublishTheFileOfAFencedNode) {
  start_buffering_cluster();
  EXPECT_TRUE(wait_until([&] {
    const std::string name = make_name();
    const FileDescriptor file = open_file(get_mount(0) / name, kCreateFlags);
    EXPECT_EQ(try_write(file, "data"), 0);
    pause_process("node-0");
    const int open_error = try_open(get_mount(1) / name, O_RDONLY);
    signal_process("node-0", SIGCONT);
    const bool is_lost = expect_lost_or_whole_file(name, file);
    EXPECT_EQ(open_error, is_lost ? EIO : 0);
    return is_lost;
  }));
}

TEST_F(BufferedWriteTest, CloseReportsTheLossOfAnEmptyFile) {
  start_buffering_cluster();
  EXPECT_TRUE(wait_until([&] {
    const std::string name = make_name();
    const FileDescriptor file = open_file(get_mount(0) / name, kCreateFlags);
    pause_process("node-0");
    const int open_error = try_open(get_mount(1) / name, O_RDONLY);
    signal_process("node-0", SIGCONT);
    // The lookup waits for the end of the buffer.
    EXPECT_EQ(try_open(get_mount(0) / name, O_RDONLY), open_error);
    EXPECT_EQ(get_errno(close(dup(file.get()))), open_error);
    return open_error == EIO;
  }));
}

TEST_F(BufferedWriteTest, FullVolumeFailsEveryLaterCall) {
  start_buffering_cluster("1G");
  const FileDescriptor filler = open_file(get_mount(0) / "filler", kCreateFlags | O_SYNC);
  ASSERT_EQ(fallocate(filler.get(), 0, 0, get_free_bytes(get_mount(0)) - 8 * kMebibyte), 0);
  const std::string part(64 * kKibibyte, 'p');
  EXPECT_TRUE(wait_until([&] {
    const std::string name = make_name();
    const FileDescriptor file = open_file(get_mount(0) / name, kCreateFlags);
    int error = 0;
    while (error == 0) {
      error = try_write(file, part);
    }
    EXPECT_EQ(error, ENOSPC);
    if (fsync(file.get()) == 0) {
      EXPECT_EQ(unlink((get_mount(0) / name).c_str()), 0);
      return false;
    }
    expect_lost_file(name, file, ENOSPC);
    return true;
  }));
}

TEST_F(BufferedWriteTest, StopOfTheNodeStoresTheDataOfOpenFiles) {
  start_buffering_cluster();
  const FileDescriptor file = open_file(get_mount(0) / "name", kCreateFlags);
  EXPECT_EQ(try_write(file, "data"), 0);
  signal_process("node-0", SIGTERM);
  wait_for_process_exit("node-0");
  EXPECT_EQ(read_file(get_mount(1) / "name"), "data");
}

}  // namespace
}  // namespace tandemfs
