#pragma once

// The LiveVolume behind a directory of a mount. The node names its block server and its key file,
// and this process then reads from the block server itself.

#include <memory>

#include "base/file_descriptor.h"
#include "block/block_client.h"
#include "fsck/online/live_volume.h"
#include "net/event_loop.h"

namespace tandemfs {

struct VolumeReadOptions {
  bool bypasses_cache = false;    // That of the block server.
  uint64_t bytes_per_second = 0;  // 0 for no limit.
};

class MountedVolume final : public LiveVolume, private BlockDevice {
 public:
  static Result<std::unique_ptr<MountedVolume>> open(const std::string& path,
                                                     VolumeReadOptions options);

  // All tasks that use the volume must run on it.
  EventLoop& get_loop() { return loop_; }
  InodeId get_directory() const { return directory_inode_; }
  uint64_t get_read_bytes() const { return read_bytes_; }

  BlockDevice& get_device() override { return *this; }
  const Superblock& get_superblock() const override { return superblock_; }
  Status write_all_changes_home() override;
  Result<std::vector<Bytes>> read_under_locks(std::vector<LockedRange> ranges) override;

 private:
  MountedVolume(FileDescriptor directory, const ClusterKey& key, VolumeReadOptions options)
      : directory_(std::move(directory)), options_(options), loop_(key) {}

  uint64_t get_size() const override { return superblock_.get_volume_bytes(); }
  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override;
  Task<Status> write(uint64_t /*offset*/, ByteSpan /*data*/, Durability /*durability*/) override {
    co_return make_error(EROFS);
  }
  Task<Status> flush() override { co_return Status(); }
  Task<Status> discard(uint64_t /*offset*/, uint64_t /*length*/) override {
    co_return make_error(EROFS);
  }

  Task<Status> connect_to_block_server();
  Task<Status> reconnect_to_block_server();
  // Fails with EIO for a media error.
  Task<Result<Bytes>> read_from_block_server(uint64_t offset, uint64_t length);

  const FileDescriptor directory_;
  const VolumeReadOptions options_;
  EventLoop loop_;
  InodeId directory_inode_;
  std::string path_;
  Superblock superblock_;
  std::shared_ptr<BlockClient> client_;  // Null while it reconnects.
  Status connection_status_;
  WaitQueue reconnected_;
  uint64_t read_bytes_ = 0;
  Instant next_read_time_;
};

}  // namespace tandemfs
