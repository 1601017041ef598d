#pragma once

// The open files without which a node's mounts cannot be resumed. systemd keeps a copy of each in
// the unit's file descriptor store, and passes them to the next supervisor; see
// FileDescriptorStoreMax in systemd.service(5). Without systemd, nothing is stored.

#include <optional>
#include <vector>

#include "fuse/process/socket_pair.h"

namespace tandemfs {

struct SupervisorFiles {
  FileDescriptor state;     // See SharedMemory.
  FileDescriptor listings;  // See ListingFile. Empty if it could not be created.
  SocketPair supervision;   // See SupervisorLink::supervision_socket.
  std::vector<FileDescriptor> devices;
};

// Whether systemd has passed files of an earlier supervisor, and adopt_or_create_files has not run.
bool has_stored_files();

// Returns the files of an earlier supervisor, or else new ones without devices. Fails, and empties
// the store, if they are incomplete or another build of the program has stored them.
Result<SupervisorFiles> adopt_or_create_files();

void store_files(const SupervisorFiles& files);
void remove_stored_files(size_t device_count);

}  // namespace tandemfs
