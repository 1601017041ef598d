#include "fuse/handlers/credentials.h"

#include <linux/capability.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/counter.h"
#include "fuse/process/thread_files.h"
#include "fuse/restart/kernel_mount.h"

namespace tandemfs {
namespace {

constexpr size_t kFileSystemUidIndex = 3;  // In the line "Uid".

Counter group_lookup_count("fuse.supplementary_group_lookups");

struct Privileges {
  std::vector<uint32_t> supplementary_groups;
  uint64_t capability_mask = 0;  // In the thread's own user namespace.
};

std::vector<uint32_t> parse_ids(std::string_view text) {
  std::istringstream stream{std::string(text)};
  return {std::istream_iterator<uint32_t>(stream), {}};
}

// Returns nullopt if procfs does not show the thread, or shows other credentials than those of its
// request, as for an io_uring worker, overlayfs and access(2) in a set-user-ID program.
std::optional<Privileges> read_privileges(const Credentials& caller) {
  group_lookup_count.add();
  const std::string status = read_thread_file(static_cast<pid_t>(caller.thread_id), "status");
  const std::vector<uint32_t> uids = parse_ids(find_status_value(status, "Uid"));
  if (status.starts_with("Name:\tiou-") || uids.size() <= kFileSystemUidIndex ||
      uids[kFileSystemUidIndex] != caller.uid) {
    return std::nullopt;
  }
  return Privileges{parse_ids(find_status_value(status, "Groups")),
                    parse_effective_capabilities(status)};
}

// Each line of the map has the first ID inside the namespace, the first outside it, and a count.
bool is_id_mapped(pid_t thread_id, std::string_view map_name, uint32_t id) {
  const std::vector<uint32_t> values = parse_ids(read_thread_table(thread_id, map_name));
  for (size_t index = 0; index + 2 < values.size(); index += 3) {
    if (id >= values[index + 1] && id - values[index + 1] < values[index + 2]) {
      return true;
    }
  }
  return false;
}

uint32_t get_umask(const Request& request) {
  switch (request.get_opcode()) {
    case FUSE_CREATE:
      return request.get_argument<fuse_create_in>().umask;
    case FUSE_MKDIR:
      return request.get_argument<fuse_mkdir_in>().umask;
    case FUSE_MKNOD:
      return request.get_argument<fuse_mknod_in>().umask;
    default:
      return 0;
  }
}

bool permits_write_buffer(const Request& request) {
  if (request.get_opcode() != FUSE_CREATE) {
    return false;
  }
  const uint32_t flags = request.get_argument<fuse_create_in>().flags;
  return (flags & O_ACCMODE) != O_RDONLY && (flags & kSynchronousWriteFlags) == 0;
}

int read_protected_regular() {
  int level = 2;  // The strictest, if the file cannot be opened.
  std::ifstream("/proc/sys/fs/protected_regular") >> level;
  return level;
}

std::optional<bool> has_supplementary_group(const Credentials& caller, uint32_t gid) {
  if (const auto privileges = read_privileges(caller)) {
    return std::ranges::count(privileges->supplementary_groups, gid) != 0;
  }
  return std::nullopt;
}

bool is_kernel_check_final(const Credentials& caller, InodeId inode) {
  if (caller.checked_inodes && std::ranges::count(*caller.checked_inodes, inode) == 0) {
    return false;
  }
  const auto privileges = read_privileges(caller);
  return !privileges || privileges->capability_mask != 0;
}

std::optional<bool> has_capability(const Credentials& caller, int capability,
                                   std::optional<InodeOwner> owner) {
  const auto thread_id = static_cast<pid_t>(caller.thread_id);
  if (const auto privileges = read_privileges(caller)) {
    return (privileges->capability_mask >> capability & 1) != 0 &&
           (is_in_own_user_namespace(thread_id) ||
            (owner && is_id_mapped(thread_id, "uid_map", owner->uid) &&
             is_id_mapped(thread_id, "gid_map", owner->gid)));
  }
  return std::nullopt;
}

}  // namespace

Credentials get_credentials(const Request& request) {
  const fuse_in_header& header = request.get_header();
  return {.uid = header.uid,
          .gid = header.gid,
          .has_supplementary_group = has_supplementary_group,
          .umask = get_umask(request),
          .is_kernel_check_final = is_kernel_check_final,
          .thread_id = header.pid,
          .permits_write_buffer = permits_write_buffer(request),
          .has_capability = has_capability,
          .read_protected_regular = read_protected_regular,
          .on_change_journaled =
              [&request](const JournaledChange& change) { request.record_change(change); },
          .has_connection_ended = has_connection_ended,
          .connection = request.get_device()};
}

Credentials get_credentials(const Request& request, std::array<InodeId, 4> checked_inodes) {
  Credentials caller = get_credentials(request);
  caller.checked_inodes = checked_inodes;
  return caller;
}

}  // namespace tandemfs
