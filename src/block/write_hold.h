#pragma once

// Holds all changes of the image and its log, so that another process can capture both in the state
// that a killed block server would leave. That state has every write that has been acknowledged.

#include <condition_variable>

#include "block/storage/file.h"

namespace tandemfs {

inline constexpr std::chrono::seconds kMaxWriteHold(1);

// Thread-safe.
class WriteHold final : public WriteGate {
 public:
  // `next_gate` follows the wait, so that its checks are not outdated by it.
  explicit WriteHold(WriteGate& next_gate) : next_gate_(next_gate) {}

  // Becomes the gate of `file`. Not thread-safe.
  void add_file(File& file) {
    file.set_write_gate(this);
    files_.push_back(&file);
  }
  // In the order of add_file, which is that of ServedFile.
  const std::vector<File*>& get_files() const { return files_; }

  Status run_write(const std::function<Status()>& write) override;

  // Returns the hold's id once no write is in progress, or once the hold has expired. It expires
  // `timeout` after its start. It starts after the previous one has ended, and twice that one's
  // duration has passed, so that a series of holds cannot keep leases from being renewed.
  Task<uint64_t> start_hold(Duration timeout);
  // Returns false if the hold has expired, so that a write may have passed.
  bool end_hold(uint64_t hold_id);

 private:
  using Clock = std::chrono::steady_clock;

  std::optional<uint64_t> try_start_hold(Duration timeout);
  bool is_draining(uint64_t hold_id);

  WriteGate& next_gate_;
  std::vector<File*> files_;
  std::mutex mutex_;
  std::condition_variable hold_ended_;
  uint64_t hold_id_ = 0;
  Clock::time_point start_time_;
  Clock::time_point end_time_;
  uint32_t running_write_count_ = 0;
};

}  // namespace tandemfs
