#include "fuse/names/deferred_lookup_error.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "fuse/process/kernel_stack.h"
#include "fuse/process/mount_table.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

bool reads_attributes_of_last_component(const SystemCallRegisters& call) {
  switch (call.number) {
    case SYS_chdir:
      return true;
    case SYS_newfstatat:
      return (call.arguments[3] & AT_STATX_DONT_SYNC) == 0;
    case SYS_statx:
      return (call.arguments[2] & AT_STATX_DONT_SYNC) == 0 &&
             (call.arguments[3] & STATX_BASIC_STATS) != 0;
    case SYS_openat:
      return (call.arguments[2] & (O_PATH | O_CREAT | O_TRUNC | O_ACCMODE)) == 0;
    default:
      return false;
  }
}

}  // namespace

Task<bool> is_revalidation_before_getattr(pid_t thread_id) {
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  if (!stack || !stack->is_revalidating()) {
    co_return false;
  }
  const auto call = parse_system_call_registers(read_thread_file(thread_id, "syscall"));
  co_return stack->is_walking_path() ||
      (call && !call->is_32_bit && reads_attributes_of_last_component(*call));
}

bool may_have_mount_point(pid_t thread_id, std::span<const std::string> names) {
  const auto mounts = read_mount_table(thread_id);
  return mounts.empty() || std::ranges::any_of(mounts, [&](const MountEntry& mount) {
           return std::ranges::count(names, mount.path.filename().string()) != 0;
         });
}

}  // namespace tandemfs
