#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class CachedAttributesTest : public FileSystemTest {
 protected:
  CachedAttributesTest() : FileSystemTest({.node_count = 2, .flush_latency = 100ms}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    directory = create_directory(0, root, "directory");
    create_directory(0, directory, "child");
  }

  FileSystem::CachedAttributes get_cached_attributes() {
    return run(0, get_node(0).get_cached_attributes(directory)).value();
  }

  InodeId directory;
};

TEST_F(CachedAttributesTest, AreCompleteAfterALocalChange) {
  const auto [attributes, is_complete] = get_cached_attributes();
  EXPECT_TRUE(is_complete);
  EXPECT_EQ(attributes.link_count, 3);
  EXPECT_EQ(attributes.modification_time_ns, get_attributes(1, directory).modification_time_ns);
}

TEST_F(CachedAttributesTest, AreIncompleteAfterARemoteChange) {
  create_file(1, directory, "file");
  const auto [attributes, is_complete] = get_cached_attributes();
  EXPECT_FALSE(is_complete);
  EXPECT_EQ(attributes.mode, S_IFDIR | 0755);
}

TEST_F(CachedAttributesTest, DoNotWaitForAFlush) {
  create_file(0, directory, "file");
  simulator.run_for(2s);
  bool is_removed = false;
  const auto remove_file = [&]() -> Task<> {
    is_removed = (co_await get_node(0).unlink(caller, directory, "file")).has_value();
  };
  cluster.spawn_client(0, remove_file());
  simulator.run_for(10ms);
  EXPECT_FALSE(get_cached_attributes().is_complete);
  EXPECT_FALSE(is_removed);
  ASSERT_TRUE(simulator.run_until([&] { return is_removed; }));
  EXPECT_TRUE(get_cached_attributes().is_complete);
}

}  // namespace
}  // namespace tandemfs
