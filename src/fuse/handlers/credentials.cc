#include "fuse/handlers/credentials.h"

#include <linux/capability.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/counter.h"
#include "fuse/process/thread_files.h"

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
std::optional<Privileges> read_privileges(pid_t thread_id, uid_t uid) {
  group_lookup_count.add();
  const std::string status = read_thread_file(thread_id, "status");
  const std::vector<uint32_t> uids = parse_ids(find_status_value(status, "Uid"));
  if (status.starts_with("Name:\tiou-") || uids.size() <= kFileSystemUidIndex ||
      uids[kFileSystemUidIndex] != uid) {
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

int read_protected_regular() {
  int level = 2;  // The strictest, if the file cannot be opened.
  std::ifstream("/proc/sys/fs/protected_regular") >> level;
  return level;
}

}  // namespace

Credentials get_credentials(const Request& request) {
  const pid_t thread_id = request.get_thread_id();
  const uid_t uid = request.get_header().uid;
  Credentials caller{.uid = uid,
                     .gid = request.get_header().gid,
                     .umask = get_umask(request),
                     .thread_id = static_cast<uint32_t>(thread_id),
                     .read_protected_regular = read_protected_regular};
  caller.on_change_journaled = [&request](const JournaledChange& change) {
    request.record_change(change);
  };
  caller.has_supplementary_group = [=](uint32_t gid) -> std::optional<bool> {
    if (const auto privileges = read_privileges(thread_id, uid)) {
      return std::ranges::count(privileges->supplementary_groups, gid) != 0;
    }
    return std::nullopt;
  };
  caller.is_kernel_check_final = [=](InodeId /*inode*/) {
    const auto privileges = read_privileges(thread_id, uid);
    return !privileges || privileges->capability_mask != 0;
  };
  caller.has_capability = [=](int capability,
                              std::optional<InodeOwner> owner) -> std::optional<bool> {
    if (const auto privileges = read_privileges(thread_id, uid)) {
      return (privileges->capability_mask >> capability & 1) != 0 &&
             (is_in_own_user_namespace(thread_id) ||
              (owner && is_id_mapped(thread_id, "uid_map", owner->uid) &&
               is_id_mapped(thread_id, "gid_map", owner->gid)));
    }
    return std::nullopt;
  };
  return caller;
}

Credentials get_credentials(const Request& request, std::array<InodeId, 4> checked_inodes) {
  Credentials caller = get_credentials(request);
  caller.is_kernel_check_final = [=, is_final =
                                         std::move(caller.is_kernel_check_final)](InodeId inode) {
    return std::ranges::count(checked_inodes, inode) != 0 && is_final(inode);
  };
  return caller;
}

}  // namespace tandemfs
