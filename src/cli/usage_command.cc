#include <fmt/format.h>
#include <pwd.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/mounted_volume.h"
#include "cli/status/report.h"
#include "fsck/online/usage.h"

namespace tandemfs {
namespace {

using Json = nlohmann::ordered_json;

struct Arguments {
  std::string path;
  bool groups_by_owner = false;
  bool use_json = false;
};

Json describe_usage(const Usage& usage, Json row = Json::object()) {
  row.update({{"bytes", usage.bytes},
              {"allocated_bytes", usage.allocated_bytes},
              {"files", usage.file_count},
              {"directories", usage.directory_count}});
  return row;
}

// The largest comes first.
std::vector<Json> list_rows(const UsageReport& report, bool groups_by_owner) {
  std::vector<Json> rows;
  if (groups_by_owner) {
    for (const auto& [uid, usage] : report.by_owner) {
      const passwd* const user = getpwuid(uid);
      rows.push_back(describe_usage(
          usage, {{"name", user != nullptr ? user->pw_name : std::to_string(uid)}, {"uid", uid}}));
    }
  } else {
    for (const auto& [name, usage] : report.by_subdirectory) {
      rows.push_back(describe_usage(usage, {{"name", name}}));
    }
  }
  std::ranges::sort(rows, [](const Json& left, const Json& right) {
    return std::tie(right["allocated_bytes"], left["name"]) <
           std::tie(left["allocated_bytes"], right["name"]);
  });
  return rows;
}

void print_row(const Json& row, std::string_view label) {
  fmt::print("{:>16} {:>16} {:>11} {:>11}  {}\n", row["bytes"].dump(),
             row["allocated_bytes"].dump(), row["files"].dump(), row["directories"].dump(), label);
}

Status run_usage(const Arguments& arguments) {
  // Cached reads of all inodes would evict what the nodes use.
  const auto volume = TRY(MountedVolume::open(arguments.path, {.bypasses_cache = true}));
  const UsageReport report =
      TRY(volume->get_loop().run(compute_usage(*volume, volume->get_directory())));
  const std::vector<Json> rows = list_rows(report, arguments.groups_by_owner);
  if (arguments.use_json) {
    fmt::print("{}\n", format_json({{arguments.groups_by_owner ? "owners" : "subdirectories", rows},
                                    {"total", describe_usage(report.total)}}));
  } else {
    fmt::print("{:>16} {:>16} {:>11} {:>11}  {}\n", "bytes", "allocated_bytes", "files",
               "directories", arguments.groups_by_owner ? "owner" : "subdirectory");
    for (const Json& row : rows) {
      print_row(row, fmt::format("{:?}", row["name"].get<std::string>()));
    }
    print_row(describe_usage(report.total), "total");
  }
  for (const auto& [path, description] : report.damaged_paths) {
    fmt::print(stderr, "damaged: {:?}: {}\n", arguments.path + path, description);
  }
  return report.damaged_paths.empty()
             ? Status()
             : make_error(EIO, "the sums omit what is damaged; run tandemfs fsck --repair");
}

}  // namespace

void add_usage_command(CLI::App& app, int& exit_code) {
  CLI::App& command =
      *app.add_subcommand("usage", "Sum the bytes and files of each subdirectory or owner");
  Arguments& arguments = bind_command(command, exit_code, run_usage);
  command.add_option("DIRECTORY", arguments.path, "A directory in a mount")->required();
  command.add_flag("--by-owner", arguments.groups_by_owner, "Print a line for each owner instead");
  command.add_flag("--json", arguments.use_json, "Print one line of JSON");
}

}  // namespace tandemfs
