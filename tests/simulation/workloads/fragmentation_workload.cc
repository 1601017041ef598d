// Files and directories that fill a small volume and are removed in random order. The demand
// rotates among data, inodes and pages, so the freed blocks are converted in every direction.

#include "simulation/workloads/workload.h"

namespace tandemfs {
namespace {

constexpr uint64_t kNamesPerPhase = 40;

Task<bool> create_entry(ClientSession& session, Path path) {
  const uint64_t phase = session.workload.name_count / kNamesPerPhase % 3;
  if (phase == 2) {
    co_return co_await session.client.create_directory(path) != nullptr;
  }
  const Handle file = co_await session.client.create_file(path);
  if (!file || phase == 1) {
    co_return file != nullptr;
  }
  const uint64_t block_count = session.random.draw_chance(0.5) ? 3 : 30;
  const bool is_written = co_await session.client.write(
      file, 0, session.random.draw_between(1, block_count * kBlockBytes));
  co_await session.client.close(file);
  co_return is_written;
}

}  // namespace

Task<> run_fragmentation_step(ClientSession& session) {
  Workload& workload = session.workload;
  std::vector<std::string>& names = workload.known_names;
  if (workload.is_shrinking && !names.empty()) {
    std::swap(names[session.random.draw_below(names.size())], names.back());
    const Path path{session.root, std::move(names.back())};
    names.pop_back();
    workload.is_shrinking = session.random.draw_chance(0.95);
    co_await session.client.unlink(path);
    co_await session.client.remove_directory(path);
    co_return;
  }
  const Path path{session.root, workload.make_unique_name()};
  const bool is_created = co_await create_entry(session, path);
  names.push_back(path.name);
  workload.is_shrinking = !is_created;
}

}  // namespace tandemfs
