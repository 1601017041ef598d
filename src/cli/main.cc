#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "base/versions.h"
#include "bench/command.h"
#include "cli/commands.h"
#include "cli/huge_page_heap.h"
#include "cli/units.h"
#include "import/command.h"

namespace tandemfs {
namespace {

// Otherwise an image or a socket would get a closed one's number, and with it the program's output.
Status open_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 && open("/dev/null", O_RDWR) < 0) {
      return make_system_error(errno, "cannot open /dev/null");
    }
  }
  return {};
}

void read_integers_as_decimal(CLI::App& command) {
  for (CLI::Option* const option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT") || type.starts_with("SIZE")) {
      option->transform(strip_leading_zeros);
    }
  }
  for (CLI::App* const subcommand : command.get_subcommands(/*filter=*/nullptr)) {
    read_integers_as_decimal(*subcommand);
  }
}

int run_command_line(int argument_count, char** arguments) {
  if (const Status status = open_standard_descriptors(); !status) {
    return report_status(status);
  }
  spdlog::set_default_logger(spdlog::stderr_logger_mt("tandemfs"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ [%l] %v", spdlog::pattern_time_type::utc);

  CLI::App app("A shared-disk cluster filesystem", "tandemfs");
  app.set_version_flag("--version", "tandemfs " + get_program_version().to_string());
  app.require_subcommand(0, 1);
  int exit_code = 0;
  add_keygen_command(app, exit_code);
  add_mkfs_command(app, exit_code);
  add_block_server_command(app, exit_code);
  add_take_over_command(app, exit_code);
  add_reserve_command(app, exit_code);
  add_restore_command(app, exit_code);
  add_lock_server_command(app, exit_code);
  add_mount_command(app, exit_code);
  add_reload_command(app, exit_code);
  add_status_command(app, exit_code);
  add_grow_command(app, exit_code);
  add_snapshot_command(app, exit_code);
  add_fsck_command(app, exit_code);
  add_scrub_command(app, exit_code);
  add_usage_command(app, exit_code);
  add_watch_command(app, exit_code);
  add_import_command(app, exit_code);
  add_bench_command(app, exit_code);
  add_cluster_command(app, exit_code);
  read_integers_as_decimal(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) == 0) {
      return 0;
    }
    return app.got_subcommand("fsck") ? kFsckUsageExitCode : kUsageExitCode;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kUsageExitCode;
  }
  return exit_code;
}

}  // namespace
}  // namespace tandemfs

int main(int argument_count, char** arguments) {
#ifdef TANDEMFS_USES_TCMALLOC
  tandemfs::enable_huge_page_heap();
#endif
  try {
    return tandemfs::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {  // Such as std::filesystem::filesystem_error.
    return tandemfs::report_status(tandemfs::make_error(EIO, error.what()));
  }
}
