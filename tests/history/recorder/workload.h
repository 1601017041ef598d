#pragma once

#include <array>
#include <atomic>
#include <random>

#include "history/recorder/client.h"

namespace tandemfs::history {

// Half of the name operations use this many groups, whose locks move constantly. The other groups
// change rarely enough for nodes to cache their names.
inline constexpr uint64_t kHotGroupCount = 6;

// Runs one randomly chosen step, such as a delivery or a listing followed by renames.
void run_random_step(Client& client, std::mt19937_64& random, uint64_t group_count);

// Reads a shared name, a register or a directory, or delivers to a name of its own.
void run_observer_step(Client& client, std::mt19937_64& random, uint64_t group_count);

// Sets or gets a register, or appends to a log without fsync or stats it.
void run_unsynced_step(Client& client, std::mt19937_64& random);

// Increments a counter under a file lock.
void run_locked_step(Client& client, std::mt19937_64& random);

// The search for a serial order is exponential in the number of renames that overlap.
inline constexpr uint32_t kMaxRacingRecorderCount = 8;

// Renames a file onto one name at the same time as other recorders, so that some are coalesced.
void run_racing_rename(Client& client, std::mt19937_64& random);

// Changes and polls one directory. Right after a racing rename, all recorders do so at about the
// same time, so that several nodes write the directory at once.
void run_polled_burst(Client& client);

// Lists one path of the tree until a move ends it, often enough for the kernel to cache its
// entries.
class TreeWatcher {
 public:
  static constexpr double kPollsPerSecond = 500;

  void poll_path(Client& client, std::mt19937_64& random);

 private:
  uint64_t watched_path_ = 0;
};

// Polls one rarely changed name at a time. A fault soon blocks every thread that runs random steps,
// on any node, so only a watcher goes on reading from its node's cache during the recovery.
// Threads share a watcher: a fast one keeps the name cached, and a slow one may start its call late
// in a pause of the node, when another node has already changed the name.
class NameWatcher {
 public:
  static constexpr std::array kPollsPerSecond = {60.0, 4.0, 1.0, 0.5};

  void poll_name(Client& client, std::mt19937_64& random, uint64_t group_count);

 private:
  // The group key times kNamesPerGroup, plus the name.
  std::atomic<uint64_t> watched_name_ = 0;
};

}  // namespace tandemfs::history
