#include "fuse/special_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "fs/permissions.h"
#include "fuse/conversions.h"
#include "fuse/system_call.h"

namespace tandemfs {
namespace {

int get_required_access(const SystemCall& call) {
  if (call.kind == SystemCall::Kind::kSocketSend) {
    return W_OK;
  }
  const auto flags = static_cast<int>(call.flags);
  const bool is_opening = call.kind == SystemCall::Kind::kOpen &&
                          (flags & (O_PATH | O_DIRECTORY)) == 0 &&
                          (flags & (O_CREAT | O_EXCL)) != (O_CREAT | O_EXCL);
  return is_opening ? get_access_mask(flags) : 0;
}

}  // namespace

Task<Result<bool>> check_special_file_access(pid_t thread_id, const Credentials& caller,
                                             std::string_view name, const Attributes& attributes,
                                             bool has_one_way_fifos) {
  const auto is_permitted = [&](int mask) {
    return check_permission(caller, attributes, mask).has_value();
  };
  const bool is_fifo = S_ISFIFO(attributes.mode);
  if (is_permitted(is_fifo ? R_OK | W_OK : W_OK)) {
    co_return false;
  }
  const SystemCall call = co_await inspect_system_call(thread_id);
  const int required_access = get_required_access(call);
  if (required_access == 0) {
    co_return true;
  }
  // The owner could grant itself the other direction by chmod.
  if (is_fifo && (has_one_way_fifos || caller.uid == attributes.uid) &&
      is_permitted(required_access)) {
    co_return false;
  }
  // The kernel answers a path that continues below the file with ENOTDIR.
  const std::filesystem::path& path = call.source.path;
  if (path.filename() != name &&
      std::ranges::find(path, std::filesystem::path(name)) != path.end()) {
    co_return true;
  }
  co_return make_error(EACCES);
}

}  // namespace tandemfs
