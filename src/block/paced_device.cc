#include "block/paced_device.h"

#include <algorithm>
#include <boost/scope_exit.hpp>

namespace tandemfs {
namespace {

constexpr uint64_t kMinWindowBytes = 4 * kBlockBytes;
constexpr uint64_t kPartsPerWindow = 2;

}  // namespace

Task<Result<Bytes>> PacedDevice::read(uint64_t offset, uint64_t length) {
  Bytes output;
  const auto read_part = [&](DiskRange part) -> Task<Status> {
    Bytes bytes = CO_TRY(co_await device_.read(part.address, part.length));
    if (part.length == length) {
      output = std::move(bytes);
    } else {
      output.resize(length);
      std::ranges::copy(bytes, std::span(output).subspan(part.address - offset).begin());
    }
    co_return Status();
  };
  CO_TRY(co_await transfer_range({offset, length}, std::cref(read_part)));
  co_return output;
}

Task<Status> PacedDevice::write(uint64_t offset, ByteSpan data, Durability durability) {
  // The latency of a durable write is that of the disk.
  if (durability != Durability::kVolatile) {
    co_return co_await device_.write(offset, data, durability);
  }
  const auto write_part = [&](DiskRange part) {
    return device_.write(part.address, data.subspan(part.address - offset, part.length),
                         durability);
  };
  co_return co_await transfer_range({offset, data.size()}, std::cref(write_part));
}

Task<Status> PacedDevice::transfer_range(DiskRange range, PartFunction transfer_part) {
  Status result;
  const auto run_part = [&](DiskRange part) -> Task<> {
    bytes_in_flight_ += part.length;
    BOOST_SCOPE_EXIT_ALL(&) {
      bytes_in_flight_ -= part.length;
      completions_.notify_all();
    };
    const Instant start_time = get_time();
    const uint64_t initial_bytes = completed_bytes_;
    Status status = co_await transfer_part(part);
    completed_bytes_ += part.length;
    update_window(part.length, completed_bytes_ - initial_bytes, get_time() - start_time);
    if (result) {
      result = std::move(status);
    }
  };
  TaskScope parts;
  const uint64_t end_address = range.address + range.length;
  for (uint64_t address = range.address; address < end_address && result;) {
    while (bytes_in_flight_ >= window_bytes_) {
      co_await completions_.wait();
    }
    // A write must not be split within a block.
    const uint64_t part_end =
        std::min(round_down(address + window_bytes_ / kPartsPerWindow, kBlockBytes), end_address);
    parts.spawn_inline(run_part({address, part_end - address}));
    address = part_end;
  }
  co_await parts.join();
  co_return result;
}

// `delivered_bytes` have completed during `latency`, so the link has at least that rate. The window
// at most doubles in a round trip, because a token bucket passes a short burst at any rate.
void PacedDevice::update_window(uint64_t part_bytes, uint64_t delivered_bytes, Duration latency) {
  min_latency_ = std::min(min_latency_, latency);
  const Duration target_latency = 2 * min_latency_ + max_queue_delay_;
  const uint64_t target_bytes = delivered_bytes * (target_latency / std::chrono::microseconds(1)) /
                                std::max<int64_t>(latency / std::chrono::microseconds(1), 1);
  window_bytes_ = latency <= target_latency
                      ? std::clamp(target_bytes, window_bytes_, window_bytes_ + part_bytes)
                      : std::clamp(target_bytes, kMinWindowBytes, window_bytes_);
}

}  // namespace tandemfs
