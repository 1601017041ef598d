#include "cli/snapshot/catalog.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <random>
#include <thread>

#include "base/text_file.h"
#include "block/block_client.h"
#include "block/image_file.h"
#include "block/storage/owner_record.h"
#include "block/write_hold.h"
#include "cli/units.h"

namespace tandemfs {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kIncompletePrefix = ".incomplete.";
constexpr std::string_view kCaptureNameFile = ".capture-name";
constexpr size_t kMaxNameLength = 64;
constexpr std::chrono::seconds kServerTimeout(5);
constexpr const char* kDefaultStateDirectory = "/var/lib/tandemfs-block-server";

// LVM and ZFS accept each of these names, and no program takes one for an option or a path.
Status validate_name(const std::string& name) {
  const auto is_valid = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("._-").find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxNameLength || name[0] == '.' || name[0] == '-' ||
      !std::ranges::all_of(name, is_valid)) {
    return make_error(EINVAL, fmt::format("invalid snapshot name {:?}: expected up to {} letters, "
                                          "digits, '.', '_' and '-', without a leading '.' or '-'",
                                          name, kMaxNameLength));
  }
  return {};
}

// Another host's catalog can have the same snapshot name on the same storage.
std::string generate_capture_name(const std::string& name) {
  std::random_device entropy;
  return fmt::format("{}-{:016x}", name, std::uniform_int_distribution<uint64_t>()(entropy));
}

Result<std::string> read_capture_name(const Path& snapshot_directory) {
  const Path path = snapshot_directory / kCaptureNameFile;
  // A capture of an earlier release has the name of its snapshot.
  return exists(path) ? read_text_file(path) : snapshot_directory.filename().string();
}

// Defers the signals that ask this process to end, because its end kills the capture.
class SignalBlock {
 public:
  SignalBlock() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
      sigaddset(&signals, signal_number);
    }
    pthread_sigmask(SIG_BLOCK, &signals, &previous_signals_);
  }
  SignalBlock(const SignalBlock&) = delete;
  SignalBlock& operator=(const SignalBlock&) = delete;
  ~SignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

 private:
  sigset_t previous_signals_{};
};

// Returns the boot id of the block server.
Task<Result<uint64_t>> capture_with_held_writes(EventLoop& loop, const ClusterConfig& cluster,
                                                const SnapshotStorage& storage, std::string name,
                                                Path snapshot_image) {
  const Duration timeout = std::min<Duration>(kMaxWriteHold, cluster.lease / 2);
  std::optional<SignalBlock> signal_block(std::in_place);  // The resolver's thread inherits it.
  const auto client = CO_TRY(
      co_await BlockClient::connect_to_owner(loop, cluster.list_block_servers(), kServerTimeout));
  signal_block.reset();
  const SnapshotStorage::Capture capture =
      CO_TRY(co_await storage.prepare_capture(loop, *client, name, snapshot_image, timeout));
  signal_block.emplace();
  CO_TRY(co_await client->hold_writes(timeout));
  const Status status = co_await capture();
  if (!CO_TRY(co_await client->release_writes())) {
    co_return make_error(ETIMEDOUT, fmt::format("the capture took longer than the {} for which "
                                                "writes can be held; no snapshot was made",
                                                format_duration(timeout)));
  }
  CO_TRY(Status(status));
  co_return client->get_boot_id();
}

// Holding the writes of one block server says nothing about an image that another one serves.
Status verify_capture(const Path& snapshot_image, uint64_t boot_id) {
  const auto owner = TRY(read_owner_record(*TRY(open_file(snapshot_image, FileAccess::kReadOnly))));
  if (!owner || owner->boot_id != boot_id) {
    return make_error(EINVAL, "the captured image is not the one that block_server serves");
  }
  TRY(open_image_file(snapshot_image, ImageAccess::kSnapshot));  // Checks the log.
  return {};
}

// The processes of a mount exit a moment after `umount` has returned.
bool wait_until_unused(const Path& image_path) {
  const FileDescriptor image(::open(image_path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  while (image && flock(image.get(), LOCK_EX | LOCK_NB) != 0) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace

SnapshotCatalog::SnapshotCatalog(Settings settings, Path directory)
    : settings_(std::move(settings)),
      directory_(std::move(directory)),
      storage_(SnapshotStorage::create(settings_.image, settings_.snapshot_command)) {}

Result<SnapshotCatalog> SnapshotCatalog::open(const Settings& settings) {
  Settings resolved = settings;
  Path parent =
      settings.state_directory.empty() ? kDefaultStateDirectory : settings.state_directory;
  if (settings.snapshot_command.empty()) {
    std::error_code error;
    resolved.image = canonical(settings.image, error);
    if (error) {
      return make_system_error(error.value(), "cannot find " + settings.image.string());
    }
    parent = resolved.image.parent_path();
  }
  // The pattern IMAGE* of the backup procedures must not match it.
  return SnapshotCatalog(resolved,
                         absolute(parent) / ("snapshots." + resolved.image.filename().string()));
}

std::vector<Snapshot> SnapshotCatalog::list_snapshots() const {
  std::vector<Snapshot> snapshots;
  if (exists(directory_)) {
    for (const Path& path : std::filesystem::directory_iterator(directory_)) {
      if (const Result<Snapshot> snapshot = find_snapshot(path.filename())) {
        snapshots.push_back(*snapshot);
      }
    }
  }
  std::ranges::sort(snapshots, {}, &Snapshot::creation_time);
  return snapshots;
}

Result<Snapshot> SnapshotCatalog::find_snapshot(const std::string& name) const {
  TRY(validate_name(name));
  std::error_code error;
  const auto creation_time = last_write_time(directory_ / name, error);
  if (error) {
    return make_system_error(
        error.value(), fmt::format("cannot find the snapshot {} in {}", name, directory_.string()));
  }
  return Snapshot{name, directory_ / name / settings_.image.filename(), creation_time};
}

Result<Snapshot> SnapshotCatalog::create_snapshot(const std::string& name) const {
  TRY(validate_name(name));
  TRY(require_block_server(settings_));
  TRY(storage_->check_capability(directory_.parent_path()));
  const FileDescriptor lock = TRY(begin_change());
  if (find_snapshot(name)) {
    return make_error(EEXIST, fmt::format("the snapshot {} exists", name));
  }
  const std::string capture_name = generate_capture_name(name);
  const Path path = get_incomplete_path(capture_name);
  create_directory(path);
  TRY(write_text_file(path / kCaptureNameFile, capture_name, 0600, IfExists::kFail));
  TRY(sync_parent_directory(path));
  const Path snapshot_image = path / settings_.image.filename();
  if (const Status status = capture_volume(capture_name, snapshot_image); !status) {
    std::ignore = delete_incomplete_snapshot(capture_name);  // The next change repeats it.
    return tl::unexpected(status.error());
  }
  TRY(sync_parent_directory(snapshot_image));
  rename(path, directory_ / name);
  TRY(sync_parent_directory(path));
  return find_snapshot(name);
}

Status SnapshotCatalog::delete_snapshot(const std::string& name) const {
  TRY(find_snapshot(name));
  const FileDescriptor lock = TRY(begin_change());
  const Snapshot snapshot = TRY(find_snapshot(name));
  if (!wait_until_unused(snapshot.image)) {
    return make_error(EBUSY, fmt::format("the snapshot {} is mounted or being checked", name));
  }
  const std::string capture_name = TRY(read_capture_name(directory_ / name));
  rename(directory_ / name, get_incomplete_path(capture_name));
  TRY(sync_parent_directory(directory_ / name));
  return delete_incomplete_snapshot(capture_name);
}

Result<FileDescriptor> SnapshotCatalog::begin_change() const {
  create_directories(directory_.parent_path());
  if (mkdir(directory_.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error(errno, "cannot create " + directory_.string());
  }
  TRY(sync_parent_directory(directory_));
  FileDescriptor lock(::open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(errno, "cannot lock " + directory_.string());
  }
  for (const Path& path : std::filesystem::directory_iterator(directory_)) {
    if (const std::string name = path.filename(); name.starts_with(kIncompletePrefix)) {
      TRY(delete_incomplete_snapshot(name.substr(kIncompletePrefix.size())));
    }
  }
  return lock;
}

Status SnapshotCatalog::capture_volume(const std::string& name, const Path& snapshot_image) const {
  EventLoop loop(TRY(load_cluster_key(settings_)));
  const uint64_t boot_id = TRY(
      loop.run(capture_with_held_writes(loop, settings_.cluster, *storage_, name, snapshot_image)));
  TRY(storage_->attach_capture(name, snapshot_image));
  return verify_capture(snapshot_image, boot_id);
}

Status SnapshotCatalog::delete_incomplete_snapshot(const std::string& name) const {
  TRY(storage_->delete_capture(name));
  remove_all(get_incomplete_path(name));
  return {};
}

Path SnapshotCatalog::get_incomplete_path(const std::string& name) const {
  return directory_ / (std::string(kIncompletePrefix) + name);
}

}  // namespace tandemfs
