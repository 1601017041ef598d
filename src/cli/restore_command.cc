#include <fmt/format.h>

#include "block/image_file.h"
#include "cli/commands.h"
#include "cli/image.h"
#include "format/incarnation.h"
#include "journal/replay.h"
#include "membership/view_record.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

struct Arguments {
  std::string image_path;
  uint64_t previous_incarnation = 0;
};

// A backup does not show which incarnations have followed its own. The wall clock orders them.
Task<Result<uint64_t>> assign_incarnation(BlockDevice& device, uint64_t previous_incarnation) {
  const Superblock superblock = CO_TRY(co_await read_superblock(device));
  const Bytes sector = CO_TRY(co_await device.read(kIncarnationOffset, kSectorBytes));
  const uint64_t incarnation =
      1 + std::max({previous_incarnation, decode_incarnation(superblock, sector),
                    static_cast<uint64_t>(std::max<int64_t>(get_wall_time_ns(), 0))});
  CO_TRY(co_await record_stale_leases(device, superblock.volume_id));
  const Bytes replacement = encode_incarnation(superblock, incarnation);
  CO_TRY(co_await device.write(kIncarnationOffset, replacement, Durability::kDurable));
  co_return incarnation;
}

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
