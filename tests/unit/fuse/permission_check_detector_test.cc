#include "fuse/process/permission_check_detector.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace tandemfs {
namespace {

bool is_check_after_walk(const std::vector<std::string>& callers) {
  std::string stack = "[<0>] request_wait_answer+0x14/0x2a0\n[<0>] fuse_do_getattr+0xe1/0x200\n";
  for (const std::string& function : callers) {
    stack += "[<0>] " + function + "+0x3c/0x190" + (function.starts_with("fuse") ? " [fuse]" : "") +
             "\n";
  }
  return has_check_after_walk(stack);
}

TEST(PermissionCheckDetectorTest, ChecksOfAChangeFollowAWalk) {
  for (const std::vector<std::string>& callers : std::vector<std::vector<std::string>>{
           {"fuse_permission", "inode_permission", "vfs_rename", "do_renameat2"},
           {"fuse_permission", "inode_permission", "may_delete", "vfs_unlink"},
           {"fuse_permission", "inode_permission", "lookup_open.isra.0", "path_openat"},
           {"fuse_permission", "inode_permission", "may_o_create", "lookup_open"}}) {
    EXPECT_TRUE(is_check_after_walk(callers)) << testing::PrintToString(callers);
  }
}

TEST(PermissionCheckDetectorTest, RequestsThatCanStartACallFollowNoWalk) {
  for (const std::vector<std::string>& callers : std::vector<std::vector<std::string>>{
           {"fuse_permission", "inode_permission", "link_path_walk", "do_renameat2"},
           {"fuse_permission", "inode_permission", "may_open", "path_openat"},
           {"fuse_permission", "inode_permission", "path_openat"},
           {"fuse_permission", "inode_permission", "ovl_permission", "inode_permission",
            "vfs_link"},
           {"fuse_permission", "inode_permission", "lookup_one", "vfs_rename"},
           {"fuse_permission", "inode_permission"},
           {"fuse_getattr", "inode_permission", "vfs_rename"},
           {}}) {
    EXPECT_FALSE(is_check_after_walk(callers)) << testing::PrintToString(callers);
  }
  EXPECT_FALSE(has_check_after_walk(""));
}

}  // namespace
}  // namespace tandemfs
