#pragma once

#include <map>
#include <string>

#include "membership/messages.h"
#include "runtime/wait.h"

namespace tandemfs {

// One lock server's durable storage: a high-water mark for each volume that it has served, and the
// nodes' final heartbeats. Calls may take any time, and must not block the scheduler.
class MarkStore {
 public:
  virtual ~MarkStore() = default;

  // Returns an empty mark if none has been saved for `volume_name`. `incarnation` is that of the
  // served image, and the mark may be of any other.
  virtual Task<Result<HighWaterMark>> load_mark(std::string volume_name, uint64_t incarnation) = 0;
  // The mark is durable on success. A crash leaves it or the previous one. One call at a time.
  virtual Task<Status> save_mark(std::string volume_name, HighWaterMark mark) = 0;

  // The same for the bytes of a FinalHeartbeatKeeper, which are empty before the first save. They
  // belong to no volume, because a node can stop before the lock server has read the volume.
  virtual Task<Result<Bytes>> load_final_heartbeats() = 0;
  virtual Task<Status> save_final_heartbeats(Bytes bytes) = 0;
};

// For tests and the simulator, where it may outlive the lock server as its disk would.
class MemoryMarkStore final : public MarkStore {
 public:
  Task<Result<HighWaterMark>> load_mark(std::string volume_name,
                                        uint64_t /*incarnation*/) override {
    co_return marks[volume_name];
  }
  Task<Status> save_mark(std::string volume_name, HighWaterMark mark) override {
    co_await sleep_for(save_latency);
    marks[volume_name] = mark;
    co_return Status();
  }
  Task<Result<Bytes>> load_final_heartbeats() override { co_return final_heartbeats; }
  Task<Status> save_final_heartbeats(Bytes bytes) override {
    co_await sleep_for(save_latency);
    final_heartbeats = std::move(bytes);
    co_return Status();
  }

  std::map<std::string, HighWaterMark> marks;
  Bytes final_heartbeats;
  Duration save_latency = std::chrono::milliseconds(1);
};

}  // namespace tandemfs
