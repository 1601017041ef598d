#include "fuse/restart/supervisor_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <array>
#include <map>

#include "fuse/restart/shared_memory.h"

namespace tandemfs {
namespace {

constexpr const char* kListingsName = "listings";
constexpr const char* kParentSocketName = "supervision-parent";
constexpr const char* kChildSocketName = "supervision-child";

std::string get_device_name(size_t index) { return fmt::format("device-{}", index); }

// Identifies the program's file, because another build can have another layout of the state. This
// file is stored last and removed first, so a store that has it is complete.
std::string get_state_name() {
  struct stat status{};
  stat("/proc/self/exe", &status);
  return fmt::format("state-{}-{}-{}", status.st_ino, status.st_size, status.st_mtime);
}

// With FDPOLL=0, a FUSE request does not wake systemd.
void store_file(const std::string& name, const FileDescriptor& file) {
  const std::string message = fmt::format("FDSTORE=1\nFDPOLL=0\nFDNAME={}", name);
  const int descriptor = file.get();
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

std::map<std::string, FileDescriptor> take_stored_files() {
  std::map<std::string, FileDescriptor> files;
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(/*unset_environment=*/1, &names);
  for (int index = 0; index < count; ++index) {
    files.emplace(names[index], FileDescriptor(SD_LISTEN_FDS_START + index));
    free(names[index]);
  }
  free(static_cast<void*>(names));
  return files;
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

Result<SupervisorFiles> create_files() {
  FileDescriptor state = TRY(SharedMemory::create_file());
  SocketPair supervision = TRY(create_socket_pair());
  return SupervisorFiles{std::move(state), create_temporary_file(), std::move(supervision)};
}

}  // namespace

bool has_stored_files() { return sd_listen_fds(/*unset_environment=*/0) > 0; }

Result<SupervisorFiles> adopt_or_create_files() {
  std::map<std::string, FileDescriptor> stored = take_stored_files();
  if (stored.empty()) {
    return create_files();
  }
  if (!std::ranges::all_of(std::array<std::string, 4>{get_state_name(), kParentSocketName,
                                                      kChildSocketName, get_device_name(0)},
                           [&](const std::string& name) { return stored.contains(name); })) {
    for (const auto& [name, file] : stored) {
      remove_stored_file(name);
    }
    return make_error(ESTALE,
                      "cannot resume the mounts, whose state is incomplete or belongs to another "
                      "build of tandemfs; the next start replaces them");
  }
  SupervisorFiles files{
      std::move(stored[get_state_name()]),
      std::move(stored[kListingsName]),
      {std::move(stored[kParentSocketName]), std::move(stored[kChildSocketName])}};
  while (auto entry = stored.extract(get_device_name(files.devices.size()))) {
    files.devices.push_back(std::move(entry.mapped()));
  }
  return files;
}

void store_files(const SupervisorFiles& files) {
  for (size_t index = 0; index < files.devices.size(); ++index) {
    store_file(get_device_name(index), files.devices[index]);
  }
  if (files.listings) {
    store_file(kListingsName, files.listings);
  }
  store_file(kParentSocketName, files.supervision.parent);
  store_file(kChildSocketName, files.supervision.child);
  store_file(get_state_name(), files.state);
}

void remove_stored_files(size_t device_count) {
  for (const std::string& name : std::array<std::string, 4>{get_state_name(), kParentSocketName,
                                                            kChildSocketName, kListingsName}) {
    remove_stored_file(name);
  }
  for (size_t index = 0; index < device_count; ++index) {
    remove_stored_file(get_device_name(index));
  }
}

}  // namespace tandemfs
