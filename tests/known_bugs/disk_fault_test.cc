// The disk under the block server fails operations.

#include "known_bugs/disk_fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using enum DiskOperation;

using DiskFaultTest = DiskFaultFixture;

TEST_F(DiskFaultTest, UnwritableInodeBlocksNoOtherNode) {
  start_cluster_on_disk();
  fs::create_directory(get_mount(1) / "unrelated");
  const uint64_t address = get_status(get_mount(0) / "file").st_ino * kSectorBytes;
  disk->inject_fault({.operation = kWrite, .begin = address, .end = address + kSectorBytes});
  start_call([this] { return get_errno(chmod((get_mount(0) / "file").c_str(), 0600)); });
  ASSERT_TRUE(wait_for_failed_operation());
  const int result =
      wait_for_result(start_call([this] {
                        for (int index = 0; index < 100; ++index) {
                          write_file(get_mount(1) / "unrelated" / std::to_string(index), "data");
                          std::this_thread::sleep_for(20ms);
                        }
                        return 0;
                      }),
                      2s + kHangTimeout);
  EXPECT_INTERMITTENT_BUG(69, result != kStillBlocked);
}

}  // namespace
}  // namespace tandemfs
