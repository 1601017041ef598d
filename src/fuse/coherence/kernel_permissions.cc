#include "fuse/coherence/kernel_permissions.h"

#include <sys/stat.h>

#include <atomic>

#include "base/counter.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_files.h"
#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 1ms;
// No attempt succeeds if the mount's user namespace does not map the owner.
constexpr int kMaxAttemptCount = 2000;
constexpr ptrdiff_t kMaxThreadCount = 16;

// A helper waits for a read of the cached attributes.
std::counting_semaphore<> helper_thread_slots(kMaxThreadCount);
std::counting_semaphore<> reader_thread_slots(kMaxThreadCount);

Counter attempt_count("fuse.permission_update_attempts");
Counter failure_count("fuse.failed_permission_updates");

Result<struct statx> read_attributes(int directory, const std::string& path, int flags) {
  struct statx status{};
  if (statx(directory, path.c_str(), AT_EMPTY_PATH | flags, STATX_BASIC_STATS, &status) != 0) {
    return make_error(errno);
  }
  return status;
}

}  // namespace

struct KernelPermissions::Attempt {
  // Runs on the helper thread. errno is that of the open if `file` is empty.
  Result<uint64_t> request_attributes(const FileDescriptor& file) {
    if (!file) {
      return make_error(errno);
    }
    std::error_code error;
    descriptor_path = "/proc" / std::filesystem::read_symlink("/proc/thread-self", error) / "fd" /
                      std::to_string(file.get());
    thread_id = gettid();
    TRY(read_attributes(file.get(), "", AT_STATX_FORCE_SYNC));
    const struct statx cached = TRY(read_attributes(file.get(), "", AT_STATX_DONT_SYNC));
    if (ReplyPermissions::Values{cached.stx_mode, cached.stx_uid, cached.stx_gid} !=
            ReplyPermissions::get_values(attributes) ||
        cached.stx_nlink < min_link_count) {
      return make_error(EAGAIN);
    }
    return 0;
  }

  Attributes attributes;
  uint32_t version = 0;
  uint32_t min_link_count = 0;  // Nonzero for a shared node whose file has a name.
  std::string descriptor_path;  // Valid once thread_id is set.
  std::atomic<pid_t> thread_id = -1;
};

KernelPermissions::KernelPermissions(FileSystem& file_system, const NodeTable& nodes,
                                     SizeChannel& channel,
                                     std::function<KernelSize*(NodeId)> find_size)
    : file_system_(file_system),
      nodes_(nodes),
      channel_(channel),
      find_size_(std::move(find_size)),
      subscriber_(file_system.create_permission_subscriber(*this)) {
  // Announcements reach only the nodes that reference an inode, and no lookup returns the root.
  file_system.add_reference(file_system.get_root());
}

// The kernel sends no request for the open of a FIFO.
std::vector<InodeId> KernelPermissions::list_inodes() const {
  std::vector<InodeId> inodes;
  for (const KernelNode& node : nodes_.get_all_nodes()) {
    const KernelSize* const size = node.open_count != 0 ? find_size_(node.id) : nullptr;
    // KernelSizes::update_restored_sizes updates the owner too.
    if (size != nullptr && size->awaits_restored_update()) {
      continue;
    }
    if (node.open_count != 0 || node.permissions.is_fifo()) {
      inodes.push_back(node.inode);
    }
  }
  return inodes;
}

Task<> KernelPermissions::update_owner(InodeId inode, uint64_t skipped_id) {
  for (const NodeId id : nodes_.find_nodes_of_inode(inode)) {
    const KernelNode* const node = nodes_.find_node(id);
    if (node == nullptr || node->get_kernel_inode_id() == skipped_id) {
      continue;
    }
    const Result<Attributes> attributes = co_await file_system_.get_inode_fields(inode);
    if (!attributes || nodes_.find_node(id) == nullptr) {
      continue;
    }
    node->permissions.record_read(*attributes);
    const std::shared_ptr<Update> update = start_update(id);
    // A truncation blocks the update and may wait for the announcing node. It holds i_rwsem, as
    // does every check of the owner in setattr_prepare, and its reply has the new owner.
    while (!co_await update->is_finished.wait(get_time() + kRetryInterval) &&
           nodes_.find_node(id) != nullptr && !node->is_truncating) {
    }
  }
}

ReadyOrTask<Result<bool>> KernelPermissions::prepare_reply(pid_t thread_id, NodeId id,
                                                           const Attributes& attributes) {
  const KernelNode& node = nodes_.get_node(id);
  node.link_count_history.record_request(thread_id);
  ReplyPermissions& permissions = node.permissions;
  if (permissions.get_setattr_thread_id() == thread_id) {
    permissions.confirm_setattr_reply();
  }
  permissions.record_read(attributes);
  // A thread of this process does not wait. It may be the update's helper, opening the mount.
  const bool needs_update = !permissions.is_current() && !is_own_thread(thread_id);
  if (needs_update || is_delaying_replies(node)) {
    return wait_for_helpers(id, needs_update);
  }
  return Result<bool>(false);
}

bool KernelPermissions::is_delaying_replies(const KernelNode& node) const {
  const KernelSize* const size = node.open_count != 0 ? find_size_(node.id) : nullptr;
  return size != nullptr && size->is_delaying_replies();
}

Task<Result<bool>> KernelPermissions::wait_for_helpers(NodeId id, bool needs_update) {
  if (needs_update) {
    const std::shared_ptr<Update> update = start_update(id);
    co_await update->is_finished.wait();
    if (update->has_failed) {
      co_return make_error(EIO);
    }
  }
  if (KernelSize* const size = find_size_(id)) {
    co_await size->wait_for_seek_helper();
  }
  co_return true;
}

ReadyOrTask<> KernelPermissions::prepare_acl_reply(pid_t thread_id, NodeId id) {
  const KernelNode& node = nodes_.get_node(id);
  node.link_count_history.record_request(thread_id);
  if (updates_.contains(id) || is_delaying_replies(node)) {
    return wait_and_invalidate_acl(thread_id, id);
  }
  channel_.invalidate_attributes(id);
  return {};
}

Task<> KernelPermissions::wait_and_invalidate_acl(pid_t thread_id, NodeId id) {
  // The invalidation advances attr_version, so a loop of ACL reads would defeat both helpers.
  if (const auto found = updates_.find(id); found != updates_.end() && !is_own_thread(thread_id)) {
    const std::shared_ptr<Update> update = found->second;
    co_await update->is_finished.wait();
  }
  if (KernelSize* const size = find_size_(id)) {
    co_await size->wait_for_seek_helper();
  }
  channel_.invalidate_attributes(id);
}

Task<> KernelPermissions::prepare_removal_reply(pid_t thread_id, NodeId id) {
  const KernelNode& node = nodes_.get_node(id);
  const Result<Attributes> attributes = co_await file_system_.get_inode_fields(node.inode);
  if (!attributes || attributes->link_count == 0 || nodes_.find_node(id) == nullptr) {
    co_return;
  }
  // A later GETATTR must not supply the true count before the decrement either.
  node.permissions.raise_link_count();
  if (!node.permissions.is_current() &&
      (node.open_count != 0 || !node.link_count_history.survives_removal(thread_id))) {
    const std::shared_ptr<Update> update = start_update(id);
    co_await update->is_finished.wait();
  }
}

std::shared_ptr<KernelPermissions::Update> KernelPermissions::start_update(NodeId id) {
  std::shared_ptr<Update>& update = updates_[id];
  if (!update) {
    nodes_.get_node(id).link_count_history.record_asynchronous_change();
    update = std::make_shared<Update>();
    tasks_.spawn(run_update(id, update));
  }
  return update;
}

Task<> KernelPermissions::run_update(NodeId id, std::shared_ptr<Update> update) {
  const auto is_needed = [&] {
    const KernelNode* const node = nodes_.find_node(id);
    return node != nullptr && !node->permissions.is_current();
  };
  for (int count = 0; is_needed();) {
    const Status status = co_await run_attempt(id, *update);
    if (status || !is_needed()) {
      continue;
    }
    const KernelNode& node = nodes_.get_node(id);
    KernelSize* const size = find_size_(id);
    if (status.error().code != EAGAIN || count == kMaxAttemptCount) {
      // After ESTALE the kernel has no inode yet, or no longer.
      update->has_failed = status.error().code != ESTALE;
      failure_count.add(update->has_failed ? 1 : 0);
      break;
    }
    // Continuous writes make every attempt fail, but release i_rwsem for a SETATTR.
    if (size != nullptr) {
      size->request_update();
    }
    count += node.is_truncating || (size != nullptr && size->is_changing()) ? 0 : 1;
    co_await sleep_for(kRetryInterval);
  }
  updates_.erase(id);
  update->is_finished.set();
}

bool KernelPermissions::has_version(NodeId id, uint32_t version) const {
  const KernelNode* const node = nodes_.find_node(id);
  return node != nullptr && node->permissions.get_version() == version;
}

Task<Status> KernelPermissions::run_attempt(NodeId id, Update& update) {
  const KernelNode& node = nodes_.get_node(id);
  const uint32_t read_count = node.permissions.get_read_count();
  const auto attempt = std::make_shared<Attempt>();
  attempt->attributes = CO_TRY(co_await file_system_.get_inode_fields(node.inode));
  if (nodes_.find_node(id) == nullptr ||
      node.permissions.may_supersede(attempt->attributes, read_count)) {
    co_return make_error(EAGAIN);
  }
  node.permissions.record_read(attempt->attributes);
  attempt->version = node.permissions.get_version();
  if (nodes_.is_shared(id)) {
    // Removals of names can lower the kernel's count before the helper reads it.
    attempt->min_link_count = nodes_.get_kernel_link_count(id, attempt->attributes.link_count) / 2;
  }
  // A reply makes its thread runnable, and the thread applies it before it sleeps again.
  const bool is_processed =
      co_await wait_until_thread_sleeps(node.permissions.get_setattr_thread_id());
  if (!has_version(id, attempt->version)) {
    co_return make_error(EAGAIN);
  }
  if (is_processed) {
    node.permissions.confirm_setattr_reply();
  }
  if (!node.permissions.is_current()) {
    attempt_count.add();
    update.attempt = attempt;
    const Status status = co_await run_helper(id, attempt);
    update.attempt.reset();
    CO_TRY(status);
    if (!has_version(id, attempt->version)) {
      co_return make_error(EAGAIN);
    }
    node.permissions.mark_current();
  }
  co_return {};
}

Task<Status> KernelPermissions::run_helper(NodeId id, std::shared_ptr<Attempt> attempt) {
  std::optional<Result<uint64_t>> result;
  if (KernelSize* const size = find_size_(id)) {
    SizeChannel::FileFunction function = std::bind_front(&Attempt::request_attributes, attempt);
    result = co_await size->call_with_file(std::move(function));
  } else {
    auto function = [attempt, id, root = channel_.get_root()] {
      return attempt->request_attributes(open_by_node_id(root, id));
    };
    result = co_await run_blocking_call(helper_thread_slots, Instant::max(), std::move(function));
  }
  CO_TRY(result.value_or(make_error(EAGAIN)));
  co_return {};
}

bool KernelPermissions::is_helper_request(pid_t thread_id, NodeId id) const {
  const auto found = updates_.find(id);
  return found != updates_.end() && found->second->attempt &&
         found->second->attempt->thread_id == thread_id;
}

Task<Result<fuse_attr>> KernelPermissions::serve_helper_request(pid_t thread_id, NodeId id) {
  if (!is_helper_request(thread_id, id)) {
    co_return make_error(EAGAIN);  // The file has been closed since the request arrived.
  }
  const std::shared_ptr<Attempt> attempt = updates_.at(id)->attempt;
  auto read_cache =
      std::bind_front(read_attributes, AT_FDCWD, attempt->descriptor_path, AT_STATX_DONT_SYNC);
  const auto result =
      co_await run_blocking_call(reader_thread_slots, Instant::max(), std::move(read_cache));
  const struct statx cached = CO_TRY(result.value_or(make_error(EAGAIN)));
  const KernelSize* const size = find_size_(id);
  if (!has_version(id, attempt->version) ||
      (size != nullptr && size->is_growing(cached.stx_size))) {
    co_return make_error(EAGAIN);
  }
  fuse_attr reply = convert_to_fuse_attributes(attempt->attributes);
  // Another size would make the kernel wait for the file's pages.
  reply.size = cached.stx_size;
  reply.nlink = nodes_.get_kernel_link_count(id, attempt->attributes.link_count);
  if (S_ISDIR(reply.mode) || (cached.stx_nlink == 0 && attempt->min_link_count == 0)) {
    reply.nlink = cached.stx_nlink;
  }
  co_return reply;
}

}  // namespace tandemfs
