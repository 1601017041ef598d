// Several nodes that write the same files, and files that fill the volume.

#include "simulation/workloads/workload.h"

namespace tandemfs {
namespace {

constexpr uint64_t kDenseRangeBytes = 200 * kKibibyte;
constexpr uint64_t kSparseOffset = uint64_t{1} << 40;
constexpr uint64_t kMaxWriteBytes = 150 * kKibibyte;
constexpr uint64_t kFragmentsPerRead = 8;

uint64_t draw_offset(Random& random) {
  const uint64_t offset = random.draw_below(random.draw_chance(0.5) ? 10'000 : kDenseRangeBytes);
  return (random.draw_chance(0.04) ? kSparseOffset : 0) +
         (random.draw_chance(0.4) ? round_down(offset, kBlockBytes) : offset);
}

uint64_t draw_length(Random& random) {
  const uint64_t length = random.draw_between(1, random.draw_chance(0.2) ? kMaxWriteBytes : 9000);
  return random.draw_chance(0.3) ? round_up(length, kBlockBytes) : length;
}

// Every write is an extent of its own. An inode holds about 12, and an extent node about 170.
Task<> write_fragments(ClientSession& session, Handle file) {
  const uint64_t fragment_count = session.random.draw_chance(0.1) ? 200 : 20;
  const bool is_descending = session.random.draw_chance(0.5);
  for (uint64_t index = 0; index < fragment_count; ++index) {
    const uint64_t block = 2 * (is_descending ? fragment_count - index : index);
    co_await session.client.write(file, block * kBlockBytes, 100);
    // Two clients that write the same fragments leave exponentially many possible contents, until
    // a read shows which write won each.
    if (index % kFragmentsPerRead == kFragmentsPerRead - 1) {
      const uint64_t first_block = is_descending ? block : block - 2 * (kFragmentsPerRead - 1);
      co_await session.client.read(file, first_block * kBlockBytes,
                                   2 * kFragmentsPerRead * kBlockBytes);
    }
  }
  // Freeing 200 extents takes several transactions.
  if (!session.workload.uses_original_steps && session.random.draw_chance(0.3)) {
    co_await session.client.truncate(file, session.random.draw_below(4 * kBlockBytes));
  }
}

// Over existing data, a long enough series of writes moves to new blocks.
Task<> write_sequentially(ClientSession& session, Handle file) {
  const uint64_t length = session.random.draw_between(50'000, 70'000);
  for (uint64_t offset = 0; offset < kDenseRangeBytes + kMaxWriteBytes - length; offset += length) {
    if (!co_await session.client.write(file, offset, length)) {
      co_return;
    }
  }
}

// The pauses let other clients change what has been read ahead.
Task<> read_sequentially(ClientSession& session, Handle file) {
  const uint64_t length = session.random.draw_between(1, 20'000);
  for (uint64_t index = 0; index < 8; ++index) {
    co_await session.client.read(file, index * length, length);
    co_await sleep_for(session.random.draw_duration({}, std::chrono::milliseconds(1)));
  }
}

Task<> access_file(ClientSession& session, Handle file) {
  RecordingClient& client = session.client;
  const uint64_t offset = draw_offset(session.random);
  const uint64_t length = draw_length(session.random);
  const uint64_t choice = session.random.draw_below(130);
  if (choice < 3) {
    co_await write_sequentially(session, file);
  } else if (choice < 25) {
    co_await client.write(file, offset, length);
  } else if (choice < 40) {
    co_await client.write(file, std::nullopt, length);
  } else if (choice < 42) {
    co_await write_fragments(session, file);
  } else if (choice < 52) {
    co_await client.truncate(file, offset);
  } else if (choice < 60) {
    co_await client.sync(file);
  } else if (choice < 65) {
    co_await client.get_attributes(file);
  } else if (choice < 80) {
    co_await client.read(file, offset, length);
  } else if (choice < 85) {
    co_await read_sequentially(session, file);
  } else if (choice < 100) {
    co_await client.read(file, 0, kDenseRangeBytes + kMaxWriteBytes);
  } else if (choice < 105) {
    co_await client.allocate_range(OperationType::kPreallocate, file, offset, length);
  } else if (choice < 110) {
    co_await client.allocate_range(OperationType::kPunchHole, file, offset, length);
  } else if (choice < 115) {
    co_await client.set_xattr(file, session.random.draw_element(std::array{0, 100, 100, 9000}));
  } else if (choice < 120) {
    co_await client.get_xattr(file);
  } else {
    co_await client.close(file);
  }
}

}  // namespace

Task<> run_data_step(ClientSession& session) {
  const Path path{session.root, "file" + std::to_string(session.random.draw_below(3))};
  Handle file = session.draw_open_inode();
  if (!file || session.random.draw_chance(0.15)) {
    co_await session.keep_open(
        co_await session.client.open_or_create(path, session.random.draw_chance(0.1)));
  } else if (session.random.draw_chance(0.03)) {
    co_await session.client.unlink(path);
  } else {
    co_await access_file(session, std::move(file));
  }
}

// Writes files until one fails, and then removes some, so that freed chunks change their kind.
Task<> run_fill_step(ClientSession& session) {
  Workload& workload = session.workload;
  std::vector<std::string>& names = workload.known_names;
  if (workload.is_shrinking && !names.empty()) {
    const Path path{session.root, std::move(names.back())};
    names.pop_back();
    workload.is_shrinking = session.random.draw_chance(0.9);
    co_await session.client.unlink(path);
    co_return;
  }
  const Path path{session.root, workload.make_unique_name()};
  names.push_back(path.name);
  const Handle file = co_await session.client.create_file(path);
  bool succeeded = file != nullptr;
  for (uint64_t count = session.random.draw_below(4); succeeded && count > 0; --count) {
    succeeded = co_await session.client.write(file, std::nullopt,
                                              session.random.draw_between(1, kMaxWriteBytes));
  }
  workload.is_shrinking = !succeeded;
  co_await session.client.close(file);
}

}  // namespace tandemfs
