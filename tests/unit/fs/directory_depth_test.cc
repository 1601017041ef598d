#include <fmt/format.h>

#include "counters.h"
#include "file_system_fixture.h"
#include "format/directory_page.h"

namespace tandemfs {
namespace {

// Each batch fills the root from a narrow hash range, and leaves one level with two children.
TEST_F(FileSystemTest, RepeatedGrowthAndShrinkingKeepsADirectoryWithinItsDepthLimit) {
  constexpr size_t kBatchSize = 3200;
  constexpr size_t kBatchCount = 24;
  std::map<uint64_t, std::string, std::greater<>> names_by_hash;
  const Superblock superblock = cluster.get_superblock();
  for (size_t index = 0; index < kBatchSize * kBatchCount; ++index) {
    const std::string name = fmt::format("{:0250}", index);
    names_by_hash[hash_name(superblock, name)] = name;
  }
  const uint64_t initial_count = get_counter("fs.directory_partial_levels");
  const InodeId directory = create_directory(0, root, "work");
  std::vector<std::string> kept_names;
  for (auto next = names_by_hash.begin(); next != names_by_hash.end();) {
    std::vector<std::string> batch;
    for (; batch.size() < kBatchSize; ++next) {
      batch.push_back(next->second);
      const Result<Attributes> file = create(0, directory, batch.back());
      ASSERT_EQ(get_error(file), 0) << "batch " << kept_names.size();
      drop_reference(0, file->id);
    }
    kept_names.push_back(batch.back());
    batch.pop_back();
    for (const std::string& name : batch) {
      ASSERT_TRUE(unlink(0, directory, name));
    }
    simulator.run_for(std::chrono::milliseconds(500));
    ASSERT_EQ(get_error(remove_directory(0, root, "work")), ENOTEMPTY);
  }
  EXPECT_GT(get_counter("fs.directory_partial_levels"), initial_count);
  EXPECT_EQ(list(1, directory).size(), kept_names.size() + 2);
  for (const std::string& name : kept_names) {
    EXPECT_TRUE(lookup(1, directory, name));
  }
}

}  // namespace
}  // namespace tandemfs
