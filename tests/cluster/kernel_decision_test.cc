// Results that the kernel would derive from its own pages and sizes, without a request.

#include <sys/mman.h>
#include <sys/sendfile.h>

#include <csignal>
#include <future>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

class KernelDecisionTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 3});
    local = get_mount(0);
    remote = get_mount(1);
  }

  static std::string send_file(const FileDescriptor& file) {
    const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
    off_t offset = 0;
    EXPECT_GE(sendfile(copy.get(), file.get(), &offset, 16 * kMebibyte), 0);
    return read_contents(copy);
  }

  Path local;
  Path remote;
};

TEST_F(KernelDecisionTest, SendfileSeesRemoteGrowthWithoutAnotherCall) {
  const std::string data = generate_data(5 * kMebibyte, 1);
  write_file(remote / "file", data.substr(0, 100));
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  EXPECT_EQ(send_file(file).size(), 100);
  write_range(open_file(remote / "file", O_WRONLY), 100, data.substr(100));
  EXPECT_TRUE(send_file(file) == data);
}

TEST_F(KernelDecisionTest, SendfileOnAPausedNodeServesNoStalePage) {
  write_file(remote / "file", "old");
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  // The second round follows the first poll, which drops the pages whatever has changed.
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(send_file(file), "old");
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
  pause_process("node-0");
  write_range(open_file(remote / "file", O_WRONLY), 0, "new");
  auto result = std::async(std::launch::async, [&] { return send_file(file); });
  EXPECT_EQ(result.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(result.get(), "new");
}

}  // namespace
}  // namespace tandemfs
