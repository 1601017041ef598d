#include "fuse/restart/supervisor_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <array>

#include "fuse/restart/shared_memory.h"

namespace tandemfs {
namespace {

// This file is stored last and removed first, so a store that has it is complete.
constexpr const char* kStateName = "state";
constexpr const char* kListingsName = "listings";
constexpr const char* kMemoryListingsName = "listings-in-memory";
constexpr const char* kMessagesName = "messages";
constexpr const char* kMemoryMessagesName = "messages-in-memory";
constexpr const char* kParentSocketName = "supervision-parent";
constexpr const char* kChildSocketName = "supervision-child";

std::string get_device_name(size_t index) { return fmt::format("device-{}", index); }

// With FDPOLL=0, a FUSE request does not wake systemd.
void store_file(const std::string& name, int descriptor) {
  const std::string message = fmt::format("FDSTORE=1\nFDPOLL=0\nFDNAME={}", name);
  if (const int result = sd_pid_notify_with_fds(0, 0, message.c_str(), &descriptor, 1);
      result < 0) {
    spdlog::warn(
        "{}",
        make_system_error(-result, "cannot pass the file " + name + " to systemd").value().message);
  }
}

void remove_stored_file(const std::string& name) {
  sd_notify(0, fmt::format("FDSTOREREMOVE=1\nFDNAME={}", name).c_str());
}

// Returns an empty descriptor on failure. Unlike open, tmpfile works without O_TMPFILE.
FileDescriptor create_temporary_file() {
  std::FILE* const stream = std::tmpfile();
  if (stream == nullptr) {
    return FileDescriptor();
  }
  FileDescriptor file(fcntl(fileno(stream), F_DUPFD_CLOEXEC, 0));
  std::ignore = std::fclose(stream);
  return file;
}

OverflowDescriptors create_overflow_files(const char* memory_name) {
  return {create_temporary_file(), FileDescriptor(memfd_create(memory_name, MFD_CLOEXEC))};
}

Result<SupervisorFiles> create_files() {
  FileDescriptor state = TRY(SharedMemory::create_file());
  SocketPair supervision = TRY(create_socket_pair());
  return SupervisorFiles{std::move(state), create_overflow_files(kMemoryListingsName),
                         create_overflow_files(kMemoryMessagesName), std::move(supervision)};
}

}  // namespace

bool has_stored_files() { return sd_listen_fds(/*unset_environment=*/0) > 0; }

NamedFiles take_stored_files() {
  NamedFiles files;
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(/*unset_environment=*/1, &names);
  for (int index = 0; index < count; ++index) {
    files.emplace(names[index], FileDescriptor(SD_LISTEN_FDS_START + index));
    free(names[index]);
  }
  free(static_cast<void*>(names));
  return files;
}

Result<SupervisorFiles> adopt_or_create_files(NamedFiles stored) {
  if (stored.empty()) {
    return create_files();
  }
  if (!std::ranges::all_of(std::array<std::string, 4>{kStateName, kParentSocketName,
                                                      kChildSocketName, get_device_name(0)},
                           [&](const std::string& name) { return stored.contains(name); })) {
    for (const auto& [name, file] : stored) {
      remove_stored_file(name);
    }
    return make_error(
        ESTALE,
        "cannot resume the mounts, whose state is incomplete; the next start replaces them");
  }
  SupervisorFiles files{
      std::move(stored[kStateName]),
      {std::move(stored[kListingsName]), std::move(stored[kMemoryListingsName])},
      {std::move(stored[kMessagesName]), std::move(stored[kMemoryMessagesName])},
      {std::move(stored[kParentSocketName]), std::move(stored[kChildSocketName])}};
  while (auto entry = stored.extract(get_device_name(files.devices.size()))) {
    files.devices.push_back(std::move(entry.mapped()));
  }
  return files;
}

std::vector<std::pair<std::string, int>> list_named_files(const SupervisorFiles& files) {
  std::vector<std::pair<std::string, int>> named_files;
  named_files.reserve(files.devices.size() + 7);
  for (size_t index = 0; index < files.devices.size(); ++index) {
    named_files.emplace_back(get_device_name(index), files.devices[index].get());
  }
  for (const auto& [name, file] : {std::pair(kListingsName, &files.listings.disk),
                                   std::pair(kMemoryListingsName, &files.listings.memory),
                                   std::pair(kMessagesName, &files.messages.disk),
                                   std::pair(kMemoryMessagesName, &files.messages.memory)}) {
    if (*file) {
      named_files.emplace_back(name, file->get());
    }
  }
  named_files.emplace_back(kParentSocketName, files.supervision.parent.get());
  named_files.emplace_back(kChildSocketName, files.supervision.child.get());
  named_files.emplace_back(kStateName, files.state.get());
  return named_files;
}

void store_files(const SupervisorFiles& files) {
  for (const auto& [name, descriptor] : list_named_files(files)) {
    store_file(name, descriptor);
  }
}

void remove_stored_files(size_t device_count) {
  for (const char* const name : {kStateName, kParentSocketName, kChildSocketName, kListingsName,
                                 kMemoryListingsName, kMessagesName, kMemoryMessagesName}) {
    remove_stored_file(name);
  }
  for (size_t index = 0; index < device_count; ++index) {
    remove_stored_file(get_device_name(index));
  }
}

}  // namespace tandemfs
