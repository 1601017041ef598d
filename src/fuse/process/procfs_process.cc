#include "fuse/process/procfs_process.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <charconv>
#include <csignal>
#include <iterator>
#include <sstream>
#include <utility>
#include <vector>

#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

std::optional<uint32_t> parse_number(std::string_view text) {
  uint32_t number = 0;
  const bool is_valid = std::from_chars(text.begin(), text.end(), number).ec == std::errc();
  return is_valid ? std::optional(number) : std::nullopt;
}

// The current time in the unit of the field starttime of /proc/PID/stat.
uint64_t get_boot_ticks() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  const int64_t ticks_per_second = sysconf(_SC_CLK_TCK);
  return (now.tv_sec * ticks_per_second) + (now.tv_nsec * ticks_per_second / std::nano::den);
}

struct ProcessOrigin {
  uint32_t parent_id = 0;  // 0 if the process has no visible parent, or has been reaped.
  uint64_t start_ticks = 0;
};

ProcessOrigin read_origin(uint32_t process_id) {
  constexpr size_t kParentIndex = 1;
  constexpr size_t kStartTimeIndex = 19;
  const std::string text = read_thread_file(static_cast<pid_t>(process_id), "stat");
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeIndex) {
    return {};
  }
  return {parse_number(fields[kParentIndex]).value_or(0), std::stoull(fields[kStartTimeIndex])};
}

std::optional<uint32_t> read_process_id(uint32_t thread_id) {
  const std::string status = read_thread_file(static_cast<pid_t>(thread_id), "status");
  return parse_number(find_status_value(status, "Tgid"));
}

// A former lock holder may have started the node, whose own calls must succeed.
bool is_own_process(uint32_t process_id) { return std::cmp_equal(process_id, getpid()); }

// A descriptor of /proc/PID is bound to its process, and serves as a pidfd.
class ProcfsProcess final : public CallerProcess {
 public:
  ProcfsProcess(uint32_t id, uint64_t open_ticks)
      : id_(id),
        open_ticks_(open_ticks),
        directory_(open(fmt::format("/proc/{}", id).c_str(), O_RDONLY | O_CLOEXEC)) {}

  uint32_t get_id() const override { return id_; }
  uint64_t get_open_ticks() const override { return open_ticks_; }

  std::set<uint32_t> list_thread_ids() const override {
    return list_numeric_names(fmt::format("/proc/thread-self/fd/{}/task", directory_.get()));
  }

  bool has_thread(uint32_t thread_id) const override {
    return faccessat(directory_.get(), fmt::format("task/{}", thread_id).c_str(), F_OK, 0) == 0;
  }

  bool has_later_descendant(uint32_t thread_id) const override {
    const uint32_t process_id = read_process_id(thread_id).value_or(0);
    if (is_own_process(process_id)) {
      return false;
    }
    ProcessOrigin origin = read_origin(process_id);
    while (origin.parent_id != 0 && origin.parent_id != id_) {
      origin = read_origin(origin.parent_id);
    }
    return origin.parent_id == id_ && origin.start_ticks >= open_ticks_ && has_thread(id_);
  }

  bool send_kill_signal() override {
    return syscall(SYS_pidfd_send_signal, directory_.get(), SIGKILL, nullptr, 0) == 0;
  }

 private:
  uint32_t id_;
  uint64_t open_ticks_;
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
  const std::optional<uint32_t> process_id = read_process_id(thread_id);
  if (!process_id) {
    return nullptr;
  }
  const auto process = std::make_shared<ProcfsProcess>(*process_id, get_boot_ticks());
  return process->has_thread(thread_id) ? process : nullptr;
}

uint64_t read_start_ticks(uint32_t process_id) { return read_origin(process_id).start_ticks; }

std::shared_ptr<CallerProcess> reopen_process(uint32_t process_id, uint64_t open_ticks) {
  const auto process = std::make_shared<ProcfsProcess>(process_id, open_ticks);
  const bool is_same_process =
      read_origin(process_id).start_ticks <= open_ticks && process->has_thread(process_id);
  return is_same_process ? process : nullptr;
}

}  // namespace tandemfs
