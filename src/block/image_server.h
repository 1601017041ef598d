#pragma once

// The block-server process: serves one image file or raw device from several threads.

#include <filesystem>
#include <functional>

#include "block/block_server.h"
#include "net/cluster_key.h"

namespace tandemfs {

struct BlockServerOptions {
  std::filesystem::path image_path;
  // The directory for the sidecar files NAME.fence and NAME.log. The default is the image's own
  // directory; a raw device has no default.
  std::filesystem::path state_directory;
  Endpoint endpoint;  // Port 0 selects a free port.
  ClusterKey key;
  Duration flush_latency{};
  uint32_t thread_count = 0;  // Event loops; 0 selects a number from the count of CPUs.
  // Called once, when the server accepts connections.
  std::function<void(const Endpoint&)> on_listening;
};

// Serves until SIGINT or SIGTERM, then makes the image durable and complete by itself.
// Fails with EBUSY if another process has the image open.
Status run_block_server(BlockServerOptions options);

}  // namespace tandemfs
