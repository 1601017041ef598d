#include "history/record.h"

#include <fmt/format.h>

#include <array>

#include "bench/message.h"

namespace tandemfs::history {

std::string format_time(Time time) {
  const Time seconds = time / kSecond;
  return fmt::format("{:02}:{:02}:{:02}.{:06}", seconds / 3600 % 24, seconds / 60 % 60,
                     seconds % 60, time % kSecond / 1000);
}

size_t get_file_size(uint64_t file_id) {
  const uint64_t bits = bench::mix_bits(file_id);
  const uint64_t size_class = bits % 256;
  const uint64_t limit = size_class < 4    ? 2 * kMebibyte
                         : size_class < 24 ? 96 * kKibibyte
                         : size_class < 64 ? 256
                                           : 9 * kKibibyte;
  return sizeof(bench::MessageHeader) + (bits >> 8) % limit;
}

const char* get_kind_name(Kind kind) {
  static constexpr std::array kNames = {
      "none",         "header",           "session",        "write-temporary",
      "close",        "remove-temporary", "deliver",        "link",
      "move",         "unlink",           "read",           "stat",
      "list-tokens",  "see-token",        "rename-token",   "stat-directory",
      "list-tree",    "see-directory",    "move-directory", "see-temporary",
      "audit",        "increment",        "append",         "see-append",
      "stat-file",    "move-noreplace",   "exchange",       "stat-append-log",
      "set-register", "close-register",   "get-register",   "see-holder-kill",
      "list-jobs",    "move-job",         "find-job",       "stat-job-parent"};
  static_assert(kNames.size() == static_cast<size_t>(Kind::kCount));
  return kNames[static_cast<size_t>(kind)];
}

const char* get_register_type_name(uint64_t key) {
  static constexpr std::array kNames = {"mode",           "xattr", "size",        "lock-file",
                                        "lock-directory", "byte",  "mapped-byte", "adjacent-byte"};
  static_assert(kNames.size() == static_cast<size_t>(RegisterType::kCount));
  return kNames[static_cast<size_t>(get_register_type(key))];
}

}  // namespace tandemfs::history
