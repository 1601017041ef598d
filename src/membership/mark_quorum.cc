#include "membership/mark_quorum.h"

#include <fmt/format.h>

#include <bit>

#include "base/planted_bug.h"

namespace tandemfs {
namespace {

using ReportsById = std::multimap<uint32_t, MarkReport>;

// A running server's mark is 0.5 s behind the view record, plus a flush and a save.
constexpr Duration kMaxMarkLag = std::chrono::seconds(3);

// A report from an earlier boot may lack the latest versions of that boot.
ReportsById collect_reports(const ServerContext& context) {
  ReportsById reports = {{context.server_id, context.marks.get_report()}};
  for (const auto& [peer_id, peer] : context.peers.get_peers()) {
    if (peer.is_lock_server() &&
        peer.heartbeat.mark_report.attached_boot_id == context.array.get_boot_id()) {
      reports.emplace(peer.heartbeat.id, peer.heartbeat.mark_report);
    }
  }
  return reports;
}

template <typename Predicate>
ServerMask select_servers(const ServerContext& context, Predicate is_selected) {
  ServerMask mask = 0;
  for (const auto& [server_id, report] : collect_reports(context)) {
    if (is_selected(server_id, report)) {
      mask |= get_server_bit(server_id);
    }
  }
  return mask;
}

ServerMask select_reporting_servers(const ServerContext& context) {
  return select_servers(context, [](uint32_t, const MarkReport&) { return true; });
}

ServerMask remove_retired_servers(const ServerContext& context, ServerMask mask) {
  return mask & ((1U << context.settings.lock_server_count) - 1) & ~context.retired_server_mask;
}

std::string format_server_ids(ServerMask mask) {
  return fmt::format("[{}]", fmt::join(list_server_ids(mask), ", "));
}

MarkProblem make_quorum_problem(std::string_view condition, ServerMask voters, ServerMask missing,
                                std::string_view remedy) {
  return {.message = fmt::format(
              "no node is admitted until a majority of the lock servers {} {}; waiting for {}: {}, "
              "or list those that are gone for good in retired_lock_servers and restart the others",
              format_server_ids(voters), condition, format_server_ids(missing), remedy)};
}

ServerMask find_unreported_voters(const ServerContext& context, const ViewRecord& record) {
  return remove_retired_servers(context, record.view.voter_mask) &
         ~select_reporting_servers(context);
}

// Whether `mark` shows that its server ran when `record` was written.
bool is_mark_recent(const ServerContext& context, const HighWaterMark& mark,
                    const ViewRecord& record) {
  const uint64_t max_lag_write_count =
      kMaxMarkLag / std::min(context.timing.record_interval, context.timing.flush_interval);
  return RecordVersion{mark.version.boot_id, mark.version.write_count + max_lag_write_count} >=
         record.get_version();
}

// Whether `report` lacks a mark that the server has saved according to `record`.
bool is_report_outdated(const ServerContext& context, uint32_t server_id, const MarkReport& report,
                        const ViewRecord& record) {
  const uint64_t boot_id = report.mark.version.boot_id;
  const bool was_marked = (record.view.marked_server_mask & get_server_bit(server_id)) != 0;
  const bool was_running = record.view.lock_server_instances[server_id] != 0;
  return boot_id == 0 ||
         (was_marked && (boot_id < record.view.boot_id ||
                         (was_running && !is_mark_recent(context, report.mark, record))));
}

}  // namespace

std::optional<MarkProblem> find_lost_mark(const ServerContext& context, const ViewRecord& record) {
  for (const auto& [server_id, report] : collect_reports(context)) {
    const HighWaterMark& mark = report.mark;
    if (record.lacks_mark(mark, context.incarnation, context.array.get_boot_id())) {
      // The option makes the restore independent of its host's clock.
      const std::string option = mark.incarnation > context.incarnation
                                     ? fmt::format("--after {} ", mark.incarnation)
                                     : "";
      return MarkProblem{
          .is_image_refused = true,
          .message = fmt::format(
              "no node is admitted, because the image is older than the high-water mark of lock "
              "server {}; serve the current image, or stop the block server and run `tandemfs "
              "restore {}IMAGE` to accept this one",
              server_id, option)};
    }
  }
  return std::nullopt;
}

bool have_all_voters_reported(const ServerContext& context, const ViewRecord& record) {
  // A release without marks has written it, so any address may be a voter of a later state.
  if (record.view.voter_mask == 0 && record.view.boot_id != 0) {
    return remove_retired_servers(context, ~select_reporting_servers(context)) == 0;
  }
  return find_unreported_voters(context, record) == 0;
}

std::optional<MarkProblem> find_missing_reports(const ServerContext& context,
                                                const ViewRecord& record) {
  const ServerMask voters = remove_retired_servers(context, record.view.voter_mask);
  const ServerMask unreported = find_unreported_voters(context, record);
  const ServerMask stale =
      voters & select_servers(context, [&](uint32_t server_id, const MarkReport& report) {
        return is_report_outdated(context, server_id, report, record) &&
               !is_bug_planted(PlantedBug::kCountLostMark);
      });
  if (unreported == 0) {
    return std::nullopt;
  }
  if (has_majority(voters, ~unreported & ~stale)) {
    const ServerMask witnesses = select_servers(context, [&](uint32_t, const MarkReport& report) {
      return is_mark_recent(context, report.mark, record);
    });
    if (witnesses != 0 || record.view.needs_full_replay != 0 || record.has_resigned != 0) {
      return std::nullopt;
    }
    return make_quorum_problem("have checked the image, including one that ran at its last write",
                               voters, unreported, "start them");
  }
  std::string condition = "have checked the image against their high-water marks";
  if (stale != 0) {
    condition += fmt::format(", without {}, whose state directories are empty or outdated",
                             format_server_ids(stale));
  }
  return make_quorum_problem(condition, voters, unreported, "start them");
}

void update_voters(const ServerContext& context, View& view) {
  const ServerMask marked = select_servers(context, [&](uint32_t, const MarkReport& report) {
    return report.saved_boot_id == view.boot_id;
  });
  view.marked_server_mask |= marked;
  view.voter_mask = remove_retired_servers(context, view.voter_mask);
  if (view.voter_mask == 0 || has_majority(view.voter_mask, marked)) {
    view.voter_mask |= remove_retired_servers(context, marked);
  }
}

std::optional<MarkProblem> find_missing_saves(const View& view) {
  if (has_majority(view.voter_mask, view.marked_server_mask) ||
      is_bug_planted(PlantedBug::kAdmitBeforeMarksAreSaved)) {
    return std::nullopt;
  }
  const ServerMask voters =
      view.voter_mask != 0 ? view.voter_mask : get_server_bit(view.coordinator);
  return make_quorum_problem("have saved a new high-water mark", voters,
                             voters & ~view.marked_server_mask,
                             "start them, repair their state directories");
}

uint64_t get_max_marked_write_count(const ServerContext& context) {
  uint64_t write_count = 0;
  for (const auto& [server_id, report] : collect_reports(context)) {
    if (report.mark.version.boot_id == context.array.get_boot_id()) {
      write_count = std::max(write_count, report.mark.version.write_count);
    }
  }
  return write_count;
}

}  // namespace tandemfs
