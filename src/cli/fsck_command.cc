#include <fmt/format.h>

#include "block/image_file.h"
#include "cli/commands.h"
#include "cli/image.h"
#include "cli/units.h"
#include "fsck/fsck.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

// As in fsck(8).
constexpr int kUncorrectedErrorsExitCode = 4;
constexpr int kOperationalErrorExitCode = 8;

Result<FsckReport> check_image(const std::string& path) {
  const auto device = TRY(open_image_file(path, ImageAccess::kReadOnly));
  EventLoop loop(generate_cluster_key());
  return add_image_context(path, loop.run(check_volume(*device)));
}

int run_fsck(const std::string& path) {
  const Result<FsckReport> report = check_image(path);
  if (!report) {
    report_status(tl::unexpected(report.error()));
    return kOperationalErrorExitCode;
  }
  for (const std::string& error : report->errors) {
    fmt::print("error: {}\n", error);
  }
  fmt::print("{}: {}\n", path,
             report->error_count == 0 ? "clean" : fmt::format("{} errors", report->error_count));
  fmt::print("{} files, {} directories, {} orphans, {} unreplayed journals\n", report->file_count,
             report->directory_count, report->orphan_count, report->unreplayed_journal_count);
  fmt::print("{} used, {} reserved, {} free\n", format_size(report->used_bytes),
             format_size(report->reserved_bytes), format_size(report->free_bytes));
  return report->error_count == 0 ? 0 : kUncorrectedErrorsExitCode;
}

}  // namespace

void add_fsck_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("fsck", "Check an offline volume without changing it");
  const auto path = std::make_shared<std::string>();
  command.add_option("IMAGE", *path, "Image file or raw device")->required();
  command.footer("Exit codes: 0 clean, 4 inconsistent, 8 could not check, 16 usage error.");
  command.callback([path, &exit_code] { exit_code = run_fsck(*path); });
}

}  // namespace tandemfs
