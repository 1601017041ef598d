#pragma once

#include <cstdint>

namespace tandemfs {

// Tells a restart of a node from a process with the same node id on another machine.
struct MachineIdentity {
  uint64_t host_hash = 0;  // Of the host name and /etc/machine-id, which survive a reboot.
  uint64_t boot_hash = 0;  // Of the kernel's boot id, which its containers share. 0 if unknown.

  bool is_same_machine(const MachineIdentity& other) const {
    return host_hash == other.host_hash || (boot_hash != 0 && boot_hash == other.boot_hash);
  }
};

MachineIdentity read_machine_identity();

}  // namespace tandemfs
