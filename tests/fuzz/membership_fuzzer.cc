// Sends corrupted frames and membership messages to a whole lock-server process that is the
// coordinator. It must then still answer a status query.

#include "block/block_server.h"
#include "fuzz/fuzz_input.h"
#include "lock/lock_server.h"
#include "lock/status.h"
#include "membership/messages.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

Task<> serve_locks(Network& network, ClusterConfig config) {
  const Status status = co_await run_lock_server(network, std::move(config), 0, {});
  CHECK(status);
}

// Reports success for every replay ticket, so that joining nodes are admitted.
Task<> answer_replay_tickets(Stream& stream, FuzzInput& input) {
  while (const Result<Frame> frame = co_await receive_frame(stream)) {
    if (const auto ticket =
            decode_membership_message<ReplayTicket>(*frame, MembershipMessage::kReplayTicket)) {
      send_frame(stream, static_cast<uint16_t>(MembershipMessage::kReplayResult),
                 input.mutate_bytes(concatenate_structs(
                     ReplayResult{ticket->registration, 0, ticket->journal_slot})));
    }
  }
}

Task<> send_input(Network& network, const ClusterConfig& config, FuzzInput& input) {
  co_await sleep_for(config.lease);
  const auto stream =
      (co_await connect_to_service(network, config.lock_servers[0], Service::kMembership)).value();
  TaskScope scope;
  scope.spawn(answer_replay_tickets(*stream, input));
  Heartbeat heartbeat{.settings = get_shared_settings(config), .instance = 1, .join_count = 1};
  for (int frame_count = 0; frame_count < 32 && !input.empty(); ++frame_count) {
    ++heartbeat.sequence;
    heartbeat.state = static_cast<PeerState>(input.ConsumeIntegralInRange(0, 4));
    if (input.ConsumeIntegralInRange(0, 15) == 15) {
      stream->send(input.mutate_bytes(Bytes(sizeof(uint64_t))));  // A frame header.
    }
    send_frame(*stream, static_cast<uint16_t>(MembershipMessage::kHeartbeat),
               input.mutate_bytes(concatenate_structs(heartbeat)));
    co_await sleep_for(config.lease / 10);
  }
  co_await sleep_for(config.lease);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  TestVolume volume;
  MemoryFenceStore fence_store;
  const auto block_server = BlockServer::create(volume.disk, fence_store).value();
  SimulatedProcess& process = volume.simulator.get_main_process();
  const auto listener = process.listen({}).value();
  const ClusterConfig config{listener->get_endpoint(), {{process.get_host(), 7000}}};
  process.spawn(block_server->serve_listener(*listener));
  process.spawn(serve_locks(process, config));

  process.run(send_input(process, config, input));
  CHECK(process.run(query_lock_server(process, config.lock_servers[0])).value().view.epoch > 0);
  volume.simulator.kill_all_processes();
  return 0;
}

}  // namespace tandemfs
