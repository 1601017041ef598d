#include "import/command.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "import/tree_walk.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

struct Arguments {
  tree_import::ImportOptions options;
  bool is_quiet = false;
};

// Each thread has several descriptors for each level of the tree.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

int run_command(const Arguments& arguments) {
  raise_descriptor_limit();
  tree_import::Progress progress;
  std::future<Status> result =
      std::async(std::launch::async, [&] { return run_import(arguments.options, progress); });
  if (!arguments.is_quiet) {
    const std::jthread counter([&](const std::stop_token& stop) {
      progress.count_entries(stop, arguments.options.source);
    });
    while (result.wait_for(isatty(STDERR_FILENO) != 0 ? 2s : 30s) == std::future_status::timeout) {
      fmt::print(stderr, "{}\n", progress.format_progress());
    }
  }
  if (const Status status = result.get(); !status) {
    fmt::print(stderr, "import: {}\n", status.error().to_string());
    return 1;
  }
  progress.print_omitted_xattrs();
  fmt::print("{}\n", progress.format_summary(arguments.options.is_verification));
  return progress.error_count == 0 ? 0 : 1;
}

}  // namespace

void add_import_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  tree_import::ImportOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand(
      "import", "Copy a tree into a mount, or what has changed since the last run");
  command.add_option("SOURCE", options.source, "The directory whose content is copied")->required();
  command
      .add_option("DESTINATION", options.destination, "Its copy, which is created if it is absent")
      ->required();
  command.add_option("--threads", options.thread_count, "Concurrent batches")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024));
  auto* shares = command
                     .add_option("--shares", options.share_count,
                                 "The number of processes that divide the tree")
                     ->check(CLI::Range(1, 4096));
  shares->needs(command.add_option("--share-index", options.share_index, "This process, from 0")
                    ->needs(shares));
  command.add_flag("--verify", options.is_verification,
                   "Change nothing; compare the content and metadata of each copy");
  command.add_flag("--quiet", arguments->is_quiet, "Show no progress");
  command.callback([arguments, &exit_code] { exit_code = run_command(*arguments); });
}

}  // namespace tandemfs
