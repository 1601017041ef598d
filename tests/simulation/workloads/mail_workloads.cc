// What mail servers and their readers do.

#include "base/counter.h"
#include "simulation/workloads/workload.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kTemporary = 0;
constexpr size_t kNew = 1;
constexpr size_t kCurrent = 2;
constexpr uint64_t kMaxMessageBytes = 256 * kKibibyte;

Counter deliveries("simulation.deliveries");

uint64_t draw_write_length(Random& random) {
  return random.draw_between(1, random.draw_chance(0.05) ? kMaxMessageBytes / 2 : 6000);
}

// Returns whether the message was delivered. Like a mail server, it stops at the first error.
Task<bool> deliver_message(ClientSession& session, Path target, bool uses_link) {
  RecordingClient& client = session.client;
  if (!session.workload.uses_original_steps && session.random.draw_chance(0.2)) {
    const bool succeeded =
        co_await client.put(target, draw_write_length(session.random),
                            uses_link ? RenameMode::kNoReplace : RenameMode::kReplace);
    deliveries.add(succeeded ? 1 : 0);
    co_return succeeded;
  }
  const Path temporary{session.directories[kTemporary], session.workload.make_unique_name()};
  const Handle file = co_await client.create_file(temporary);
  if (!file) {
    co_return false;
  }
  bool succeeded = co_await client.write(file, 0, draw_write_length(session.random));
  if (session.random.draw_chance(0.05)) {
    co_await sleep_for(session.random.draw_duration({}, session.lease));
  }
  if (succeeded && session.random.draw_chance(0.3)) {
    succeeded = co_await client.write(file, std::nullopt, draw_write_length(session.random));
  }
  if (succeeded && session.random.draw_chance(0.6)) {
    succeeded = co_await client.sync(file);
  }
  if (succeeded && session.random.draw_chance(0.7)) {
    succeeded = co_await client.close(file);
  }
  if (succeeded) {
    succeeded = uses_link ? co_await client.link(file, target)
                          : co_await client.rename(temporary, target, RenameMode::kReplace, file);
  }
  co_await client.close(file);
  if (!succeeded || uses_link) {
    co_await client.unlink(temporary);
  }
  deliveries.add(succeeded ? 1 : 0);
  co_return succeeded;
}

Task<Handle> read_message(ClientSession& session, Path path) {
  Handle file = co_await session.client.lookup(std::move(path));
  if (file) {
    co_await session.client.read(file, 0, kMaxMessageBytes);
  }
  co_return file;
}

// Consumers that list at the same time compete for the same messages.
Task<> consume_messages(ClientSession& session) {
  const std::vector<std::string> names = co_await session.client.list(session.directories[kNew]);
  for (const std::string& name : std::span(names).first(std::min<size_t>(names.size(), 2))) {
    const Path claimed{session.directories[kCurrent], name};
    if (co_await session.client.rename({session.directories[kNew], name}, claimed)) {
      co_await read_message(session, claimed);
      if (session.random.draw_chance(0.9)) {
        co_await session.client.unlink(claimed);
      }
    }
  }
}

std::string draw_name(Random& random, uint64_t name_count) {
  return "name" + std::to_string(random.draw_below(name_count));
}

}  // namespace

Task<> run_delivery_step(ClientSession& session) {
  if (session.random.draw_chance(0.35)) {
    co_return co_await consume_messages(session);
  }
  const Path target{session.directories[kNew], session.workload.make_unique_name()};
  co_await deliver_message(session, target, session.random.draw_chance(0.3));
  if (session.random.draw_chance(0.1)) {
    co_await session.client.sync(target.directory);
  }
}

// Lists nothing, so that any number of these workloads can share one directory.
Task<> run_private_delivery_step(ClientSession& session) {
  std::vector<std::string>& names = session.workload.known_names;
  if (!names.empty() && session.random.draw_chance(0.4)) {
    const Path path{session.directories[kNew], session.random.draw_element(names)};
    co_await read_message(session, path);
    co_return;
  }
  const Path target{session.directories[kNew], session.workload.make_unique_name()};
  names.push_back(target.name);
  co_await deliver_message(session, target, false);
}

Task<> run_race_step(ClientSession& session) {
  const Path target{session.directories[kNew], draw_name(session.random, 2)};
  const uint64_t choice = session.random.draw_below(10);
  if (choice < 4) {
    co_await deliver_message(session, target, false);
  } else if (choice < 8) {
    co_await session.keep_open(co_await read_message(session, target));
  } else if (const Handle replaced = session.draw_open_inode()) {
    co_await session.client.read(replaced, 0, kMaxMessageBytes);
  }
}

// Enough renames onto one name that some are coalesced, and everything that could reveal it. A file
// that gets another name is looked up at once, so that the checker soon refutes a wrong order.
Task<> run_overwrite_step(ClientSession& session) {
  RecordingClient& client = session.client;
  std::vector<std::string>& names = session.workload.known_names;
  const Path target{session.directories[kNew], "name"};
  const Handle& directory =
      session.directories[session.random.draw_chance(0.8) ? kTemporary : kNew];
  const Path own{directory, session.workload.make_unique_name()};
  const uint64_t choice = session.random.draw_below(40);
  if (!session.workload.uses_original_steps && choice >= 24 && choice < 30) {
    co_await client.put(target, draw_write_length(session.random),
                        choice == 24 ? RenameMode::kNoReplace : RenameMode::kReplace);
  } else if (choice < 30 || names.empty()) {
    names.insert(names.begin(), own.name);
    names.resize(std::min<size_t>(names.size(), 4));
    if (const Handle file = co_await client.create_file(own)) {
      co_await session.keep_open(file);
      const std::array modes{RenameMode::kNoReplace, RenameMode::kExchange, RenameMode::kReplace};
      co_await client.rename(own, target, modes[std::min<size_t>(choice, 2)], file);
    }
  } else if (choice < 36) {
    const Path other{directory, session.random.draw_element(names)};
    const Handle file = co_await client.lookup(target);
    co_await client.lookup(other);
    if (file && choice == 30 && co_await client.link(file, own)) {
      co_await client.rename(own, target);
    }
  } else if (choice == 36) {
    co_await client.rename(target, own);
  } else if (choice == 37) {
    co_await client.unlink(target);
  } else if (const Handle file = session.draw_open_inode()) {
    co_await client.get_attributes(file);
  }
  if (choice < 2 || choice == 30 || choice == 36) {
    co_await client.lookup(own);
    co_await client.unlink(own);
  }
}

Task<> run_polling_step(ClientSession& session) {
  const Handle& directory = session.directories[kNew];
  const Path path{directory, draw_name(session.random, 6)};
  co_await session.client.get_attributes(directory);
  switch (session.random.draw_below(8)) {
    case 0:
      co_await deliver_message(session, path, false);
      break;
    case 1:
      co_await session.client.create_file(path);
      break;
    case 2:
      co_await session.client.unlink(path);
      break;
    case 3:
      co_await session.client.rename(path, {directory, draw_name(session.random, 6)});
      break;
    default:
      co_await sleep_for(session.random.draw_duration(0ms, 2ms));
  }
  co_await session.client.get_attributes(directory);
}

}  // namespace tandemfs
