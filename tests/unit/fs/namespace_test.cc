#include <dirent.h>
#include <fcntl.h>

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using NamespaceTest = FileSystemTest;

TEST_F(NamespaceTest, OtherNodeSeesCreateAndUnlink) {
  EXPECT_EQ(get_error(lookup(1, root, "a")), ENOENT);
  const InodeId file = create_file(0, root, "a");
  EXPECT_EQ(lookup(1, root, "a").value().id, file);
  EXPECT_EQ(get_error(create(1, root, "a")), EEXIST);
  EXPECT_TRUE(unlink(1, root, "a"));
  EXPECT_EQ(get_error(lookup(0, root, "a")), ENOENT);
  EXPECT_EQ(get_error(unlink(0, root, "a")), ENOENT);
}

TEST_F(NamespaceTest, NameHasAtMost255ArbitraryBytes) {
  std::string name(255, '\xff');
  name[7] = '\n';
  const InodeId file = create_file(0, root, name);
  EXPECT_EQ(lookup(1, root, name).value().id, file);
  EXPECT_EQ(get_error(create(0, root, name + "x")), ENAMETOOLONG);
  EXPECT_EQ(get_error(lookup(0, root, name + "x")), ENAMETOOLONG);
}

TEST_F(NamespaceTest, OpenOrCreateOpensTruncatesAndRefusesDirectory) {
  const InodeId file = create_file(0, root, "a", "content");
  create_directory(0, root, "directory");
  const auto open = [&](std::string_view name, int flags) {
    return run(1, get_node(1).open_or_create(caller, root, name, S_IFREG | 0600, flags));
  };
  EXPECT_EQ(open("a", O_RDWR).value().size, 7U);
  EXPECT_EQ(open("a", O_RDWR | O_TRUNC).value().id, file);
  EXPECT_EQ(read(0, file), "");
  EXPECT_EQ(open("b", O_RDWR).value().mode, S_IFREG | 0600U);
  EXPECT_EQ(get_error(open("directory", O_RDWR)), EISDIR);
}

TEST_F(NamespaceTest, HardLinksShareOneInode) {
  const InodeId file = create_file(0, root, "a", "content");
  EXPECT_EQ(link(0, file, root, "b").value().link_count, 2U);
  EXPECT_EQ(get_error(link(0, file, root, "b")), EEXIST);
  EXPECT_EQ(get_error(link(0, create_directory(0, root, "directory"), root, "c")), EPERM);
  EXPECT_TRUE(rename(1, root, "a", root, "b"));
  EXPECT_TRUE(unlink(1, root, "a"));
  EXPECT_EQ(read_path(1, root, "b"), "content");
  EXPECT_TRUE(unlink(1, root, "b"));
  EXPECT_EQ(get_attributes(0, file).link_count, 0U);
  EXPECT_EQ(get_error(link(0, file, root, "c")), ENOENT);
}

TEST_F(NamespaceTest, SymbolicLinkAndDeviceKeepTheirValues) {
  const std::string target(4095, 't');
  ASSERT_TRUE(run(0, get_node(0).create(caller, root, "link",
                                        {.mode = S_IFLNK | 0777, .symlink_target = target})));
  ASSERT_TRUE(run(0, get_node(0).create(caller, root, "device",
                                        {.mode = S_IFCHR | 0600, .device_number = 0x103})));
  EXPECT_EQ(read_path(1, root, "link"), target);
  EXPECT_EQ(lookup(1, root, "device").value().device_number, 0x103U);
}

TEST_F(NamespaceTest, RemovalChecksTypeAndEmptiness) {
  const InodeId directory = create_directory(0, root, "directory");
  create_file(0, directory, "file");
  EXPECT_EQ(get_attributes(1, root).link_count, 3U);
  EXPECT_EQ(get_error(unlink(1, root, "directory")), EISDIR);
  EXPECT_EQ(get_error(remove_directory(0, directory, "file")), ENOTDIR);
  EXPECT_EQ(get_error(remove_directory(1, root, "directory")), ENOTEMPTY);
  EXPECT_TRUE(unlink(0, directory, "file"));
  EXPECT_TRUE(remove_directory(1, root, "directory"));
  EXPECT_EQ(get_error(create(0, directory, "file")), ENOENT);
  EXPECT_EQ(get_attributes(0, root).link_count, 2U);
}

TEST_F(NamespaceTest, RenameModes) {
  const InodeId first = create_file(0, root, "a", "first");
  const InodeId second = create_file(0, root, "b", "second");
  EXPECT_EQ(get_error(rename(1, root, "a", root, "b", RenameMode::kNoReplace)), EEXIST);
  EXPECT_EQ(get_error(rename(1, root, "a", root, "c", RenameMode::kExchange)), ENOENT);
  EXPECT_EQ(get_error(rename(1, root, "c", root, "a")), ENOENT);
  EXPECT_TRUE(rename(1, root, "a", root, "b", RenameMode::kExchange));
  EXPECT_EQ(read_path(0, root, "a"), "second");
  const RenameResult result = rename(1, root, "a", root, "b").value();
  EXPECT_EQ(result.source, second);
  EXPECT_EQ(result.target, first);
  EXPECT_EQ(get_error(lookup(0, root, "a")), ENOENT);
  EXPECT_EQ(read(0, first), "first");
}

TEST_F(NamespaceTest, DirectoryRenameRefusesCyclesAndTypeMismatches) {
  const InodeId parent = create_directory(0, root, "parent");
  const InodeId child = create_directory(0, parent, "child");
  create_directory(0, root, "empty");
  create_file(0, root, "file");
  EXPECT_EQ(get_error(rename(0, root, "parent", child, "x")), EINVAL);
  EXPECT_EQ(get_error(rename(0, parent, "child", root, "parent")), ENOTEMPTY);
  EXPECT_EQ(get_error(rename(0, parent, "child", root, "parent", RenameMode::kExchange)), EINVAL);
  EXPECT_EQ(get_error(rename(0, root, "file", root, "empty")), EISDIR);
  EXPECT_EQ(get_error(rename(0, root, "empty", root, "file")), ENOTDIR);
  EXPECT_TRUE(rename(0, parent, "child", root, "empty"));
  EXPECT_EQ(get_attributes(0, parent).link_count, 2U);
  EXPECT_EQ(list(0, child).at(1).inode_number, root.number);
}

TEST_F(NamespaceTest, ListingReturnsEachEntryOfSplitDirectoryOnce) {
  std::set<std::string> expected = {".", ".."};
  for (uint32_t index = 0; index < 500; ++index) {
    const std::string name = std::to_string(index) + std::string(100, '_');
    create_file(index % 2, root, name);
    expected.insert(name);
  }
  uint64_t previous_cookie = 0;
  for (const ListedEntry& entry : list(1, root)) {
    EXPECT_EQ(expected.erase(entry.name), 1U) << entry.name;
    EXPECT_EQ(entry.type, entry.name.starts_with('.') ? DT_DIR : DT_REG);
    EXPECT_GT(entry.cookie, std::exchange(previous_cookie, entry.cookie));
  }
  EXPECT_THAT(expected, testing::IsEmpty());
}

TEST_F(NamespaceTest, DirectoryTimeShowsChangeOfNodeWithSlowClock) {
  get_process(1).shift_wall_clock(-1h);
  create_file(0, root, "a");
  simulator.run_for(2s);
  const int64_t first_time = get_attributes(0, root).modification_time_ns;
  create_file(1, root, "b");
  simulator.run_for(2s);
  const int64_t second_time = get_attributes(0, root).modification_time_ns;
  EXPECT_GT(second_time, first_time);
  simulator.run_for(2s);
  EXPECT_EQ(get_attributes(1, root).modification_time_ns, second_time);
}

}  // namespace
}  // namespace tandemfs
