#include "simulation/workloads/workload.h"

#include <algorithm>

namespace tandemfs {
namespace {

constexpr size_t kMaxOpenInodeCount = 3;
// Only a cycle of directories is this deep.
constexpr size_t kMaxAuditDepth = 1000;
constexpr uint64_t kAuditReadBytes = kMebibyte;

Task<> audit_file(ClientSession& session, Handle file) {
  co_await session.client.read(file, 0, kAuditReadBytes);
  if (session.workload.type.run_step == run_data_step ||
      session.workload.type.run_step == run_conflict_step) {
    co_await session.client.get_xattr(file);
  }
  const auto attributes = co_await session.client.get_attributes(file);
  if (attributes && attributes->size > kAuditReadBytes) {
    co_await session.client.read(file, attributes->size - kAuditReadBytes, kAuditReadBytes);
  }
}

Task<> audit_directory(ClientSession& session, Handle directory, size_t max_entry_count,
                       size_t depth = 0) {
  CHECK(depth < kMaxAuditDepth);
  const std::vector<std::string> names = co_await session.client.list(directory);
  co_await session.client.get_attributes(directory);
  // The files of a large directory are empty, so the listing shows everything.
  const bool has_empty_files = session.workload.type.peak_entry_count > 0;
  const size_t entry_count =
      has_empty_files ? std::min(names.size(), max_entry_count) : names.size();
  for (size_t index = 0; index < entry_count; ++index) {
    const Handle inode = co_await session.client.lookup({directory, names[index]});
    if (inode && inode->id.is_directory) {
      co_await audit_directory(session, inode, max_entry_count, depth + 1);
    } else if (inode && !has_empty_files && index < max_entry_count) {
      co_await audit_file(session, inode);
    }
  }
}

}  // namespace

Task<> ClientSession::keep_open(Handle inode) {
  if (!inode) {
    co_return;
  }
  if (open_inodes.size() == kMaxOpenInodeCount) {
    co_await client.close(
        std::exchange(open_inodes[random.draw_below(kMaxOpenInodeCount)], std::move(inode)));
  } else {
    open_inodes.push_back(std::move(inode));
  }
}

Handle ClientSession::draw_open_inode() {
  return open_inodes.empty() ? nullptr : random.draw_element(open_inodes);
}

std::span<const WorkloadType> list_workload_types() {
  static const std::vector<WorkloadType> types = {
      {"delivery", {"tmp", "new", "cur"}, run_delivery_step, 2},
      {"private_delivery", {"tmp", "new"}, run_private_delivery_step, 2, 0, true},
      {"race", {"tmp", "new"}, run_race_step, 3},
      {"overwrite", {"tmp", "new"}, run_overwrite_step, 6},
      {"names", {"left", "right"}, run_name_step, 8},
      {"tree", {}, run_tree_step, 3},
      {"polling", {"tmp", "new"}, run_polling_step, 3},
      {"listing", {"entries"}, run_large_directory_step, 8, 60},
      // A root page has about 250 children, and a bucket up to 14 of these names.
      {"deep_directory", {"entries"}, run_large_directory_step, 150, 3200},
      {"conflict", {"files"}, run_conflict_step, 2},
      {"data", {}, run_data_step, 5},
      {"fill", {}, run_fill_step, 3},
      {"fragmentation", {}, run_fragmentation_step, 12},
  };
  return types;
}

const WorkloadType& get_workload_type(std::string_view name) {
  const auto types = list_workload_types();
  const auto type = std::ranges::find(types, name, &WorkloadType::name);
  CHECK(type != types.end());
  return *type;
}

Task<> watch_name(ClientSession& session) {
  constexpr int kLookupCount = 20;
  const Handle directory = session.directories.empty() ? session.root : session.directories.back();
  const std::vector<std::string> names = co_await session.client.list(directory);
  if (names.empty()) {
    co_return;
  }
  const Path path{directory, session.random.draw_element(names)};
  for (int count = 0; count < kLookupCount; ++count) {
    co_await session.client.lookup(path);
    co_await sleep_for(session.random.draw_duration({}, session.lease / 4));
  }
}

Task<> audit_workload(ClientSession& session, size_t max_entry_count) {
  if (!session.workload.type.shares_directory) {
    co_return co_await audit_directory(session, session.root, max_entry_count);
  }
  std::vector<std::string> names = session.workload.known_names;
  names.resize(std::min(names.size(), max_entry_count));
  for (const std::string& name : names) {
    if (const Handle file = co_await session.client.lookup({session.directories.back(), name})) {
      co_await audit_file(session, file);
    }
  }
}

Task<> clear_directory(ClientSession& session, Handle directory) {
  const std::vector<std::string> names = co_await session.client.list(directory);
  for (const std::string& name : names) {
    if (co_await session.client.unlink({directory, name})) {
      continue;
    }
    if (const Handle child = co_await session.client.lookup({directory, name})) {
      co_await clear_directory(session, child);
      co_await session.client.remove_directory({directory, name});
    }
  }
}

}  // namespace tandemfs
