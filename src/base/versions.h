#pragma once

#include <array>
#include <cstdint>

#include "base/fixed_text.h"

namespace tandemfs {

using ProgramVersion = FixedText<16>;

// What this build of the program can work with. It supports no other value of any of these.
struct Versions {
  // Tests find the structure by this text, and make other builds by changing it.
  std::array<char, 16> marker{};
  uint32_t lock_protocol = 0;    // Of the lock, membership and status services.
  uint32_t block_extension = 0;  // Of the NBD extensions.
  // Raise it when a record of src/fuse/restart changes its meaning or the order of its fields.
  // SharedMemory detects a change of their sizes.
  uint32_t restart_state = 0;
  std::array<char, sizeof(ProgramVersion)> program{};
};

const Versions& get_versions();

inline ProgramVersion get_program_version() {
  return ProgramVersion(get_versions().program.data());
}

}  // namespace tandemfs
