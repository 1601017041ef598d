// Puts, reads, lists or removes a range of numbered files through mounts, and verifies each answer.
// A file's path and content follow from its index. bench/growth runs it.

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <thread>

#include "base/file_descriptor.h"
#include "library/tandemfs.h"

namespace tandemfs::scale {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kFilesPerBatch = 250;
constexpr uint64_t kFilesPerMailbox = 4 * kFilesPerBatch;
constexpr uint64_t kFilesPerSecond = 40'000;
constexpr uint64_t kFirstSecond = 1'700'000'000;
constexpr uint64_t kDomainCount = 100;
constexpr size_t kMaxBodyBytes = 4096;

struct Options {
  std::string operation;
  std::vector<std::string> mounts;
  std::string directory;
  bool uses_mailboxes = false;
  uint64_t first_index = 0;
  uint64_t file_count = 0;
  uint64_t batch_stride = 1;
  uint64_t host_count = 64;
  uint64_t files_per_body = 997;
  size_t threads_per_mount = 2;
};

struct Progress {
  std::atomic<uint64_t> file_count;
  std::atomic<uint64_t> retry_count;
  std::atomic<bool> has_failed;
  std::mutex mutex;
  std::vector<double> latencies_ms;
};

std::string format_name(const Options& options, uint64_t index) {
  return fmt::format("{}.{:x}.h{}", kFirstSecond + index / kFilesPerSecond, index,
                     index / kFilesPerMailbox % options.host_count);
}

std::string make_content(const Options& options, uint64_t index) {
  std::string content;
  if (index % options.files_per_body == 0) {
    const size_t size = 1 + index % kMaxBodyBytes;
    while (content.size() < size) {
      content += fmt::format("{}:{} ", index, content.size());
    }
    content.resize(size);
  }
  return content;
}

Result<FileDescriptor> open_directory(const Options& options, const std::string& mount,
                                      uint64_t index) {
  std::vector<std::string> components = {options.directory};
  if (options.uses_mailboxes) {
    const uint64_t mailbox = index / kFilesPerMailbox;
    components.push_back(std::to_string(mailbox % kDomainCount));
    components.push_back(std::to_string(mailbox));
  }
  std::string path = fmt::format("{}/{}", mount, fmt::join(components, "/"));
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory && errno == ENOENT && options.operation == "put") {
    path = mount;
    for (const std::string& component : components) {
      path += "/" + component;
      if (mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) {
        return make_system_error(errno, path);
      }
    }
    directory = FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  }
  if (!directory) {
    return make_system_error(errno, path);
  }
  return directory;
}

// `is_retry`: an earlier attempt has lost its mount, and may have made any of the changes.
Status run_batch(const Options& options, const std::string& mount, uint64_t first_index,
                 bool is_retry) {
  const FileDescriptor directory = TRY(open_directory(options, mount, first_index));
  const std::unique_ptr<tandemfs_channel, decltype(&tandemfs_close_channel)> channel(
      tandemfs_open_channel(directory.get()), tandemfs_close_channel);
  if (!channel) {
    return make_system_error(errno, "tandemfs_open_channel");
  }
  const auto kind = options.operation == "put"   ? TANDEMFS_PUT
                    : options.operation == "get" ? TANDEMFS_GET
                                                 : TANDEMFS_REMOVE;
  std::vector<std::string> names(kFilesPerBatch);
  std::vector<std::string> contents(kFilesPerBatch);
  std::vector<std::string> buffers(kFilesPerBatch);
  std::vector<tandemfs_operation> operations(kFilesPerBatch);
  for (size_t offset = 0; offset < kFilesPerBatch; ++offset) {
    names[offset] = format_name(options, first_index + offset);
    contents[offset] = make_content(options, first_index + offset);
    buffers[offset].resize(contents[offset].size());
    operations[offset] = {.kind = kind,
                          .name = names[offset].c_str(),
                          .data = contents[offset].data(),
                          .buffer = buffers[offset].data(),
                          .size = contents[offset].size(),
                          .mode = 0644,
                          .flags = kind == TANDEMFS_PUT ? unsigned{TANDEMFS_NOREPLACE} : 0,
                          .error = EINPROGRESS};
  }
  tandemfs_run_batch(channel.get(), operations.data(), operations.size());
  for (size_t offset = 0; offset < kFilesPerBatch; ++offset) {
    const tandemfs_operation& operation = operations[offset];
    const bool was_applied = is_retry && kind != TANDEMFS_GET &&
                             operation.error == (kind == TANDEMFS_PUT ? EEXIST : ENOENT);
    if (operation.error != 0 && !was_applied) {
      return make_system_error(operation.error, names[offset]);
    }
    if (kind == TANDEMFS_GET &&
        (operation.file_size != operation.size || buffers[offset] != contents[offset])) {
      return make_error(EBADMSG, names[offset] + " has the wrong content");
    }
  }
  return {};
}

// Fails unless the directory has exactly the files from `first_index` to before `end_index`.
Status verify_listing(const Options& options, const std::string& mount, uint64_t first_index,
                      uint64_t end_index) {
  FileDescriptor directory = TRY(open_directory(options, mount, first_index));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(directory.release()), closedir);
  std::vector<bool> is_listed(end_index - first_index);
  uint64_t entry_count = 0;
  errno = 0;
  while (const dirent* entry = readdir(stream.get())) {
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") {
      continue;
    }
    const uint64_t index = std::strtoull(entry->d_name + name.find('.') + 1, nullptr, 16);
    if (index < first_index || index >= end_index || name != format_name(options, index) ||
        is_listed[index - first_index]) {
      return make_error(EBADMSG, fmt::format("the entry {} is unexpected or repeated", name));
    }
    is_listed[index - first_index] = true;
    ++entry_count;
  }
  if (errno != 0) {
    return make_system_error(errno, "readdir");
  }
  if (entry_count != is_listed.size()) {
    return make_error(EBADMSG, fmt::format("the listing from index {} has {} of {} entries",
                                           first_index, entry_count, is_listed.size()));
  }
  return {};
}

// Runs the work units of one thread. All batches of a mailbox, or of a host, belong to one mount.
// After the loss of its mount, the thread continues on the first one.
void run_worker(const Options& options, size_t worker_index, Progress& progress) {
  const size_t mount_index = worker_index % options.mounts.size();
  const bool is_listing = options.operation == "list";
  const uint64_t unit_size = !is_listing              ? kFilesPerBatch
                             : options.uses_mailboxes ? kFilesPerMailbox
                                                      : std::max<uint64_t>(options.file_count, 1);
  const uint64_t end_index = options.first_index + options.file_count;
  std::string mount = options.mounts[mount_index];
  uint64_t mount_unit_count = 0;
  for (uint64_t index = options.first_index;
       (index < end_index || index == options.first_index) && !progress.has_failed;
       index += unit_size * options.batch_stride) {
    if (index / kFilesPerMailbox % options.mounts.size() != mount_index ||
        mount_unit_count++ % options.threads_per_mount != worker_index / options.mounts.size()) {
      continue;
    }
    const uint64_t unit_end = std::min(index + unit_size, end_index);
    const auto run_unit = [&](bool is_retry) {
      return is_listing ? verify_listing(options, mount, index, unit_end)
                        : run_batch(options, mount, index, is_retry);
    };
    const auto start_time = Clock::now();
    Status status = run_unit(false);
    if (!status && (status.error().code == ENOTCONN || status.error().code == ECONNABORTED)) {
      ++progress.retry_count;
      mount = options.mounts.front();
      status = run_unit(true);
    }
    if (!status) {
      fmt::print(stderr, "{} on {}: {}\n", options.operation, mount, status.error().to_string());
      progress.has_failed = true;
      return;
    }
    progress.file_count += unit_end - index;
    const std::scoped_lock lock(progress.mutex);
    progress.latencies_ms.push_back(
        std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
  }
}

bool run_workers(const Options& options) {
  Progress progress;
  const auto start_time = Clock::now();
  {
    std::vector<std::jthread> threads(options.mounts.size() * options.threads_per_mount);
    for (size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread([&, index] { run_worker(options, index, progress); });
    }
  }
  if (progress.has_failed) {
    return false;
  }
  const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  std::vector<double>& latencies = progress.latencies_ms;
  std::ranges::sort(latencies);
  fmt::print("{} files, {:.0f}/s, call ms: median {:.0f}, p99 {:.0f}, max {:.0f}; {} retries\n",
             progress.file_count.load(), static_cast<double>(progress.file_count) / seconds,
             latencies.at(latencies.size() / 2), latencies.at(latencies.size() * 99 / 100),
             latencies.back(), progress.retry_count.load());
  return true;
}

}  // namespace
}  // namespace tandemfs::scale

int main(int argc, char** argv) try {
  tandemfs::scale::Options options;
  const CLI::Validator is_whole_mailboxes(
      [](const std::string& value) {
        return std::stoull(value) % tandemfs::scale::kFilesPerMailbox == 0
                   ? ""
                   : "must be a multiple of 1000";
      },
      "MULTIPLE OF 1000");
  CLI::App app("Put, read, list or remove a range of numbered files, and verify each answer");
  app.add_option("operation", options.operation)
      ->check(CLI::IsMember({"put", "get", "list", "remove"}))
      ->required();
  app.add_option("--mounts", options.mounts)->delimiter(',')->required();
  app.add_option("--directory", options.directory, "A name in the root directory")->required();
  app.add_flag("--mailboxes", options.uses_mailboxes, "Use a subdirectory for each 1000 files");
  app.add_option("--first", options.first_index, "The first index")->check(is_whole_mailboxes);
  app.add_option("--count", options.file_count)->check(is_whole_mailboxes)->required();
  app.add_option("--stride", options.batch_stride, "Run only every N-th batch or listing")
      ->check(CLI::PositiveNumber);
  app.add_option("--hosts", options.host_count, "Host names in the file names")
      ->check(CLI::PositiveNumber);
  app.add_option("--files-per-body", options.files_per_body, "The other files are empty")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads_per_mount, "For each mount")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  return tandemfs::scale::run_workers(options) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "file_set: %s\n", exception.what());
  return EXIT_FAILURE;
}
