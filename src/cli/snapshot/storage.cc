#include "cli/snapshot/storage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "base/file_descriptor.h"
#include "block/storage/log_location.h"
#include "cli/power_fence_command.h"
#include "cli/snapshot/reflink_copy.h"
#include "cli/units.h"

namespace tandemfs {
namespace {

using Path = std::filesystem::path;

constexpr std::chrono::minutes kCommandTimeout(5);
constexpr int kMaxCopyPassCount = 16;

// The image, and its intent log if the block server uses one.
std::vector<Path> list_image_files(const Path& image) {
  std::vector<Path> paths = {image};
  if (const Path log_path = get_log_path(image); exists(log_path)) {
    paths.push_back(log_path);
  }
  return paths;
}

Task<Status> copy_changes(std::shared_ptr<std::vector<ReflinkCopy>> copies) {
  for (ReflinkCopy& copy : *copies) {
    CO_TRY(co_await copy.copy_changes());
  }
  co_return Status();
}

class ReflinkStorage final : public SnapshotStorage {
 public:
  explicit ReflinkStorage(Path image) : image_(std::move(image)) {}

  Status check_capability(const Path& directory) const override {
    TRY(check_reflink_support(directory));
    uint64_t allocated_bytes = 0;
    for (const Path& path : list_image_files(image_)) {
      struct stat attributes{};
      if (stat(path.c_str(), &attributes) != 0) {
        return make_system_error(errno, "cannot stat " + path.string());
      }
      allocated_bytes += attributes.st_blocks * S_BLKSIZE;
    }
    // Each block becomes shared, so its next write takes a new one. A full filesystem stalls all
    // nodes.
    if (const uint64_t free_bytes = space(directory).available; free_bytes < allocated_bytes) {
      return make_error(
          ENOSPC,
          fmt::format("after a snapshot, writes to {} can need {}, and its filesystem has "
                      "{} free; delete a snapshot or enlarge that filesystem",
                      image_.string(), format_size(allocated_bytes), format_size(free_bytes)));
    }
    return {};
  }

  Task<Result<Capture>> prepare_capture(EventLoop& /*loop*/, BlockClient& client,
                                        std::string /*name*/, Path snapshot_image,
                                        Duration hold_timeout) const override {
    const auto copies = std::make_shared<std::vector<ReflinkCopy>>();
    for (const Path& path : list_image_files(image_)) {
      copies->push_back(CO_TRY(co_await ReflinkCopy::start(
          client, path == image_ ? ServedFile::kImage : ServedFile::kLog, path,
          snapshot_image.parent_path() / path.filename())));
    }
    // Each pass copies what has changed during the previous one.
    for (int count = 0; count < kMaxCopyPassCount; ++count) {
      const auto start_time = std::chrono::steady_clock::now();
      CO_TRY(co_await copy_changes(copies));
      if (std::chrono::steady_clock::now() - start_time < hold_timeout / 8) {
        break;
      }
    }
    co_return [copies] { return copy_changes(copies); };
  }

  Status attach_capture(const std::string& /*name*/, const Path& snapshot_image) const override {
    for (const Path& path : list_image_files(snapshot_image)) {
      TRY(TRY(open_file(path, FileAccess::kReadOnly))->sync());
    }
    return {};
  }

  Status delete_capture(const std::string& /*name*/) const override { return {}; }

 private:
  Status check_reflink_support(const Path& directory) const {
    const FileDescriptor source(open(image_.c_str(), O_RDONLY | O_CLOEXEC));
    if (!source) {
      return make_system_error(errno, "cannot open " + image_.string());
    }
    const FileDescriptor target(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
    const file_clone_range range{.src_fd = source.get(), .src_length = kBlockBytes};
    if (!target || ioctl(target.get(), FICLONERANGE, &range) != 0) {
      return make_system_error(
          errno, fmt::format("a snapshot needs an image file on XFS or btrfs, or the setting "
                             "snapshot_command; cannot make a reflink of {}",
                             image_.string()));
    }
    return {};
  }

  const Path image_;
};

class CommandStorage final : public SnapshotStorage {
 public:
  explicit CommandStorage(std::vector<std::string> command) : command_(std::move(command)) {}

  Status check_capability(const Path& /*directory*/) const override { return {}; }

  Task<Result<Capture>> prepare_capture(EventLoop& loop, BlockClient& /*client*/, std::string name,
                                        Path /*snapshot_image*/,
                                        Duration /*hold_timeout*/) const override {
    co_return [this, &loop, name] { return start_action(loop, {"capture", name}); };
  }

  Status attach_capture(const std::string& name, const Path& snapshot_image) const override {
    EventLoop loop(generate_cluster_key());
    return loop.run(start_action(loop, {"attach", name, snapshot_image}));
  }

  Status delete_capture(const std::string& name) const override {
    EventLoop loop(generate_cluster_key());
    return loop.run(start_action(loop, {"delete", name}));
  }

 private:
  Task<Status> start_action(EventLoop& loop, const std::vector<std::string>& arguments) const {
    std::vector<std::string> command = command_;
    command.insert(command.end(), arguments.begin(), arguments.end() - 1);
    return run_power_fence_command(loop, command, arguments.back(), kCommandTimeout);
  }

  const std::vector<std::string> command_;
};

}  // namespace

std::unique_ptr<SnapshotStorage> SnapshotStorage::create(Path image,
                                                         std::vector<std::string> command) {
  if (command.empty()) {
    return std::make_unique<ReflinkStorage>(std::move(image));
  }
  return std::make_unique<CommandStorage>(std::move(command));
}

}  // namespace tandemfs
