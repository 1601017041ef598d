#include "block/storage/persistent_reservation.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/pr.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "block/storage/write_probe.h"

namespace tandemfs {
namespace {

constexpr uint32_t kReservationType = PR_WRITE_EXCLUSIVE_REG_ONLY;
// A pending SCSI unit attention fails one command, and a path can have several.
constexpr int kMaxAttemptCount = 8;

// Opens the disk itself, or the usable paths of a multipath device. Device-mapper sends a preempt
// without its abort, and unregisters all paths if one is down, so no command may pass through it.
// A partition or a logical volume is refused: its reservation would be that of the whole disk,
// whose other parts may belong to other hosts.
Result<std::vector<FileDescriptor>> open_paths(const File& image) {
  const std::filesystem::path directory = fmt::format(
      "/sys/dev/block/{}:{}", major(image.get_device_number()), minor(image.get_device_number()));
  std::error_code error;
  std::vector<std::filesystem::path> paths;
  if (exists(directory / "device", error)) {
    paths.push_back(image.get_path());
  } else if (read_text_file(directory / "dm/uuid").value_or("").starts_with("mpath-")) {
    for (const auto& entry : std::filesystem::directory_iterator(directory / "slaves", error)) {
      if (exists(entry.path() / "device", error)) {
        paths.push_back("/dev" / entry.path().filename());
      }
    }
    std::ranges::sort(paths);
  }
  Status status = make_error(EOPNOTSUPP, "it is not a whole SCSI, NVMe or multipath disk");
  std::vector<FileDescriptor> descriptors;
  for (const std::filesystem::path& path : paths) {
    if (FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC)); descriptor) {
      descriptors.push_back(std::move(descriptor));
    } else {
      status = make_system_error(errno, "cannot open " + path.string());
    }
  }
  if (descriptors.empty()) {
    return tl::unexpected(status.error());
  }
  return descriptors;
}

// A positive result is the device's status, whose encoding depends on the driver and the kernel.
template <typename Argument>
Status run_ioctl(const FileDescriptor& path, std::string_view name, uint32_t request,
                 Argument argument) {
  int result = 1;
  for (int attempt = 0; attempt < kMaxAttemptCount && result > 0; ++attempt) {
    result = ioctl(path.get(), request, &argument);
  }
  if (result < 0) {
    return make_system_error(errno, std::string(name));
  }
  return result == 0 ? Status()
                     : make_error(EIO, fmt::format("{} gave the status {:#x}", name, result));
}

// This host's registration with one device.
class Registrant {
 public:
  // Does not register this host.
  static Result<Registrant> open_device(File& image, const OwnerRecord& local) {
    return Registrant(image, TRY(open_paths(image)), compute_reservation_key(local));
  }

  static Result<Registrant> create(File& image, const OwnerRecord& local) {
    Registrant registrant = TRY(open_device(image, local));
    registrant.was_holder_ = registrant.reserve().has_value();
    TRY(registrant.set_key(registrant.key_));  // A holder can have a new path.
    return registrant;
  }

  bool was_holder() const { return was_holder_; }

  // Fails if another path or host holds the reservation.
  Status reserve() const {
    return run_on_any_path("IOC_PR_RESERVE", IOC_PR_RESERVE,
                           pr_reservation{.key = key_, .type = kReservationType, .flags = 0});
  }

  // Replaces the registrations with `holder_key` on all other paths, and aborts their commands.
  Status preempt(uint64_t holder_key) const {
    // A host that could not store its key afterwards would lock out both hosts.
    TRY(probe_writes(*image_));
    TRY(preempt_and_abort(key_, holder_key));
    if (holder_key == key_) {  // The other paths of this host were among them.
      TRY(set_key(key_));
    }
    return reserve();
  }

  // As `preempt`, for a reservation that is known to exist. If a path fails during that command,
  // the array may already have moved the reservation to it, and then rejects the repetition.
  // Preempting this host's own key yields the reservation only in that case.
  Status replace_holder(uint64_t holder_key) const {
    const Status status = preempt(holder_key);
    return status || (holder_key != key_ && wait_for_earlier_aborts() && preempt(key_)) ? Status()
                                                                                        : status;
  }

  Result<uint64_t> read_holder_key() const {
    return read_sector_struct<uint64_t>(*image_, kReservationKeyOffset);
  }

  // Stores the key if `reservation_status` is a success, and otherwise removes the registration.
  Status store_key_or_unregister(const Status& reservation_status) const {
    if (!reservation_status) {
      std::ignore = set_key(0);
      return reservation_status;
    }
    return TRY(read_holder_key()) == key_
               ? Status()
               : write_sector_struct(*image_, kReservationKeyOffset, key_, Durability::kDurable);
  }

 private:
  Registrant(File& image, std::vector<FileDescriptor> paths, uint64_t key)
      : image_(&image), paths_(std::move(paths)), key_(key) {}

  Status preempt_and_abort(uint64_t own_key, uint64_t preempted_key) const {
    return run_on_any_path(
        "IOC_PR_PREEMPT_ABORT", IOC_PR_PREEMPT_ABORT,
        pr_preempt{
            .old_key = own_key, .new_key = preempted_key, .type = kReservationType, .flags = 0});
  }

  // An array executes one abort at a time. This one is of a key that only the working paths have:
  // Linux's target deadlocks if it removes the registration of a path whose abort is running.
  Status wait_for_earlier_aborts() const {
    const uint64_t temporary_key = key_ ^ 2U;
    TRY(set_key(temporary_key));
    Status status = preempt_and_abort(temporary_key, temporary_key);
    TRY(set_key(key_));
    return status;
  }

  // Succeeds if one path does. multipathd registers a path that returns.
  Status set_key(uint64_t key) const {
    pr_registration registration{};
    registration.new_key = key;
    registration.flags = PR_FL_IGNORE_KEY;
    Status status = make_error(ENODEV);
    for (const FileDescriptor& path : paths_) {
      Status path_status = run_ioctl(path, "IOC_PR_REGISTER", IOC_PR_REGISTER, registration);
      if (!status) {
        status = std::move(path_status);
      }
    }
    return status;
  }

  // Stops at the first path that succeeds.
  template <typename Argument>
  Status run_on_any_path(std::string_view name, uint32_t request, Argument argument) const {
    Status status;
    for (const FileDescriptor& path : paths_) {
      status = run_ioctl(path, name, request, argument);
      if (status) {
        break;
      }
    }
    return status;
  }

  File* image_;
  std::vector<FileDescriptor> paths_;  // Not empty.
  uint64_t key_;
  bool was_holder_ = false;
};

}  // namespace

uint64_t compute_reservation_key(const OwnerRecord& local) {
  const uint64_t seed = compute_checksum(get_struct_bytes(local.machine_id), 0);
  return compute_checksum(get_struct_bytes(local.host_name), seed) | 1U;  // 0 means no key.
}

Result<bool> acquire_reservation(File& image, const OwnerRecord& local) {
  const Result<Registrant> registrant = Registrant::create(image, local);
  if (!registrant) {
    return false;
  }
  const Status status = registrant->store_key_or_unregister([&]() -> Status {
    return registrant->reserve() ? Status()
                                 : registrant->replace_holder(TRY(registrant->read_holder_key()));
  }());
  if (!status) {
    return make_error(
        EBUSY, fmt::format("cannot take the reservation of {} ({}); run `tandemfs reserve` on the "
                           "host that holds it, or remove it with sg_persist or nvme resv-release",
                           image.get_path().string(), status.error().to_string()));
  }
  return true;
}

Status preempt_reservation(File& image, const OwnerRecord& local) {
  TRY(open_paths(image));
  // Only a host that is not yet registered can see that.
  const bool is_reserved = !TRY(probe_writes(image));
  const Registrant registrant = TRY(Registrant::create(image, local));
  return registrant.store_key_or_unregister([&]() -> Status {
    const uint64_t holder_key = TRY(registrant.read_holder_key());
    const bool is_own_key = holder_key == compute_reservation_key(local);
    // An interrupted takeover has preempted it. Only the stored key shows that its abort has ended.
    if (registrant.was_holder() && is_own_key) {
      return {};
    }
    // Preempting one's own key succeeds even if no reservation exists.
    if (holder_key == 0 || is_own_key) {
      return make_error(ENOENT, "its owner has not reserved it");
    }
    return is_reserved ? registrant.replace_holder(holder_key) : registrant.preempt(holder_key);
  }());
}

Status check_reservation_preemptible(File& image, const OwnerRecord& owner) {
  const Registrant registrant =
      TRY(Registrant::open_device(image, OwnerRecord::create_local(image)));
  // The device's refusal, EIO, shows that the kernel has passed the command on.
  if (Status status = registrant.reserve(); status || status.error().code != EIO) {
    return status;
  }
  if (TRY(registrant.read_holder_key()) != compute_reservation_key(owner)) {
    return make_error(ENOENT, "its owner has not reserved it");
  }
  return {};
}

}  // namespace tandemfs
