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

// Returns the highest mark in the files `prefix`*`suffix` of `directory`. Those of `incarnation`
// take precedence, because the others may be of a restored copy.
Result<HighWaterMark> find_inherited_mark(const Path& directory, const std::string& prefix,
                                          const std::string& suffix, uint64_t incarnation) {
  const auto get_rank = [=](const HighWaterMark& mark) {
    return std::pair(mark.incarnation == incarnation && mark != HighWaterMark{}, mark);
  };
  HighWaterMark mark;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (const std::string name = entry->path().filename();
        name.starts_with(prefix) && name.ends_with(suffix)) {
      const HighWaterMark other_mark = read_mark_file(entry->path()).value_or(HighWaterMark{});
      mark = std::ranges::max(mark, other_mark, {}, get_rank);
    }
  }
  if (error) {
    return make_system_error(error.value(), fmt::format("cannot list {:?}", directory.string()));
  }
  return mark;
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
  FileMarkStore(Path directory, uint32_t server_id, const Endpoint& address)
      : directory_(std::move(directory)),
        id_suffix_(fmt::format("-{}", server_id)),
        address_hash_(compute_checksum(as_byte_span(address.to_string()), 0)) {}

  Task<Result<HighWaterMark>> load_mark(std::string volume_name, uint64_t incarnation) override {
    return run_on_thread([path = get_path(volume_name), prefix = get_mark_prefix(volume_name),
                          suffix = id_suffix_, incarnation] {
      Result<HighWaterMark> mark = read_mark_file(path);
      return mark == HighWaterMark{}
                 ? find_inherited_mark(path.parent_path(), prefix, suffix, incarnation)
                 : mark;
    });
  }

  Task<Status> save_mark(std::string volume_name, HighWaterMark mark) override {
    return run_on_thread(
        [path = get_path(volume_name), mark] { return write_mark_file(path, mark); });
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
  static std::string get_mark_prefix(const std::string& volume_name) {
    return "mark-" + volume_name;
  }

  Path get_own_path(const std::string& prefix) const {
    return directory_ / fmt::format("{}-{:016x}{}", prefix, address_hash_, id_suffix_);
  }

  Path get_heartbeat_path() const { return get_own_path("final-heartbeats"); }

  Path get_path(const std::string& volume_name) const {
    return get_own_path(get_mark_prefix(volume_name));
  }

  const Path directory_;
  const std::string id_suffix_;
  const uint64_t address_hash_;
};

}  // namespace

Result<std::unique_ptr<MarkStore>> open_file_mark_store(const Path& directory, uint32_t server_id,
                                                        const Endpoint& address) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error || faccessat(AT_FDCWD, directory.c_str(), W_OK | X_OK, AT_EACCESS) != 0) {
    return make_system_error(
        error ? error.value() : errno,
        fmt::format("a lock server needs a writable state directory; set --state-directory, "
                    "because {:?} is not one",
                    directory.string()));
  }
  return std::make_unique<FileMarkStore>(directory, server_id, address);
}

Path get_default_mark_directory() {
  const char* const home = std::getenv("HOME");
  const Path parent = geteuid() == 0 || home == nullptr ? "/var/lib" : Path(home) / ".local/state";
  return parent / "tandemfs-lock-server";
}

}  // namespace tandemfs
