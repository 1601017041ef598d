// An import from a filesystem that has attributes of its own. This program replaces listxattr and
// getxattr to add them, because only btrfs, NFS and the like have any.

#include <gmock/gmock.h>
#include <linux/nfs4.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include <boost/endian/arithmetic.hpp>
#include <fstream>

#include "import/entry.h"
#include "import/tree_walk.h"

namespace {

namespace fs = std::filesystem;
using tandemfs::tree_import::Xattrs;

std::map<fs::path, Xattrs> foreign_xattrs;

Xattrs find_foreign_xattrs(const char* path) {
  const auto found = foreign_xattrs.find(fs::canonical(path));
  return found != foreign_xattrs.end() ? found->second : Xattrs();
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
ssize_t listxattr(const char* path, char* list, size_t size) noexcept {
  ssize_t byte_count = std::max<ssize_t>(syscall(SYS_listxattr, path, list, size), 0);
  for (const auto& [name, value] : find_foreign_xattrs(path)) {
    byte_count = std::copy_n(name.c_str(), name.size() + 1, list + byte_count) - list;
  }
  return byte_count;
}

ssize_t getxattr(const char* path, const char* name, void* value, size_t size) noexcept {
  const Xattrs xattrs = find_foreign_xattrs(path);
  return xattrs.contains(name)
             ? static_cast<ssize_t>(xattrs.at(name).copy(static_cast<char*>(value), size))
             : syscall(SYS_getxattr, path, name, value, size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace tandemfs::tree_import {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string encode_nfs4_acl(const std::vector<std::string>& principals, uint32_t flags = 0) {
  Bytes value;
  const auto append_integer = [&](size_t integer) {
    append_struct(value, boost::endian::big_uint32_t(integer));
  };
  append_integer(principals.size());
  for (const std::string& principal : principals) {
    append_integer(NFS4_ACE_ACCESS_ALLOWED_ACE_TYPE);
    append_integer(flags);
    append_integer(NFS4_ACE_READ_DATA);
    append_integer(principal.size());
    append_bytes(value, as_byte_span(principal));
    value.resize(round_up(value.size(), 4));
  }
  return std::string(as_string_view(value));
}

class ForeignXattrTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = fs::canonical(testing::TempDir()) / "import-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    base = pattern;
    fs::create_directories(base / "source/directory");
    fs::permissions(base / "source/directory", fs::perms{0750});
  }
  void TearDown() override { fs::remove_all(base); }

  void create_file(const std::string& name, const Xattrs& xattrs) const {
    std::ofstream(base / "source" / name) << name;
    foreign_xattrs[base / "source" / name] = xattrs;
  }

  // Returns the messages.
  std::string import_tree(bool is_verification, uint64_t copied_count, uint64_t error_count) const {
    Progress progress;
    testing::internal::CaptureStderr();
    const Status status =
        run_import({base / "source", base / "copy", 2, 1, 0, is_verification}, progress);
    progress.print_omitted_xattrs();
    std::string messages = testing::internal::GetCapturedStderr();
    EXPECT_TRUE(status);
    EXPECT_EQ(progress.copied_count, copied_count) << messages;
    EXPECT_EQ(progress.error_count, error_count) << messages;
    EXPECT_EQ(fs::status(base / "copy/directory").permissions(), fs::perms{0750});
    return messages;
  }

  fs::path base;
};

TEST_F(ForeignXattrTest, FileIsCopiedAndTheOmissionIsReported) {
  const Xattrs xattrs = {{"btrfs.compression", "zstd"}};
  foreign_xattrs[base / "source/directory"] = xattrs;
  create_file("directory/file", xattrs);
  const auto has_report = HasSubstr(R"(omitted the attribute "btrfs.compression" of 2 entries)");
  EXPECT_THAT(import_tree(/*is_verification=*/false, 1, 0), has_report);
  EXPECT_THAT(import_tree(/*is_verification=*/false, 0, 0), has_report);
  EXPECT_THAT(import_tree(/*is_verification=*/true, 0, 0), has_report);
}

TEST_F(ForeignXattrTest, Nfs4AclBeyondTheModeIsAnError) {
  const std::string name = "system.nfs4_acl";
  create_file("trivial", {{name, encode_nfs4_acl({"OWNER@", "GROUP@", "EVERYONE@"})}});
  create_file("named", {{name, encode_nfs4_acl({"OWNER@", "user@example.org"})}});
  create_file("truncated", {{name, encode_nfs4_acl({"OWNER@"}).substr(0, 22)}});
  foreign_xattrs[base / "source/directory"] = {
      {name, encode_nfs4_acl({"OWNER@"}, NFS4_ACE_FILE_INHERIT_ACE)}};
  for (const bool is_verification : {false, true}) {
    const std::string messages = import_tree(is_verification, is_verification ? 0 : 3, 3);
    for (const std::string path : {"named", "truncated", "directory"}) {
      EXPECT_THAT(messages, HasSubstr(path + "\": the copy lacks the NFSv4 ACL"));
    }
    EXPECT_THAT(messages, Not(HasSubstr("trivial")));
    EXPECT_THAT(messages, HasSubstr(R"("system.nfs4_acl" of 4 entries)"));
  }
}

}  // namespace
}  // namespace tandemfs::tree_import
