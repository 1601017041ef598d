#pragma once

// The open files without which a node's mounts cannot be resumed. systemd keeps a copy of each in
// the unit's file descriptor store, and passes them to the next supervisor; see
// FileDescriptorStoreMax in systemd.service(5). Without systemd, nothing is stored.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fuse/process/socket_pair.h"
#include "fuse/restart/overflow_file.h"

namespace tandemfs {

struct SupervisorFiles {
  FileDescriptor state;          // See SharedMemory.
  OverflowDescriptors listings;  // See ListingFile.
  OverflowDescriptors messages;  // See MessageStore.
  SocketPair supervision;        // See SupervisorLink::supervision_socket.
  std::vector<FileDescriptor> devices;
};

using NamedFiles = std::map<std::string, FileDescriptor>;

// Whether systemd has passed files of an earlier supervisor, and take_stored_files has not run.
bool has_stored_files();
NamedFiles take_stored_files();

// Returns the files of an earlier supervisor, or new ones without devices if `stored` is empty.
// Fails, and empties the store, if they are incomplete.
Result<SupervisorFiles> adopt_or_create_files(NamedFiles stored);

// The state comes last.
std::vector<std::pair<std::string, int>> list_named_files(const SupervisorFiles& files);

void store_files(const SupervisorFiles& files);
void remove_stored_files(size_t device_count);

}  // namespace tandemfs
