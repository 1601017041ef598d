#pragma once

// Mutual exclusion between hosts that share a volume, by direct reads and writes of two sectors.
//
// The owner reads the owner record periodically. A read that finds its own record extends its
// lease, counted from the start of that read. It writes and acknowledges only under the lease.
// Whoever replaces the record of an owner that may be running waits for longer than the lease, and
// then checks that the record is still its own.
//
// No wait is needed if the previous owner is absent, unless two processes acquire at once. They
// detect that as in Lamport's fast mutual exclusion: each writes its token to the claim sector,
// checks and replaces the record, and reads the claim sector again.
//
// A contender's write of the record can land after the other has begun to serve, and no wait ends
// the writes that this owner has in flight. So each owner copies its record to the writer sector
// before any other write, and clears that when it releases the volume. A process that finds another
// host there, and has not fenced it, restores that host's record.
//
// The lease binds only a process whose clock runs. A takeover therefore first fences the owner's
// host (host_fence.h), and every owner holds the device's reservation, if it has one.
// model/ownership.pml verifies the takeover.

#include <thread>

#include "block/fence_store.h"
#include "block/storage/host_fence.h"
#include "block/storage/write_lease.h"

namespace tandemfs {

// Part of the on-disk protocol: all hosts must use the same values.
inline constexpr std::chrono::milliseconds kOwnerLeaseDuration(2000);
// Of an owner whose record has accepts_standby. Callers wait for it in a failover.
inline constexpr std::chrono::milliseconds kShortOwnerLeaseDuration(400);
// The excess lets the writes complete that the previous owner has started under its lease.
inline constexpr auto kTakeoverDelay = kOwnerLeaseDuration + std::chrono::seconds(1);

enum class ForeignOwnerPolicy : uint8_t { kRefuse, kTakeOver };

class VolumeOwnership final : public FenceStore {
 public:
  // `image` is open for writing and outlives the result, whose lease then gates its writes.
  // Returns null if it holds no volume. Fails with EBUSY if another process owns or acquires it.
  // kTakeOver fails with EBUSY, and changes nothing, unless `fence_previous_owner` succeeds.
  static Result<std::unique_ptr<VolumeOwnership>> acquire(
      File& image, ForeignOwnerPolicy policy = ForeignOwnerPolicy::kRefuse,
      const HostFenceFunction& fence_host = {}, bool accepts_standby = false);

  // Takes only the device's reservation, for a later `acquire` by a process that lacks the
  // privilege. Returns its key, or nullopt if there is no volume or no reservation.
  static Result<std::optional<uint64_t>> reserve(File& image);

  // Without `release` or `undo_acquisition`, leaves the record as a killed process would.
  ~VolumeOwnership() override;

  // Lets any host acquire the volume. All writes must be durable. Later ones fail.
  Status release(uint64_t min_boot_id = 0);
  // Restores the previous record, for a caller that has written nothing.
  Status undo_acquisition();

  WriteLease& get_lease() { return lease_; }
  // Reads the volume, and fails unless its record is that of this acquisition. Thread-safe.
  Status check_record() const;

  bool follows_takeover() const { return record_.follows_takeover != 0; }
  // Changes only the result of load_boot_id.
  void set_previous_boot_id(uint64_t boot_id) { record_.boot_id = boot_id; }
  // Durably raises the boot id that the next owner loads. It has a sector of its own, because a
  // write of the owner record could undo a takeover.
  Status save_run_progress(uint64_t boot_id);

  Result<uint64_t> load_boot_id() override { return record_.boot_id; }
  Status save_boot_id(uint64_t boot_id) override;
  bool is_boot_current() const override { return lease_.is_valid(); }

 private:
  VolumeOwnership(File& image, const OwnerRecord& previous_record, uint64_t claim_token_offset)
      : image_(image), previous_record_(previous_record), claim_token_offset_(claim_token_offset) {}

  Status replace_previous_owner(ForeignOwnerPolicy policy);
  Status write_record(OwnerState state);
  Status write_writer_record(const OwnerRecord& record);
  Status write_final_record(const OwnerRecord& record, const OwnerRecord& writer);
  Duration get_lease_duration() const {
    return record_.accepts_standby != 0 ? kShortOwnerLeaseDuration : kOwnerLeaseDuration;
  }
  Status renew_lease();
  void run_renewals(const std::stop_token& stop_token);

  File& image_;
  const OwnerRecord previous_record_;
  const uint64_t claim_token_offset_;
  uint64_t previous_claim_token_ = 0;
  OwnerRecord previous_writer_;
  OwnerRecord record_ = OwnerRecord::create_local(image_);
  WriteLease lease_;
  std::jthread renewal_thread_;
};

}  // namespace tandemfs
