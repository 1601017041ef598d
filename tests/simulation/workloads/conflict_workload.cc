// Short sequences of calls without an fsync, on few names. If a fence undoes or
// repeats one of them, the same sequence on another node shows it (promise P6).

#include "simulation/workloads/workload.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMaxWriteBytes = 300;
constexpr uint64_t kMaxReadBytes = 256 * kKibibyte;

Path draw_file_path(ClientSession& session) {
  return {session.directories.front(), "file" + std::to_string(session.random.draw_below(3))};
}

// Sometimes long enough for a fault to begin and for other nodes to act.
Task<> delay_next_call(ClientSession& session) {
  if (session.random.draw_chance(0.1)) {
    co_await sleep_for(session.random.draw_duration({}, session.lease / 2));
  }
}

Task<> write_and_close(ClientSession& session, Handle file, std::optional<uint64_t> offset) {
  if (!file) {
    co_return;
  }
  for (uint64_t count = session.random.draw_between(1, 2); count > 0; --count) {
    co_await session.client.write(file, offset, session.random.draw_between(1, kMaxWriteBytes));
    co_await delay_next_call(session);
  }
  if (session.random.draw_chance(0.25)) {
    co_await session.client.sync(file);
  }
  co_await session.client.close(file);
}

// A lock file by O_EXCL or mkdir. A loser sometimes removes it, as it does a stale lock.
Task<> use_lock_file(ClientSession& session) {
  RecordingClient& client = session.client;
  const bool is_directory = session.random.draw_chance(0.5);
  const Path path{session.directories.front(), is_directory ? "lock_directory" : "lock_file"};
  const Handle lock =
      is_directory ? co_await client.create_directory(path) : co_await client.create_file(path);
  co_await delay_next_call(session);
  if (session.random.draw_chance(lock ? 0.6 : 0.3)) {
    co_await (is_directory ? client.remove_directory(path) : client.unlink(path));
  }
}

Task<> use_existing_file(ClientSession& session, Path path, Handle file) {
  RecordingClient& client = session.client;
  Random& random = session.random;
  switch (random.draw_below(7)) {
    case 0:
      co_await client.change_mode(file, random.draw_below(0777));
      break;
    case 1:
      co_await client.set_xattr(file, random.draw_element(std::array{0, 100, 100}));
      break;
    case 2:
      co_await client.truncate(file,
                               random.draw_chance(0.5) ? 0 : random.draw_below(kMaxWriteBytes));
      break;
    case 3:
      co_await write_and_close(session, file, random.draw_below(kMaxWriteBytes));
      break;
    case 4:
      co_await client.sync(file);
      co_await client.rename(path, draw_file_path(session));
      [[fallthrough]];
    default:
      co_await client.read(file, 0, kMaxReadBytes);
      co_await client.get_xattr(file);
  }
}

}  // namespace

Task<> run_conflict_step(ClientSession& session) {
  RecordingClient& client = session.client;
  const Path path = draw_file_path(session);
  const uint64_t choice = session.random.draw_below(100);
  if (choice < 20) {
    co_await use_lock_file(session);
  } else if (choice < 30) {
    co_await client.unlink(path);
  } else if (choice < 40) {
    co_await write_and_close(session, co_await client.open_or_create(path, true), 0);
  } else if (choice < 55) {
    co_await write_and_close(session, co_await client.open_or_create(path, false), std::nullopt);
  } else if (const Handle file = co_await client.lookup(path)) {
    co_await use_existing_file(session, path, file);
  }
}

}  // namespace tandemfs
