#include "scale/probe.h"

#include <algorithm>

#include "base/checksum.h"
#include "journal/batch_io.h"

namespace tandemfs::scale {
namespace {

constexpr char kProbeKind = 'p';

struct Target {
  FileSystem& file_system;
  InodeId temporary_directory;
  InodeId directory;
  std::string existing_name;
  std::string new_name;
};

Task<Status> create_name(const Target& target) {
  return create_file(target.file_system, target.directory, target.new_name);
}

Task<Status> create_temporary_name(const Target& target) {
  return create_file(target.file_system, target.temporary_directory, target.new_name);
}

Task<Status> look_up_name(const Target& target) {
  const Credentials root;
  const Attributes file =
      CO_TRY(co_await target.file_system.lookup(root, target.directory, target.existing_name));
  target.file_system.drop_references(file.id, 1);
  co_return Status();
}

Task<Status> unlink_name(const Target& target) {
  const Credentials root;
  co_return co_await target.file_system.unlink(root, target.directory, target.new_name);
}

Task<Status> rename_name(const Target& target) {
  const Credentials root;
  CO_TRY(co_await target.file_system.rename(root, target.temporary_directory, target.new_name,
                                            target.directory, target.new_name,
                                            RenameMode::kNoReplace));
  co_return Status();
}

struct Phase {
  std::string_view name;  // Empty: the phase only prepares or reverts another.
  Task<Status> (*run_operation)(const Target&);
};

constexpr std::array<Phase, 6> kPhases = {{{"create", create_name},
                                           {"lookup", look_up_name},
                                           {"unlink", unlink_name},
                                           {"", create_temporary_name},
                                           {"rename", rename_name},
                                           {"", unlink_name}}};

// An operation in a mailbox includes the lookup of the mailbox.
Task<Status> run_operation(FileSystem& file_system, Directories directories, Phase phase,
                           bool is_hot, uint64_t batch_count, uint64_t index) {
  const uint64_t random = compute_checksum(get_struct_bytes(index), batch_count);
  const uint64_t batch = random % batch_count;
  const uint64_t file_index = is_hot ? kMailboxFileCount + (random >> 32) % kHotFilesPerBatch
                                     : (random >> 32) % kMailboxFileCount;
  Target target{file_system, directories.temporary, directories.hot,
                format_file_name(kPopulationKind, batch, file_index),
                format_file_name(kProbeKind, batch, index)};
  if (is_hot) {
    co_return co_await phase.run_operation(target);
  }
  const Credentials root;
  const std::string name = std::to_string(batch);
  const Attributes mailbox = CO_TRY(co_await file_system.lookup(root, directories.mail, name));
  target.directory = mailbox.id;
  CO_TRY(co_await phase.run_operation(target));
  file_system.drop_references(mailbox.id, 1);
  co_return Status();
}

Costs get_costs_since(const Costs& start) {
  Costs costs = get_process_costs();
  std::ranges::transform(costs, start, costs.begin(), std::minus());
  return costs;
}

}  // namespace

Task<Result<std::vector<Measurement>>> run_probes(Network& network, MountOptions mount_options,
                                                  ProbeOptions options) {
  std::vector<Measurement> measurements;
  for (const bool is_hot : {true, false}) {
    for (const Phase& phase : kPhases) {
      const Costs mount_costs = get_process_costs();
      const Instant mount_time = get_time();
      const auto file_system = CO_TRY(co_await FileSystem::mount(network, mount_options));
      if (measurements.empty()) {
        measurements.push_back({"mount", 1, get_time() - mount_time, get_costs_since(mount_costs)});
      }
      const Directories directories = CO_TRY(co_await open_directories(*file_system));
      const Costs start_costs = get_process_costs();
      const Instant start_time = get_time();
      const auto run_index = [&](size_t index) {
        return run_operation(*file_system, directories, phase, is_hot, options.batch_count, index);
      };
      CO_TRY(co_await run_concurrently(options.operation_count, options.concurrency, run_index));
      const Duration duration = get_time() - start_time;
      co_await file_system->unmount();
      if (!phase.name.empty()) {
        measurements.push_back({std::string(is_hot ? "hot " : "mailbox ").append(phase.name),
                                options.operation_count, duration, get_costs_since(start_costs)});
      }
    }
  }
  co_return measurements;
}

}  // namespace tandemfs::scale
