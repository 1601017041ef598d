#pragma once

#include <random>

#include "history/recorder/client.h"

namespace tandemfs::history {

// Half of the name operations use this many groups, whose locks move constantly. The other groups
// change rarely enough for nodes to cache their names.
inline constexpr uint64_t kHotGroupCount = 6;

// Runs one randomly chosen step, such as a delivery or a listing followed by renames.
void run_random_step(Client& client, std::mt19937_64& random, uint64_t group_count);

}  // namespace tandemfs::history
