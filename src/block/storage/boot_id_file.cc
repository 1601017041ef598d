#include "block/storage/boot_id_file.h"

#include <fmt/format.h>

#include "block/storage/reserved_area.h"

namespace tandemfs {

Status check_boot_id_file(const std::filesystem::path& path, const File& image,
                          VolumeOwnership& ownership) {
  const auto file = open_file(path, FileAccess::kReadOnly);
  if (!file) {
    return file.error().code == ENOENT ? Status() : tl::unexpected(file.error());
  }
  // A crash during its creation leaves the file empty.
  const uint64_t recorded_id =
      (*file)->get_size() == 0 ? 0 : TRY(read_sector_struct<uint64_t>(**file, 0));
  if (recorded_id <= TRY(ownership.load_boot_id())) {
    return {};
  }
  // The takeover of a corrupt record raises the id to the wall time, which is too low if the clock
  // is behind.
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  if (ownership.follows_takeover() &&
      std::cmp_greater(recorded_id, wall_time / std::chrono::nanoseconds(1))) {
    ownership.set_previous_boot_id(recorded_id);
    return {};
  }
  return make_error(
      ESTALE,
      fmt::format("{0} is an earlier copy of a volume that this host has served, according to {1}; "
                  "serve the current image, or run `tandemfs restore {0}` to accept this one",
                  image.get_path().string(), path.string()));
}

Status update_boot_id_file(const std::filesystem::path& path, uint64_t boot_id) {
  if (path.empty()) {
    return {};
  }
  if (Status status = create_file(path, kSectorBytes, Allocation::kSparse);
      !status && status.error().code != EEXIST) {
    return status;
  }
  return write_sector_struct(*TRY(open_file(path, FileAccess::kReadWrite)), 0, boot_id,
                             Durability::kDurable);
}

}  // namespace tandemfs
