#include "fuse/process/node_privileges.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr std::array<std::pair<int, std::string_view>, 4> kRequiredCapabilities = {
    {{CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},
     {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},
     {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},
     {CAP_KILL, "CAP_KILL"}}};

std::vector<std::string_view> list_missing_capabilities() {
  const uint64_t mask = parse_effective_capabilities(read_thread_file(getpid(), "status"));
  std::vector<std::string_view> names;
  for (const auto& [capability, name] : kRequiredCapabilities) {
    if ((mask >> capability & 1) == 0) {
      names.push_back(name);
    }
  }
  return names;
}

}  // namespace

Status check_node_privileges() {
  if (std::error_code error;
      std::filesystem::read_symlink("/proc/self", error) != std::to_string(getpid())) {
    return make_error(EPERM,
                      "/proc does not belong to the node's PID namespace; mount that namespace's "
                      "procfs on /proc, as unshare --mount-proc does");
  }
  if (const std::vector<std::string_view> names = list_missing_capabilities(); !names.empty()) {
    return make_error(EPERM, fmt::format("a node needs {}; run it as root, as with sudo, and in a "
                                         "container grant each with --cap-add",
                                         fmt::join(names, ", ")));
  }
  // The kernel checks CAP_SYS_ADMIN in the initial user namespace for this file.
  if (read_thread_file(getpid(), "stack").empty()) {
    return make_error(EPERM,
                      "cannot read /proc/self/stack; run the node as root outside any user "
                      "namespace or rootless container, on a kernel with CONFIG_STACKTRACE");
  }
  return {};
}

}  // namespace tandemfs
