#include "block/storage/owner_record.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <random>

#include "base/checksum.h"
#include "base/text_file.h"

namespace tandemfs {
namespace {

constexpr std::array<char, 8> kOwnerMagic = {'t', 'a', 'n', 'd', 'e', 'm', 'o', 'w'};

uint64_t compute_record_checksum(const OwnerRecord& record) {
  return compute_checksum(get_struct_bytes(record).subspan(offsetof(OwnerRecord, token)), 0);
}

void copy_text(std::string_view text, std::span<char> field) {
  text.copy(field.data(), field.size());
}

}  // namespace

OwnerRecord OwnerRecord::create_local(const File& image) {
  std::random_device entropy;
  OwnerRecord record{.magic = kOwnerMagic,
                     .token = std::uniform_int_distribution<uint64_t>(1)(entropy),
                     .device_number = image.get_device_number()};
  utsname system{};
  uname(&system);
  copy_text(system.nodename, record.host_name);
  copy_text(read_text_file("/etc/machine-id").value_or(""), record.machine_id);
  copy_text(read_text_file("/proc/sys/kernel/random/boot_id").value_or(""), record.kernel_boot_id);
  return record;
}

void OwnerRecord::update_checksum() { checksum = compute_record_checksum(*this); }

bool OwnerRecord::is_valid() const {
  return magic == kOwnerMagic && checksum == compute_record_checksum(*this);
}

bool OwnerRecord::is_released() const {
  return is_valid() ? state == OwnerState::kReleased : *this == OwnerRecord();
}

std::string OwnerRecord::get_host_name() const {
  return {host_name.data(), is_valid() ? strnlen(host_name.data(), host_name.size()) : 0};
}

std::string OwnerRecord::describe_owner() const {
  if (!is_valid()) {
    return "an unknown host (the owner record is corrupt)";
  }
  const std::string host = get_host_name();
  return device_number == 0 ? fmt::format("host {:?}, as an image file", host)
                            : fmt::format("host {:?}, as device {}:{}", host, major(device_number),
                                          minor(device_number));
}

bool is_same_host_boot(const OwnerRecord& left, const OwnerRecord& right) {
  return left.kernel_boot_id == right.kernel_boot_id && left.device_number == right.device_number;
}

OwnerStatus classify_owner(const OwnerRecord& record, const OwnerRecord& local) {
  if (record.is_released()) {
    return OwnerStatus::kAbsent;
  }
  if (!record.is_valid()) {
    return OwnerStatus::kForeign;
  }
  if (record.kernel_boot_id == local.kernel_boot_id && local.kernel_boot_id.front() != 0) {
    if (record.device_number != local.device_number) {
      return OwnerStatus::kForeign;
    }
    return record.state == OwnerState::kOwned ? OwnerStatus::kAbsent : OwnerStatus::kUnproven;
  }
  // A reboot may change the device number.
  return record.machine_id == local.machine_id && record.host_name == local.host_name
             ? OwnerStatus::kUnproven
             : OwnerStatus::kForeign;
}

Result<std::optional<OwnerRecord>> read_owner_record(File& image) {
  if (image.get_size() < kReservedAreaEnd) {
    return std::nullopt;
  }
  const auto record = TRY(read_sector_struct<OwnerRecord>(image, kOwnerRecordOffset));
  std::array<uint8_t, kVolumeSignature.size()> signature;
  TRY(image.read(0, signature));
  // mkfs erases the signature while it owns the volume.
  if (as_string_view(signature) != kVolumeSignature && !record.is_valid()) {
    return std::nullopt;
  }
  return record;
}

}  // namespace tandemfs
