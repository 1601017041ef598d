#include "block/storage/host_fence.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include <algorithm>

#include "block/storage/persistent_reservation.h"
#include "block/storage/write_probe.h"

namespace tandemfs {
namespace {

constexpr uint32_t kZfsSuperMagic = 0x2fc12fc1;
constexpr auto kLocalFileSystemTypes =
    std::to_array<uint32_t>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                             kZfsSuperMagic, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC});

}  // namespace

bool is_shared_storage(const File& image) {
  struct statfs file_system{};
  return image.get_kind() == FileKind::kRawDevice ||
         statfs(image.get_path().c_str(), &file_system) != 0 ||
         std::ranges::count(kLocalFileSystemTypes, static_cast<uint32_t>(file_system.f_type)) == 0;
}

Status fence_previous_owner(File& image, const OwnerRecord& owner, const OwnerRecord& local,
                            const HostFenceFunction& fence_host) {
  // A local file that was served as a device may be the backing store of that device.
  if (!is_shared_storage(image) && (!owner.is_valid() || owner.device_number == 0)) {
    return {};
  }
  const std::string path = image.get_path().string();
  const Status preemption_status = preempt_reservation(image, local);
  if (preemption_status) {
    spdlog::info("preempted the reservation of {} from {}", path, owner.describe_owner());
    return {};
  }
  TRY(probe_writes(image));  // A host that cannot serve fences nobody.
  if (!fence_host) {
    return make_error(
        EBUSY,
        fmt::format("{} was not released on {}, and no persistent reservation can fence that host: "
                    "{}. Give --fence-command PROGRAM, which powers the host off or cuts it off "
                    "from the array; for a copy that it cannot reach, give /bin/true",
                    path, owner.describe_owner(), preemption_status.error().to_string()));
  }
  if (const Status status = fence_host(owner.get_host_name()); !status) {
    return make_error(EBUSY, fmt::format("{} stays with {}, because the fence command failed: {}",
                                         path, owner.describe_owner(), status.error().to_string()));
  }
  spdlog::info("the fence command has fenced {}", owner.describe_owner());
  return {};
}

}  // namespace tandemfs
