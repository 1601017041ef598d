// Allocation from free space that consists of single blocks.

#include <linux/falloc.h>

#include "file_system_fixture.h"
#include "fs/node/session_supervisor.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class FragmentedReservationTest : public FileSystemTest {
 protected:
  FragmentedReservationTest() : FileSystemTest({.node_count = 2, .disk_bytes = 16 * kMebibyte}) {}

  void SetUp() override {
    FileSystemTest::SetUp();
    const InodeId filler = create_file(0, root, "filler");
    ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, 0, 0, kGibibyte))),
              ENOSPC);
    ASSERT_TRUE(
        set_attributes(0, filler, {.size = get_attributes(0, filler).size - 12 * kBlockBytes}));
    for (uint64_t index = 0; index < 800; ++index) {
      ASSERT_TRUE(run(
          0, get_node(0).allocate_range(caller, filler, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                        2 * index * kBlockBytes, kBlockBytes)));
    }
    cluster.request_unmount(1);
    ASSERT_TRUE(simulator.run_until([this] { return !cluster.find_process({Role::kNode, 1}); }));
    expect_faults();
  }

  // Runs `body` as a transaction of node 1. Returns its error code, or ETIMEDOUT.
  int run_body(const std::function<Status(Transaction&)>& body) {
    SimulatedProcess& process = simulator.create_process("node1");
    const auto run_node = [&]() -> Task<int> {
      SessionSupervisor supervisor(process, {.cluster = cluster.get_config(), .node_id = 1});
      EXPECT_TRUE(co_await supervisor.start());
      const auto status = co_await run_with_timeout(supervisor.run_operation(body), 10s);
      co_await supervisor.stop();
      co_return status ? get_error(*status) : ETIMEDOUT;
    };
    return process.run(run_node());
  }

  int allocate_pages(size_t page_count) {
    return run_body([=](Transaction& transaction) -> Status {
      for (size_t index = 0; index < page_count; ++index) {
        TRY(transaction.allocate_unit(ChunkKind::kPages));
      }
      return make_error(ECANCELED);
    });
  }
};

// A write needs more blocks in its second run if another node has truncated the file meanwhile.
TEST_F(FragmentedReservationTest, ClaimThatGrowsBeyondTheDataShareIsShort) {
  EXPECT_EQ(run_body([](Transaction& transaction) -> Status {
              for (uint64_t unit_count = 128; unit_count < 400; ++unit_count) {
                TRY(transaction.claim_units(ChunkKind::kData, unit_count));
              }
              return {};
            }),
            0);
}

TEST_F(FragmentedReservationTest, TransactionGetsMorePagesThanTheirShare) {
  EXPECT_EQ(allocate_pages(100), ECANCELED);
}

TEST_F(FragmentedReservationTest, TransactionThatExceedsTheReservationPageFails) {
  EXPECT_EQ(allocate_pages(500), ENOSPC);
}

}  // namespace
}  // namespace tandemfs
