// Random operations on few names, on a tree of directories, and on one large directory.

#include "format/directory_page.h"
#include "simulation/workloads/workload.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxTreeDepth = 4;

RenameMode draw_rename_mode(Random& random) {
  return random.draw_element(std::array{RenameMode::kReplace, RenameMode::kReplace,
                                        RenameMode::kNoReplace, RenameMode::kExchange});
}

std::string draw_letter(Random& random, uint64_t letter_count) {
  return {static_cast<char>('a' + random.draw_below(letter_count))};
}

Path draw_path(ClientSession& session) {
  return {session.random.draw_element(session.directories), draw_letter(session.random, 3)};
}

Task<> use_open_file(ClientSession& session, Handle file) {
  RecordingClient& client = session.client;
  switch (session.random.draw_below(6)) {
    case 0:
    case 1:
      co_await client.link(file, draw_path(session));
      break;
    case 2:
      co_await client.write(file, std::nullopt, session.random.draw_between(1, 100));
      break;
    case 3:
      co_await client.change_mode(file, session.random.draw_below(0777));
      break;
    case 4:
      co_await client.read(file, 0, kBlockBytes);
      break;
    default:
      co_await client.get_attributes(file);
  }
}

// Descends from the root, or from a directory that may have been moved or removed since.
Task<Path> draw_tree_path(ClientSession& session) {
  Path path{session.random.draw_chance(0.4) ? session.draw_open_inode() : nullptr,
            draw_letter(session.random, 2)};
  if (!path.directory) {
    path.directory = session.root;
  }
  for (uint64_t depth = session.random.draw_below(kMaxTreeDepth); depth > 0; --depth) {
    Handle child = co_await session.client.lookup(path);
    if (!child || !child->id.is_directory) {
      break;
    }
    path = {std::move(child), draw_letter(session.random, 2)};
  }
  if (session.random.draw_chance(0.3)) {
    co_await session.keep_open(path.directory);
  }
  co_return path;
}

std::string make_long_name(Workload& workload) {
  std::string name = workload.add_host_part(std::to_string(++workload.name_count));
  name.resize(kMaxNameBytes, '_');
  return name;
}

std::string take_known_name(ClientSession& session) {
  std::vector<std::string>& names = session.workload.known_names;
  std::swap(names[session.random.draw_below(names.size())], names.back());
  std::string name = std::move(names.back());
  names.pop_back();
  return name;
}

}  // namespace

Task<> run_name_step(ClientSession& session) {
  RecordingClient& client = session.client;
  const Path path = draw_path(session);
  const uint64_t choice = session.random.draw_below(100);
  if (choice < 12) {
    co_await session.keep_open(co_await client.create_file(path));
  } else if (choice < 20) {
    co_await session.keep_open(
        co_await client.open_or_create(path, session.random.draw_chance(0.3)));
  } else if (choice < 32) {
    co_await client.unlink(path);
  } else if (choice < 52) {
    const Path target = draw_path(session);
    co_await client.rename(path, target, draw_rename_mode(session.random));
  } else if (choice < 72) {
    co_await session.keep_open(co_await client.lookup(path));
  } else if (choice < 76) {
    co_await client.list(path.directory, 1ms);
  } else if (choice < 78) {
    co_await client.sync(path.directory);
  } else if (Handle file = session.draw_open_inode()) {
    co_await use_open_file(session, std::move(file));
  }
}

Task<> run_tree_step(ClientSession& session) {
  RecordingClient& client = session.client;
  const Path path = co_await draw_tree_path(session);
  const uint64_t choice = session.random.draw_below(100);
  if (choice < 30) {
    co_await client.create_directory(path);
  } else if (choice < 45) {
    co_await client.remove_directory(path);
  } else if (choice < 80) {
    const Path target = co_await draw_tree_path(session);
    co_await client.rename(path, target, draw_rename_mode(session.random));
  } else if (choice < 84) {
    co_await client.create_file(path);
  } else if (choice < 92) {
    co_await client.unlink(path);
  } else if (choice < 96) {
    co_await client.get_attributes(path.directory);
  } else {
    co_await client.list(path.directory);
  }
}

// The directory grows to its peak and shrinks to nothing, while entries are renamed and listed.
Task<> run_large_directory_step(ClientSession& session) {
  Workload& workload = session.workload;
  const Handle& directory = session.directories.front();
  const size_t peak_count = workload.type.peak_entry_count;
  const size_t entry_count = workload.known_names.size();
  workload.is_shrinking = entry_count > 0 && (workload.is_shrinking || entry_count >= peak_count);
  // The share of listings and renames falls with the size, so that the peak is reached.
  if (session.random.draw_below(peak_count) < 6) {
    // As tar does, to detect a change during the listing.
    co_await session.client.get_attributes(directory);
    co_await session.client.list(directory, 3ms);
    co_await session.client.get_attributes(directory);
  } else if (entry_count > 0 && session.random.draw_below(peak_count + 500) < 150) {
    const Path source{directory, take_known_name(session)};
    const bool has_existing_target = entry_count > 1 && session.random.draw_chance(0.2);
    const Path target{directory,
                      has_existing_target ? take_known_name(session) : make_long_name(workload)};
    const bool is_exchange = has_existing_target && session.random.draw_chance(0.5);
    workload.known_names.push_back(target.name);
    if (is_exchange) {
      workload.known_names.push_back(source.name);
    }
    co_await session.client.rename(source, target,
                                   is_exchange ? RenameMode::kExchange : RenameMode::kReplace);
  } else if (entry_count > 0 && session.random.draw_chance(0.1)) {
    co_await session.client.lookup({directory, session.random.draw_element(workload.known_names)});
  } else if (workload.is_shrinking) {
    co_await session.client.unlink({directory, take_known_name(session)});
  } else {
    workload.known_names.push_back(make_long_name(workload));
    co_await session.client.create_file({directory, workload.known_names.back()});
  }
}

}  // namespace tandemfs
