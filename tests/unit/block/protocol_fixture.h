#pragma once

// A block server, its disk and a client process in the simulator.

#include "block/block_server.h"
#include "simulator/simulated_disk.h"
#include "test_support.h"

namespace tandemfs {

class ProtocolFixture : public testing::Test {
 protected:
  static constexpr Duration kTimeout = std::chrono::seconds(1);
  static constexpr uint64_t kDiskBytes = kGibibyte;

  ProtocolFixture() { restart_server(); }
  ~ProtocolFixture() override { simulator.kill_all_processes(); }

  void restart_server(BlockServerSettings settings = {}, Duration wall_clock_shift = {}) {
    if (server_process != nullptr) {
      server_process->kill();
    }
    server_process = &simulator.create_process(endpoint.host);
    server_process->shift_wall_clock(wall_clock_shift);
    server_process->spawn(serve(std::move(settings)));
    simulator.run_for(std::chrono::milliseconds(1));
  }

  template <typename T>
  T run(Task<T> task) {
    return node.run(std::move(task));
  }

  // The result is set when the task finishes.
  template <typename T>
  std::shared_ptr<std::optional<T>> start(Task<T> task) {
    auto result = std::make_shared<std::optional<T>>();
    node.spawn(store_result(std::move(task), result));
    return result;
  }

  std::unique_ptr<BlockClient> connect_reader() {
    return require_value(run(BlockClient::connect(node, endpoint, kTimeout)));
  }

  std::unique_ptr<BlockClient> connect_writer(uint32_t slot) {
    auto client = connect_reader();
    require_value(run(client->register_writer(require_value(run(client->fence(slot))))));
    return client;
  }

  void set_disk_latency(Duration latency) { disk.set_latency({latency, latency, 0}); }

  Simulator simulator;
  SimulatedDisk disk{simulator, kDiskBytes};
  MemoryFenceStore fence_store;
  const Endpoint endpoint{"array", 10809};
  SimulatedProcess& node = simulator.create_process("node");
  SimulatedProcess* server_process = nullptr;
  const Bytes zeros = Bytes(kSectorBytes, 0);
  const Bytes ones = Bytes(kSectorBytes, 1);
  const Bytes twos = Bytes(kSectorBytes, 2);

 private:
  Task<> serve(BlockServerSettings settings) {
    const auto server = require_value(BlockServer::create(disk, fence_store, std::move(settings)));
    const auto listener = require_value(server_process->listen(endpoint));
    co_await server->serve_listener(*listener);
  }

  template <typename T>
  static Task<> store_result(Task<T> task, std::shared_ptr<std::optional<T>> result) {
    result->emplace(co_await task);
  }
};

}  // namespace tandemfs
