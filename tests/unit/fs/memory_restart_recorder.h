#pragma once

// The restart state of a simulated node, which outlives its process.

#include <ranges>

#include "fs/coherence/restart_state.h"

namespace tandemfs {

class MemoryRestartRecorder final : public RestartRecorder, public FileLockStore {
 public:
  // Makes the next process a successor, unless it is the first.
  void configure_mount(MountOptions& options) {
    options.restart_recorder = this;
    if (std::exchange(has_mounted_, true)) {
      options.inherited_state = state_;
    }
  }
  // As after a crash with pages in the kernel.
  void erase_identity() { state_.identity.reset(); }

  void record_journal_outcome(const SlotOutcome& /*outcome*/) override {}
  void record_journal_tail(const JournalTail& tail) override {
    state_.journal_tail.emplace(tail).has_records_in_flight = false;
  }
  void record_durable_view(const DurableView& view) override { state_.durable_view = view; }
  void record_identity(const NodeIdentity& identity) override { state_.identity = identity; }
  void record_has_page_caches(bool /*has_page_caches*/) override {}
  void record_surviving_holder(const SurvivingHolderRecord& /*holder*/) override {}
  void erase_surviving_holder(const SurvivingHolderRecord& /*holder*/) override {}
  FileLockStore& get_file_lock_store() override { return *this; }

  void record_range(const FileLockRange& range) override { ranges_.insert(range); }
  void erase_range(const FileLockRange& range) override { ranges_.erase(range); }
  std::vector<FileLockRange> list_ranges() const override {
    return {ranges_.begin(), ranges_.end()};
  }
  void record_holder(const LockHolderRecord& holder) override {
    holders_[{holder.owner, holder.handle}] = holder;
  }
  void erase_holder(const FileLockOwner& owner, uint64_t handle) override {
    holders_.erase({owner, handle});
  }
  std::vector<LockHolderRecord> list_holders() const override {
    const auto holders = holders_ | std::views::values;
    return {holders.begin(), holders.end()};
  }
  void record_baseline(const FileLockBaseline& baseline) override { baseline_ = baseline; }
  FileLockBaseline get_baseline() const override { return baseline_; }

 private:
  bool has_mounted_ = false;
  InheritedState state_;
  std::set<FileLockRange> ranges_;
  std::map<std::pair<FileLockOwner, uint64_t>, LockHolderRecord> holders_;
  FileLockBaseline baseline_;
};

}  // namespace tandemfs
