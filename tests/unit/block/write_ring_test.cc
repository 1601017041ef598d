#include "block/storage/write_ring.h"

#include <fcntl.h>

#include <set>

#include "base/file_descriptor.h"
#include "test_support.h"

namespace tandemfs {
namespace {

// io_submit refuses a negative offset.
TEST(WriteRingTest, FailedWritesDoNotAffectOthersBeyondTheQueueDepth) {
  constexpr size_t kWriteCount = 600;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path("file");
  ASSERT_TRUE(create_file(path, kWriteCount * kBlockBytes, Allocation::kReserved));
  const FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  ASSERT_TRUE(descriptor);
  AlignedBuffer buffer(kWriteCount * kBlockBytes);
  std::vector<RangeWrite> writes;
  for (size_t index = 0; index < kWriteCount; ++index) {
    buffer.get_block(index).fill(index % 255 + 1);
    writes.push_back({index * kBlockBytes, buffer.get_block(index)});
  }
  const std::set<size_t> failing_indexes = {0, 1, 127, 128, 300, kWriteCount - 1};
  for (const size_t index : failing_indexes) {
    writes[index].offset = ~uint64_t{kBlockBytes - 1};
  }

  write_concurrently(descriptor.get(), writes);

  for (size_t index = 0; index < kWriteCount; ++index) {
    const bool is_expected = !failing_indexes.contains(index);
    EXPECT_EQ(writes[index].is_written, is_expected) << index;
    AlignedBlock block;
    ASSERT_EQ(pread(descriptor.get(), block.data(), kBlockBytes, index * kBlockBytes), kBlockBytes);
    EXPECT_EQ(block, is_expected ? buffer.get_block(index) : AlignedBlock{}) << index;
  }
}

}  // namespace
}  // namespace tandemfs
