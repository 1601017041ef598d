#include "fs/node/session.h"

#include "base/counter.h"
#include "fs/buffer/block_io.h"
#include "fs/coherence/move_watcher.h"
#include "fs/coherence/permission_subscriber.h"
#include "fs/coherence/size_subscriber.h"
#include "fs/data/write_buffers.h"
#include "fs/operations/volume_inspector.h"

namespace tandemfs {
namespace {

Counter handoff_count("fs.dirty_handoffs");
Counter handoff_flush_count("fs.handoffs_of_uncommitted_pages");

// Arguments of a broadcast. All others but kWriteHomeNotice are of SizeSubscriber.
constexpr uint64_t kOpenQuery = UINT64_MAX;
constexpr uint64_t kShortageNotice = UINT64_MAX - 1;
constexpr uint64_t kOwnerNotice = UINT64_MAX - 2;
constexpr uint64_t kEndOfBufferingNotice = UINT64_MAX - 3;

}  // namespace

Session::Session(LocalNode& local_node, Network& network, std::unique_ptr<BlockClient> block_client,
                 Registration admission)
    : OperationContext(local_node, network, std::move(block_client), admission) {
  locks = LockClient::create(network, options.cluster, node.membership->get_view_tracker(),
                             admission, *this, options.locks);
  std::swap(node.file_locks, locks->get_file_locks());
  node.references.on_dereferenced = [this](ResourceId resource) {
    locks->notify_dereferenced(resource);
  };
  scope.spawn(name_event_publisher.receive_announcements());
}

Session::~Session() {
  close();
  std::swap(node.file_locks, locks->get_file_locks());
}

void Session::close() {
  // Cancelled transactions destroy their guards, which must no longer release anything.
  node.references.on_dereferenced = nullptr;
  locks->close();
  device->close();
  bulk_connection.close();
  scope.close();
}

bool Session::is_dirty(ResourceId resource) {
  return journal && journal->get_dirty_sequence(resource) != 0;
}

Task<> Session::write_back(ResourceId resource) {
  handoff_count.add();
  if (get_resource_class(resource) == ResourceClass::kFile) {
    consumption.record_dirty_handoff();
  }
  if (journal->get_dirty_sequence(resource) > journal->get_durable_sequence()) {
    handoff_flush_count.add();
  }
  co_await journal->write_home(resource);
}

Task<> Session::wait_until_durable(uint64_t sequence) {
  return journal->wait_until_durable(sequence);
}

std::optional<uint64_t> Session::validate_value(ResourceId resource, ByteSpan value) {
  if (!is_valid_image(value, get_resource_address(resource), superblock.volume_id)) {
    return std::nullopt;
  }
  return get_page_header(value).version;
}

bool Session::is_referenced(ResourceId resource) {
  return node.references.find_referenced_inode(resource).has_value();
}

Task<bool> Session::is_open_locally(ResourceId resource) {
  for (const InodeId inode : node.references.list_referenced_inodes(resource)) {
    if (!node.options.is_inode_open) {
      co_return true;
    }
    // A subscriber that answered false would miss later broadcasts.
    const bool is_open = co_await node.options.is_inode_open(inode);
    if (is_open || SizeSubscriber::has_live_subscriber(*this, resource)) {
      co_return true;
    }
  }
  // A call that holds a reference may be waiting for space itself.
  co_return !co_await node.references.wait_until_dereferenced(
      resource, get_time() + node.options.cluster.lease);
}

Task<bool> Session::is_open_on_any_node(ResourceId resource) {
  if (co_await is_open_locally(resource)) {
    co_return true;
  }
  // Under such a lock a broadcast sends nothing, although another node may use the inode.
  if (const LockGuard guard = locks->try_acquire(resource, LockMode::kExclusive);
      guard && !guard.is_sole_holder() && !guard.may_have_subscribers()) {
    guard.return_when_idle();
  }
  co_return co_await locks->broadcast(resource, kOpenQuery);
}

Task<bool> Session::request_space_release(uint32_t slot) const {
  co_return !co_await locks->broadcast(SlotAllocator::get_resource(superblock, slot),
                                       kShortageNotice);
}

Task<> Session::query_size_subscribers(InodeId inode) {
  return SizeSubscriber::query_subscribers(*this, inode);
}

Task<> Session::broadcast_owner_change(ResourceId resource) const {
  return locks->broadcast_to_all_holders(resource, kOwnerNotice);
}

Task<> Session::broadcast_end_of_buffering(ResourceId resource) const {
  return locks->broadcast_to_all_holders(resource, kEndOfBufferingNotice);
}

Task<bool> Session::handle_end_of_buffering(ResourceId resource) const {
  co_await node.write_buffers->finish_for_other_node(resource);
  co_return has_size_subscriber(resource);
}

Task<bool> Session::handle_shortage() const {
  if (!release_space_for_shortage) {
    co_return true;
  }
  co_return !co_await release_space_for_shortage();
}

void Session::handle_contention(ResourceId resource) {
  if (move_watcher != nullptr) {
    move_watcher->handle_contention(resource);
  }
}

Task<bool> Session::handle_broadcast(ResourceId resource, uint64_t argument) {
  if (get_resource_class(resource) == ResourceClass::kMove) {
    return move_watcher != nullptr ? move_watcher->handle_announcement(argument)
                                   : LockOwner::handle_broadcast(resource, argument);
  }
  if (argument == kShortageNotice) {
    return handle_shortage();
  }
  if (argument == kWriteHomeNotice) {
    return handle_write_home_notice(*this);
  }
  if (argument == kEndOfBufferingNotice) {
    return handle_end_of_buffering(resource);
  }
  if (argument == kOwnerNotice) {
    return PermissionSubscriber::handle_broadcast(*this, resource);
  }
  return argument == kOpenQuery ? is_open_locally(resource)
                                : SizeSubscriber::handle_broadcast(*this, resource, argument);
}

Task<bool> Session::handle_broadcast_message(ResourceId resource, Bytes message) {
  return get_resource_class(resource) == ResourceClass::kSlotAllocator
             ? node.file_lock_history.handle_query(*this, resource, std::move(message))
             : name_event_subscriber.handle_message(resource, std::move(message));
}

// The lock servers can hold the small pages of a million directories, and a node those of a few
// thousand. Each saves the next node a disk read in a path.
bool Session::is_evicted_value_useful(ResourceId resource, const LockCache& cache) {
  const ResourceClass resource_class = get_resource_class(resource);
  return (resource_class == ResourceClass::kDirectory || resource_class == ResourceClass::kRoot) &&
         cache.value && cache.value->size() <= kSectorBytes &&
         !node.options.optimizations.disables_prefetch;
}

}  // namespace tandemfs
