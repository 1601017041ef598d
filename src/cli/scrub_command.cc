#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "cli/commands.h"
#include "cli/mounted_volume.h"
#include "cli/units.h"
#include "format/incarnation.h"
#include "fs/allocation/region_table.h"
#include "fsck/online/scrub.h"

namespace tandemfs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScrubState, next_address, next_blocks, damaged_blocks,
                                   invalid_inode_addresses, damaged_structures, inode_count,
                                   unverified_file_count)

namespace {

using Path = std::filesystem::path;

constexpr Duration kProgressInterval = std::chrono::seconds(2);

struct Arguments {
  std::string mount_point;
  std::string state_directory = "/var/lib/tandemfs-scrub";
  uint64_t bytes_per_second = 100 * kMebibyte;
  bool starts_again = false;
};

// The state of a scrub, and the file that keeps it from one run to the next.
class ScrubRun {
 public:
  ScrubRun(MountedVolume& volume, Path state_path)
      : volume_(volume), state_path_(std::move(state_path)) {}

  Status load_state() {
    std::ifstream file(state_path_);
    if (!file) {
      return {};
    }
    try {
      const auto saved = nlohmann::json::parse(file);
      saved.at("state").get_to(state_);
      saved.at("read_bytes").get_to(earlier_read_bytes_);
    } catch (const nlohmann::json::exception&) {
      return make_error(EIO, fmt::format("{:?} is corrupt; add --restart", state_path_.string()));
    }
    fmt::print(stderr, "resuming after {}\n", format_size(earlier_read_bytes_));
    return {};
  }

  Task<Result<DamagedPaths>> scrub_until_signal() {
    const VolumeStatistics space =
        CO_TRY(co_await read_volume_statistics(volume_.get_device(), volume_.get_superblock()));
    CO_TRY(save_state());
    TaskScope scrub;
    TaskScope background;
    background.spawn_inline(close_on_signal(scrub));
    background.spawn(report_progress(space.total_bytes - space.free_bytes));
    std::optional<Result<DamagedPaths>> result = co_await scrub.run(scrub_volume(volume_, state_));
    if (!result || !*result) {
      CO_TRY(save_state());
    }
    co_return result.value_or(make_error(EINTR, "interrupted; run the command again to resume"));
  }

  const ScrubState& get_state() const { return state_; }
  uint64_t get_read_bytes() const { return earlier_read_bytes_ + volume_.get_read_bytes(); }

 private:
  Status save_state() const {
    const nlohmann::json saved = {{"state", state_}, {"read_bytes", get_read_bytes()}};
    return write_text_file(state_path_, saved.dump(), 0600, IfExists::kReplace);
  }

  Task<> close_on_signal(TaskScope& scope) {
    co_await volume_.get_loop().wait_for_termination_signal();
    scope.close();
  }

  Task<> report_progress(uint64_t used_bytes) {
    while (true) {
      co_await sleep_for(kProgressInterval);
      report_status(save_state());
      fmt::print(stderr, "{}%: read {} of about {}, {} inodes, {} damaged\n",
                 std::min<uint64_t>(99, get_read_bytes() / (used_bytes / 100 + 1)),
                 format_size(get_read_bytes()), format_size(used_bytes), state_.inode_count,
                 state_.damaged_blocks.size() + state_.damaged_structures.size());
    }
  }

  MountedVolume& volume_;
  const Path state_path_;
  ScrubState state_;
  uint64_t earlier_read_bytes_ = 0;
};

Result<FileDescriptor> lock_state(const Path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? make_error(EBUSY, "another scrub of the volume is running on this machine")
               : make_system_error(errno, fmt::format("cannot lock {:?}", path.string()));
  }
  return file;
}

Status print_result(const std::string& mount_point, const ScrubRun& run,
                    const DamagedPaths& damaged_paths) {
  const ScrubState& state = run.get_state();
  for (const std::string& description : state.damaged_structures) {
    fmt::print("damaged: {}\n", description);
  }
  for (const auto& [path, description] : damaged_paths) {
    fmt::print("damaged: {:?}: {}\n", (Path(mount_point) / path.substr(1)).string(), description);
  }
  const size_t damage_count = state.damaged_structures.size() + damaged_paths.size();
  fmt::print("{}: {}\n{} inodes, {} read\n", mount_point,
             damage_count == 0 ? "clean" : fmt::format("{} damaged", damage_count),
             state.inode_count, format_size(run.get_read_bytes()));
  if (state.unverified_file_count > 0) {
    fmt::print("{} files of an earlier release have no checksum; a copy of each gets one\n",
               state.unverified_file_count);
  }
  return damage_count == 0 ? Status()
                           : make_error(EIO,
                                        "restore damaged data from a backup; corrupt pages and "
                                        "inodes need tandemfs fsck --repair");
}

Status run_scrub(const Arguments& arguments) {
  const auto volume = TRY(MountedVolume::open(
      arguments.mount_point,
      {.bypasses_cache = true, .bytes_per_second = arguments.bytes_per_second}));
  const Superblock& superblock = volume->get_superblock();
  if (get_inode_address(volume->get_directory()) != superblock.root_inode_address) {
    return make_error(EINVAL,
                      fmt::format("{:?} is not the root of its volume", arguments.mount_point));
  }
  std::filesystem::create_directories(arguments.state_directory);
  // The progress on one incarnation says nothing about a restored image.
  const uint64_t incarnation = decode_incarnation(
      superblock,
      TRY(volume->get_loop().run(volume->get_device().read(kIncarnationOffset, kSectorBytes))));
  const Path state_path = Path(arguments.state_directory) /
                          (make_public_volume_name(superblock, incarnation) + ".json");
  const FileDescriptor lock = TRY(lock_state(Path(state_path).replace_extension(".lock")));
  ScrubRun run(*volume, state_path);
  if (!arguments.starts_again) {
    TRY(run.load_state());
  }
  const DamagedPaths damaged_paths = TRY(volume->get_loop().run(run.scrub_until_signal()));
  Status status = print_result(arguments.mount_point, run, damaged_paths);
  if (std::fflush(stdout) != 0) {
    return make_system_error(errno, "cannot print the result");
  }
  std::filesystem::remove(state_path);
  return status;
}

}  // namespace

void add_scrub_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand(
      "scrub", "Verify all data and metadata on the disk while the cluster serves");
  Arguments& arguments = bind_command(command, exit_code, run_scrub);
  command.add_option("MOUNT", arguments.mount_point, "A mount point of the volume")->required();
  add_size_option(command, "--rate", arguments.bytes_per_second,
                  "Read at most this many bytes a second (default: 100M)");
  command
      .add_option("--state-directory", arguments.state_directory,
                  "Keeps the progress of an unfinished scrub")
      ->type_name("DIRECTORY")
      ->capture_default_str();
  command.add_flag("--restart", arguments.starts_again,
                   "Start from the beginning instead of resuming");
}

}  // namespace tandemfs
