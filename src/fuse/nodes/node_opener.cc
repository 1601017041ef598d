#include "fuse/nodes/node_opener.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/container/flat_set.hpp>
#include <boost/scope_exit.hpp>
#include <cstring>
#include <mutex>
#include <string>

namespace tandemfs {
namespace {

struct OpeningThreads {
  std::mutex mutex;
  boost::container::flat_set<pid_t> ids;
};

// It is never destroyed, because a detached helper thread can outlive main.
OpeningThreads& get_opening_threads() {
  static OpeningThreads& threads = *new OpeningThreads();
  return threads;
}

}  // namespace

FileDescriptor open_root_directory(const FileDescriptor& root_path) {
  OpeningThreads& threads = get_opening_threads();
  {
    const std::scoped_lock lock(threads.mutex);
    threads.ids.insert(gettid());
  }
  BOOST_SCOPE_EXIT_ALL(&) {
    const std::scoped_lock lock(threads.mutex);
    threads.ids.erase(gettid());
  };
  return FileDescriptor(openat(root_path.get(), ".", O_DIRECTORY | O_CLOEXEC));
}

FileDescriptor open_by_node_id(const MountRoot& root, NodeId id) {
  FileDescriptor root_path = root.open_root();
  if (id == kRootNodeId) {
    return root_path;
  }
  return open_node(open_root_directory(root_path), id);
}

NodeId find_descriptor_node(pid_t thread_id, int descriptor) {
  const std::string path = "/proc/" + std::to_string(thread_id) +
                           (descriptor == AT_FDCWD ? "/cwd" : "/fd/" + std::to_string(descriptor));
  uint32_t words[3] = {};  // The high and the low half of the node ID, and the generation.
  alignas(file_handle) char buffer[sizeof(file_handle) + sizeof(words)] = {};
  auto* const handle = reinterpret_cast<file_handle*>(buffer);
  handle->handle_bytes = sizeof(words);
  int mount_id = 0;
  if (name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount_id, AT_SYMLINK_FOLLOW) != 0) {
    return 0;
  }
  std::memcpy(words, &buffer[sizeof(file_handle)], sizeof(words));
  return uint64_t{words[0]} << 32 | words[1];
}

NodeId find_dentry_parent(const MountRoot& root, NodeId directory) {
  const FileDescriptor mount = root.open_root();
  const FileDescriptor parent =
      resolve_path(open_node(open_root_directory(mount), directory), "..");
  return parent ? find_descriptor_node(gettid(), parent.get()) : 0;
}

bool is_opening_root(pid_t thread_id, NodeId node) {
  if (node != kRootNodeId) {
    return false;
  }
  OpeningThreads& threads = get_opening_threads();
  const std::scoped_lock lock(threads.mutex);
  return threads.ids.contains(thread_id);
}

}  // namespace tandemfs
