#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>

#include "block/block_device.h"
#include "simulator/simulator.h"

namespace tandemfs {

// What a power loss does to the writes that are not durable.
enum class PowerLossMode : uint8_t {
  kRandom,  // Keeps, drops or tears by sector each write independently.
  kDropAll,
  kKeepAll,
};

// A sparse disk with a volatile write cache. It gives only what BlockDevice promises: requests
// take effect at a random point within their latency, and a flush or a durable write makes no
// other write durable. A request runs on the caller's scheduler; cancelling a write leaves it
// applied, partly applied or not applied. Any process may use the disk.
class SimulatedDisk final : public BlockDevice {
 public:
  struct Statistics {
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    uint64_t flush_count = 0;
    uint64_t discard_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
  };

  SimulatedDisk(Simulator& simulator, uint64_t size) : simulator_(simulator), size_(size) {}

  uint64_t get_size() const override { return size_; }
  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override;
  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override;
  Task<Status> write_sectors(uint64_t offset, ByteSpan block, SectorMask sectors,
                             Durability durability) override;
  Task<Status> flush() override;
  Task<Status> discard(uint64_t offset, uint64_t length) override;
  Task<Status> extend(uint64_t size) override {
    size_ = std::max(size_, size);
    co_return Status();
  }

  // Resolves every write that is not durable. Requests in progress fail with EIO.
  void lose_power(PowerLossMode mode = PowerLossMode::kRandom);
  // Returns what a power loss would leave now. This disk is unaffected.
  std::unique_ptr<SimulatedDisk> create_crash_image(PowerLossMode mode = PowerLossMode::kRandom);

  // Calls `callback` outside all coroutines once `count` (at least 1) more writes, flushes and
  // discards have reached the disk, before the last of them completes.
  void schedule_after_requests(uint64_t count, std::function<void()> callback);

  // Calls `observer` with the offset of each write at the moment when it is completely visible.
  void set_write_observer(std::function<void(uint64_t offset)> observer) {
    write_observer_ = std::move(observer);
  }

  // Access without latency or alignment rules, for setup, inspection and corruption. The write
  // is durable.
  Bytes read_immediately(uint64_t offset, uint64_t length) const;
  void write_immediately(uint64_t offset, ByteSpan data);

  void set_latency(const LatencyDistribution& latency) { latency_ = latency; }
  // While set, reads, or writes and flushes, fail with EIO.
  void set_reads_failing(bool is_failing) { are_reads_failing_ = is_failing; }
  void set_writes_failing(bool is_failing) { are_writes_failing_ = is_failing; }
  // Reads that overlap [start_offset, end_offset) fail with EIO.
  void set_failing_read_range(uint64_t start_offset, uint64_t end_offset) {
    failing_read_range_ = {start_offset, end_offset};
  }
  const Statistics& get_statistics() const { return statistics_; }

 private:
  // Null is a block of zeros.
  using Block = std::shared_ptr<const std::array<uint8_t, kBlockBytes>>;

  struct CachedWrite {
    uint64_t write_id;
    SectorMask sectors;
    Block content;
  };
  struct CachedBlock {
    Block durable_content;
    std::vector<CachedWrite> writes;
  };

  static Block merge_sectors(const Block& base, const Block& update, SectorMask sectors);

  bool is_valid_range(uint64_t offset, uint64_t length) const;
  // Waits for one phase of a request. Returns false if power was lost meanwhile.
  Task<bool> wait_for_latency();
  void count_request();
  void apply_write(uint64_t write_id, uint64_t offset, ByteSpan data);
  void make_durable(const std::function<bool(uint64_t write_id)>& is_selected, uint64_t offset,
                    uint64_t length);

  Simulator& simulator_;
  uint64_t size_;
  LatencyDistribution latency_;
  std::map<uint64_t, Block> visible_blocks_;
  std::map<uint64_t, CachedBlock> cached_blocks_;
  std::set<uint64_t> incomplete_write_ids_;
  uint64_t next_write_id_ = 0;
  uint64_t power_loss_count_ = 0;
  uint64_t request_count_ = 0;
  std::multimap<uint64_t, std::function<void()>> callbacks_by_request_count_;
  std::function<void(uint64_t)> write_observer_;
  bool are_reads_failing_ = false;
  bool are_writes_failing_ = false;
  std::pair<uint64_t, uint64_t> failing_read_range_;
  Statistics statistics_;
};

}  // namespace tandemfs
