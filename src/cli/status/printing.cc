#include <fmt/format.h>

#include "cli/status/report.h"
#include "cli/units.h"

namespace tandemfs {
namespace {

using Json = StatusReport;

constexpr size_t kMaxPrintedRecoveryCount = 10;

// A path is quoted, since it can hold any byte.
std::string format_cell(const Json& row, const std::string& column) {
  if (!row.contains(column)) {
    return "-";
  }
  const Json& value = row[column];
  return value.is_string() && column != "path" ? value.get<std::string>() : format_json(value);
}

// Prints the fields `columns` of each object in `rows`, and then `text_column` without alignment.
void print_table(std::string_view title, const Json& rows, std::vector<std::string> columns,
                 const std::string& text_column = {}) {
  if (!text_column.empty()) {
    columns.push_back(text_column);
  }
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& column : columns) {
    std::vector<std::string> cells = {column};
    for (const Json& row : rows) {
      cells.push_back(format_cell(row, column));
    }
    const size_t width =
        column == text_column ? 0 : std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < cells.size(); ++index) {
      lines[index] += fmt::format("  {:>{}}", cells[index], width);
    }
  }
  fmt::print("\n{} ({})\n{}\n", title, rows.size(), fmt::join(lines, "\n"));
}

void print_space(const Json& space) {
  const auto total_bytes = space["total_bytes"].get<uint64_t>();
  const auto free_bytes = space["free_bytes"].get<uint64_t>();
  fmt::print("space: {} of {} used ({}%), {} free, {} inodes\n",
             format_size(total_bytes - free_bytes), format_size(total_bytes),
             100 * (total_bytes - free_bytes) / total_bytes, format_size(free_bytes),
             space["used_inodes"].dump());
}

std::string format_standby(const Json& standby) {
  if (standby.is_null()) {
    return "none is running";
  }
  return format_cell(standby, "address") +
         (standby["obstacle"].is_null()
              ? ", ready"
              : ", cannot take over: " + format_cell(standby, "obstacle"));
}

}  // namespace

void print_status_report(const StatusReport& report) {
  if (report["coordinator"].is_null()) {
    fmt::print("no coordinator has published a view\n");
  } else {
    fmt::print("epoch {}, coordinator: lock server {}{}\n", report["epoch"].dump(),
               report["coordinator"].dump(),
               report["is_replaying_all_journals"] ? ", replaying all journals" : "");
  }
  if (report.contains("standby")) {
    fmt::print("block server: {}\nstandby: {}\n", format_cell(report, "block_server"),
               format_standby(report["standby"]));
  }
  if (report.contains("block_server_version")) {
    fmt::print("block server version: {}\n", format_cell(report, "block_server_version"));
  }
  if (report.contains("space")) {
    print_space(report["space"]);
  }
  if (report.contains("volume_error")) {
    fmt::print("cannot read the volume: {}\n", format_cell(report, "volume_error"));
  }
  print_table("nodes", report["nodes"],
              {"id", "state", "generation", "address", "heartbeat_age_ms", "lease_ms", "clock_mode",
               "version"});
  for (const Json& hint : report["hints"]) {
    fmt::print("  {}\n", hint.get<std::string>());
  }
  print_table(
      "lock servers", report["lock_servers"],
      {"id", "address", "state", "shards", "locks", "waiters", "grants", "revocations", "version"});
  for (const Json& server : report["lock_servers"]) {
    if (server.contains("error")) {
      fmt::print("  {}\n", format_cell(server, "error"));
    }
  }
  if (!report["contended_locks"].empty()) {
    print_table("most contended locks", report["contended_locks"],
                {"kind", "revocations", "waiters", "inode"}, "path");
  }
  if (Json recoveries = report.value("recoveries", Json::array()); !recoveries.empty()) {
    while (recoveries.size() > kMaxPrintedRecoveryCount) {
      recoveries.erase(0);
    }
    print_table("latest recoveries", recoveries, {"time", "node", "duration_ms", "replayer"},
                "reason");
  }
}

}  // namespace tandemfs
