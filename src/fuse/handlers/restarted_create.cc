#include "fuse/handlers/restarted_create.h"

#include <sys/syscall.h>
#include <unistd.h>

#include "base/checksum.h"
#include "base/counter.h"
#include "fs/inode/permissions.h"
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

// The kernel sends the LOOKUP even if its permission check has failed, so the node's own decides.
Credentials remove_kernel_check(Credentials caller) {
  caller.is_kernel_check_final = nullptr;
  return caller;
}

// Repeats acl_permission_check with each mode and owner that the kernel can have had. Any other
// thread's reply can replace those of the check's own GETATTR.
Status repeat_kernel_check(const Credentials& caller, const ReplyPermissions::CheckInputs& inputs) {
  Inode inode;
  inode.access_acl = inputs.acl;
  for (const auto& [mode, uid, gid] : inputs.values) {
    inode.mode = mode;
    inode.uid = uid;
    inode.gid = gid;
    if (!inputs.acl.empty() && (mode & S_IRWXG) != 0) {
      // The kernel uses the ACL's own mask, even an empty one. S_IRGRP permits no creation.
      constexpr uint32_t kAclBits = S_IRWXG | S_IRWXO;
      inode.mode = (mode & ~kAclBits) | (get_acl_permission_bits(inputs.acl) & kAclBits) | S_IRGRP;
    }
    TRY(check_permission(caller, inode, W_OK | X_OK));
  }
  return {};
}

// Succeeds only if the kernel's check has passed, so that a CREATE will follow. Fails with ENOENT
// if that is unknown, and with EACCES if the directory has denied the creation during the call.
Task<Status> verify_kernel_check(MountContext& context, const Credentials& caller, NodeId node,
                                 const CallState::RestartedCreate& create) {
  if (!create.was_permitted) {
    co_return make_error(EACCES);
  }
  ReplyPermissions& permissions = context.nodes.get_node(node).permissions;
  if (const auto* const inputs = permissions.find_check(static_cast<pid_t>(caller.thread_id))) {
    const Status status = repeat_kernel_check(caller, *inputs);
    permissions.end_check();
    co_return status;
  }
  // The node's previous process has answered the check.
  FileSystem& file_system = context.file_system;
  const InodeId directory = context.get_inode(node);
  const Result<Attributes> fields = co_await file_system.get_inode_fields(directory);
  if (fields && fields->change_time_ns == create.directory_change_time_ns) {
    co_return {};
  }
  CO_TRY(co_await file_system.check_access(caller, directory, W_OK | X_OK));
  co_return make_error(ENOENT);
}

// Creates the file and fails with ENOENT, or returns the one that has the name.
Task<Result<Attributes>> create_or_look_up(MountContext& context, const Credentials& caller,
                                           EntryName entry, uint32_t mode) {
  const InodeId directory = context.get_inode(entry.parent);
  while (true) {
    lookup_creation_count.add();
    const Result<Attributes> created =
        co_await context.file_system.create(caller, directory, entry.name, {.mode = mode});
    if (created) {
      context.rename_guard.set_created_inode(static_cast<pid_t>(caller.thread_id), created->id);
      co_return make_error(ENOENT);
    }
    if (created.error().code != EEXIST) {
      co_return created;
    }
    Result<Attributes> existing =
        co_await context.file_system.lookup(caller, directory, entry.name);
    if (existing || existing.error().code != ENOENT) {
      co_return existing;
    }
  }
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
Task<> inspect_permission_check(MountContext& context, Credentials caller, NodeId node) {
  const auto thread_id = static_cast<pid_t>(caller.thread_id);
  const InodeId directory = context.get_inode(node);
  const std::string registers = co_await wait_for_system_call_text(thread_id);
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  Result<Attributes> fields = make_error(ENOENT);
  Status access;
  if (stack && !stack->is_walking_path()) {
    caller = remove_kernel_check(std::move(caller));
    fields = co_await context.file_system.get_inode_fields(directory);
    access = co_await context.file_system.check_access(caller, directory, W_OK | X_OK);
  }
  CallState::RestartedCreate& create = context.rename_guard.get_restarted_create(thread_id);
  create.is_creation_checked = fields && (access || access.error().code == EACCES);
  create.directory_change_time_ns = fields ? fields->change_time_ns : 0;
  create.was_permitted = access.has_value();
  if (hash_registers(registers) != create.register_hash ||
      (!create.is_mode_in_registers && get_time() > create.expiry)) {
    create = {};
  }
  // may_o_create holds the directory's i_rwsem exclusively, so no two such checks overlap.
  if (create.is_creation_checked) {
    context.nodes.get_node(node).permissions.begin_check(thread_id);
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
  const Credentials unchecked_caller = remove_kernel_check(caller);
  const InodeId directory = context.get_inode(entry.parent);
  const Status status =
      co_await verify_kernel_check(context, unchecked_caller, entry.parent, create);
  Result<Attributes> result = make_error(status ? ENOENT : status.error().code);
  if (status) {
    result = co_await create_or_look_up(context, unchecked_caller, entry, create.mode);
  }
  // The CREATE decides after any other error, and for a caller whose privileges the node does not
  // know.
  if (!result &&
      (result.error().code != EACCES || caller.is_kernel_check_final(caller, directory))) {
    co_return make_error(ENOENT);
  }
  co_return result;
}

// The read finds out whether another node has freed the inode meanwhile.
Task<> restore_created_inode(MountContext& context, pid_t thread_id, InodeId inode) {
  std::ignore = co_await context.file_system.get_inode_fields(inode);
  context.file_system.add_reference(inode);
  context.rename_guard.set_created_inode(thread_id, inode);
}

}  // namespace tandemfs
