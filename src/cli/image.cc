#include "cli/image.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "block/image_file.h"
#include "block/storage/file.h"
#include "cli/units.h"
#include "format/incarnation.h"
#include "journal/replay.h"
#include "membership/restored_record.h"
#include "membership/view_record.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

// Covers the signatures of partition tables, LVM, ext4, XFS and Btrfs.
constexpr uint64_t kSignatureAreaBytes = kMebibyte;

Task<Status> require_blank_device(BlockDevice& device) {
  const Bytes bytes = CO_TRY(co_await device.read(
      0, std::min(kSignatureAreaBytes, round_down(device.get_size(), kSectorBytes))));
  if (std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; })) {
    co_return Status();
  }
  const bool is_volume = as_string_view(bytes).starts_with(
      std::string_view(kSuperblockMagic.data(), kSuperblockMagic.size()));
  co_return make_error(EEXIST, fmt::format("already holds {}; --force destroys it",
                                           is_volume ? "a tandemfs volume" : "other data"));
}

Result<Superblock> format_existing_image(MkfsOptions options) {
  EventLoop loop(generate_cluster_key());
  const auto device = TRY(open_image_file(options.image_path, ImageAccess::kSalvage));
  if (!options.should_overwrite) {
    TRY(add_image_context(options.image_path, loop.run(require_blank_device(*device))));
  }
  if (options.size_bytes != 0 && options.size_bytes != device->get_size()) {
    return make_error(EINVAL, fmt::format("{} exists with a size of {}; omit --size, or remove the "
                                          "image first",
                                          options.image_path, format_size(device->get_size())));
  }
  options.format.has_log_area = device->is_raw_device();
  return add_image_context(options.image_path, loop.run(format_volume(*device, options.format)));
}

Result<std::pair<Bytes, uint64_t>> read_first_sector_and_size(const std::filesystem::path& path) {
  const auto image = TRY(open_file(path, FileAccess::kReadOnly));
  Bytes sector(kSectorBytes);
  if (image->get_size() >= kSectorBytes) {
    TRY(image->read(0, sector));
  }
  return std::pair(std::move(sector), image->get_size());
}

}  // namespace

Result<Superblock> format_image(MkfsOptions options) {
  options.format.root_uid = geteuid();
  options.format.root_gid = getegid();
  options.size_bytes = round_up(options.size_bytes, kBlockBytes);
  if (std::filesystem::exists(options.image_path)) {
    return format_existing_image(options);
  }
  if (options.size_bytes == 0) {
    return make_error(ENOENT, options.image_path + " does not exist; give --size to create it");
  }
  TRY(create_image_file(options.image_path, options.size_bytes));
  Result<Superblock> superblock = format_existing_image(options);
  if (!superblock) {
    std::filesystem::remove(options.image_path);
  }
  return superblock;
}

Result<Superblock> read_image_superblock(const std::filesystem::path& path) {
  const auto [sector, size] = TRY(read_first_sector_and_size(path));
  return add_image_context(path, decode_superblock(sector, size));
}

Result<uint64_t> read_image_incarnation(const std::filesystem::path& path,
                                        const Superblock& superblock) {
  Bytes sector(kSectorBytes);
  TRY(TRY(open_file(path, FileAccess::kReadOnly))->read(kIncarnationOffset, sector));
  return decode_incarnation(superblock, sector);
}

// A backup does not show which incarnations have followed its own. The wall clock orders them.
Task<Result<uint64_t>> assign_incarnation(BlockDevice& device, uint64_t previous_incarnation) {
  const Superblock superblock = CO_TRY(co_await read_superblock(device));
  const Bytes sector = CO_TRY(co_await device.read(kIncarnationOffset, kSectorBytes));
  const uint64_t incarnation =
      1 + std::max({previous_incarnation, decode_incarnation(superblock, sector),
                    static_cast<uint64_t>(std::max<int64_t>(get_wall_time_ns(), 0))});
  CO_TRY(co_await record_stale_leases(device, superblock.volume_id));
  const Bytes replacement = encode_incarnation(superblock, incarnation);
  CO_TRY(co_await device.write(kIncarnationOffset, replacement, Durability::kDurable));
  CO_TRY(co_await remove_recorded_nodes(device, superblock.volume_id));
  co_return incarnation;
}

Status require_whole_volume(const std::filesystem::path& path) {
  if (const auto image = read_first_sector_and_size(path);
      image && decode_superblock(image->first, UINT64_MAX)) {
    TRY(add_image_context(path, decode_superblock(image->first, image->second)));
  }
  return {};
}

}  // namespace tandemfs
