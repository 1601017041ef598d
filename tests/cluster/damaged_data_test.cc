// File data that has changed in the image gives EIO through every way of reading it.

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

constexpr std::string_view kMarker = "the bytes to damage";

class DamagedDataTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "64M"});
  }

  // Changes one byte of each copy of kMarker, and leaves the cluster stopped.
  void damage_markers() {
    stop_cluster();
    const std::string image = read_file(get_image_path());
    const FileDescriptor file = open_file(get_image_path(), O_WRONLY);
    ASSERT_NE(image.find(kMarker), std::string::npos);
    for (size_t offset = 0; (offset = image.find(kMarker, offset)) != std::string::npos; ++offset) {
      write_range(file, offset, "T");
    }
  }
};

class DamagedFileTest : public DamagedDataTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(DamagedFileTest, ReadsOfTheBlockFailAndFsckListsThePath) {
  const uint64_t offset = round_down(GetParam() / 2, kBlockBytes);
  std::string content = generate_data(GetParam(), 1);
  content.replace(offset + 100, kMarker.size(), kMarker);
  const Path path = get_mount(0) / "directory" / "two\nlines";
  std::filesystem::create_directory(path.parent_path());
  write_file(path, content);
  const uint64_t inode_number = get_status(path).st_ino;
  damage_markers();
  const CommandLine fsck_command =
      make_tandemfs_command({"fsck", "--verify-data", get_image_path()});
  const ProcessResult fsck = run_command(fsck_command);

  restart_processes();
  {
    const FileDescriptor file = open_file(path, O_RDONLY);
    EXPECT_TRUE(read_range(file, 0, offset) == content.substr(0, offset));
    char byte = 0;
    ASSERT_EQ(get_errno(pread(file.get(), &byte, 1, static_cast<off_t>(offset))), EIO);
    // These two fill the kernel's page cache.
    const FileDescriptor output = open_file(get_directory() / "copy", O_WRONLY | O_CREAT);
    auto position = static_cast<off_t>(offset);
    EXPECT_EQ(get_errno(sendfile(output.get(), file.get(), &position, 1)), EIO);
    void* mapping = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file.get(), position);
    ASSERT_NE(mapping, MAP_FAILED);
    EXPECT_EQ(get_errno(write(output.get(), mapping, 1)), EFAULT);
    munmap(mapping, 1);
  }
  EXPECT_THAT(read_log("node-0"),
              HasSubstr(fmt::format("mismatch in inode {} at offset {} ", inode_number, offset)));
  EXPECT_EQ(fsck.exit_code, 4);
  EXPECT_THAT(fsck.output, HasSubstr(fmt::format(R"(damaged: "/directory/two\nlines": inode {},)",
                                                 inode_number)));

  write_file(path, content);
  EXPECT_TRUE(read_file(path) == content);
  stop_cluster();
  EXPECT_EQ(run_command(fsck_command).exit_code, 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, DamagedFileTest, testing::Values(4000, 60'000, 9'000'000));

TEST_F(DamagedDataTest, SymbolicLinkFailsAndCanBeRemoved) {
  const Path path = get_mount(0) / "link";
  std::filesystem::create_symlink(kMarker, path);
  damage_markers();
  restart_processes();
  std::array<char, 100> target{};
  EXPECT_EQ(get_errno(readlink(path.c_str(), target.data(), target.size())), EIO);
  EXPECT_EQ(get_errno(unlink(path.c_str())), 0);
}

}  // namespace
}  // namespace tandemfs
