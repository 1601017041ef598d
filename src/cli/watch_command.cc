#include <fcntl.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "cli/commands.h"
#include "library/tandemfs.h"

namespace tandemfs {
namespace {

// A JSON string cannot hold a name that is not UTF-8.
std::string format_event(const tandemfs_event& event) {
  if (event.kind == TANDEMFS_RESCAN) {
    return R"({"event":"rescan"})";
  }
  const char* const kind = event.kind == TANDEMFS_ADDED ? "added" : "removed";
  try {
    return fmt::format(R"({{"event":"{}","name":{}}})", kind,
                       nlohmann::json(static_cast<const char*>(event.name)).dump());
  } catch (const nlohmann::json::type_error&) {
    return fmt::format(R"({{"event":"{}","name_hex":"{:02x}"}})", kind,
                       fmt::join(as_byte_span(event.name), ""));
  }
}

Status run_watch(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const std::unique_ptr<tandemfs_watch, void (*)(tandemfs_watch*)> watch(
      directory ? tandemfs_open_watch(directory.get()) : nullptr, tandemfs_close_watch);
  if (!watch) {
    return errno == EOPNOTSUPP
               ? make_error(
                     errno,
                     fmt::format(R"({:?} is not on a tandemfs mount with rename_ioctl = "on")",
                                 path))
               : make_system_error(errno, fmt::format("cannot watch {:?}", path));
  }
  // The output is flushed before each wait.
  for (int timeout_ms = 0;;) {
    tandemfs_event event{};
    const int event_count = tandemfs_read_event(watch.get(), &event, timeout_ms);
    if (event_count < 0 && errno != EINTR) {
      return make_system_error(errno, fmt::format("cannot watch {:?}", path));
    }
    if ((event_count > 0 ? std::puts(format_event(event).c_str()) : std::fflush(stdout)) < 0) {
      return make_system_error(errno, "cannot write an event");
    }
    timeout_ms = event_count > 0 ? 0 : -1;
  }
}

}  // namespace

void add_watch_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand(
      "watch", "Print the names that any node adds to a directory or removes, as lines of JSON");
  command
      .add_option("DIRECTORY", bind_command(command, exit_code, run_watch),
                  "A directory in a mount")
      ->required();
}

}  // namespace tandemfs
