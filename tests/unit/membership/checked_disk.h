#pragma once

#include "format/incarnation.h"
#include "membership/view_record.h"
#include "simulator/simulated_disk.h"

namespace tandemfs {

// Stands in for a node's journal: one sector, which a running node keeps rewriting as dirty.
struct JournalMarker {
  enum class Kind : uint64_t { kUnused, kDirty, kClosed, kReplayed };

  Kind kind = Kind::kUnused;
  Registration writer;  // For kDirty and kClosed.
};

// The array's disk. It sees every view and every journal write as it completes, and records each
// violation of the recovery order.
class CheckedDisk final : public BlockDevice {
 public:
  static constexpr uint32_t kSlotCount = 64;

  // Formats the volume.
  explicit CheckedDisk(Simulator& simulator);

  uint64_t get_size() const override { return disk_.get_size(); }
  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    return disk_.read(offset, length);
  }
  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override;
  Task<Status> flush() override;
  Task<Status> discard(uint64_t offset, uint64_t length) override {
    return disk_.discard(offset, length);
  }

  Task<Status> write_marker(BlockDevice& device, uint32_t node_id, JournalMarker marker) const;

  SimulatedDisk& get_simulated_disk() { return disk_; }
  const Superblock& get_superblock() const { return superblock_; }
  uint64_t get_incarnation() const {
    return decode_incarnation(superblock_,
                              disk_.read_immediately(kIncarnationOffset, kSectorBytes));
  }
  void set_flush_delay(Duration delay) { flush_delay_ = delay; }

  // The latest view whose write has completed.
  const View& get_view() const { return view_; }
  uint64_t get_view_count() const { return view_count_; }

  void add_violation(const std::string& description);
  // The first few violations.
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  uint64_t get_marker_offset(uint32_t node_id) const {
    return superblock_.get_journal_ring_offset(node_id);
  }
  void check_view(const View& view);
  void check_shards(const View& view);
  void check_marker(uint32_t node_id, const JournalMarker& marker);

  Simulator& simulator_;
  SimulatedDisk disk_;
  Superblock superblock_;
  Duration flush_delay_{};
  View view_;
  uint64_t view_count_ = 0;
  std::vector<std::string> violations_;
};

}  // namespace tandemfs
