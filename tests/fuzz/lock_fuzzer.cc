// Sends corrupted lock messages as an admitted node. Once that node has been recovered, the
// server must grant its locks to another node.

#include "fuzz/fuzz_input.h"
#include "lock/file_lock_protocol.h"
#include "unit/lock/test_cluster.h"

namespace tandemfs {
namespace {

constexpr uint32_t kFuzzedSlot = 7;
constexpr ResourceId kResource = 4096;

std::vector<std::pair<LockFrameType, Bytes>> make_frames(uint32_t epoch) {
  const ReportHeader header{get_shard_index(kResource), epoch, 1};
  std::vector<std::pair<LockFrameType, Bytes>> frames = {
      {LockFrameType::kAdmission, concatenate_structs(AdmissionMessage{{1, kFuzzedSlot, 1}, 1})},
      {LockFrameType::kReport, concatenate_structs(header)},
      {LockFrameType::kPing, {}}};
  for (const LockMode mode : {LockMode::kNone, LockMode::kReference, LockMode::kShared,
                              LockMode::kSharedWrite, LockMode::kExclusive}) {
    const LockMessage message{kResource, epoch, mode};
    frames.insert(
        frames.end(),
        {{LockFrameType::kReport, concatenate_structs(header, ReportedHold{kResource, mode})},
         {LockFrameType::kRequest, concatenate_structs(message)},
         {LockFrameType::kRelease, concatenate_structs(message)},
         {LockFrameType::kSoleHolderQuery, concatenate_structs(message, uint64_t{1})}});
  }
  for (const FileLockOperation operation :
       {FileLockOperation::kReport, FileLockOperation::kRetain, FileLockOperation::kTest,
        FileLockOperation::kTry, FileLockOperation::kWait, FileLockOperation::kAnnounceClose}) {
    for (const uint64_t owner : {1, 2}) {
      const FileLock lock{.owner = owner, .range = {owner, 4}, .type = FileLockType::kExclusive};
      frames.emplace_back(LockFrameType::kFileLock, concatenate_structs(FileLockMessage{
                                                        {kResource}, lock, 1, epoch, operation}));
    }
  }
  return frames;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  TestCluster cluster({.node_count = 1});
  cluster.write_version(0, kResource, 1);
  cluster.view.nodes[kFuzzedSlot] = {NodeState::kActive, 1};
  cluster.publish_view();

  SimulatedProcess& process = cluster.simulator.get_main_process();
  const auto stream =
      process.run(connect_to_service(process, cluster.config.lock_servers[0], Service::kLock))
          .value();
  const auto frames = make_frames(cluster.view.shards[0].epoch);
  for (const auto& [type, payload] : std::span(frames).first(2)) {
    send_lock_frame(*stream, type, payload);
  }
  while (!input.empty()) {
    const auto& [type, payload] = input.select_element(frames);
    send_lock_frame(*stream, type, input.mutate_bytes(payload));
    cluster.simulator.run_for(std::chrono::milliseconds(2));
  }

  cluster.view.nodes[kFuzzedSlot] = {NodeState::kAbsent, 2};
  cluster.publish_view();
  const Acquisition acquisition(*cluster.nodes[0], kResource, LockMode::kExclusive);
  CHECK(cluster.simulator.run_until([&] { return acquisition.is_granted(); },
                                    std::chrono::seconds(10)));
  return 0;
}

}  // namespace tandemfs
