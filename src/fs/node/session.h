#pragma once

#include "fs/allocation/discarder.h"
#include "fs/operations/context.h"

namespace tandemfs {

// Everything that is valid for one admission only: the array connection, the journal, the locks
// and the work that uses them. Destroying a session cancels that work and writes nothing.
class Session final : public OperationContext, LockOwner {
 public:
  Session(LocalNode& local_node, Network& network, std::unique_ptr<BlockClient> block_client,
          Registration admission);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  // Stops all communication and cancels the tasks of `scope`.
  void close();

  void start_volume_discard() override { discarder.start_volume_discard(); }
  Task<> query_size_subscribers(InodeId inode) override;
  Task<> broadcast_owner_change(ResourceId resource) const override;
  Task<> broadcast_end_of_buffering(ResourceId resource) const override;
  Task<bool> is_open_on_any_node(ResourceId resource) override;
  Task<bool> request_space_release(uint32_t slot) const override;

  Discarder discarder{*this};

 private:
  Task<bool> is_open_locally(ResourceId resource);
  // Returns whether some space has not been released.
  Task<bool> handle_shortage() const;
  Task<bool> handle_end_of_buffering(ResourceId resource) const;

  bool is_dirty(ResourceId resource) override;
  Task<> write_back(ResourceId resource) override;
  bool is_referenced(ResourceId resource) override;
  void request_dereference(ResourceId resource) override { node.request_dereference(resource); }
  void handle_contention(ResourceId resource) override;
  Task<bool> handle_broadcast(ResourceId resource, uint64_t argument) override;
  Task<bool> handle_broadcast_message(ResourceId resource, Bytes message) override;
  bool is_evicted_value_useful(ResourceId resource, const LockCache& cache) override;
  std::optional<uint64_t> validate_value(ResourceId resource, ByteSpan value) override;
  Task<> wait_until_durable(uint64_t sequence) override;
};

}  // namespace tandemfs
