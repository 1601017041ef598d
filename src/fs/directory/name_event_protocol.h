#pragma once

// How the changes of a directory's names reach the nodes that watch it. See journal/watch.md.
//
// Each message is a broadcast under a lock that its receivers hold shared, and nobody exclusively.
//
// 1. A watcher *announces* its directory to all nodes. Each starts to record its changes there, and
//    answers once those that it has recorded earlier have been delivered. The watcher then tells
//    its reader to list. Every change is therefore in that listing, or has a later event.
// 2. A writer's background task sends the recorded changes once they are durable, a batch at a
// time.
//    It stops recording when no node has subscribed to a batch.
// 3. The watcher repeats step 1 whenever events may be missing: after an admission has begun or
//    ended, when a new session greets the watchers, and when a batch reports a loss.
//
// Batches of two nodes can overtake each other. The version of the directory's page orders the
// changes of one name, and the watcher remembers it for kEventOrderWindow. A writer whose batch has
// taken nearly as long reports a loss.

#include "fs/resource.h"
#include "runtime/scheduler.h"

namespace tandemfs {

inline constexpr Duration kEventOrderWindow = std::chrono::seconds(2);

// No inode has either address.
inline constexpr ResourceId kAllWritersResource = make_resource(ResourceClass::kWatch, 0);
inline constexpr ResourceId kAllWatchersResource =
    make_resource(ResourceClass::kWatch, kSectorBytes);

constexpr ResourceId get_watch_resource(InodeId directory) {
  return make_resource(ResourceClass::kWatch, get_inode_address(directory));
}

// Starts each message. In a batch, an EncodedNameEvent and its name follow for each change.
struct WatchMessageHeader {
  InodeId get_directory() const { return {directory_number, directory_generation, true}; }

  uint64_t directory_number = 0;
  uint32_t directory_generation = 0;
  uint16_t sender_slot = 0;
  uint16_t has_loss = 0;
  uint64_t batch_id = 0;  // A lock server can repeat a batch.
};

struct EncodedNameEvent {
  uint64_t version = 0;
  uint32_t is_addition = 0;
  uint32_t name_bytes = 0;
};

}  // namespace tandemfs
