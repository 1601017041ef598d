#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/image.h"
#include "cli/units.h"

namespace tandemfs {
namespace {

Status run_mkfs(const MkfsOptions& options) {
  const Superblock superblock = TRY(format_image(options));
  fmt::print("{}: volume {:016x} of {}, for {} nodes with a journal of {} each\n",
             options.image_path, superblock.volume_id, format_size(superblock.get_volume_bytes()),
             superblock.slot_count, format_size(superblock.journal_bytes));
  return {};
}

}  // namespace

void add_mkfs_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("mkfs", "Create an empty volume");
  MkfsOptions& options = bind_command(command, exit_code, run_mkfs);
  command.add_option("IMAGE", options.image_path, "Image file or raw device")->required();
  add_size_option(command, "--size", options.size_bytes,
                  "Size of the sparse image to create, such as 20T");
  command
      .add_option("--nodes", options.format.slot_count,
                  "Most nodes that can mount the volume (default: depends on the size)")
      ->check(CLI::Range(1U, kMaxNodeCount));
  add_size_option(command, "--journal-size", options.format.journal_bytes,
                  "Size of each node's journal (default: depends on the size)");
  command.add_flag("--force", options.should_overwrite, "Overwrite an image that holds data");
}

}  // namespace tandemfs
