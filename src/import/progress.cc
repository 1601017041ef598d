#include "import/progress.h"

#include <fmt/format.h>

#include "import/directory_stream.h"

namespace tandemfs::tree_import {
namespace {

// Fails if `stop` is requested. The import itself reports the errors of entries.
Status count_entries_below(const std::stop_token& stop, int parent, const std::string& name,
                           std::atomic<uint64_t>& count) {
  const Entry directory = TRY(Entry::open(parent, name, O_PATH | O_DIRECTORY));
  return TRY(DirectoryStream::open(directory))->visit_names([&](const ListedName& listed) {
    ++count;
    if (listed.type == DT_DIR || listed.type == DT_UNKNOWN) {
      std::ignore = count_entries_below(stop, directory.get_descriptor(), listed.name, count);
    }
    return stop.stop_requested() ? make_error(ECANCELED) : Status();
  });
}

}  // namespace

bool Progress::report_status(const std::filesystem::path& path, const Status& status) {
  if (!status) {
    ++error_count;
    fmt::print(stderr, "import: {:?}: {}\n", path.native(), status.error().to_string());
  }
  return status.has_value();
}

void Progress::count_entries(const std::stop_token& stop, const std::filesystem::path& source) {
  is_total_final_ = count_entries_below(stop, AT_FDCWD, source / ".", total_count_).has_value();
}

void Progress::count_omitted_xattr(const std::string& name) {
  const std::lock_guard lock(omission_mutex_);
  ++omission_counts_[name];
}

void Progress::print_omitted_xattrs() {
  const std::lock_guard lock(omission_mutex_);
  for (const auto& [name, count] : omission_counts_) {
    fmt::print(stderr,
               "import: omitted the attribute {:?} of {} entries, which only the source's "
               "filesystem supports\n",
               name, count);
  }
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
