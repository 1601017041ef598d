// These need shared_mappings = "unsafe".

#include <sys/file.h>

#include <csignal>
#include <future>

#include "cluster/mapping_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

TEST_F(SharedMappingTest, ProcessOnAPausedNodeKeepsItsStores) {
  const Mapping mapping(open_on(0), kPageBytes);
  mapping.store(0, "kept");
  pause_process("node-0");
  write_range(open_on(1), 4, "remote");
  signal_process("node-0", SIGCONT);
  std::ignore = mapping.sync();
  ASSERT_EQ(read_range(open_on(1), 4, 6), "remote");
  EXPECT_KNOWN_BUG(42, read_range(open_on(1), 0, 4) == "kept");
}

TEST_F(SharedMappingTest, SurvivorSeesNoStoreWithoutTheEarlierOnes) {
  constexpr size_t kFileBytes = 4096 * kPageBytes;
  const FileDescriptor file = open_on(0);
  ASSERT_EQ(ftruncate(file.get(), kFileBytes), 0);
  const Mapping survivor(open_on(1, O_RDONLY), kFileBytes, PROT_READ);
  const Mapping mapping(file, kFileBytes);
  mapping.store(1, std::string(kFileBytes - 1, 'd'));
  mapping.store(0, "h");
  auto header = std::async(std::launch::async, [&] { return survivor.load(0, 1); });
  EXPECT_TRUE(wait_until([&] { return !mapping.is_resident(0); }));
  kill_processes({"node-0"});
  const bool has_header = header.get() == "h";
  EXPECT_INTERMITTENT_BUG(43, !has_header || survivor.load(kFileBytes - 1, 1) == "d");
}

TEST_F(SharedMappingTest, DataThatIsReadIntoAMappingIsKept) {
  write_file(get_mount(1) / "source", "new");
  const FileDescriptor source = open_on(1, O_RDONLY, "source");
  const FileDescriptor file = open_on(0);
  const Mapping mapping(file, kPageBytes);
  // The read pins the page of the mapping, and then waits for node 1.
  pause_process("node-1");
  auto byte_count = std::async(std::launch::async,
                               [&] { return pread(source.get(), mapping.get_address(), 3, 0); });
  EXPECT_EQ(byte_count.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  EXPECT_EQ(flock(file.get(), LOCK_SH), 0);
  EXPECT_EQ(flock(file.get(), LOCK_UN), 0);
  signal_process("node-1", SIGCONT);
  ASSERT_EQ(byte_count.get(), 3);
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_INTERMITTENT_BUG(45, read_range(file, 0, 3) == "new");
}

}  // namespace
}  // namespace tandemfs
