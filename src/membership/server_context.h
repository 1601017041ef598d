#pragma once

#include "format/superblock.h"
#include "membership/array_prober.h"
#include "membership/mark_keeper.h"
#include "membership/peer_table.h"

namespace tandemfs {

// What one lock server's election and coordinator work with during one block-server connection.
struct ServerContext {
  const SharedSettings settings;
  const MembershipTiming timing;
  const uint32_t server_id;
  const uint64_t instance;
  const uint64_t volume_id;
  const uint64_t incarnation;
  const uint32_t slot_count;
  const ServerMask retired_server_mask;
  const Superblock& superblock;
  BlockClient& array;
  const ArrayProber& array_prober;
  ViewTracker& views;
  PeerTable& peers;
  MarkKeeper& marks;
  const std::function<Fitness()> get_fitness;
  const bool& is_exiting;
  const PowerFence& power_fence;
};

}  // namespace tandemfs
