#pragma once

#include "fs/coherence/context.h"
#include "fs/data/prefetcher.h"
#include "fs/data/read_ahead.h"
#include "fs/operations/rename_predictor.h"

namespace tandemfs {

struct OperationContext : CoherenceContext {
  void handle_listing_start(InodeId directory) final { prefetcher.record_listing(directory); }
  void handle_listed_files(InodeId directory, std::vector<uint64_t> inode_numbers) final {
    prefetcher.record_listed_files(directory, std::move(inode_numbers));
  }

  // Whether MountOptions::is_inode_open is true on any node at some time during the call.
  virtual Task<bool> is_open_on_any_node(ResourceId resource) = 0;
  // Runs release_space_for_shortage on the node that holds the slot allocator of `slot`, if any.
  virtual Task<bool> request_space_release(uint32_t slot) const = 0;

  // That of the SlotAllocatorService of `slot_allocator`, while it exists.
  std::function<Task<bool>()> release_space_for_shortage;
  Prefetcher prefetcher{*this};
  RenamePredictor rename_predictor{*this};
  ReadAhead read_ahead;

 protected:
  using CoherenceContext::CoherenceContext;
  ~OperationContext() = default;
};

}  // namespace tandemfs
