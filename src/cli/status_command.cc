#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/status/report.h"
#include "net/event_loop.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

struct Arguments {
  SettingSources sources;
  bool use_json = false;
};

// A name lookup can take longer than the timeout of a query.
Task<> resolve_host_names(EventLoop& loop, const ClusterConfig& config) {
  TaskScope scope;
  for (const Endpoint& endpoint : config.list_block_servers()) {
    scope.spawn(loop.resolve_host_name(endpoint));
  }
  for (const Endpoint& endpoint : config.lock_servers) {
    scope.spawn(loop.resolve_host_name(endpoint));
  }
  co_await scope.join();
}

Status run_status(const Arguments& arguments) {
  const Settings settings = TRY(load_settings(arguments.sources));
  TRY(require_lock_servers(settings));
  const ClusterKey key = TRY(load_cluster_key(settings));
  EventLoop loop(key);
  loop.run(resolve_host_names(loop, settings.cluster));
  const StatusReport report = TRY(loop.run(collect_status_report(loop, settings.cluster)));
  if (arguments.use_json) {
    fmt::print("{}\n", format_json(report));
  } else {
    print_status_report(report);
  }
  if (const auto problems = report["problems"].get<std::vector<std::string>>(); !problems.empty()) {
    return make_error(EAGAIN, fmt::format("calls cannot complete: {}", fmt::join(problems, "; ")));
  }
  return {};
}

}  // namespace

void add_status_command(CLI::App& app, int& exit_code) {
  CLI::App& command =
      *app.add_subcommand("status", "Show members, leases, space, contended locks and recoveries");
  Arguments& arguments = bind_command(command, exit_code, run_status);
  add_cluster_options(command, arguments.sources);
  command.add_flag("--json", arguments.use_json, "Print one line of JSON");
}

}  // namespace tandemfs
