#include <fmt/format.h>
#include <unistd.h>

#include "block/image_file.h"
#include "cli/commands.h"
#include "cli/image.h"
#include "cli/units.h"
#include "fsck/repair/repair.h"
#include "fsck/repair/superblock_repair.h"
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
  bool should_restore_stamp = false;
  bool should_verify_data = false;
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
  EventLoop loop(generate_cluster_key());
  LogRecoveryOptions log_options{.restores_stamp = arguments.should_restore_stamp};
  if (arguments.should_repair) {
    log_options.find_log_area = [&](BlockDevice& device) {
      return add_image_context(path, loop.run(load_superblock(device, arguments.options)))
          .map([](const LoadedSuperblock& loaded) { return loaded.superblock.get_log_area(); });
    };
  }
  const auto device = TRY(open_image_file(
      path, arguments.should_repair ? repair_access : ImageAccess::kReadOnly, log_options));
  arguments.options.reserves_log_area = device->is_raw_device();
  arguments.options.device_damage = device->get_log_damage();
  arguments.options.has_lost_writes = device->has_lost_writes();
  const auto run_check = [&] {
    const ProgressCallback& on_progress = arguments.options.on_progress;
    return add_image_context(
        path, loop.run(arguments.should_verify_data ? check_volume_and_data(*device, on_progress)
                                                    : check_volume(*device, on_progress)));
  };
  if (!arguments.should_repair) {
    device->start_read_threads();
    return RepairReport{.check = TRY(run_check())};
  }
  RepairReport report =
      TRY(add_image_context(path, loop.run(repair_volume(*device, arguments.options))));
  if (arguments.should_verify_data) {
    report.check.data = TRY(run_check()).data;
  }
  return report;
}

void print_damaged_files(const DataReport& report) {
  for (const auto& [address, damage] : report.damaged_files) {
    const std::string description =
        damage.lost_data_description != nullptr
            ? fmt::format("inode {}, {}", address / kSectorBytes, damage.lost_data_description)
            : fmt::format("inode {}, {} blocks, the first at offset {}", address / kSectorBytes,
                          damage.block_count, damage.first_offset);
    for (const std::string& path : damage.paths) {
      fmt::print("damaged: {:?}: {}\n", path, description);
    }
    if (damage.paths.empty()) {
      fmt::print("damaged: no path: {}\n", description);
    }
  }
}

int run_fsck(const Arguments& arguments) {
  const Result<RepairReport> result = check_or_repair_image(arguments);
  if (!result) {
    report_status(tl::unexpected(result.error()));
    return kOperationalErrorExitCode;
  }
  if (result->new_log_area_bytes != 0) {
    fmt::print("reserved {} of the journals for the block server's intent log\n",
               format_size(result->new_log_area_bytes));
  }
  const FsckReport& report = result->check;
  for (const std::string& error : report.errors) {
    fmt::print("error: {}\n", error);
  }
  print_damaged_files(report.data);
  const size_t damaged_file_count = report.data.damaged_files.size();
  std::string outcome = result->is_repaired ? "repaired" : "clean";
  if (report.error_count > 0) {
    outcome =
        fmt::format("{} errors{}", report.error_count,
                    arguments.should_repair ? " would remain; the repair was not written" : "");
  } else if (damaged_file_count > 0) {
    outcome = fmt::format("{} damaged files; restore them from a backup", damaged_file_count);
  }
  fmt::print("{}: {}\n", arguments.image_path, outcome);
  fmt::print("{} files, {} directories, {} orphans, {} unreplayed journals\n", report.file_count,
             report.directory_count, report.orphan_count, report.unreplayed_journal_count);
  fmt::print("{} used, {} reserved, {} free\n", format_size(report.used_bytes),
             format_size(report.reserved_bytes), format_size(report.free_bytes));
  if (report.data.unverified_file_count > 0) {
    fmt::print("{} files of an earlier release have no checksum; a copy of each gets one\n",
               report.data.unverified_file_count);
  }
  if (report.error_count > 0 || damaged_file_count > 0) {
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
  command.add_flag("--verify-data", arguments->should_verify_data,
                   "Also compare all file data with its checksums, and list the damaged files");
  command
      .add_flag(
          "--restore-superblock", arguments->options.restores_missing_superblock,
          "Restore the superblock from a copy even if the image no longer looks like a volume")
      ->needs(repair);
  command
      .add_flag("--salvage-log", arguments->should_salvage_log,
                "Apply what is intact of a corrupt or missing intent log, and give up the rest")
      ->needs(repair);
  command
      .add_flag("--restore-stamp", arguments->should_restore_stamp,
                "Apply the intent log beside an image whose stamp, which identifies it, is lost")
      ->needs(repair);
  command.footer(
      "Exit codes: 0 clean, 1 repaired, 4 inconsistent or damaged, 8 could not check or repair, 16 "
      "usage "
      "error.");
  command.callback([arguments, &exit_code] { exit_code = run_fsck(*arguments); });
}

}  // namespace tandemfs
