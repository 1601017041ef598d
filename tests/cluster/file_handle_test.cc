// The handles of name_to_handle_at.

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

class FileHandle {
 public:
  explicit FileHandle(const Path& path) {
    get_handle()->handle_bytes = MAX_HANDLE_SZ;
    int mount_id = 0;
    EXPECT_EQ(get_errno(name_to_handle_at(AT_FDCWD, path.c_str(), get_handle(), &mount_id, 0)), 0);
  }

  // Returns the file's contents, or the name of the errno.
  std::string read_through(const Path& mount) {
    const FileDescriptor root = open_file(mount, O_DIRECTORY);
    const FileDescriptor file(open_by_handle_at(root.get(), get_handle(), O_RDONLY | O_CLOEXEC));
    return file ? read_contents(file) : strerrorname_np(errno);
  }

 private:
  file_handle* get_handle() { return reinterpret_cast<file_handle*>(bytes_.data()); }

  Bytes bytes_ = Bytes(sizeof(file_handle) + MAX_HANDLE_SZ);
};

using FileHandleTest = ClusterTest;

TEST_F(FileHandleTest, HandleOfAnotherOrAnEarlierMountOpensNoOtherFile) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "open_by_handle_at requires root";
  }
  start_cluster({.node_count = 2});
  write_file(get_mount(0) / "file", "original");
  FileHandle handle(get_mount(0) / "file");
  EXPECT_EQ(handle.read_through(get_mount(0)), "original");

  kill_processes({"node-0"});
  restart_processes();
  for (const size_t node : {0, 1}) {
    write_file(get_mount(node) / "other", "other");
    EXPECT_EQ(handle.read_through(get_mount(node)), "ESTALE") << "node " << node;
  }
}

}  // namespace
}  // namespace tandemfs
