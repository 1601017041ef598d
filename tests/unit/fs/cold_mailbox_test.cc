// What the path to a mailbox costs a node that has none of it cached.

#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Node 0 has created the mailboxes, and evicted the locks of the first ones.
class ColdMailboxTest : public FileSystemTest {
 protected:
  ColdMailboxTest() : FileSystemTest(make_settings()) {}

  static ClusterSettings make_settings() {
    ClusterSettings settings{.node_count = 3};
    settings.locks.max_cached_locks = 128;
    return settings;
  }

  void SetUp() override {
    FileSystemTest::SetUp();
    for (size_t index = 0; index < 100; ++index) {
      create_directory(0, create_directory(0, root, std::to_string(index)), "new");
    }
    simulator.run_for(1s);
    // Each node learns that "new" names directories.
    open_mailbox(1, "0");
    open_mailbox(2, "0");
  }

  InodeId open_mailbox(uint32_t node, std::string_view name) {
    const InodeId directory = lookup(node, lookup(node, root, name).value().id, "new").value().id;
    simulator.run_for(10ms);
    return directory;
  }
};

TEST_F(ColdMailboxTest, EvictedPagesComeWithTheirLocks) {
  const uint64_t read_count = get_counter("fs.page_reads");
  EXPECT_EQ(get_error(lookup(1, open_mailbox(1, "1"), "message")), ENOENT);
  EXPECT_EQ(get_counter("fs.page_reads"), read_count);
}

TEST_F(ColdMailboxTest, RootPageIsRequestedWithTheLookupOfItsDirectory) {
  const InodeId directory = open_mailbox(1, "1");
  const uint64_t request_count = get_counter("lock.client.requests");
  EXPECT_EQ(get_error(lookup(1, directory, "message")), ENOENT);
  EXPECT_EQ(get_counter("lock.client.requests"), request_count);
}

TEST_F(ColdMailboxTest, StepOfAPathLeavesTheParentShared) {
  open_mailbox(1, "1");
  const uint64_t revocation_count = get_counter("lock.client.revocations");
  open_mailbox(2, "1");
  // Only for the root page of "new".
  EXPECT_EQ(get_counter("lock.client.revocations"), revocation_count + 1);
}

}  // namespace
}  // namespace tandemfs
