#include "fuse/process/file_size_limits.h"

#include <sstream>

#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr Duration kValidity = std::chrono::seconds(1);

uint64_t read_limit(pid_t thread_id) {
  constexpr std::string_view kKey = "\nMax file size ";
  const std::string text = read_thread_file(thread_id, "limits");
  std::string soft_limit;
  if (const size_t offset = text.find(kKey); offset != std::string::npos) {
    std::istringstream(text.substr(offset + kKey.size())) >> soft_limit;
  }
  return soft_limit == "unlimited" ? UINT64_MAX : std::strtoull(soft_limit.c_str(), nullptr, 10);
}

}  // namespace

uint64_t FileSizeLimits::get_limit(pid_t thread_id) {
  CachedLimit& limit = limits_[thread_id];
  if (limit.expiry_time <= get_time()) {
    limit = {read_limit(thread_id), get_time() + kValidity};
  }
  return limit.byte_count;
}

}  // namespace tandemfs
