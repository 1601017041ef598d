#include "simulator/simulated_disk.h"

#include <ranges>

namespace tandemfs {
namespace {

using BlockArray = std::array<uint8_t, kBlockBytes>;

constexpr double kSplitWriteProbability = 0.25;
constexpr uint8_t kDiscardedByte = 0xdd;

tl::unexpected<Error> make_io_error() { return make_error(EIO, "simulated disk failure"); }

tl::unexpected<Error> make_range_error(uint64_t offset, uint64_t length) {
  return make_error(EINVAL, "invalid disk range: offset " + std::to_string(offset) + ", length " +
                                std::to_string(length));
}

// Keeps `id` in a set for the lifetime of the object.
class SetMembership {
 public:
  SetMembership(std::set<uint64_t>& set, uint64_t id) : set_(set), id_(id) { set.insert(id); }
  SetMembership(const SetMembership&) = delete;
  SetMembership& operator=(const SetMembership&) = delete;
  ~SetMembership() { set_.erase(id_); }

 private:
  std::set<uint64_t>& set_;
  uint64_t id_;
};

}  // namespace

SimulatedDisk::Block SimulatedDisk::merge_sectors(const Block& base, const Block& update,
                                                  SectorMask sectors) {
  if (sectors == kAllSectors || sectors == 0) {
    return sectors == 0 ? base : update;
  }
  auto merged = std::make_shared<BlockArray>(base ? *base : BlockArray());
  for (uint64_t offset = 0; offset < kBlockBytes; offset += kSectorBytes, sectors >>= 1) {
    if ((sectors & 1) != 0) {
      std::memcpy(merged->data() + offset, update->data() + offset, kSectorBytes);
    }
  }
  return merged;
}

bool SimulatedDisk::is_valid_range(uint64_t offset, uint64_t length) const {
  return offset % kSectorBytes == 0 && length % kSectorBytes == 0 && offset <= size_ &&
         length <= size_ - offset;
}

Task<bool> SimulatedDisk::wait_for_latency() {
  const uint64_t power_loss_count = power_loss_count_;
  co_await sleep_for(latency_.draw(simulator_.get_random()) / 2);
  co_return power_loss_count == power_loss_count_;
}

Task<Result<Bytes>> SimulatedDisk::read(uint64_t offset, uint64_t length) {
  if (!is_valid_range(offset, length) || length > kMaxTransferBytes) {
    co_return make_range_error(offset, length);
  }
  ++statistics_.read_count;
  statistics_.read_bytes += length;
  if (!co_await wait_for_latency() || are_reads_failing_ ||
      (offset < failing_read_range_.second && offset + length > failing_read_range_.first)) {
    co_return make_io_error();
  }
  Bytes data = read_immediately(offset, length);
  if (!co_await wait_for_latency()) {
    co_return make_io_error();
  }
  co_return data;
}

Task<Status> SimulatedDisk::write(uint64_t offset, ByteSpan data, Durability durability) {
  return write_sectors(offset, data, kAllSectors, durability);
}

// With kAllSectors, `block` may be any range.
Task<Status> SimulatedDisk::write_sectors(uint64_t offset, ByteSpan block, SectorMask sectors,
                                          Durability durability) {
  if (!is_valid_range(offset, block.size()) || block.size() > kMaxTransferBytes) {
    co_return make_range_error(offset, block.size());
  }
  ++statistics_.write_count;
  statistics_.written_bytes += block.size();
  const uint64_t write_id = next_write_id_++;
  const SetMembership incomplete(incomplete_write_ids_, write_id);
  if (!co_await wait_for_latency() || are_writes_failing_) {
    co_return make_io_error();
  }
  Random& random = simulator_.get_random();
  uint64_t split = offset;
  if (block.size() > kSectorBytes && random.draw_chance(kSplitWriteProbability)) {
    split = std::max(offset, round_down(offset + random.draw_below(block.size()), kBlockBytes));
  }
  if (sectors == kAllSectors) {
    apply_write(write_id, split, block.subspan(split - offset));
  } else {
    visit_sector_runs(sectors, [&](uint64_t offset_in_block, uint64_t length) {
      apply_write(write_id, offset + offset_in_block, block.subspan(offset_in_block, length));
    });
  }
  if (split > offset) {
    if (!co_await wait_for_latency()) {
      co_return make_io_error();
    }
    apply_write(write_id, offset, block.first(split - offset));
  }
  if (write_observer_) {
    write_observer_(offset);
  }
  count_request();
  if (!co_await wait_for_latency()) {
    co_return make_io_error();
  }
  if (durability != Durability::kVolatile) {
    make_durable([&](uint64_t id) { return id == write_id; }, offset, block.size());
  }
  co_return {};
}

Task<Status> SimulatedDisk::flush() {
  ++statistics_.flush_count;
  const uint64_t end_write_id = next_write_id_;
  const std::set<uint64_t> excluded_ids = incomplete_write_ids_;
  count_request();
  if (!co_await wait_for_latency() || are_writes_failing_) {
    co_return make_io_error();
  }
  make_durable([&](uint64_t id) { return id < end_write_id && !excluded_ids.contains(id); }, 0,
               size_);
  if (!co_await wait_for_latency()) {
    co_return make_io_error();
  }
  co_return {};
}

Task<Status> SimulatedDisk::discard(uint64_t offset, uint64_t length) {
  if (!is_valid_range(offset, length)) {
    co_return make_range_error(offset, length);
  }
  ++statistics_.discard_count;
  if (!co_await wait_for_latency()) {
    co_return make_io_error();
  }
  const uint64_t write_id = next_write_id_++;
  const Bytes content(kBlockBytes, simulator_.get_random().draw_chance(0.5) ? kDiscardedByte : 0);
  for (auto block = visible_blocks_.lower_bound(divide_rounding_up(offset, kBlockBytes));
       block != visible_blocks_.end() && (block->first + 1) * kBlockBytes <= offset + length;
       ++block) {
    apply_write(write_id, block->first * kBlockBytes, content);
  }
  count_request();
  co_return {};
}

void SimulatedDisk::apply_write(uint64_t write_id, uint64_t offset, ByteSpan data) {
  while (!data.empty()) {
    const uint64_t index = offset / kBlockBytes;
    const uint64_t start = offset % kBlockBytes;
    const uint64_t count = std::min<uint64_t>(data.size(), kBlockBytes - start);
    Block& visible = visible_blocks_[index];
    auto content = visible && count < kBlockBytes ? std::make_shared<BlockArray>(*visible)
                                                  : std::make_shared<BlockArray>();
    std::memcpy(content->data() + start, data.data(), count);
    const auto sectors = static_cast<SectorMask>(
        (1U << divide_rounding_up(start + count, kSectorBytes)) - (1U << (start / kSectorBytes)));
    CachedBlock& cached = cached_blocks_.try_emplace(index, CachedBlock{visible}).first->second;
    cached.writes.push_back({write_id, sectors, content});
    visible = std::move(content);
    offset += count;
    data = data.subspan(count);
  }
}

void SimulatedDisk::make_durable(const std::function<bool(uint64_t)>& is_selected, uint64_t offset,
                                 uint64_t length) {
  auto entry = cached_blocks_.lower_bound(offset / kBlockBytes);
  while (entry != cached_blocks_.end() && entry->first * kBlockBytes < offset + length) {
    auto& [durable_content, writes] = entry->second;
    SectorMask durable_sectors = 0;
    for (CachedWrite& write : std::views::reverse(writes)) {
      write.sectors &= ~durable_sectors;
      if (is_selected(write.write_id)) {
        durable_content = merge_sectors(durable_content, write.content, write.sectors);
        durable_sectors |= std::exchange(write.sectors, 0);
      }
    }
    std::erase_if(writes, [](const CachedWrite& write) { return write.sectors == 0; });
    entry = writes.empty() ? cached_blocks_.erase(entry) : std::next(entry);
  }
}

void SimulatedDisk::lose_power(PowerLossMode mode) {
  ++power_loss_count_;
  Random& random = simulator_.get_random();
  const auto draw_surviving_sectors = [&]() -> SectorMask {
    if (mode != PowerLossMode::kRandom) {
      return mode == PowerLossMode::kKeepAll ? kAllSectors : 0;
    }
    const auto torn_sectors = static_cast<SectorMask>(random.draw());
    return random.draw_element(std::array<SectorMask, 3>{0, kAllSectors, torn_sectors});
  };
  for (auto& [index, cached] : std::exchange(cached_blocks_, {})) {
    for (const CachedWrite& write : cached.writes) {
      cached.durable_content = merge_sectors(cached.durable_content, write.content,
                                             write.sectors & draw_surviving_sectors());
    }
    visible_blocks_[index] = cached.durable_content;
  }
}

std::unique_ptr<SimulatedDisk> SimulatedDisk::create_crash_image(PowerLossMode mode) {
  auto image = std::make_unique<SimulatedDisk>(simulator_, size_);
  image->latency_ = latency_;
  image->visible_blocks_ = visible_blocks_;
  image->cached_blocks_ = cached_blocks_;
  image->lose_power(mode);
  return image;
}

void SimulatedDisk::schedule_after_requests(uint64_t count, std::function<void()> callback) {
  CHECK(count > 0);
  callbacks_by_request_count_.emplace(request_count_ + count, std::move(callback));
}

void SimulatedDisk::count_request() {
  ++request_count_;
  while (auto entry = callbacks_by_request_count_.extract(request_count_)) {
    simulator_.schedule({}, std::move(entry.mapped()));
  }
}

Bytes SimulatedDisk::read_immediately(uint64_t offset, uint64_t length) const {
  Bytes data(length);
  for (auto block = visible_blocks_.lower_bound(offset / kBlockBytes);
       length > 0 && block != visible_blocks_.end() && block->first * kBlockBytes < offset + length;
       ++block) {
    const uint64_t start = std::max(offset, block->first * kBlockBytes);
    const uint64_t end = std::min(offset + length, (block->first + 1) * kBlockBytes);
    if (block->second) {
      std::memcpy(data.data() + (start - offset), block->second->data() + start % kBlockBytes,
                  end - start);
    }
  }
  return data;
}

void SimulatedDisk::write_immediately(uint64_t offset, ByteSpan data) {
  const uint64_t write_id = next_write_id_++;
  apply_write(write_id, offset, data);
  make_durable([&](uint64_t id) { return id == write_id; }, offset, data.size());
}

}  // namespace tandemfs
