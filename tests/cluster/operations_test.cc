// Each operation on one mount, observed from another.

#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OperationsTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2});
    first_mount = get_mount(0);
    second_mount = get_mount(1);
  }

  Path first_mount;
  Path second_mount;
};

TEST_F(OperationsTest, OpenDescriptorSeesRemoteWritesAndTruncation) {
  EXPECT_EQ(try_open(second_mount / "file", O_RDONLY), ENOENT);
  write_file(first_mount / "file", "hello");
  EXPECT_EQ(try_open(second_mount / "file", O_CREAT | O_EXCL), EEXIST);
  const FileDescriptor reader = open_file(second_mount / "file", O_RDONLY);
  const FileDescriptor writer = open_file(first_mount / "file", O_WRONLY | O_SYNC);
  EXPECT_EQ(read_contents(reader), "hello");
  write_range(writer, 1, "ELLO world");
  EXPECT_EQ(read_contents(reader), "hELLO world");
  EXPECT_EQ(lseek(reader.get(), 0, SEEK_END), 11);
  ASSERT_EQ(ftruncate(writer.get(), 3), 0);
  ASSERT_EQ(truncate((second_mount / "file").c_str(), 6), 0);
  EXPECT_EQ(fsync(writer.get()), 0);
  EXPECT_EQ(read_contents(reader), std::string("hEL\0\0\0", 6));
  open_file(first_mount / "file", O_WRONLY | O_TRUNC);
  EXPECT_EQ(read_contents(reader), "");
}

TEST_F(OperationsTest, ConcurrentAppendsAreAllKeptWhole) {
  constexpr size_t kRecordBytes = 1000;
  constexpr size_t kRecordCount = 200;
  run_in_parallel(2, [&](size_t node) {
    const FileDescriptor file = open_file(get_mount(node) / "log", O_WRONLY | O_CREAT | O_APPEND);
    for (size_t index = 0; index < kRecordCount; ++index) {
      ASSERT_EQ(try_write(file, generate_data(kRecordBytes, node * kRecordCount + index)), 0);
    }
  });
  const std::string log = read_file(first_mount / "log");
  ASSERT_EQ(log.size(), 2 * kRecordCount * kRecordBytes);
  size_t next_seeds[] = {0, kRecordCount};
  for (size_t offset = 0; offset < log.size(); offset += kRecordBytes) {
    const std::string record = log.substr(offset, kRecordBytes);
    size_t& seed = next_seeds[record == generate_data(kRecordBytes, next_seeds[0]) ? 0 : 1];
    ASSERT_TRUE(record == generate_data(kRecordBytes, seed++)) << "offset " << offset;
  }
}

TEST_F(OperationsTest, RenameReplacesRefusesAndExchanges) {
  write_file(first_mount / "a", "A");
  write_file(first_mount / "b", "B");
  std::filesystem::create_directories(first_mount / "full/child");
  std::filesystem::create_directory(first_mount / "empty");
  EXPECT_EQ(try_rename(second_mount / "a", second_mount / "b", RENAME_NOREPLACE), EEXIST);
  EXPECT_EQ(try_rename(second_mount / "a", second_mount / "c", RENAME_EXCHANGE), ENOENT);
  EXPECT_EQ(try_rename(second_mount / "a", second_mount / "empty"), EISDIR);
  EXPECT_EQ(try_rename(second_mount / "empty", second_mount / "a"), ENOTDIR);
  EXPECT_EQ(try_rename(second_mount / "empty", second_mount / "full"), ENOTEMPTY);
  EXPECT_EQ(try_rename(second_mount / "full", second_mount / "full/child/x"), EINVAL);

  EXPECT_EQ(try_rename(second_mount / "a", second_mount / "b", RENAME_EXCHANGE), 0);
  EXPECT_EQ(read_file(first_mount / "a") + read_file(first_mount / "b"), "BA");
  const ino_t inode_number = get_status(first_mount / "a").st_ino;
  EXPECT_EQ(try_rename(second_mount / "a", second_mount / "b"), 0);
  EXPECT_EQ(get_status(first_mount / "b").st_ino, inode_number);
  EXPECT_EQ(try_rename(first_mount / "b", first_mount / "full/child", RENAME_EXCHANGE), 0);
  EXPECT_EQ(read_file(second_mount / "full/child"), "B");
  EXPECT_EQ(try_rename(first_mount / "full", first_mount / "empty"), 0);
  EXPECT_THAT(list_names(second_mount), ElementsAre("b", "empty"));
  EXPECT_THAT(list_names(second_mount / "empty"), ElementsAre("child"));
}

TEST_F(OperationsTest, HardLinksShareOneInode) {
  write_file(first_mount / "a", "old");
  std::filesystem::create_hard_link(second_mount / "a", second_mount / "b");
  EXPECT_EQ(get_status(first_mount / "a").st_nlink, 2);
  EXPECT_EQ(get_status(first_mount / "a").st_ino, get_status(first_mount / "b").st_ino);
  write_file(first_mount / "b", "new");
  EXPECT_EQ(read_file(first_mount / "a"), "new");
  // POSIX: renaming one link onto another of the same file does nothing.
  EXPECT_EQ(try_rename(first_mount / "a", first_mount / "b"), 0);
  EXPECT_THAT(list_names(second_mount), ElementsAre("a", "b"));
  EXPECT_EQ(unlink((first_mount / "a").c_str()), 0);
  EXPECT_EQ(get_status(second_mount / "b").st_nlink, 1);
}

TEST_F(OperationsTest, DirectoriesCountSubdirectoriesAndMustBeEmptyToRemove) {
  std::filesystem::create_directories(first_mount / "parent/child");
  EXPECT_EQ(get_status(second_mount / "parent").st_nlink, 3);
  EXPECT_EQ(get_errno(mkdir((second_mount / "parent").c_str(), 0755)), EEXIST);
  EXPECT_EQ(get_errno(rmdir((second_mount / "parent").c_str())), ENOTEMPTY);
  const FileDescriptor child = open_file(first_mount / "parent/child", O_DIRECTORY);
  EXPECT_EQ(fsync(child.get()), 0);
  EXPECT_EQ(rmdir((second_mount / "parent/child").c_str()), 0);
  EXPECT_EQ(get_status(first_mount / "parent").st_nlink, 2);
  EXPECT_EQ(get_status(child).st_nlink, 0);
  EXPECT_EQ(get_errno(mkdirat(child.get(), "late", 0755)), ENOENT);
}

TEST_F(OperationsTest, LargeDirectoryIsListedCompletely) {
  std::vector<std::string> expected;
  for (int index = 0; index < 5000; ++index) {
    expected.push_back(std::to_string(index) + std::string(index % 200, 'x'));
    write_file(get_mount(index / 500 % 2) / expected.back(), "");
  }
  std::ranges::sort(expected);
  EXPECT_TRUE(list_names(second_mount) == expected);
  for (const std::string& name : expected) {
    ASSERT_EQ(unlink((first_mount / name).c_str()), 0);
  }
  EXPECT_THAT(list_names(second_mount), IsEmpty());
}

TEST_F(OperationsTest, NamesHoldAnyBytesUpTo255) {
  std::string name;
  for (int byte = 1; byte < 256; ++byte) {
    name.push_back(byte == '/' ? '_' : static_cast<char>(byte));
  }
  write_file(first_mount / name, "data");
  EXPECT_THAT(list_names(second_mount), ElementsAre(name));
  EXPECT_EQ(try_open(first_mount / (name + "x"), O_CREAT), ENAMETOOLONG);
  EXPECT_EQ(try_rename(first_mount / name, first_mount / (name + "x")), ENAMETOOLONG);
}

TEST_F(OperationsTest, SymbolicLinksAndSpecialFilesKeepTheirType) {
  write_file(first_mount / "file", "data");
  std::filesystem::create_symlink("file", first_mount / "short");
  EXPECT_EQ(read_file(second_mount / "short"), "data");
  const std::string long_target(4095, 't');
  std::filesystem::create_symlink(long_target, first_mount / "long");
  EXPECT_EQ(std::filesystem::read_symlink(second_mount / "long"), long_target);
  ASSERT_EQ(mkfifo((first_mount / "fifo").c_str(), 0600), 0);
  EXPECT_EQ(get_status(second_mount / "fifo").st_mode, S_IFIFO | 0600);
  if (geteuid() == 0) {
    const dev_t null_device = makedev(1, 3);
    ASSERT_EQ(mknod((first_mount / "null").c_str(), S_IFCHR | 0600, null_device), 0);
    EXPECT_EQ(get_status(second_mount / "null").st_rdev, null_device);
    EXPECT_EQ(try_open(second_mount / "null", O_RDONLY), EACCES) << "the mount is nodev";
  }
}

TEST_F(OperationsTest, ModeAndNanosecondTimesAreStored) {
  write_file(first_mount / "file", "");
  std::filesystem::create_directory(first_mount / "directory");
  for (const char* name : {"file", "directory"}) {
    const timespec times[] = {{-5, 7}, {1'700'000'000, 123'456'789}};
    ASSERT_EQ(chmod((first_mount / name).c_str(), 01751), 0);
    ASSERT_EQ(utimensat(AT_FDCWD, (first_mount / name).c_str(), times, 0), 0);
    const struct stat status = get_status(second_mount / name);
    EXPECT_EQ(status.st_mode & ALLPERMS, 01751);
    EXPECT_EQ(status.st_atim.tv_sec, -5);
    EXPECT_EQ(status.st_atim.tv_nsec, 7);
    EXPECT_EQ(get_modification_time_ns(second_mount / name), 1'700'000'000'123'456'789);
  }
  write_file(second_mount / "file", "");
  EXPECT_GT(get_modification_time_ns(first_mount / "file"), 1'700'000'000'123'456'789);
}

TEST_F(OperationsTest, LargeFileIsReadBackAndCountedByStatfs) {
  constexpr size_t kPieceBytes = 3 * kMebibyte + 17;
  const uint64_t piece_count = select_size(40, 1500);
  const uint64_t initial_free_bytes = get_free_bytes(second_mount);
  const FileDescriptor writer = open_file(first_mount / "large", O_WRONLY | O_CREAT);
  for (uint64_t index = 0; index < piece_count; ++index) {
    ASSERT_EQ(try_write(writer, generate_data(kPieceBytes, index)), 0);
  }
  const FileDescriptor reader = open_file(second_mount / "large", O_RDONLY);
  EXPECT_EQ(get_status(reader).st_size, piece_count * kPieceBytes);
  for (uint64_t index = 0; index < piece_count; ++index) {
    ASSERT_TRUE(read_range(reader, index * kPieceBytes, kPieceBytes) ==
                generate_data(kPieceBytes, index))
        << "piece " << index;
  }
  EXPECT_TRUE(wait_until([&] {
    return get_free_bytes(second_mount) + piece_count * kPieceBytes * 3 / 4 < initial_free_bytes;
  }));
  struct statvfs statistics{};
  ASSERT_EQ(statvfs(first_mount.c_str(), &statistics), 0);
  EXPECT_EQ(statistics.f_namemax, 255);
  EXPECT_EQ(statistics.f_flag & (ST_NOSUID | ST_NODEV), ST_NOSUID | ST_NODEV);
}

TEST_F(OperationsTest, SparseFileAllocatesOnlyWrittenBlocks) {
  constexpr uint64_t kStrideBytes = 5 * kGibibyte + 1234;
  constexpr uint64_t kPieceCount = 1000;
  const FileDescriptor writer = open_file(first_mount / "sparse", O_WRONLY | O_CREAT);
  for (uint64_t index = 0; index < kPieceCount; ++index) {
    const uint64_t piece = index * 7 % kPieceCount + 1;
    write_range(writer, piece * kStrideBytes, generate_data(100, piece));
  }
  const FileDescriptor reader = open_file(second_mount / "sparse", O_RDONLY);
  EXPECT_EQ(get_status(reader).st_size, kPieceCount * kStrideBytes + 100);
  EXPECT_LT(get_status(reader).st_blocks * S_BLKSIZE, 3 * kPieceCount * kBlockBytes);
  for (uint64_t piece = 1; piece <= kPieceCount; ++piece) {
    ASSERT_TRUE(read_range(reader, piece * kStrideBytes - 9000, 9100) ==
                std::string(9000, '\0') + generate_data(100, piece))
        << "piece " << piece;
  }
  ASSERT_EQ(ftruncate(writer.get(), kStrideBytes + 50), 0);
  ASSERT_EQ(ftruncate(writer.get(), 3 * kStrideBytes), 0);
  EXPECT_EQ(read_range(reader, kStrideBytes, 100), generate_data(50, 1) + std::string(50, '\0'));
  EXPECT_EQ(read_range(reader, 2 * kStrideBytes, 100), std::string(100, '\0'));
}

TEST_F(OperationsTest, OpenFilesSurviveRemoteUnlinkAndReplacement) {
  const std::string data = generate_data(100'000, 1);
  write_file(first_mount / "unlinked", data);
  write_file(first_mount / "replaced", data);
  const FileDescriptor files[] = {open_file(second_mount / "unlinked", O_RDWR),
                                  open_file(second_mount / "replaced", O_RDWR)};
  write_file(first_mount / "new", "new");
  ASSERT_EQ(unlink((first_mount / "unlinked").c_str()), 0);
  ASSERT_EQ(try_rename(first_mount / "new", first_mount / "replaced"), 0);
  EXPECT_EQ(read_file(second_mount / "replaced"), "new");
  // Would reuse the inodes and blocks if they had been freed.
  for (int index = 0; index < 500; ++index) {
    write_file(first_mount / std::to_string(index), generate_data(20'000, 2));
  }
  for (const FileDescriptor& file : files) {
    EXPECT_EQ(get_status(file).st_nlink, 0);
    write_range(file, data.size(), "tail");
    EXPECT_EQ(fsync(file.get()), 0);
    EXPECT_TRUE(read_contents(file) == data + "tail");
  }
}

TEST_F(OperationsTest, ProgramRunsFromTheMount) {
  std::filesystem::copy_file("/bin/echo", first_mount / "echo");
  EXPECT_EQ(run_command({second_mount / "echo", "text"}).output, "text\n");
}

}  // namespace
}  // namespace tandemfs
