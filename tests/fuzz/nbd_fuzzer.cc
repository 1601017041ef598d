// Sends corrupted NBD options and requests. The server must then still serve a new client.

#include "block/block_client.h"
#include "block/block_server.h"
#include "block/nbd_protocol.h"
#include "fuzz/fuzz_input.h"
#include "simulator/simulated_disk.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

std::vector<Bytes> make_options() {
  std::vector<Bytes> options;
  for (const uint32_t option : {nbd::kOptionList, nbd::kOptionIdentify, nbd::kOptionStartTls}) {
    options.push_back(concatenate_structs(nbd::OptionHeader{.option = option}));
  }
  options.push_back(concatenate_structs(nbd::OptionHeader{.option = nbd::kOptionInfo, .length = 6},
                                        nbd::Big32(0), nbd::Big16(0)));
  return options;
}

std::vector<Bytes> make_requests(const Registration& registration) {
  std::vector<Bytes> requests;
  for (const uint16_t command : {nbd::kRead, nbd::kWrite, nbd::kTrim, nbd::kCompareAndWrite}) {
    const nbd::Request request{.command = command, .length = 2 * kSectorBytes};
    requests.push_back(concatenate_structs(request));
    requests.back().resize(sizeof(request) + (request.has_payload() ? 2 * kSectorBytes : 0));
  }
  requests.push_back(concatenate_structs(
      nbd::Request{
          .command = nbd::kWriteBatch, .offset = 2, .length = 2 * sizeof(WriteSegment) + 8},
      WriteSegment{0, kSectorBytes, 0, 8}, WriteSegment{kBlockBytes, kBlockBytes, 4, 4, 0b101},
      nbd::Big64(1)));
  for (const uint16_t command : {nbd::kFlush, nbd::kPing, nbd::kFence}) {
    requests.push_back(concatenate_structs(nbd::Request{.command = command}));
  }
  requests.push_back(concatenate_structs(
      nbd::Request{.command = nbd::kRegister, .length = sizeof(nbd::RegistrationPayload)},
      nbd::RegistrationPayload{registration.boot_id, registration.slot, registration.generation}));
  return requests;
}

Task<> send_input(Network& network, Endpoint endpoint, Registration registration,
                  FuzzInput& input) {
  const auto stream = (co_await network.connect(std::move(endpoint))).value();
  stream->send(concatenate_structs(nbd::Big32(nbd::kHandshakeFixedNewstyle)));
  if (input.ConsumeIntegralInRange(0, 7) != 7) {
    stream->send(concatenate_structs(nbd::OptionHeader{.option = nbd::kOptionStartTls}));
    CHECK(co_await stream->receive(sizeof(nbd::Greeting) + sizeof(nbd::OptionReplyHeader)));
    CHECK(co_await stream->start_tls());
  }
  const std::vector<Bytes> options = make_options();
  while (input.ConsumeBool()) {
    stream->send(input.mutate_bytes(input.select_element(options)));
  }
  stream->send(concatenate_structs(nbd::OptionHeader{.option = nbd::kOptionExportName}));
  const std::vector<Bytes> requests = make_requests(registration);
  while (!input.empty()) {
    stream->send(input.mutate_bytes(input.select_element(requests)));
  }
  co_await sleep_for(100ms);
}

Task<Registration> fence_and_read(Network& network, Endpoint endpoint) {
  const auto client = (co_await BlockClient::connect(network, std::move(endpoint), 10s)).value();
  CHECK(co_await client->read(0, kBlockBytes));
  co_return (co_await client->fence(0)).value();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  Simulator simulator;
  SimulatedDisk disk(simulator, kMebibyte);
  MemoryFenceStore fence_store;
  const auto server = BlockServer::create(disk, fence_store).value();
  SimulatedProcess& process = simulator.get_main_process();
  const auto listener = process.listen({}).value();
  const Endpoint endpoint = listener->get_endpoint();
  process.spawn(server->serve_listener(*listener));

  const Registration registration = process.run(fence_and_read(process, endpoint));
  process.run(send_input(process, endpoint, registration, input));
  CHECK(process.run(fence_and_read(process, endpoint)).generation > registration.generation);
  simulator.kill_all_processes();
  return 0;
}

}  // namespace tandemfs
