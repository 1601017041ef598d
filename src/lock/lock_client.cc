// Connects a node's lock table to the lock servers that the view names.
//
// A stream carries the view before any frame that depends on it, so a server never sees a shard
// epoch or an admission that is newer than its own view. Once the node has applied a view it takes
// no frame of an older shard epoch, which is what makes its report final.

#include "lock/lock_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "lock/lock_server_link.h"
#include "lock/node_file_locks.h"
#include "lock/node_lock_table.h"

namespace tandemfs {
namespace {

size_t get_server_count(const ClusterConfig& config) {
  return std::min<size_t>(config.lock_servers.size(), kMaxLockServerCount);
}

class ClusterLockClient final : public LockClient, LockServerLink::Observer {
 public:
  ClusterLockClient(Network& network, ClusterConfig config, ViewTracker& views,
                    Registration admission, LockOwner& owner, Options options)
      : network_(network),
        config_(std::move(config)),
        views_(views),
        admission_(admission),
        table_(owner, options) {
    tasks_.spawn(follow_views());
  }
  ~ClusterLockClient() override { close(); }

  LockGuard try_acquire(ResourceId resource, LockMode mode) override {
    return table_.try_acquire(resource, mode);
  }
  void prefetch(ResourceId resource, LockMode mode) override { table_.prefetch(resource, mode); }
  void prefetch_for_update(ResourceId resource) override {
    table_.prefetch(resource, LockMode::kShared, /*accepts_exclusive=*/true);
  }
  LockMode get_cached_mode(ResourceId resource) const override {
    return table_.get_cached_mode(resource);
  }
  Task<SharedBytes> read_snapshot(ResourceId resource) override {
    return table_.read_snapshot(resource);
  }
  Task<std::vector<uint16_t>> read_value_lengths(std::span<const ResourceId> resources) override {
    return table_.read_value_lengths(resources);
  }
  Task<CollectedChanges> collect_changes(ResourceId resource, int64_t period_id) override {
    return table_.collect_changes(resource, period_id);
  }
  void notify_dereferenced(ResourceId resource) override { table_.notify_dereferenced(resource); }
  Task<> wait_until_sole_holder(ResourceId resource) override {
    return table_.wait_until_sole_holder(resource);
  }
  Task<bool> broadcast(ResourceId resource, uint64_t argument) override {
    return table_.broadcast(resource, argument);
  }
  Task<bool> broadcast_message(ResourceId resource, ByteSpan message) override {
    return table_.broadcast_message(resource, message);
  }
  Task<> broadcast_to_all_holders(ResourceId resource, uint64_t argument) override {
    return table_.broadcast_to_all_holders(resource, argument);
  }

  NodeFileLocks& get_file_locks() override { return file_locks_; }

  LockDemand sample_demand() override { return table_.sample_demand(); }

  Task<Error> wait_for_failure() override {
    co_await has_failed_.wait();
    co_return failure_;
  }

  void close() override {
    table_.close();
    file_locks_.close();
    tasks_.close();
    links_ = {};
  }

 private:
  NodeLockTable& get_table() override { return table_; }

  Task<> follow_views() {
    while (true) {
      apply_view(views_.get_view());
      co_await views_.wait_for_change();
    }
  }

  void apply_view(const View& view) {
    for (uint32_t server_id = 0; server_id < get_server_count(config_); ++server_id) {
      const uint64_t instance = view.lock_server_instances[server_id];
      std::unique_ptr<LockServerLink>& link = links_[server_id];
      if (instance != applied_view_.lock_server_instances[server_id] ||
          !view.is_member(admission_)) {
        link.reset();
      }
      if (!link && instance != 0 && view.is_member(admission_)) {
        link = std::make_unique<LockServerLink>(network_, config_, server_id,
                                                static_cast<Observer&>(*this));
      }
      if (Stream* stream = get_server_stream(server_id)) {
        send_lock_frame(*stream, LockFrameType::kView, get_struct_bytes(view));
      }
    }
    applied_view_ = view;
    route_shards();
  }

  Stream* get_server_stream(uint32_t server_id) const {
    return server_id < links_.size() && links_[server_id] ? links_[server_id]->get_stream()
                                                          : nullptr;
  }

  void route_shards() {
    for (uint32_t index = 0; index < kShardCount; ++index) {
      const ShardEntry shard = applied_view_.shards[index];
      Stream* stream = shard.epoch == 0 ? nullptr : get_server_stream(shard.lock_server);
      if (stream == nullptr) {
        table_.detach_shard(index);
        file_locks_.detach_shard(index);
      } else if (file_locks_.attach_shard(index, *stream, shard.epoch)) {
        table_.attach_shard(index, *stream, shard);
        file_locks_.repeat_requests(index);
      }
    }
  }

  void handle_connection(Stream& stream) override {
    send_lock_frame(stream, LockFrameType::kView, get_struct_bytes(applied_view_));
    const AdmissionMessage message{admission_, ++last_connection_sequence_};
    send_lock_frame(stream, LockFrameType::kAdmission, get_struct_bytes(message));
    route_shards();
  }

  void handle_disconnection(const Stream& stream) override {
    for (uint32_t index = 0; index < kShardCount; ++index) {
      if (table_.get_shard_stream(index) == &stream) {
        table_.detach_shard(index);
        file_locks_.detach_shard(index);
      }
    }
  }

  Status handle_frame(const Stream& stream, const Frame& frame) override {
    if (get_lock_frame_type(frame) == LockFrameType::kPong) {
      return {};
    }
    if (get_lock_frame_type(frame) == LockFrameType::kView) {
      ByteReader reader(frame.payload);
      views_.offer_view(TRY(read_view(reader)));
      return {};
    }
    if (get_lock_frame_type(frame) == LockFrameType::kFileLock) {
      const FileLockMessage reply = TRY(decode_file_lock_frame(frame));
      return file_locks_.handle_reply(stream, reply);
    }
    const ResourceFrame decoded = TRY(decode_resource_frame(frame));
    return table_.handle_frame(stream, decoded);
  }

  // A path walk on another node would need one slow round trip for each of these locks.
  void handle_revocation_on_slow_link() override { table_.evict_exclusive_locks(); }

  void handle_silence(uint32_t server_id) override {
    failure_ = {ETIMEDOUT, fmt::format("lock server {} at {} is live in the view but unreachable",
                                       server_id, config_.lock_servers[server_id].to_string())};
    has_failed_.set();
  }

  Network& network_;
  ClusterConfig config_;
  ViewTracker& views_;
  Registration admission_;
  View applied_view_;
  uint64_t last_connection_sequence_ = 0;
  Error failure_;
  Event has_failed_;
  NodeLockTable table_;
  NodeFileLocks file_locks_;
  std::array<std::unique_ptr<LockServerLink>, kMaxLockServerCount> links_;
  TaskScope tasks_;
};

// Notes the first reply of a server to a link that names no admission.
struct PingObserver final : LockServerLink::Observer {
  Status handle_frame(const Stream& /*stream*/, const Frame& /*frame*/) override {
    has_answered.set();
    return {};
  }

  Event has_answered;
};

Task<> wait_until_servers_answer(Network& network, const ClusterConfig& config, View view) {
  for (uint32_t server_id = 0; server_id < get_server_count(config); ++server_id) {
    if (view.lock_server_instances[server_id] != 0) {
      PingObserver observer;
      const LockServerLink link(network, config, server_id, observer);
      co_await observer.has_answered.wait();
    }
  }
}

Task<> close_scope_when_servers_change(TaskScope& scope, ViewTracker& views, View view) {
  while (views.get_view().lock_server_instances == view.lock_server_instances) {
    co_await views.wait_for_change();
  }
  scope.close();
}

}  // namespace

std::unique_ptr<LockClient> LockClient::create(Network& network, const ClusterConfig& config,
                                               ViewTracker& views, Registration admission,
                                               LockOwner& owner, Options options) {
  return std::make_unique<ClusterLockClient>(network, config, views, admission, owner, options);
}

Task<> wait_until_lock_servers_reachable(Network& network, const ClusterConfig& config,
                                         ViewTracker& views) {
  while (true) {
    TaskScope probe_scope;
    TaskScope view_scope;
    view_scope.spawn(close_scope_when_servers_change(probe_scope, views, views.get_view()));
    if (co_await probe_scope.run(wait_until_servers_answer(network, config, views.get_view()))) {
      co_return;
    }
  }
}

}  // namespace tandemfs
