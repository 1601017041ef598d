#pragma once

// A session is everything that is valid for one admission of the node. Each layer of src/fs derives
// its context from that of an earlier layer, and calls later layers only through virtual functions.
// Every context is a base of a Session, which is what permits the downcasts.

#include "block/block_client.h"
#include "fs/buffer/bulk_connection.h"
#include "fs/mount_options.h"
#include "runtime/task_scope.h"

namespace tandemfs {

struct BufferContext {
  BufferContext(const BufferContext&) = delete;
  BufferContext& operator=(const BufferContext&) = delete;

  const MountOptions& options;
  const Superblock& superblock;
  const std::unique_ptr<BlockClient> device;
  BulkConnection bulk_connection;
  std::unique_ptr<Journal> journal;
  std::unique_ptr<LockClient> locks;
  // At least the version of every page that this session has read or written.
  uint64_t highest_version = 0;
  TaskScope scope;  // It is closed before any member of any context is destroyed.

 protected:
  BufferContext(const MountOptions& mount_options, const Superblock& volume_superblock,
                Network& network, std::unique_ptr<BlockClient> block_client, Registration admission)
      : options(mount_options),
        superblock(volume_superblock),
        device(std::move(block_client)),
        bulk_connection(network, options.cluster.list_block_servers(),
                        options.cluster.lease * 3 / 4, admission, *device) {}
  ~BufferContext() = default;
};

}  // namespace tandemfs
