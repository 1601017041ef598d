#include "fuse/coherence/kernel_sizes.h"

namespace tandemfs {
namespace {

// Each update starts a thread and makes requests, and a caller's request queues behind all of them.
constexpr size_t kMaxRestoredUpdateCount = 4;
constexpr size_t kMaxRestoredReadCount = 256;
// Without any progress. The remaining inodes are then locked by a failed node, and other calls must
// not wait for its recovery.
constexpr Duration kCorrectionTimeout = std::chrono::seconds(2);

struct Corrections {
  std::vector<NodeId> unstarted_nodes;
  size_t unfinished_count = 0;
  WaitQueue finished;
};

}  // namespace

KernelSize* KernelSizes::find_size(NodeId node) {
  const auto found = sizes_.find(node);
  return found == sizes_.end() ? nullptr : found->second.get();
}

KernelSize& KernelSizes::record_open(NodeId node) {
  std::unique_ptr<KernelSize>& size = sizes_[node];
  if (!size) {
    size = std::make_unique<KernelSize>(file_system_, notifier_, channel_, nodes_.get_node(node),
                                        connection_);
  }
  return *size;
}

void KernelSizes::record_release(NodeId node, uint64_t handle) {
  nodes_.get_node(node).link_count_history.record_release();
  if (nodes_.get_node(node).open_count == 0) {
    sizes_.erase(node);
  } else {
    get_size(node).record_release(handle);
  }
}

void KernelSizes::restore_sizes(const std::map<NodeId, SizeBounds>& append_offsets) {
  for (const auto& [node, offsets] : append_offsets) {
    get_size(node).restore_append_offsets(offsets);
    restored_nodes_.push_back(node);
  }
}

Task<> KernelSizes::resume_updates() {
  const auto correct_sizes = [](KernelSizes& sizes, std::shared_ptr<Corrections> state) -> Task<> {
    while (!state->unstarted_nodes.empty()) {
      KernelSize* const size = sizes.find_size(state->unstarted_nodes.back());
      state->unstarted_nodes.pop_back();
      if (size != nullptr) {
        co_await size->correct_restored_size();
        co_await sleep_for(Duration::zero());  // Cached inodes must not delay the heartbeats.
      }
      --state->unfinished_count;
      state->finished.notify_all();
    }
  };
  const auto state = std::make_shared<Corrections>();
  state->unstarted_nodes = restored_nodes_;
  state->unfinished_count = restored_nodes_.size();
  for (size_t index = 0; index < std::min(restored_nodes_.size(), kMaxRestoredReadCount); ++index) {
    restore_scope_.spawn(correct_sizes(*this, state));
  }
  while (state->unfinished_count > 0 && co_await state->finished.wait_for(kCorrectionTimeout)) {
  }
  for (size_t index = 0; index < kMaxRestoredUpdateCount; ++index) {
    restore_scope_.spawn(update_restored_sizes());
  }
}

Task<> KernelSizes::update_restored_sizes() {
  while (!restored_nodes_.empty()) {
    const NodeId node = restored_nodes_.back();
    restored_nodes_.pop_back();
    if (KernelSize* const size = find_size(node)) {
      const InodeId inode = nodes_.get_node(node).inode;
      co_await size->update_restored_size();
      co_await permissions_.update_owner(inode, /*skipped_id=*/0);
      co_await sleep_for(Duration::zero());  // Current sizes must not delay the heartbeats.
    }
  }
}

void KernelSizes::record_reply(NodeId node, const Attributes& attributes) {
  nodes_.get_node(node).permissions.record_read(attributes);
  const uint64_t size = attributes.size;
  if (KernelSize* kernel_size = find_size(node)) {
    kernel_size->record_unlocked_reply(size);
  } else {
    nodes_.get_node(node).kernel_size.include_size(size);
  }
}

Task<Result<Attributes>> KernelSizes::get_attributes(pid_t thread_id, NodeId node, bool has_handle,
                                                     Confirmation confirmation) {
  if (KernelSize* size = find_size(node);
      size != nullptr && (has_handle || size->is_seek_helper(thread_id))) {
    Task<Result<Attributes>> preparation =
        has_handle ? size->prepare_seek_reply() : size->prepare_seek_helper_reply();
    const Attributes attributes = CO_TRY(co_await preparation);
    nodes_.get_node(node).permissions.record_read(attributes);
    co_return attributes;
  }
  const InodeId inode = nodes_.get_node(node).inode;
  Attributes attributes = CO_TRY(co_await file_system_.get_attributes(inode, confirmation));
  if (CO_TRY(co_await permissions_.prepare_reply(thread_id, node, attributes))) {
    // An outdated size would count as a possible offset of an append.
    attributes = CO_TRY(co_await file_system_.get_attributes(inode));
  }
  if (KernelSize* kernel_size = find_size(node)) {
    co_await kernel_size->prepare_attribute_reply(thread_id, attributes.size);
  } else if (attributes.size > nodes_.get_node(node).kernel_size.min) {
    // While another call holds i_rwsem, Linux 7.3 gives stat no size above its own.
    co_await notifier_.extend_size(node, attributes.size);
  }
  record_reply(node, attributes);
  co_return attributes;
}

Task<Result<Attributes>> KernelSizes::read_reply_attributes(NodeId node) {
  // The file can be closed or opened during either read.
  while (true) {
    if (KernelSize* kernel_size = find_size(node)) {
      if (const auto attributes = co_await kernel_size->prepare_attribute_change_reply()) {
        co_return *attributes;
      }
    } else {
      const ReplyPermissions& permissions = nodes_.get_node(node).permissions;
      const uint32_t read_count = permissions.get_read_count();
      const auto attributes = co_await file_system_.get_attributes(nodes_.get_node(node).inode);
      if (find_size(node) == nullptr &&
          (!attributes || !permissions.may_supersede(*attributes, read_count))) {
        co_return attributes;
      }
    }
  }
}

Task<Result<Attributes>> KernelSizes::set_attributes(const Credentials& caller, NodeId node,
                                                     AttributeChanges changes) {
  const KernelNode& kernel_node = nodes_.get_node(node);
  const InodeId inode = kernel_node.inode;
  ReplyPermissions& permissions = kernel_node.permissions;
  const uint32_t read_count = permissions.get_read_count();
  kernel_node.link_count_history.record_request(static_cast<pid_t>(caller.thread_id));
  kernel_node.is_truncating = changes.size.has_value();
  const bool is_own_request = channel_.is_own_request(changes);
  changes.file.drops_own_pages = true;
  if (KernelSize* kernel_size = find_size(node); kernel_size != nullptr && is_own_request) {
    kernel_size->begin_own_request();
  } else if (kernel_size != nullptr) {
    kernel_size->begin_change(/*may_announce=*/changes.size || changes.uid || changes.gid);
    // A rollback to the kernel's size must not remove what another node has appended.
    changes.file.requires_end_of_file = kernel_size->may_be_rollback(changes);
  }
  Result<Attributes> attributes = make_error(kNotAtEndOfFile);
  if (!is_own_request) {
    attributes = co_await file_system_.set_attributes(caller, inode, changes);
  }
  if (changes.file.requires_end_of_file && !attributes &&
      attributes.error().code == kNotAtEndOfFile) {
    const Result<bool> is_rollback =
        co_await get_size(node).is_rollback(static_cast<pid_t>(caller.thread_id), *changes.size);
    changes.file.requires_end_of_file = false;
    if (!is_rollback) {
      attributes = tl::unexpected(is_rollback.error());
    } else if (!*is_rollback) {
      attributes = co_await file_system_.set_attributes(caller, inode, changes);
    }
  }
  // Another node may have changed the inode while this change was being announced.
  if (attributes ? find_size(node) != nullptr || permissions.may_supersede(*attributes, read_count)
                 : attributes.error().code == kNotAtEndOfFile) {
    attributes = co_await read_reply_attributes(node);
  }
  kernel_node.is_truncating = false;
  if (KernelSize* kernel_size = find_size(node)) {
    const bool omits_size = is_own_request && attributes &&
                            attributes->size >= nodes_.get_node(node).kernel_size.max &&
                            !permissions.is_stale();
    kernel_size->end_attribute_change(attributes ? std::optional(attributes->size) : std::nullopt,
                                      /*is_size_in_reply=*/attributes && !omits_size);
    if (omits_size) {
      co_return make_error(SizeChannel::kSizeIsCurrent);
    }
  } else if (attributes) {
    // Until the caller has processed the reply, a stat can still find the kernel's old size.
    SizeBounds& bounds = nodes_.get_node(node).kernel_size;
    bounds = {std::min(bounds.min, attributes->size), attributes->size};
  }
  if (attributes) {
    permissions.record_setattr_reply(static_cast<pid_t>(caller.thread_id), *attributes);
  }
  co_return attributes;
}

}  // namespace tandemfs
