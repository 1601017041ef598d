// What a transaction body may rely on across its restarts.

#include "file_system_fixture.h"
#include "fs/inode/inode_loader.h"
#include "fs/node/session_supervisor.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

Task<Status> return_status(Status status) { co_return status; }

// Node 0 has created `files`, and node 1 runs the bodies.
class TransactionTest : public FileSystemTest {
 protected:
  void SetUp() override {
    FileSystemTest::SetUp();
    for (size_t index = 0; index < 20; ++index) {
      files.push_back(create_file(0, root, std::to_string(index)));
    }
    std::ranges::sort(files);
    cluster.request_unmount(1);
    ASSERT_TRUE(simulator.run_until([this] { return !cluster.find_process({Role::kNode, 1}); }));
    expect_faults();
  }

  void run_scenario(const std::function<Task<>(SessionRunner&)>& scenario) {
    SimulatedProcess& process = simulator.create_process("node1");
    const auto run_node = [&]() -> Task<bool> {
      SessionSupervisor supervisor(process, {.cluster = cluster.get_config(), .node_id = 1});
      EXPECT_TRUE(co_await supervisor.start());
      co_await scenario(supervisor);
      co_await supervisor.stop();
      co_return true;
    };
    process.run(run_node(), 1min);
  }

  int run_body(const std::function<Status(Transaction&)>& body) {
    int error = ETIMEDOUT;
    run_scenario([&](SessionRunner& runner) -> Task<> {
      error = get_error(co_await runner.run_operation(body, {.kind = OperationKind::kChange}));
    });
    return error;
  }

  Status lock_file(Transaction& transaction, size_t index) const {
    return transaction.acquire_lock(get_inode_resource(files[index]), LockMode::kShared);
  }

  std::vector<InodeId> files;
};

TEST_F(TransactionTest, OneRestartWaitsForAllRequestedLocks) {
  size_t run_count = 0;
  EXPECT_EQ(run_body([&](Transaction& transaction) {
              ++run_count;
              Status status;
              for (size_t index = 0; index < files.size(); ++index) {
                status = lock_file(transaction, index) ? status : make_error(kRestart);
              }
              return status;
            }),
            0);
  EXPECT_EQ(run_count, 2U);
}

TEST_F(TransactionTest, StateLastsUntilALockIsReleased) {
  std::vector<int> run_counts;
  EXPECT_EQ(run_body([&](Transaction& transaction) -> Status {
              run_counts.push_back(++transaction.get_state<int>());
              TRY(lock_file(transaction, 1));
              TRY(lock_file(transaction, 2));
              return lock_file(transaction, 0);  // Against the lock order.
            }),
            0);
  EXPECT_THAT(run_counts, testing::ElementsAre(1, 2, 3, 1));
}

// More pages than one lock caches. They are not pages of that inode, which a read does not check.
TEST_F(TransactionTest, ReadsEachPageOnceWhateverTheCacheHolds) {
  for (size_t index = files.size(); index < 80; ++index) {
    files.push_back(create_file(0, root, std::to_string(index)));
  }
  simulator.run_for(10s);
  size_t run_count = 0;
  EXPECT_EQ(run_body([&](Transaction& transaction) -> Status {
              if (++run_count > 2 * files.size()) {
                return make_error(ELOOP);
              }
              TRY(lock_file(transaction, 0));
              for (const InodeId file : files) {
                TRY(transaction.read_page<InodePage>(get_inode_resource(files[0]),
                                                     get_inode_address(file)));
              }
              return {};
            }),
            0);
}

TEST_F(TransactionTest, FailedPreparationPreventsTheCommit) {
  EXPECT_EQ(run_body([&](Transaction& transaction) -> Status {
              Inode inode = TRY(load_inode(transaction, files[0], LockMode::kExclusive));
              inode.uid = 4321;
              inode.store_page(transaction);
              transaction.run_before_commit(return_status(make_error(ENOSPC)));
              transaction.run_after_commit([] { ADD_FAILURE(); });
              return {};
            }),
            ENOSPC);
  EXPECT_NE(get_attributes(0, files[0]).uid, 4321U);
}

TEST_F(TransactionTest, CancelledOperationReleasesItsLocksAndChangesNothing) {
  const auto wait_forever = []() -> Task<> { co_await sleep_until(Instant::max()); };
  const auto change_owner = [&](Transaction& transaction) -> Status {
    Inode inode = TRY(load_inode(transaction, files[0], LockMode::kExclusive));
    inode.uid = 4321;
    inode.store_page(transaction);
    transaction.run_before_commit(wait_forever());
    return {};
  };
  const auto read_owner = [&](Transaction& transaction) -> Result<uint32_t> {
    return TRY(load_inode(transaction, files[0], LockMode::kShared)).uid;
  };
  run_scenario([&](SessionRunner& runner) -> Task<> {
    EXPECT_FALSE(co_await run_with_timeout(
        runner.run_operation(change_owner, {.kind = OperationKind::kChange}), 1s));
    EXPECT_NE((co_await runner.run_operation(read_owner)).value(), 4321U);
  });
}

TEST_F(TransactionTest, CallThatNeedsNoWaitIsReadyAtOnce) {
  const auto lock_first_file = [&](Transaction& transaction) { return lock_file(transaction, 0); };
  run_scenario([&](SessionRunner& runner) -> Task<> {
    const OperationOptions options{.kind = OperationKind::kConfirmedQuery};
    Task<Status> first_call = runner.run_operation(lock_first_file, options);
    EXPECT_FALSE(first_call.await_ready());
    EXPECT_TRUE(co_await first_call);
    EXPECT_TRUE(runner.run_operation(lock_first_file, options).await_ready());
  });
}

}  // namespace
}  // namespace tandemfs
