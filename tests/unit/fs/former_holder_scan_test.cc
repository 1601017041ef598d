// The search for former lock holders that precedes a session's first answer.

#include <gtest/gtest.h>

#include "fs/coherence/lost_file_locks.h"
#include "runtime/wait.h"
#include "simulator/simulator.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kHolderId = 100;  // The last process of the machine.
constexpr uint64_t kLockHandle = 7;

class SingleThreadedProcess final : public CallerProcess {
 public:
  SingleThreadedProcess(uint32_t id, uint64_t open_ticks, std::set<uint32_t>& running_ids)
      : id_(id), open_ticks_(open_ticks), running_ids_(running_ids) {}

  uint32_t get_id() const override { return id_; }
  uint64_t get_open_ticks() const override { return open_ticks_; }
  std::set<uint32_t> list_thread_ids() const override { return {id_}; }
  bool has_thread(uint32_t thread_id) const override {
    return thread_id == id_ && running_ids_.contains(id_);
  }
  bool has_later_descendant(uint32_t /*thread_id*/) const override { return false; }
  bool send_kill_signal() override { return running_ids_.erase(id_) != 0; }

 private:
  uint32_t id_;
  uint64_t open_ticks_;
  std::set<uint32_t>& running_ids_;
};

class SlowInspector final : public ProcessInspector {
 public:
  SlowInspector() {
    for (uint32_t id = 1; id <= kHolderId; ++id) {
      running_ids_.insert(id);
    }
  }

  std::set<uint32_t> list_process_ids() const override { return running_ids_; }
  std::shared_ptr<CallerProcess> open_process(uint32_t thread_id) override {
    return std::make_shared<SingleThreadedProcess>(thread_id, ++open_ticks_, running_ids_);
  }
  Task<std::optional<ProcessSnapshot>> inspect_process(
      uint32_t thread_id, std::set<uint64_t> /*inode_numbers*/) override {
    co_await sleep_for(500ms);
    ProcessSnapshot snapshot;
    if (thread_id == kHolderId) {
      snapshot.handles.insert(kLockHandle);
    }
    co_return snapshot;
  }
  Task<std::optional<bool>> has_mapping(uint32_t /*thread_id*/,
                                        std::set<uint64_t> /*inode_numbers*/) override {
    co_return false;
  }

 private:
  std::set<uint32_t> running_ids_;
  uint64_t open_ticks_ = 0;
};

class HolderIdRecorder final : public SurvivingHolderRecorder {
 public:
  void record_surviving_holder(const SurvivingHolderRecord& holder) override {
    process_ids.insert(holder.process_id);
  }
  void erase_surviving_holder(const SurvivingHolderRecord& holder) override {
    process_ids.extract(holder.process_id);
  }

  std::multiset<uint32_t> process_ids;
};

TEST(FormerHolderScanTest, KillsTheHolderFirstAlthoughTheScanOutlastsTheTimeout) {
  Simulator simulator(1);
  SlowInspector inspector;
  LostFileLocks locks;
  locks.set_process_inspector(inspector);
  locks.add_lock({.kind = FileLockKind::kFlock, .id = 1},
                 {.handles = {kLockHandle}, .thread_id = kHolderId});
  simulator.run(locks.terminate_former_holders(2s));
  EXPECT_FALSE(inspector.list_process_ids().contains(kHolderId));
}

TEST(FormerHolderScanTest, ErasesTheRecordOfASurvivingHolderWhenItExits) {
  Simulator simulator(1);
  SlowInspector inspector;
  HolderIdRecorder recorder;
  LostFileLocks locks;
  locks.set_process_inspector(inspector);
  locks.set_mount_recorder(recorder);
  const auto run_test = [&]() -> Task<> {
    const std::shared_ptr<CallerProcess> holder = inspector.open_process(kHolderId);
    locks.add_surviving_holder(holder);
    co_await sleep_for(5s);
    EXPECT_EQ(recorder.process_ids, std::multiset{kHolderId});
    holder->send_kill_signal();
    co_await sleep_for(5s);
    EXPECT_TRUE(recorder.process_ids.empty());
    EXPECT_FALSE(locks.must_check_calls());
  };
  simulator.run(run_test());
}

}  // namespace
}  // namespace tandemfs
