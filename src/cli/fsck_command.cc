#include <fmt/format.h>
#include <unistd.h>

#include "block/image_file.h"
#include "cli/commands.h"
#include "cli/image.h"
#include "cli/units.h"
#include "fsck/repair/repair.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

// As in fsck(8).
constexpr int kCorrectedErrorsExitCode = 1;
constexpr int kUncorrectedErrorsExitCode = 4;
constexpr int kOperationalErrorExitCode = 8;

constexpr std::chrono::seconds kProgressInterval(2);

struct Arguments {
  std::string image_path;
  bool should_repair = false;
  bool should_salvage_log = false;
  RepairOptions options;
};

Result<RepairReport> check_or_repair_image(Arguments arguments) {
  Instant next_time = Instant::min();
  arguments.options.on_progress = [&](std::string_view pass, uint64_t done, uint64_t total) {
    if (const Instant time = get_time(); time >= next_time) {
      if (next_time != Instant::min()) {
        fmt::print(stderr, "{}: {}%\n", pass, 100 * done / std::max({total, done, uint64_t{1}}));
      }
      next_time = time + kProgressInterval;
    }
  };
  arguments.options.owner_uid = geteuid();
  arguments.options.owner_gid = getegid();
  arguments.options.on_change = [](const std::string& description) {
    fmt::print("repair: {}\n", description);
    std::fflush(stdout);  // A repetition after an interruption does not print it again.
  };
  const std::string& path = arguments.image_path;
  const ImageAccess repair_access =
      arguments.should_salvage_log ? ImageAccess::kSalvage : ImageAccess::kExclusive;
  const auto device =
      TRY(open_image_file(path, arguments.should_repair ? repair_access : ImageAccess::kReadOnly));
  arguments.options.device_damage = device->get_log_damage();
  arguments.options.has_lost_writes = device->has_lost_writes();
  EventLoop loop(generate_cluster_key());
  if (arguments.should_repair) {
    return add_image_context(path, loop.run(repair_volume(*device, arguments.options)));
  }
  return RepairReport{.check = TRY(add_image_context(
                          path, loop.run(check_volume(*device, arguments.options.on_progress))))};
}

int run_fsck(const Arguments& arguments) {
  const Result<RepairReport> result = check_or_repair_image(arguments);
  if (!result) {
    report_status(tl::unexpected(result.error()));
    return kOperationalErrorExitCode;
  }
  const FsckReport& report = result->check;
  for (const std::string& error : report.errors) {
    fmt::print("error: {}\n", error);
  }
  std::string outcome = result->is_repaired ? "repaired" : "clean";
  if (report.error_count > 0) {
    outcome =
        fmt::format("{} errors{}", report.error_count,
                    arguments.should_repair ? " would remain; the repair was not written" : "");
  }
  fmt::print("{}: {}\n", arguments.image_path, outcome);
  fmt::print("{} files, {} directories, {} orphans, {} unreplayed journals\n", report.file_count,
             report.directory_count, report.orphan_count, report.unreplayed_journal_count);
  fmt::print("{} used, {} reserved, {} free\n", format_size(report.used_bytes),
             format_size(report.reserved_bytes), format_size(report.free_bytes));
  if (report.error_count > 0) {
    return kUncorrectedErrorsExitCode;
  }
  return result->is_repaired ? kCorrectedErrorsExitCode : 0;
}

}  // namespace

void add_fsck_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("fsck", "Check or repair an offline volume");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("IMAGE", arguments->image_path, "Image file or raw device")->required();
  CLI::Option* repair = command.add_flag("--repair", arguments->should_repair,
                                         "Replay the journals and correct every error");
  command
      .add_flag(
          "--restore-superblock", arguments->options.restores_missing_superblock,
          "Restore the superblock from a copy even if the image no longer looks like a volume")
      ->needs(repair);
  command
      .add_flag("--salvage-log", arguments->should_salvage_log,
                "Apply what is intact of a corrupt or missing intent log, and give up the rest")
      ->needs(repair);
  command.footer(
      "Exit codes: 0 clean, 1 repaired, 4 inconsistent, 8 could not check or repair, 16 usage "
      "error.");
  command.callback([arguments, &exit_code] { exit_code = run_fsck(*arguments); });
}

}  // namespace tandemfs
