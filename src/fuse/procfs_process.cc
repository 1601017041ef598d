#include "fuse/procfs_process.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <charconv>
#include <csignal>

#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

std::optional<uint32_t> parse_number(std::string_view text) {
  uint32_t number = 0;
  const bool is_valid = std::from_chars(text.begin(), text.end(), number).ec == std::errc();
  return is_valid ? std::optional(number) : std::nullopt;
}

// A descriptor of /proc/PID is bound to its process, and serves as a pidfd.
class ProcfsProcess final : public CallerProcess {
 public:
  explicit ProcfsProcess(uint32_t id)
      : id_(id), directory_(open(fmt::format("/proc/{}", id).c_str(), O_RDONLY | O_CLOEXEC)) {}

  uint32_t get_id() const override { return id_; }

  std::set<uint32_t> list_thread_ids() const override {
    return list_numeric_names(fmt::format("/proc/thread-self/fd/{}/task", directory_.get()));
  }

  bool has_thread(uint32_t thread_id) const override {
    return faccessat(directory_.get(), fmt::format("task/{}", thread_id).c_str(), F_OK, 0) == 0;
  }

  bool send_kill_signal() override {
    return syscall(SYS_pidfd_send_signal, directory_.get(), SIGKILL, nullptr, 0) == 0;
  }

 private:
  uint32_t id_;
  FileDescriptor directory_;
};

}  // namespace

std::set<uint32_t> list_numeric_names(const std::filesystem::path& directory) {
  std::set<uint32_t> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    if (const std::optional<uint32_t> number = parse_number(entry->path().filename().native())) {
      numbers.insert(*number);
    }
  }
  return numbers;
}

std::set<uint32_t> list_process_ids() {
  std::set<uint32_t> process_ids = list_numeric_names("/proc");
  process_ids.erase(getpid());
  return process_ids;
}

std::shared_ptr<CallerProcess> open_process(uint32_t thread_id) {
  const std::string status = read_thread_file(static_cast<pid_t>(thread_id), "status");
  const std::optional<uint32_t> process_id = parse_number(find_status_value(status, "Tgid"));
  if (!process_id) {
    return nullptr;
  }
  const auto process = std::make_shared<ProcfsProcess>(*process_id);
  return process->has_thread(thread_id) ? process : nullptr;
}

}  // namespace tandemfs
