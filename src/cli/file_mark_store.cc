#include "cli/file_mark_store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <future>

#include "base/checksum.h"
#include "base/detached_thread.h"
#include "base/file_descriptor.h"
#include "base/text_file.h"

namespace tandemfs {
namespace {

using Path = std::filesystem::path;

constexpr Duration kMinPollInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(20);

// The whole file. It lies within one sector, so overwriting it is atomic.
struct MarkFile {
  HighWaterMark mark;
  uint64_t checksum = compute_checksum(get_struct_bytes(mark), 0);
};

Result<HighWaterMark> read_mark_file(const Path& path) {
  const Result<std::string> content = read_text_file(path);
  if (!content) {
    return content.error().code == ENOENT ? Result<HighWaterMark>()
                                          : tl::unexpected(content.error());
  }
  const auto file = ByteReader(as_byte_span(*content)).read_struct<MarkFile>();
  if (!file || file->checksum != MarkFile{file->mark}.checksum) {
    return make_error(EIO, fmt::format("{:?} is corrupt", path.string()));
  }
  return file->mark;
}

// A mark's file is named PREFIX-BLOCK_SERVER-ADDRESS-ID, or PREFIX-ID by earlier releases.
struct MarkName {
  std::string prefix;
  std::string block_server;
  std::string address;
  std::string id;

  std::string to_string() const { return prefix + block_server + address + id; }
};

// Returns the highest mark of the server's own address, or else of the files that it may inherit.
// A mark that shares neither an address nor `incarnation` with this cluster is of a copy.
Result<HighWaterMark> find_mark(const Path& directory, const MarkName& own_name,
                                uint64_t incarnation) {
  HighWaterMark own_mark = TRY(read_mark_file(directory / own_name.to_string()));
  HighWaterMark inherited_mark;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(own_name.prefix) || !name.ends_with(own_name.id)) {
      continue;
    }
    const HighWaterMark mark = read_mark_file(entry->path()).value_or(HighWaterMark{});
    if (name.ends_with(own_name.address + own_name.id)) {
      own_mark = std::max(own_mark, mark);
    } else if (mark.incarnation == incarnation || name == own_name.prefix + own_name.id ||
               name.starts_with(own_name.prefix + own_name.block_server)) {
      inherited_mark = std::max(inherited_mark, mark);
    }
  }
  if (error) {
    return make_system_error(error.value(), fmt::format("cannot list {:?}", directory.string()));
  }
  return own_mark != HighWaterMark{} ? own_mark : inherited_mark;
}

std::string format_address_hash(const Endpoint& address) {
  return fmt::format("-{:016x}", compute_checksum(as_byte_span(address.to_string()), 0));
}

// Overwrites an existing file, because the filesystem may be full.
Status write_mark_file(const Path& path, const HighWaterMark& mark) {
  const MarkFile content{mark};
  const std::string_view bytes = as_string_view(get_struct_bytes(content));
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (!file && errno == ENOENT) {
    return write_text_file(path, bytes, 0644, IfExists::kReplace);
  }
  if (!file || pwrite(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) {
    return make_system_error(errno, fmt::format("cannot write {:?}", path.string()));
  }
  return {};
}

// The file holds a checksum and then the bytes.
Result<Bytes> read_heartbeat_file(const Path& path) {
  const Result<std::string> content = read_text_file(path);
  if (!content) {
    return content.error().code == ENOENT ? Result<Bytes>() : tl::unexpected(content.error());
  }
  const ByteSpan file = as_byte_span(*content);
  const auto checksum = ByteReader(file).read_struct<uint64_t>();
  if (!checksum || *checksum != compute_checksum(file.subspan(sizeof(uint64_t)), 0)) {
    return make_error(EIO, fmt::format("{:?} is corrupt", path.string()));
  }
  return Bytes(file.begin() + sizeof(uint64_t), file.end());
}

Status write_heartbeat_file(const Path& path, ByteSpan bytes) {
  const uint64_t checksum = compute_checksum(bytes, 0);
  std::string content(as_string_view(get_struct_bytes(checksum)));
  content += as_string_view(bytes);
  return write_text_file(path, content, 0644, IfExists::kReplace);
}

// The thread outlives a cancelled task, so a hung disk cannot prevent the exit of the process.
template <typename Function>
Task<std::invoke_result_t<Function>> run_on_thread(Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  CO_TRY(start_detached_thread(std::move(task)));
  for (Duration interval = kMinPollInterval;
       result.wait_for(Duration::zero()) != std::future_status::ready;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    co_await sleep_for(interval);
  }
  co_return result.get();
}

class FileMarkStore final : public MarkStore {
 public:
  FileMarkStore(Path directory, const ClusterConfig& config, uint32_t server_id)
      : directory_(std::move(directory)),
        name_{.block_server = format_address_hash(config.block_server),
              .address = format_address_hash(config.lock_servers[server_id]),
              .id = fmt::format("-{}", server_id)} {}

  Task<Result<HighWaterMark>> load_mark(std::string volume_name, uint64_t incarnation) override {
    return run_on_thread([directory = directory_, name = get_mark_name(volume_name), incarnation] {
      return find_mark(directory, name, incarnation);
    });
  }

  Task<Status> save_mark(std::string volume_name, HighWaterMark mark) override {
    return run_on_thread([path = directory_ / get_mark_name(volume_name).to_string(), mark] {
      return write_mark_file(path, mark);
    });
  }

  Task<Result<Bytes>> load_final_heartbeats() override {
    return run_on_thread([path = get_heartbeat_path()] { return read_heartbeat_file(path); });
  }

  Task<Status> save_final_heartbeats(Bytes bytes) override {
    return run_on_thread([path = get_heartbeat_path(), bytes = std::move(bytes)] {
      return write_heartbeat_file(path, bytes);
    });
  }

 private:
  MarkName get_mark_name(const std::string& volume_name) const {
    MarkName name = name_;
    name.prefix = "mark-" + volume_name;
    return name;
  }

  Path get_heartbeat_path() const {
    return directory_ / ("final-heartbeats" + name_.address + name_.id);
  }

  const Path directory_;
  const MarkName name_;  // Without a prefix.
};

}  // namespace

Result<std::unique_ptr<MarkStore>> open_file_mark_store(const Path& directory,
                                                        const ClusterConfig& config,
                                                        uint32_t server_id) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error || faccessat(AT_FDCWD, directory.c_str(), W_OK | X_OK, AT_EACCESS) != 0) {
    return make_system_error(
        error ? error.value() : errno,
        fmt::format("a lock server needs a writable state directory; set --state-directory, "
                    "because {:?} is not one",
                    directory.string()));
  }
  return std::make_unique<FileMarkStore>(directory, config, server_id);
}

Path get_default_mark_directory() {
  const char* const home = std::getenv("HOME");
  const Path parent = geteuid() == 0 || home == nullptr ? "/var/lib" : Path(home) / ".local/state";
  return parent / "tandemfs-lock-server";
}

}  // namespace tandemfs
