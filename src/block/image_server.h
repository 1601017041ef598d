#pragma once

// The block-server process: serves one image file or raw device from several threads.

#include <filesystem>
#include <functional>

#include "block/block_server.h"
#include "block/storage/durability_mode.h"
#include "net/event_loop.h"

namespace tandemfs {

struct BlockServerOptions {
  std::filesystem::path image_path;
  Endpoint endpoint;  // Port 0 selects a free port.
  ClusterKey key;
  Duration flush_latency{};
  uint32_t thread_count = 0;    // Event loops; 0 selects a number from the count of CPUs.
  Duration polling_duration{};  // See EventLoop::set_polling_duration.
  std::optional<DurabilityMode> durability_mode;  // The default depends on the image's kind.
  uint64_t log_bytes = 0;                         // Of IMAGE.log. 0 selects get_default_log_bytes.
  uint64_t cache_bytes = 0;                       // 0 selects 1 GiB.
  std::filesystem::path boot_id_path;             // See storage/boot_id_file.h.
  bool accepts_standby = false;                   // See OwnerRecord::accepts_standby.
  // A copy of the running volume that is older than this is refused after a crash.
  Duration progress_interval = std::chrono::milliseconds(500);
  // Called once, when the server accepts connections.
  std::function<void(const Endpoint&)> on_listening;
};

// Serves from its own threads between `start` and `stop`.
class ImageServer {
 public:
  // Fails with EBUSY if another process has the image open or another host owns it. An image
  // that holds no volume cannot record an owner, and is served read-only.
  static Result<std::unique_ptr<ImageServer>> start(const BlockServerOptions& options);

  // Without `stop`, leaves the files as a killed process would.
  virtual ~ImageServer() = default;

  virtual Endpoint get_endpoint() const = 0;

  // Fails once the volume has been taken over or a sync has failed. The server then answers
  // nothing, and its process must exit.
  virtual Status check_can_serve() const = 0;

  // Completes the admitted writes, closes all connections, makes the image durable, removes the
  // intent log unless a standby can read it, and releases the volume. Call it once.
  virtual Status stop() = 0;
};

// Runs an ImageServer until `loop` receives SIGINT or SIGTERM.
Status run_block_server(EventLoop& loop, const BlockServerOptions& options);

}  // namespace tandemfs
