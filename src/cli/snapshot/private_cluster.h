#pragma once

// Mounts an image without changing it. A block server and a lock server run in this process, over
// an overlay that keeps all writes in memory, and one node recovers the volume as after a crash.

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace tandemfs {

// Serves `image` read-only until `mount_point` is unmounted, or until SIGINT or SIGTERM. Another
// process calls `on_mounted`. Forks, so the process must have a single thread.
Status serve_image_privately(const std::filesystem::path& image,
                             const std::filesystem::path& mount_point,
                             const std::function<void()>& on_mounted);

}  // namespace tandemfs
