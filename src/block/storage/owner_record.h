#pragma once

// The sector in which a volume names the process that may write it.

#include "block/storage/reserved_area.h"

namespace tandemfs {

enum class OwnerState : uint8_t {
  kReleased,
  kAcquiring,  // The previous owner's lease may not have expired.
  kOwned,
};

// Text fields are padded with zeros.
struct OwnerRecord {
  std::array<char, 8> magic{};
  uint64_t checksum = 0;       // Of the fields that follow, with seed 0.
  uint64_t token = 0;          // Random for each acquisition.
  uint64_t boot_id = 0;        // Of the latest block server.
  uint64_t device_number = 0;  // Through which the owner has opened the volume; 0 for a file.
  std::array<char, 32> machine_id{};
  std::array<char, 36> kernel_boot_id{};
  std::array<char, 64> host_name{};
  OwnerState state = OwnerState::kReleased;
  // 1 from the takeover of an invalid record until the next start of a block server.
  uint8_t follows_takeover = 0;
  // 1 if the owner is a block server that a standby may replace. Its lease is then shorter.
  uint8_t accepts_standby = 0;
  uint8_t padding = 0;

  bool operator==(const OwnerRecord&) const = default;

  // Names this host and `image`, with a new token.
  static OwnerRecord create_local(const File& image);

  void update_checksum();
  bool is_valid() const;
  // Also true for the zeros of a volume that has never had an owner.
  bool is_released() const;
  // Empty if the record is corrupt.
  std::string get_host_name() const;
  std::string describe_owner() const;
};

// What a process that holds the image's flock can conclude from the record.
enum class OwnerStatus : uint8_t {
  kAbsent,    // It has released the volume, or held the same flock and so has exited.
  kUnproven,  // The record is from an earlier boot of this host or a clone of it.
  kForeign,   // It may be running: it used another host or device, or the record is corrupt.
};

// Whether both name one device in one boot of one host.
bool is_same_host_boot(const OwnerRecord& left, const OwnerRecord& right);
OwnerStatus classify_owner(const OwnerRecord& record, const OwnerRecord& local);

// Returns nullopt if `image` holds no volume, and so has no reserved area.
Result<std::optional<OwnerRecord>> read_owner_record(File& image);

}  // namespace tandemfs
