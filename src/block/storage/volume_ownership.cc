#include "block/storage/volume_ownership.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <condition_variable>

#include "block/storage/log_location.h"
#include "block/storage/persistent_reservation.h"

namespace tandemfs {
namespace {

constexpr int kRenewalsPerLease = 8;
// It follows a fence, which has ended the writes in flight, so the excess only covers clock drift.
constexpr auto kShortTakeoverDelay = kShortOwnerLeaseDuration * 9 / 8;
// Of renewals that fail in a row. Waiting is safe, because the lease expires meanwhile.
constexpr std::chrono::seconds kMaxRenewalFailureDuration(5);

uint64_t read_wall_time_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

struct RunProgress {
  uint64_t boot_id = 0;
  uint64_t complement = 0;  // Of boot_id, in a valid sector.
};

// Whether a fence of the host of `fenced_owner` has also ended the writes of `owner`.
bool is_covered_by_fence(const OwnerRecord& owner, const OwnerRecord& fenced_owner) {
  return owner.is_valid() && fenced_owner.is_valid() && owner.kernel_boot_id.front() != 0 &&
         is_same_host_boot(owner, fenced_owner);
}

// Only an owner adds or removes a log area, so all who replace one record agree on the result.
Result<uint64_t> find_claim_token_offset(File& image) {
  return TRY(read_log_area(image)).value_or(LogArea()).get_bytes() != 0 ? kSeparateClaimTokenOffset
                                                                        : kClaimTokenOffset;
}

Result<OwnerRecord> read_writer_record(File& image, uint64_t claim_token_offset) {
  return read_sector_struct<OwnerRecord>(image, claim_token_offset + kWriterRecordDistance);
}

// `record` was read before `writer`. Returns the record that is then in place.
Result<OwnerRecord> restore_displaced_writer(File& image, const OwnerRecord& record,
                                             OwnerRecord writer, const OwnerRecord& local) {
  if (classify_owner(record, local) == OwnerStatus::kForeign || !writer.is_valid() ||
      classify_owner(writer, local) != OwnerStatus::kForeign) {
    return record;
  }
  if (const auto latest = TRY(read_sector_struct<OwnerRecord>(image, kOwnerRecordOffset));
      latest != record) {
    return latest;
  }
  // The displaced process must not regain its lease, because another may have served since.
  writer.token = local.token;
  writer.update_checksum();
  if (const Status status =
          write_sector_struct(image, kOwnerRecordOffset, writer, Durability::kVolatile);
      !status) {
    // A reservation that rejects this write excludes one of the two hosts anyway.
    return status.error().code == EBADE ? Result<OwnerRecord>(record)
                                        : tl::unexpected(status.error());
  }
  TRY(image.sync());
  return writer;
}

Status refuse_foreign_owner(const File& image, const OwnerRecord& owner, const OwnerRecord& local) {
  if (classify_owner(owner, local) != OwnerStatus::kForeign) {
    return {};
  }
  return make_error(EBUSY, fmt::format("{0} is in use on {1}, or was not released there; stop "
                                       "that process, or run `tandemfs take-over {0}`",
                                       image.get_path().string(), owner.describe_owner()));
}

}  // namespace

Result<std::optional<uint64_t>> VolumeOwnership::reserve(File& image) {
  const std::optional<OwnerRecord> owner = TRY(read_owner_record(image));
  if (!owner) {
    return std::nullopt;
  }
  const OwnerRecord local = OwnerRecord::create_local(image);
  TRY(refuse_foreign_owner(image, *owner, local));
  if (!TRY(acquire_reservation(image, local))) {
    return std::nullopt;
  }
  return compute_reservation_key(local);
}

Result<std::unique_ptr<VolumeOwnership>> VolumeOwnership::acquire(
    File& image, ForeignOwnerPolicy policy, const HostFenceFunction& fence_host,
    bool accepts_standby) {
  std::optional<OwnerRecord> previous_record = TRY(read_owner_record(image));
  if (!previous_record) {
    return nullptr;
  }
  const OwnerRecord local = OwnerRecord::create_local(image);
  const uint64_t claim_token_offset = TRY(find_claim_token_offset(image));
  // A later claim is that of an earlier release, which has replaced the writer and left its copy.
  if (const OwnerRecord writer = TRY(read_writer_record(image, claim_token_offset));
      writer.token == TRY(read_sector_struct<uint64_t>(image, claim_token_offset))) {
    previous_record = TRY(restore_displaced_writer(image, *previous_record, writer, local));
  }
  bool is_fenced = false;
  if (policy == ForeignOwnerPolicy::kTakeOver &&
      classify_owner(*previous_record, local) == OwnerStatus::kForeign) {
    TRY(fence_previous_owner(image, *previous_record, local, fence_host));
    // The fenced owner may have changed its record meanwhile. A process that has restarted on its
    // host is fenced too, and callers wait until a standby replaces it. Any other owner is not.
    const OwnerRecord fenced_record = *previous_record;
    previous_record = TRY(read_sector_struct<OwnerRecord>(image, kOwnerRecordOffset));
    is_fenced = previous_record->token == fenced_record.token ||
                (accepts_standby && is_covered_by_fence(*previous_record, fenced_record));
  }
  if (!is_fenced) {
    TRY(refuse_foreign_owner(image, *previous_record, local));
  }
  TRY(acquire_reservation(image, local));
  std::unique_ptr<VolumeOwnership> ownership(
      new VolumeOwnership(image, *previous_record, claim_token_offset));
  ownership->record_.accepts_standby = accepts_standby ? 1 : 0;
  TRY(ownership->replace_previous_owner(policy));
  TRY(ownership->check_record());
  TRY(ownership->write_writer_record(ownership->record_));
  TRY(ownership->renew_lease());
  ownership->renewal_thread_ =
      std::jthread(std::bind_front(&VolumeOwnership::run_renewals, ownership.get()));
  image.set_write_gate(&ownership->lease_);
  TRY(ownership->write_record(OwnerState::kOwned));
  return ownership;
}

VolumeOwnership::~VolumeOwnership() { image_.set_write_gate(nullptr); }

Status VolumeOwnership::replace_previous_owner(ForeignOwnerPolicy policy) {
  const std::string path = image_.get_path().string();
  const OwnerStatus status = classify_owner(previous_record_, record_);
  record_.boot_id = previous_record_.is_valid() ? previous_record_.boot_id : 0;
  if (const auto progress = read_sector_struct<RunProgress>(image_, kRunProgressOffset);
      progress && progress->complement == ~progress->boot_id) {
    record_.boot_id = std::max(record_.boot_id, progress->boot_id);
  }
  record_.follows_takeover = previous_record_.is_valid() ? previous_record_.follows_takeover : 0;
  // The boot id is lost with the record, so only the lock servers can tell the image's age.
  if (policy == ForeignOwnerPolicy::kTakeOver && !previous_record_.is_valid()) {
    record_.follows_takeover = 1;
    record_.boot_id = std::max(record_.boot_id, read_wall_time_ns());
  }
  previous_writer_ = TRY(read_writer_record(image_, claim_token_offset_));
  previous_claim_token_ = TRY(read_sector_struct<uint64_t>(image_, claim_token_offset_));
  if (Status result =
          write_sector_struct(image_, claim_token_offset_, record_.token, Durability::kDurable);
      !result) {
    if (read_sector_struct<uint64_t>(image_, kReservationKeyOffset).value_or(0) != 0) {
      result.error().message += fmt::format(
          "; if another host holds the reservation, run `tandemfs reserve {}` as root", path);
    }
    return result;
  }
  if (TRY(read_sector_struct<OwnerRecord>(image_, kOwnerRecordOffset)) != previous_record_) {
    return make_error(EBUSY, path + " is in use: another host has just acquired it");
  }
  TRY(write_record(OwnerState::kAcquiring));
  if (const OwnerRecord writer = TRY(read_writer_record(image_, claim_token_offset_));
      writer != previous_writer_) {
    TRY(refuse_foreign_owner(
        image_, TRY(restore_displaced_writer(image_, record_, writer, record_)), record_));
  }
  const bool is_uncontended =
      TRY(read_sector_struct<uint64_t>(image_, claim_token_offset_)) == record_.token;
  if (status == OwnerStatus::kAbsent && is_uncontended) {
    return {};
  }
  // A contender that has seen the previous record, and replaces this one late, must also wait.
  TRY(write_sector_struct(image_, claim_token_offset_, record_.token, Durability::kDurable));
  // An owner in the state kAcquiring may still be waiting for a longer lease.
  const bool is_lease_short =
      status == OwnerStatus::kForeign && is_uncontended && previous_record_.is_valid() &&
      previous_record_.state == OwnerState::kOwned && previous_record_.accepts_standby != 0;
  const std::chrono::milliseconds delay = is_lease_short ? kShortTakeoverDelay : kTakeoverDelay;
  spdlog::info("waiting {} ms for the lease of the previous owner of {} to expire", delay.count(),
               path);
  std::this_thread::sleep_for(delay);
  return {};
}

Status VolumeOwnership::write_record(OwnerState state) {
  record_.state = state;
  record_.update_checksum();
  return write_sector_struct(image_, kOwnerRecordOffset, record_, Durability::kDurable);
}

Status VolumeOwnership::write_writer_record(const OwnerRecord& record) {
  return write_sector_struct(image_, claim_token_offset_ + kWriterRecordDistance, record,
                             Durability::kDurable);
}

Status VolumeOwnership::save_run_progress(uint64_t boot_id) {
  // Unlike a failed durable write, a failed volatile one does not end the server.
  TRY(write_sector_struct(image_, kRunProgressOffset, RunProgress{boot_id, ~boot_id},
                          Durability::kVolatile));
  return image_.sync();
}

Status VolumeOwnership::save_boot_id(uint64_t boot_id) {
  record_.follows_takeover = 0;
  record_.boot_id = boot_id;
  return write_record(OwnerState::kOwned);
}

Status VolumeOwnership::release(uint64_t min_boot_id) {
  OwnerRecord record = record_;
  record.boot_id = std::max(record.boot_id, min_boot_id);
  record.state = OwnerState::kReleased;
  record.update_checksum();
  return write_final_record(record, /*writer=*/{});
}

Status VolumeOwnership::undo_acquisition() {
  TRY(write_sector_struct(image_, claim_token_offset_, previous_claim_token_,
                          Durability::kDurable));
  return write_final_record(previous_record_, previous_writer_);
}

Status VolumeOwnership::write_final_record(const OwnerRecord& record, const OwnerRecord& writer) {
  // Overwriting the record of a takeover in progress would be safe, but would make it fail.
  const Status status =
      check_record().and_then([&] { return write_writer_record(writer); }).and_then([&] {
        return write_sector_struct(image_, kOwnerRecordOffset, record, Durability::kDurable);
      });
  renewal_thread_ = {};
  lease_.revoke({EBUSY, image_.get_path().string() + " has been released"});
  return status;
}

Status VolumeOwnership::check_record() const {
  const auto record = TRY(read_sector_struct<OwnerRecord>(image_, kOwnerRecordOffset));
  if (record.token == record_.token) {
    return {};
  }
  const std::string path = image_.get_path().string();
  return make_error(EBUSY,
                    record.is_valid()
                        ? fmt::format("{} was taken over by {}", path, record.describe_owner())
                        : fmt::format("the owner record of {} was overwritten", path));
}

Status VolumeOwnership::renew_lease() {
  const Instant start_time = WriteLease::read_clock();
  TRY(check_record());
  lease_.extend(start_time + get_lease_duration());
  return {};
}

void VolumeOwnership::run_renewals(const std::stop_token& stop_token) {
  prctl(PR_SET_NAME, "block-owner");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_requested;
  const Duration interval = get_lease_duration() / kRenewalsPerLease;
  int failure_count = 0;
  while (!stop_requested.wait_for(lock, stop_token, interval,
                                  [&] { return stop_token.stop_requested(); })) {
    if (const Status status = renew_lease()) {
      failure_count = 0;
    } else if (status.error().code == EBUSY ||
               ++failure_count * interval >= kMaxRenewalFailureDuration) {
      lease_.revoke(status.error());
      return;
    } else if (failure_count == 1) {
      spdlog::warn("reading the owner record failed, and is retried: {}",
                   status.error().to_string());
    }
  }
}

}  // namespace tandemfs
