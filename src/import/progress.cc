#include "import/progress.h"

#include <fmt/format.h>

namespace tandemfs::tree_import {

bool Progress::report_status(const std::filesystem::path& path, const Status& status) {
  if (!status) {
    ++error_count;
    fmt::print(stderr, "import: {:?}: {}\n", path.native(), status.error().to_string());
  }
  return status.has_value();
}

// The import itself reports the errors.
void Progress::count_entries(const std::stop_token& stop, const std::filesystem::path& source) {
  std::error_code error;
  std::filesystem::recursive_directory_iterator entry(
      source, std::filesystem::directory_options::skip_permission_denied, error);
  for (; !error && entry != end(entry) && !stop.stop_requested(); entry.increment(error)) {
    ++total_count_;
  }
  is_total_final_ = !error;
}

double Progress::get_elapsed_seconds() const {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
}

std::string Progress::format_progress() const {
  const uint64_t done_count = visited_count;
  const uint64_t total_count = std::max<uint64_t>(total_count_, done_count);
  const double rate =
      static_cast<double>(std::max<uint64_t>(done_count, 1)) / get_elapsed_seconds();
  const auto seconds_left =
      static_cast<uint64_t>(static_cast<double>(total_count - done_count) / rate);
  return fmt::format(
      "{1} of {0}{2} entries, {3:.0f} a second, {4} errors, {0}{5}:{6:02}:{7:02} left",
      is_total_final_ ? "" : "at least ", done_count, total_count, rate, error_count.load(),
      seconds_left / 3600, seconds_left / 60 % 60, seconds_left % 60);
}

std::string Progress::format_summary(bool is_verification) const {
  const double seconds = get_elapsed_seconds();
  if (is_verification) {
    return fmt::format("{} files are equal, {} errors, {:.1f} s", unchanged_count.load(),
                       error_count.load(), seconds);
  }
  return fmt::format(
      "{} files copied, {} unchanged, {} errors, {:.1f} s, {:.0f} files/s, {:.1f} MB/s",
      copied_count.load(), unchanged_count.load(), error_count.load(), seconds,
      static_cast<double>(copied_count) / seconds,
      static_cast<double>(copied_bytes) / seconds / 1e6);
}

}  // namespace tandemfs::tree_import
