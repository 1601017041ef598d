// Updates of the kernel's size that once ended only by their timeout.

#include <atomic>
#include <csignal>
#include <thread>

#include "cluster/mapping_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

using TruncatedMappingTest = PageCacheTest;

TEST_F(TruncatedMappingTest, MappingsStallNoTruncationOnTwoNodes) {
  constexpr size_t kMappingBytes = 16 * kPageBytes;
  create_file("");
  const std::array files = {open_on(0), open_on(1)};
  const auto end_time = std::chrono::steady_clock::now() + 5s;
  std::atomic<size_t> truncation_count = 0;
  run_in_parallel(4, [&](size_t index) {
    const FileDescriptor& file = files.at(index % 2);
    while (std::chrono::steady_clock::now() < end_time) {
      if (index < 2) {
        // Beyond the end of the file, this fails.
        Mapping(file, kMappingBytes, PROT_READ, MAP_PRIVATE).try_load(0, kMappingBytes);
        std::this_thread::sleep_for(20ms);
      } else {
        ASSERT_EQ(ftruncate(file.get(), static_cast<off_t>(++truncation_count * 17389 % 40000)), 0);
        std::this_thread::sleep_for(3ms);
      }
    }
  });
  for (const char* node : {"node-0", "node-1"}) {
    EXPECT_EQ(query_counter(node, "fuse.size_update_timeouts"), 0) << node;
  }
}

// Each write holds one file's i_rwsem while it waits for a page of the other.
TEST_F(TruncatedMappingTest, WritesFromMappingsOfEachOtherStallNoTruncation) {
  static constexpr const char* kScript = R"(
import ctypes, mmap, os, random, sys, time
library = ctypes.CDLL(None)
library.mmap.restype = ctypes.c_void_p
target, source = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
size, offset = ctypes.c_size_t(32768), ctypes.c_long(0)
is_writer = os.fork() == 0
end_time = time.monotonic() + 3
while time.monotonic() < end_time:
    if is_writer:
        pages = ctypes.c_void_p(library.mmap(None, size, mmap.PROT_READ, mmap.MAP_PRIVATE, source, offset))
        library.pwrite(target, pages, size, offset)
        library.munmap(pages, size)
    else:
        os.ftruncate(target, random.choice([100, 5000, 30000, 70000]))
if not is_writer:
    os.wait()
)";
  const std::array<std::string, 2> names = {"first", "second"};
  for (const std::string& name : names) {
    write_file(get_mount(0) / name, std::string(70000, 'x'));
  }
  run_in_parallel(4, [&](size_t index) {
    const Path mount = get_mount(index / 2);
    run_checked_command(
        {"python3", "-c", kScript, mount / names.at(index % 2), mount / names.at(1 - index % 2)});
  });
  EXPECT_INTERMITTENT_BUG(975, query_counter("node-0", "fuse.size_update_timeouts") +
                                       query_counter("node-1", "fuse.size_update_timeouts") ==
                                   0);
}

// The parameter is the root's owner. The kernel asks for the ACL unless that is the caller.
class PausedRootHolderTest : public ClusterTest, public testing::WithParamInterface<uid_t> {};

TEST_P(PausedRootHolderTest, ChangesOfTheSizeDoNotWaitForTheRoot) {
  write_file(get_config_path(), "lease = '60s'\n");
  start_cluster({.node_count = 3, .lock_server_count = 1});
  ASSERT_EQ(chown(get_mount(0).c_str(), GetParam(), GetParam()), 0);
  std::filesystem::create_directory(get_mount(0) / "directory");
  const FileDescriptor writer =
      open_file(get_mount(0) / "directory/file", O_CREAT | O_WRONLY | O_APPEND);
  const FileDescriptor reader = open_file(get_mount(1) / "directory/file", O_RDONLY);
  ASSERT_EQ(try_write(writer, "abc"), 0);
  // Node 2 takes the cluster lock of the root's attributes.
  ASSERT_EQ(utimensat(AT_FDCWD, get_mount(2).c_str(), nullptr, 0), 0);
  pause_process("node-2");
  EXPECT_EQ(try_write(writer, "d"), 0);
  EXPECT_EQ(send_file(reader), "abcd");
  EXPECT_EQ(ftruncate(writer.get(), 2), 0);
  EXPECT_EQ(send_file(reader), "ab");
  signal_process("node-2", SIGCONT);
  EXPECT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0);
  struct statx cached{};
  ASSERT_EQ(statx(AT_FDCWD, get_mount(1).c_str(), AT_STATX_DONT_SYNC, STATX_MODE, &cached), 0);
  EXPECT_EQ(cached.stx_mode, get_status(get_mount(0)).st_mode);
}

INSTANTIATE_TEST_SUITE_P(RootOwner, PausedRootHolderTest, testing::Values(0, 1000));

}  // namespace
}  // namespace tandemfs
