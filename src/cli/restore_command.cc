#include <fmt/format.h>

#include "block/image_file.h"
#include "cli/commands.h"
#include "cli/image.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

struct Arguments {
  std::string image_path;
  uint64_t previous_incarnation = 0;
};

Status run_restore(const Arguments& arguments) {
  EventLoop loop(generate_cluster_key());
  const auto device = TRY(open_image_file(arguments.image_path, ImageAccess::kExclusive));
  const uint64_t incarnation = TRY(add_image_context(
      arguments.image_path, loop.run(assign_incarnation(*device, arguments.previous_incarnation))));
  fmt::print("{}: restored as incarnation {}\n", arguments.image_path, incarnation);
  return {};
}

}  // namespace

void add_restore_command(CLI::App& app, int& exit_code) {
  CLI::App& command =
      *app.add_subcommand("restore", "Accept an older image as a new incarnation of its volume");
  Arguments& arguments = bind_command(command, exit_code, run_restore);
  command.add_option("IMAGE", arguments.image_path, "Image file or raw device")->required();
  command
      .add_option("--after", arguments.previous_incarnation,
                  "An incarnation that the new one must exceed, even if the clock is behind")
      ->check(CLI::Range(uint64_t{0}, uint64_t{INT64_MAX}).description(""));
  command.footer(
      "The cluster gives up every change that the image lacks, and nodes that are still mounted "
      "exit.");
}

}  // namespace tandemfs
