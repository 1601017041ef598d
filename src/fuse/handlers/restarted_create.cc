#include "fuse/handlers/restarted_create.h"

#include <sys/syscall.h>

#include "base/checksum.h"
#include "base/counter.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr Duration kHiddenModeLifetime = std::chrono::seconds(10);
// The calls that take the mode from a register.
constexpr std::array kOpenCalls = {
#ifdef SYS_open
    SYS_open, SYS_creat,
#endif
    SYS_openat};

Counter lookup_creation_count("fuse.creations_by_lookup");

uint64_t hash_registers(std::string_view text) { return compute_checksum(as_byte_span(text), 0); }

std::optional<uint32_t> read_umask(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  const std::string value(find_status_value(status, "Umask"));
  return value.empty() ? std::nullopt : std::optional<uint32_t>(std::stoul(value, nullptr, 8));
}

}  // namespace

Task<> record_restarted_create(MountContext& context, pid_t thread_id, EntryName entry,
                               uint32_t mode) {
  const std::string registers = co_await wait_for_system_call_text(thread_id);
  const int64_t number = parse_system_call_number(registers).value_or(-1);
  context.rename_guard.record_restart(thread_id);
  context.rename_guard.get_restarted_create(thread_id) = {
      .mode = mode,
      .register_hash = hash_registers(registers),
      .is_mode_in_registers = std::ranges::count(kOpenCalls, number) != 0,
      .entry_hash = hash_value(entry),
      .expiry = get_time() + kHiddenModeLifetime};
}

// Outside its path walk, an open checks the parent only in may_o_create. That shows O_CREAT, a
// writable mount, and the consent of the security modules that go by paths.
Task<> inspect_permission_check(MountContext& context, pid_t thread_id) {
  const std::string registers = co_await wait_for_system_call_text(thread_id);
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  CallState::RestartedCreate& create = context.rename_guard.get_restarted_create(thread_id);
  create.is_creation_checked = stack && !stack->is_walking_path();
  if (hash_registers(registers) != create.register_hash ||
      (!create.is_mode_in_registers && get_time() > create.expiry)) {
    create = {};
  }
}

Task<Result<Attributes>> create_for_restarted_call(MountContext& context, Credentials caller,
                                                   EntryName entry) {
  const auto thread_id = static_cast<pid_t>(caller.thread_id);
  const CallState::RestartedCreate create = context.rename_guard.get_restarted_create(thread_id);
  if (!create.is_creation_checked ||
      (!create.is_mode_in_registers && create.entry_hash != hash_value(entry))) {
    co_return make_error(ENOENT);
  }
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  const std::optional<uint32_t> umask = read_umask(thread_id);
  if (!stack || !stack->is_opening() || !umask) {
    co_return make_error(ENOENT);
  }
  caller.umask = *umask;
  // The kernel sends this lookup even if its permission check has failed, and a successor process
  // may repeat it.
  caller.is_kernel_check_final = nullptr;
  caller.on_change_journaled = nullptr;
  const InodeId directory = context.get_inode(entry.parent);
  while (true) {
    const Result<Attributes> created =
        co_await context.file_system.create(caller, directory, entry.name, {.mode = create.mode});
    if (created) {
      lookup_creation_count.add();
      context.rename_guard.set_created_inode(thread_id, created->id);
    }
    // After another error, the CREATE decides.
    if (created || created.error().code != EEXIST) {
      co_return make_error(ENOENT);
    }
    Result<Attributes> existing =
        co_await context.file_system.lookup(caller, directory, entry.name);
    if (existing || existing.error().code != ENOENT) {
      co_return existing;
    }
  }
}

}  // namespace tandemfs
