// The kernel takes the reply to lseek while a descriptor that created the file has not written.

#include <sys/sendfile.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using CreatedFileSeekTest = ClusterTest;

TEST_F(CreatedFileSeekTest, DoesNotBlockSendfileDuringRemoteTruncations) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const FileDescriptor reader = open_file(get_mount(1) / "file", O_RDONLY | O_CREAT);
  const FileDescriptor writer = open_file(get_mount(0) / "file", O_WRONLY | O_APPEND);
  const FileDescriptor sink = open_file("/dev/null", O_WRONLY);
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  run_in_parallel(3, [&](size_t index) {
    while (std::chrono::steady_clock::now() < deadline) {
      if (index == 0) {
        ASSERT_GE(lseek(reader.get(), 0, SEEK_END), 0);
      } else if (off_t offset = 0; index == 1) {
        ASSERT_THAT(get_errno(sendfile(sink.get(), reader.get(), &offset, kMebibyte)),
                    testing::AnyOf(0, EINTR));
      } else {
        ASSERT_EQ(try_write(writer, std::string(48 * kKibibyte, 'r')), 0);
        ASSERT_EQ(futimens(writer.get(), nullptr), 0);
        ASSERT_EQ(ftruncate(writer.get(), 0), 0);
      }
    }
  });
  const uint64_t timeout_count = query_counter("node-1", "fuse.size_update_timeouts");
  EXPECT_INTERMITTENT_BUG(134, timeout_count == 0);
}

}  // namespace
}  // namespace tandemfs
