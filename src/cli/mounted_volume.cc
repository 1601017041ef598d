#include "cli/mounted_volume.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include "cli/settings.h"
#include "fuse/protocol/inspection_ioctl_protocol.h"
#include "journal/batch_io.h"
#include "journal/replay.h"
#include "net/endpoint.h"

namespace tandemfs {
namespace {

constexpr Duration kConnectionTimeout = std::chrono::seconds(10);
constexpr Duration kReconnectionInterval = std::chrono::milliseconds(200);
// The time for which the rate limit makes up after a delay.
constexpr Duration kMaxBurstDuration = std::chrono::milliseconds(50);

Result<VolumeLocationIoctl> query_location(int directory, const std::string& path) {
  VolumeLocationIoctl location;
  struct statfs file_system{};
  // Another filesystem may give the command another meaning.
  const bool is_fuse =
      fstatfs(directory, &file_system) == 0 && file_system.f_type == FUSE_SUPER_MAGIC;
  if (is_fuse && ioctl(directory, kVolumeLocationIoctlCommand, &location) == 0) {
    location.key_file.back() = '\0';
    location.block_server.back() = '\0';
    return location;
  }
  if (!is_fuse || errno == ENOTTY || errno == ENOSYS) {
    return make_error(ENOTTY, fmt::format("{:?} is not on a tandemfs mount", path));
  }
  return errno == EPERM ? make_error(EPERM, "reading the volume needs root with CAP_SYS_ADMIN")
                        : make_system_error(errno, fmt::format("cannot query {:?}", path));
}

}  // namespace

Result<std::unique_ptr<MountedVolume>> MountedVolume::open(const std::string& path,
                                                           VolumeReadOptions options) {
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) {
    return make_system_error(errno, fmt::format("cannot open {:?}", path));
  }
  const VolumeLocationIoctl location = TRY(query_location(directory.get(), path));
  if (location.key_file.front() == '\0') {
    return make_error(ENOTSUP, fmt::format("{:?} is on a snapshot; use tandemfs fsck or du", path));
  }
  const ClusterKey key = TRY(load_cluster_key({.key_file = location.key_file.data()}));
  std::unique_ptr<MountedVolume> volume(new MountedVolume(std::move(directory), key, options));
  volume->directory_inode_ = {location.directory_address / kSectorBytes,
                              static_cast<uint32_t>(location.directory_generation), true};
  volume->path_ = path;
  TRY(volume->loop_.run(volume->reconnect_to_block_server()));
  volume->superblock_ = TRY(volume->loop_.run(read_superblock(*volume->client_)));
  return volume;
}

Status MountedVolume::write_all_changes_home() {
  return ioctl(directory_.get(), kWriteHomeIoctlCommand) == 0
             ? Status()
             : make_system_error(errno, "the node does not answer");
}

Result<std::vector<Bytes>> MountedVolume::read_under_locks(std::vector<LockedRange> ranges) {
  CHECK(ranges.size() <= kMaxLockedRangeCount);
  LockedReadIoctl request{.range_count = ranges.size()};
  std::ranges::copy(ranges, request.ranges.begin());
  if (ioctl(directory_.get(), kLockedReadIoctlCommand, &request) != 0) {
    return make_system_error(errno, "the node cannot read under locks");
  }
  ByteReader reply(get_struct_bytes(request));
  std::vector<Bytes> contents;
  for (const LockedRange& range : ranges) {
    const ByteSpan content = *reply.read_bytes(range.length);
    contents.emplace_back(content.begin(), content.end());
  }
  return contents;
}

Task<Status> MountedVolume::connect_to_block_server() {
  const VolumeLocationIoctl location = CO_TRY(query_location(directory_.get(), path_));
  const Endpoint endpoint = CO_TRY(parse_endpoint(location.block_server.data()));
  client_ = CO_TRY(co_await BlockClient::connect(loop_, endpoint, kConnectionTimeout));
  co_return Status();
}

// The node answers only once the block server serves and all journals have been replayed.
Task<Status> MountedVolume::reconnect_to_block_server() {
  while (true) {
    CO_TRY(write_all_changes_home());
    const Status status = co_await connect_to_block_server();
    if (status || status.error().code == EACCES || status.error().code == EPROTO ||
        status.error().code == EPROTONOSUPPORT) {
      co_return status;
    }
    fmt::print(stderr, "tandemfs: {}; trying again\n", status.error().to_string());
    co_await sleep_for(kReconnectionInterval);
  }
}

Task<Result<Bytes>> MountedVolume::read_from_block_server(uint64_t offset, uint64_t length) {
  while (true) {
    CO_TRY(connection_status_);
    const std::shared_ptr<BlockClient> client = client_;
    if (!client) {
      co_await reconnected_.wait();
      continue;
    }
    Task<Result<Bytes>> transfer = options_.bypasses_cache ? client->read_uncached(offset, length)
                                                           : client->read(offset, length);
    Result<Bytes> content = co_await transfer;
    if (content || content.error().code != ENOTCONN) {
      co_return content ? std::move(content) : make_error(EIO);
    }
    if (client == client_) {
      client_ = nullptr;
      connection_status_ = co_await reconnect_to_block_server();
      reconnected_.notify_all();
    }
  }
}

Task<Result<Bytes>> MountedVolume::read(uint64_t offset, uint64_t length) {
  if (options_.bytes_per_second != 0) {
    next_read_time_ = std::max(next_read_time_, get_time() - kMaxBurstDuration) +
                      Duration(get_burst_cost(length) * std::nano::den / options_.bytes_per_second);
    co_await sleep_until(next_read_time_);
  }
  Result<Bytes> content = co_await read_from_block_server(offset, length);
  if (!content) {
    CO_TRY(connection_status_);
    content = Bytes();
    for (uint64_t begin = offset; begin < offset + length;) {
      const uint64_t end = std::min(round_down(begin, kBlockBytes) + kBlockBytes, offset + length);
      const Result<Bytes> block = co_await read_from_block_server(begin, end - begin);
      CO_TRY(connection_status_);
      append_bytes(*content, block.value_or(Bytes(end - begin, kUnreadableByte)));
      begin = end;
    }
  }
  read_bytes_ += length;
  co_return content;
}

}  // namespace tandemfs
