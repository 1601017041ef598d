#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <cstdlib>
#include <cstring>
#include <memory>

#include "library/node_client.h"
#include "library/system_calls.h"
#include "library/tandemfs.h"

struct tandemfs_channel {  // NOLINT(readability-identifier-naming)
  tandemfs::FileDescriptor directory;
  tandemfs::library::NodeConnection node;
};

namespace tandemfs::library {
namespace {

int report_error(int error) {
  errno = error != 0 ? error : errno;
  return error != 0 ? -1 : 0;
}

// Returns an errno, or kNeedsRequest for a valid operation.
int validate_operation(const Operation& operation, rlim_t max_file_size) {
  const std::string_view name = operation.name != nullptr ? operation.name : "";
  if (name.size() > NAME_MAX) {
    return ENAMETOOLONG;
  }
  if (name.empty() || name == "." || name == ".." || name.find('/') != std::string_view::npos) {
    return EINVAL;
  }
  if (operation.kind != TANDEMFS_PUT) {
    return operation.kind == TANDEMFS_GET || operation.kind == TANDEMFS_REMOVE ? kNeedsRequest
                                                                               : EINVAL;
  }
  if ((operation.flags & ~TANDEMFS_NOREPLACE) != 0 ||
      (operation.mode & ~(S_IFREG | ALLPERMS)) != 0) {
    return EINVAL;
  }
  return operation.size <= std::min<rlim_t>(max_file_size, TANDEMFS_MAX_FILE_SIZE) ? kNeedsRequest
                                                                                   : EFBIG;
}

int run_operations(int directory, const NodeConnection& node, Operations operations) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  for (Operation& operation : operations) {
    operation.error = operations.size() <= TANDEMFS_MAX_BATCH_SIZE
                          ? validate_operation(operation, limit.rlim_cur)
                          : E2BIG;
    operation.file_size = 0;
  }
  send_operations(node, operations);
  run_by_system_calls(directory, operations);
  const auto failed = std::ranges::find_if(operations, &Operation::error);
  return report_error(failed != operations.end() ? failed->error : 0);
}

int put_file(int directory, const NodeConnection& node, const char* name, const void* data,
             size_t size, mode_t mode, unsigned flags) {
  Operation put{
      .kind = TANDEMFS_PUT, .name = name, .data = data, .size = size, .mode = mode, .flags = flags};
  return run_operations(directory, node, {&put, 1});
}

}  // namespace
}  // namespace tandemfs::library

using namespace tandemfs::library;

int tandemfs_put(int directory, const char* name, const void* data, size_t size, mode_t mode,
                 unsigned flags) {
  return put_file(directory, {open_control_file(directory)}, name, data, size, mode, flags);
}

tandemfs_channel* tandemfs_open_channel(int directory) {
  tandemfs::FileDescriptor copy(openat(directory, ".", O_PATH | O_DIRECTORY | O_CLOEXEC));
  // operator new would need the C++ runtime library.
  auto* const channel =
      static_cast<tandemfs_channel*>(copy ? std::malloc(sizeof(tandemfs_channel)) : nullptr);
  if (channel != nullptr) {
    std::construct_at(channel)->node = {open_control_file(copy.get()), read_umask()};
    create_copy_lock(channel->node);
    channel->directory = std::move(copy);
  }
  return channel;
}

void tandemfs_close_channel(tandemfs_channel* channel) {
  if (channel != nullptr) {
    std::destroy_at(channel);
    std::free(channel);
  }
}

int tandemfs_channel_put(tandemfs_channel* channel, const char* name, const void* data, size_t size,
                         mode_t mode, unsigned flags) {
  return put_file(channel->directory.get(), channel->node, name, data, size, mode, flags);
}

int tandemfs_run_batch(tandemfs_channel* channel, tandemfs_operation* operations,
                       size_t operation_count) {
  return run_operations(channel->directory.get(), channel->node, {operations, operation_count});
}
