#pragma once

// An in-memory File that keeps only what the interface promises across a simulated power loss.

#include <functional>
#include <map>
#include <mutex>

#include "block/storage/file.h"
#include "simulator/random.h"

namespace tandemfs {

// The state that the files of one disk share, so that a crash affects them at one instant.
struct LossyDisk {
  std::recursive_mutex mutex;
  // Called with `mutex` locked when a write or sync is in progress. An error fails it.
  std::function<Status(const File& file, bool is_sync)> on_request;
  std::function<void()> after_read;     // Called with `mutex` unlocked.
  std::function<void()> on_allocation;  // Called with `mutex` unlocked.
};

class LossyFile final : public File {
 public:
  LossyFile(LossyDisk& disk, std::filesystem::path path, Bytes content)
      : disk_(disk), path_(std::move(path)), visible_(content), durable_(std::move(content)) {}

  // Each sector has its durable content or that of any later write. Lock the disk's mutex first.
  Bytes create_crash_content(Random& random, double survival_probability) const {
    Bytes content = durable_;
    for (const auto& [offset, versions] : unsynced_sectors_) {
      if (random.draw_chance(survival_probability)) {
        std::ranges::copy(random.draw_element(versions), &content[offset]);
      }
    }
    return content;
  }
  Bytes get_visible_content() const {
    const std::lock_guard lock(disk_.mutex);
    return visible_;
  }
  // Writes beyond this offset fail as on a full filesystem.
  void set_allocated_bytes(uint64_t byte_count) { allocated_bytes_ = byte_count; }
  // Each write that includes `offset` fails with EIO.
  void set_unwritable_offset(uint64_t offset) { unwritable_offset_ = offset; }
  // Each read that includes one of `offsets` fails with EIO. Not thread-safe.
  void set_unreadable_offsets(std::vector<uint64_t> offsets) {
    unreadable_offsets_ = std::move(offsets);
  }
  // A durable write by another host. Lock the disk's mutex first.
  void overwrite(uint64_t offset, ByteSpan data) {
    std::ranges::copy(data, &visible_[offset]);
    std::ranges::copy(data, &durable_[offset]);
  }

  const std::filesystem::path& get_path() const override { return path_; }
  FileKind get_kind() const override { return FileKind::kDiskFile; }
  FileId get_id() const override { return {}; }
  uint64_t get_device_number() const override { return 0; }
  uint64_t get_size() const override { return visible_.size(); }

  Status read(uint64_t offset, std::span<uint8_t> output) override {
    for (const uint64_t unreadable_offset : unreadable_offsets_) {
      if (offset <= unreadable_offset && unreadable_offset < offset + output.size()) {
        return make_error(EIO);
      }
    }
    std::unique_lock lock(disk_.mutex);
    std::copy_n(&visible_[offset], output.size(), output.data());
    lock.unlock();
    if (disk_.after_read) {
      disk_.after_read();
    }
    return {};
  }
  Result<bool> discard(uint64_t offset, uint64_t length) override {
    return write(offset, Bytes(length), Durability::kVolatile).map([] { return true; });
  }
  Status allocate_range(uint64_t offset, uint64_t length) override {
    if (disk_.on_allocation) {
      disk_.on_allocation();
    }
    return File::allocate_range(offset, length);
  }

 protected:
  Status write_data(uint64_t offset, ByteSpan data, Durability durability) override {
    return run_gated_write([&] { return store_data(offset, data, durability); });
  }
  Status sync_data() override {
    const std::lock_guard lock(disk_.mutex);
    return make_durable(0, get_size());
  }

 private:
  Status store_data(uint64_t offset, ByteSpan data, Durability durability) {
    const std::lock_guard lock(disk_.mutex);
    if (offset <= unwritable_offset_ && unwritable_offset_ < offset + data.size()) {
      return make_error(EIO);
    }
    if (offset + data.size() > allocated_bytes_) {
      return make_error(ENOSPC);
    }
    if (durability == Durability::kVolatile) {
      TRY(notify(false));
    }
    std::ranges::copy(data, &visible_[offset]);
    for (uint64_t done = 0; done < data.size(); done += kSectorBytes) {
      std::copy_n(&data[done], kSectorBytes,
                  unsynced_sectors_[offset + done].emplace_back().data());
    }
    return durability == Durability::kVolatile ? Status() : make_durable(offset, data.size());
  }

  Status notify(bool is_sync) {
    return disk_.on_request ? disk_.on_request(*this, is_sync) : Status();
  }

  // As on Linux, a failed sync also marks its sectors clean.
  Status make_durable(uint64_t offset, uint64_t length) {
    Status status = notify(true);
    const auto end = unsynced_sectors_.lower_bound(offset + length);
    for (auto sector = unsynced_sectors_.lower_bound(offset); sector != end;
         sector = unsynced_sectors_.erase(sector)) {
      if (status) {
        std::ranges::copy(sector->second.back(), &durable_[sector->first]);
      }
    }
    return status;
  }

  LossyDisk& disk_;
  std::filesystem::path path_;
  std::atomic<uint64_t> allocated_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> unwritable_offset_ = UINT64_MAX;
  std::vector<uint64_t> unreadable_offsets_;
  Bytes visible_;
  Bytes durable_;
  std::map<uint64_t, std::vector<std::array<uint8_t, kSectorBytes>>> unsynced_sectors_;
};

}  // namespace tandemfs
