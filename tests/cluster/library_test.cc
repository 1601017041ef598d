// libtandemfs must give the results of the system calls, and a forged request no more.

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/xattr.h>

#include <atomic>
#include <boost/scope_exit.hpp>
#include <map>
#include <thread>

#include "cluster/capabilities.h"
#include "cluster/local_cluster.h"
#include "format/acl.h"
#include "fuse/protocol/batch_ioctl_protocol.h"
#include "fuse/protocol/rename_ioctl_protocol.h"
#include "library/tandemfs.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

const User kUser{5001, 6001, {6002}};

using Channel = std::unique_ptr<tandemfs_channel, void (*)(tandemfs_channel*)>;

Channel open_channel(const Path& directory) {
  return {tandemfs_open_channel(open_file(directory, O_PATH).get()), tandemfs_close_channel};
}

int try_put(const Path& path, std::string_view data, mode_t mode = 0644, unsigned flags = 0) {
  return get_errno(tandemfs_put(open_file(path.parent_path(), O_PATH).get(),
                                path.filename().c_str(), data.data(), data.size(), mode, flags));
}

tandemfs_operation make_put(const std::string& name, const std::string& data) {
  return {.kind = TANDEMFS_PUT,
          .name = name.c_str(),
          .data = data.data(),
          .size = data.size(),
          .mode = 0644};
}

tandemfs_operation make_get(const std::string& name, std::string& buffer) {
  return {
      .kind = TANDEMFS_GET, .name = name.c_str(), .buffer = buffer.data(), .size = buffer.size()};
}

std::vector<int> run_batch(const Channel& channel, std::span<tandemfs_operation> operations) {
  const int first_error =
      get_errno(tandemfs_run_batch(channel.get(), operations.data(), operations.size()));
  std::vector<int> errors;
  std::ranges::transform(operations, std::back_inserter(errors), &tandemfs_operation::error);
  const auto failed = std::ranges::find_if(errors, std::identity());
  EXPECT_EQ(first_error, failed != errors.end() ? *failed : 0);
  return errors;
}

// Returns the result of the operation, or the errno of the ioctl.
int forge_operation(const FileDescriptor& control, BatchOperationHeader header,
                    std::string_view name, ByteSpan attributes = {}) {
  header.name_bytes = name.size();
  header.attribute_bytes = attributes.size();
  Bytes request;
  append_struct(request, BatchHeader{.operation_count = 1});
  append_struct(request, header);
  append_bytes(request, as_byte_span(name));
  append_bytes(request, attributes);
  const int error =
      get_errno(ioctl(control.get(), make_batch_ioctl_command(request.size()), request.data()));
  return error != 0 ? error : ByteReader(request).read_struct<BatchResult>()->error;
}

int forge_put(const Path& path, std::string_view data = "forged", ByteSpan attributes = {}) {
  return forge_operation(open_file(path.parent_path() / kControlPath, O_WRONLY),
                         {.kind = BatchOperationKind::kPut,
                          .mode = 0644,
                          .address = std::bit_cast<uintptr_t>(data.data()),
                          .size = data.size()},
                         path.filename().string(), attributes);
}

std::string read_xattr(const Path& path, const char* name) {
  std::string value(4096, '\0');
  value.resize(std::max<ssize_t>(lgetxattr(path.c_str(), name, value.data(), value.size()), 0));
  return value;
}

class LibraryTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .serves_rename_ioctl = true});
    ASSERT_EQ(chmod(local.c_str(), 0755), 0);
  }

  static void create_directory(const Path& path, mode_t mode) {
    fs::create_directory(path);
    write_file(path / "file", "old");
    write_file(path / "secret", "secret");
    fs::permissions(path / "secret", fs::perms::owner_read);
    fs::create_directory(path / "directory");
    fs::create_symlink("file", path / "symlink");
    ASSERT_EQ(mkfifo((path / "fifo").c_str(), 0666), 0);
    ASSERT_EQ(chown(path.c_str(), 0, kUser.supplementary_groups[0]), 0);
    ASSERT_EQ(chmod(path.c_str(), mode), 0);
  }

  static std::map<Path, std::string> describe_tree(const Path& base) {
    std::map<Path, std::string> entries;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(base)) {
      const struct stat status = get_status(entry.path());
      entries[entry.path().lexically_relative(base)] =
          fmt::format("{:o} {}:{} {:?} {}", status.st_mode, status.st_uid, status.st_gid,
                      read_xattr(entry, "system.posix_acl_access"),
                      S_ISREG(status.st_mode) ? read_file(entry) : "");
    }
    return entries;
  }

  uint64_t count_declined_operations() {
    return query_counter("node-0", "fuse.declined_batch_operations");
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
  const Path other_filesystem = get_directory() / "outside";
};

TEST_F(LibraryTest, PutTakesOneRequestAndOneCommit) {
  constexpr int kPutCount = 200;
  const Channel channel = open_channel(local);
  const std::string body = generate_data(4096, 1);
  const auto put = [&](int index) {
    ASSERT_EQ(tandemfs_channel_put(channel.get(), std::to_string(index).c_str(), body.data(),
                                   body.size(), 0600, 0),
              0);
  };
  put(0);
  std::map<std::string, uint64_t> counts;
  for (const char* name : {"fuse.requests", "fs.transaction_commits", "fuse.procfs_reads"}) {
    counts[name] = query_counter("node-0", name);
  }
  fs::permissions(local, fs::perms::all);
  run_as_user(kUser, [&] {
    for (int index = 1; index <= kPutCount; ++index) {
      put(index);
    }
  });
  for (auto& [name, count] : counts) {
    count = query_counter("node-0", name) - count;
  }
  // The rest is the chmod, splits, reservations, and the checks of the thread once a second.
  EXPECT_LT(counts["fuse.requests"], kPutCount * 11 / 10);
  EXPECT_LT(counts["fs.transaction_commits"], kPutCount * 12 / 10);
  EXPECT_LT(counts["fuse.procfs_reads"], kPutCount / 2);
  EXPECT_EQ(list_names(remote).size(), kPutCount + 1);
  EXPECT_EQ(read_file(remote / "100"), body);
}

TEST_F(LibraryTest, ChannelRespectsALaterUmask) {
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    umask(0100);
    const Channel channel = open_channel(local);
    umask(0177);
    ASSERT_EQ(tandemfs_channel_put(channel.get(), "private", "", 0, 0700, 0), 0);
    ASSERT_EQ(tandemfs_channel_put(channel.get(), "public", "", 0, 0604, 0), 0);
  });
  EXPECT_EQ(get_status(remote / "private").st_mode, S_IFREG | 0600);
  EXPECT_EQ(get_status(remote / "public").st_mode, S_IFREG | 0600);
}

TEST_F(LibraryTest, BodiesOfAnySizeAreStoredAndRead) {
  const Channel channel = open_channel(local);
  const Channel remote_channel = open_channel(remote);
  const std::string name = "file";
  for (const size_t size :
       {0, 1, 4096, 16'300, 16'384, 70'000, 262'144, 262'145, 1'048'577, 25'000'000, 10}) {
    const std::string body = generate_data(size, size);
    ASSERT_EQ(try_put(local / name, body), 0) << size;
    EXPECT_TRUE(read_file(remote / name) == body) << size;
    std::string buffer(size + 1, '?');
    tandemfs_operation get = make_get(name, buffer);
    EXPECT_THAT(run_batch(remote_channel, {&get, 1}), ElementsAre(0));
    EXPECT_EQ(get.file_size, size);
    EXPECT_TRUE(buffer == body + '?') << size;
  }
  EXPECT_EQ(count_declined_operations() + query_counter("node-1", "fuse.declined_batch_operations"),
            0);
}

TEST_F(LibraryTest, LargeBodiesNeedLittleMemory) {
  const auto read_peak_kibibytes = [&] {
    const std::string process_id = read_file(get_directory() / "run/node-0.pid");
    const std::string status = read_file(fmt::format("/proc/{}/status", std::stoi(process_id)));
    return std::stoul(status.substr(status.find("VmHWM:") + 6));
  };
  const std::string body = generate_data(25'000'000, 1);
  const uint64_t initial_kibibytes = read_peak_kibibytes();
  run_in_parallel(
      16, [&](size_t index) { EXPECT_EQ(try_put(local / std::to_string(index), body), 0); });
  EXPECT_LT(read_peak_kibibytes() - initial_kibibytes, 100 * kKibibyte);
  EXPECT_TRUE(read_file(remote / "15") == body);
}

TEST_F(LibraryTest, ResultsEqualThoseOnAnotherFilesystem) {
  const std::string default_acl = encode_acl(
      {{ACL_USER_OBJ, 7}, {ACL_USER, 6, 77}, {ACL_GROUP_OBJ, 5}, {ACL_MASK, 7}, {ACL_OTHER, 0}});
  const std::map<std::string, mode_t> directories = {{"open", 0777},     {"group", 0770},
                                                     {"sticky", 01777},  {"setgid", 02777},
                                                     {"readable", 0755}, {"acl", 0777}};
  const auto run_operations = [&](const Path& base) {
    fs::create_directory(base);
    for (const auto& [name, mode] : directories) {
      create_directory(base / name, mode);
    }
    EXPECT_EQ(setxattr((base / "acl").c_str(), "system.posix_acl_default", default_acl.data(),
                       default_acl.size(), 0),
              0);
    std::map<std::string, std::vector<int>> errors;
    const FileDescriptor base_directory = open_file(base, O_PATH);
    run_as_user(kUser, [&] {
      ASSERT_EQ(unshare(CLONE_FS), 0);
      umask(027);
      for (const auto& [directory, directory_mode] : directories) {
        const Path path =
            fmt::format("/proc/thread-self/fd/{}/{}", base_directory.get(), directory);
        const Channel channel = open_channel(path);
        for (const std::string name :
             {"absent", "file", "secret", "directory", "symlink", "fifo"}) {
          std::string buffer(10, '?');
          tandemfs_operation get = make_get(name, buffer);
          tandemfs_operation removal{.kind = TANDEMFS_REMOVE, .name = name.c_str()};
          errors[fmt::format("{}/{}", directory, name)] = {
              run_batch(channel, {&get, 1})[0], static_cast<int>(get.file_size),
              try_put(path / name, "first", 0666, TANDEMFS_NOREPLACE),
              try_put(path / name, "second", 0666),
              name == "file" || name == "directory" ? run_batch(channel, {&removal, 1})[0] : 0};
        }
        try_put(path / "set-id", "body", 06777);
        try_put(path / "empty-set-id", "", 06777);
      }
    });
    return errors;
  };
  EXPECT_EQ(run_operations(local / "tree"), run_operations(other_filesystem));
  EXPECT_EQ(describe_tree(remote / "tree"), describe_tree(other_filesystem));
  EXPECT_EQ(read_file(remote / "tree/open/symlink"), "second");
  EXPECT_GT(query_counter("node-0", "fuse.batch_operations"), 100);
}

// A put that runs twice fails with EEXIST. The pause stands for a disk that is slower than the
// callers.
TEST_F(LibraryTest, NodeBoundsTheOperationsInProgressOfAllCallers) {
  constexpr size_t kThreadCount = 80;
  constexpr size_t kBatchSize = kMaxBatchRequestOperationCount;
  const auto count_operations = [&](const std::string& prefix) {
    return query_counter("node-0", "fuse." + prefix + "batch_operations");
  };
  std::vector<Channel> channels;
  std::generate_n(std::back_inserter(channels), kThreadCount, [&] { return open_channel(local); });
  pause_process("block");
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (size_t thread = 0; thread < kThreadCount; ++thread) {
    threads.emplace_back([&, thread] {
      const std::string body;
      std::vector<std::string> names(kBatchSize);
      std::vector<tandemfs_operation> operations;
      for (size_t index = 0; index < kBatchSize; ++index) {
        names[index] = fmt::format("{}.{}", thread, index);
        operations.push_back(make_put(names[index], body));
        operations.back().flags = TANDEMFS_NOREPLACE;
      }
      EXPECT_THAT(run_batch(channels[thread], operations), Each(0));
    });
  }
  EXPECT_TRUE(wait_until([&] {
    return count_operations("") + count_operations("deferred_") >= kThreadCount * kBatchSize;
  }));
  EXPECT_LE(count_operations(""), kThreadCount * kBatchSize / 2);
  signal_process("block", SIGCONT);
  threads.clear();
  EXPECT_EQ(list_names(remote).size(), kThreadCount * kBatchSize);
}

TEST_F(LibraryTest, BatchHasAResultForEachOperation) {
  constexpr size_t kFileCount = 300;
  std::vector<std::string> names;
  std::vector<std::string> bodies;
  for (size_t index = 0; index < kFileCount; ++index) {
    names.push_back(std::string(index % 200, 'n') + std::to_string(index));
    bodies.push_back(generate_data(index % 100 == 7 ? 600'000 : index * index % 70'000, index));
  }
  fs::create_directory(other_filesystem);
  for (const Path& directory : {local, other_filesystem}) {
    const Channel channel = open_channel(directory);
    fs::create_directory(directory / names[5]);
    std::vector<int> expected(kFileCount);
    expected[5] = EISDIR;
    std::vector<tandemfs_operation> operations;
    std::ranges::transform(names, bodies, std::back_inserter(operations), make_put);
    EXPECT_EQ(run_batch(channel, operations), expected);

    std::vector<std::string> buffers(kFileCount, std::string(600'000, '?'));
    buffers[9].resize(80);
    std::ranges::transform(names, buffers, operations.begin(), make_get);
    expected[9] = ERANGE;
    EXPECT_EQ(run_batch(channel, operations), expected);
    EXPECT_EQ(operations[9].file_size, 81);
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_TRUE(expected[index] != 0 ||
                  buffers[index].substr(0, operations[index].file_size) == bodies[index])
          << index;
      operations[index].kind = TANDEMFS_REMOVE;
    }

    fs::remove(directory / names[9]);
    expected[9] = ENOENT;
    EXPECT_EQ(run_batch(channel, operations), expected);
    EXPECT_THAT(list_names(directory), ElementsAre(names[5]));
  }
  EXPECT_EQ(count_declined_operations(), 1);  // The get of the directory.
  EXPECT_LT(query_counter("node-0", "journal.durable_writes"), kFileCount);
}

TEST_F(LibraryTest, AttributesAreSetBeforeTheName) {
  const std::string acl = encode_acl(
      {{ACL_USER_OBJ, 7}, {ACL_USER, 4, 77}, {ACL_GROUP_OBJ, 5}, {ACL_MASK, 5}, {ACL_OTHER, 0}});
  const tandemfs_xattr xattrs[] = {{"user.key", "value", 5},
                                   {"trusted.key", "", 0},
                                   {"system.posix_acl_access", acl.data(), acl.size()}};
  const tandemfs_attributes attributes{kUser.uid,          kUser.gid, {-5, 1},
                                       {1'000'000'000, 2}, xattrs,    std::size(xattrs)};
  fs::create_directory(other_filesystem);
  for (const Path& directory : {local, other_filesystem}) {
    for (const size_t size : {0, 100, 500'000}) {
      const std::string name = std::to_string(size);
      const std::string body = generate_data(size, 1);
      tandemfs_operation put = make_put(name, body);
      put.mode = 06550;
      put.attributes = &attributes;
      ASSERT_THAT(run_batch(open_channel(directory), {&put, 1}), ElementsAre(0));
      const struct stat status = get_status(directory / name);
      EXPECT_EQ(status.st_mode, S_IFREG | 06550);
      EXPECT_EQ(status.st_uid, kUser.uid);
      EXPECT_EQ(status.st_atim.tv_sec, -5);
      EXPECT_EQ(get_modification_time_ns(directory / name), 1'000'000'000'000'000'002);
      EXPECT_EQ(read_xattr(directory / name, "user.key"), "value");
    }
  }
  EXPECT_TRUE(describe_tree(remote) == describe_tree(other_filesystem));
  EXPECT_EQ(count_declined_operations(), 0);
}

TEST_F(LibraryTest, InvalidArgumentsChangeNothing) {
  const FileDescriptor directory = open_file(local, O_PATH);
  const auto put = [&](const char* name, size_t size = 1, mode_t mode = 0600, unsigned flags = 0) {
    return get_errno(tandemfs_put(directory.get(), name, "x", size, mode, flags));
  };
  for (const char* name : {"", ".", "..", "a/b", "../x", static_cast<const char*>(nullptr)}) {
    EXPECT_EQ(put(name), EINVAL);
  }
  EXPECT_EQ(put(std::string(NAME_MAX + 1, 'x').c_str()), ENAMETOOLONG);
  EXPECT_EQ(put("file", size_t{TANDEMFS_MAX_FILE_SIZE} + 1), EFBIG);
  EXPECT_EQ(put("file", 1, S_IFDIR | 0700), EINVAL);
  EXPECT_EQ(put("file", 1, 0600, 2), EINVAL);
  EXPECT_EQ(get_errno(tandemfs_put(-1, "file", "x", 1, 0600, 0)), EBADF);
  const std::string name = "file";
  std::vector operations(TANDEMFS_MAX_BATCH_SIZE + 1, make_put(name, name));
  EXPECT_THAT(run_batch(open_channel(local), operations), Each(E2BIG));
  for (const size_t size : {100'000, 3'000'000}) {
    // The second half is unmapped.
    auto* const body =
        static_cast<char*>(mmap(nullptr, 2 * size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    ASSERT_EQ(mprotect(body + round_up(size, kBlockBytes), kBlockBytes, PROT_NONE), 0);
    EXPECT_EQ(try_put(local / "file", {body, 2 * size}), EFAULT);
    munmap(body, 2 * size);
  }
  EXPECT_THAT(list_names(remote), IsEmpty());
}

TEST_F(LibraryTest, ForgedRequestPassesNoPermissionCheck) {
  create_directory(local / "readable", 0755);
  create_directory(local / "sticky", 01777);
  create_directory(local / "closed", 0700);
  const auto expected_tree = describe_tree(remote);
  const FileDescriptor closed = open_file(local / "closed" / kControlPath, O_WRONLY);
  const auto encode_attributes = [](BatchAttributes fields, std::string_view xattr_name = {}) {
    Bytes encoded;
    append_struct(encoded, fields);
    if (!xattr_name.empty()) {
      append_struct(encoded, BatchXattrHeader{static_cast<uint16_t>(xattr_name.size())});
      append_bytes(encoded, as_byte_span(xattr_name));
    }
    return encoded;
  };
  run_as_user(kUser, [&] {
    const FileDescriptor sticky = open_file(local / "sticky" / kControlPath, O_WRONLY);
    std::string buffer(10, '?');
    const BatchOperationHeader get{.kind = BatchOperationKind::kGet,
                                   .address = std::bit_cast<uintptr_t>(buffer.data()),
                                   .size = buffer.size()};
    EXPECT_EQ(forge_put(local / "readable/new"), EACCES);
    EXPECT_EQ(forge_put(local / "readable/new", std::string(300'000, 'x')), EACCES);
    EXPECT_EQ(forge_put(local / "sticky/file"), EPERM);
    EXPECT_EQ(forge_put(local / "sticky/file", std::string(300'000, 'x')), EPERM);
    EXPECT_EQ(forge_operation(sticky, {BatchOperationKind::kRemove}, "file"), EPERM);
    EXPECT_EQ(forge_operation(sticky, get, "secret"), EACCES);
    EXPECT_EQ(forge_operation(sticky, get, "symlink"), BatchResult::kNeedsSystemCalls);
    EXPECT_EQ(forge_operation(closed, get, "file"), EACCES);
    EXPECT_EQ(forge_operation(closed, {BatchOperationKind::kPut}, "new"), EACCES);
    for (const std::string_view name : {"", ".", "..", "../readable/file"}) {
      EXPECT_EQ(forge_operation(sticky, {BatchOperationKind::kPut}, name), EINVAL) << name;
      EXPECT_EQ(forge_operation(sticky, get, name), EINVAL) << name;
    }
    EXPECT_EQ(forge_operation(sticky, {BatchOperationKind::kPut}, std::string(256, 'x')),
              ENAMETOOLONG);
    EXPECT_EQ(forge_operation(sticky, {.kind = BatchOperationKind::kPut, .mode = S_IFCHR}, "new"),
              EINVAL);
    EXPECT_EQ(forge_operation(open_file(local / "sticky", O_DIRECTORY), get, "file"), ENOTTY);
    EXPECT_EQ(forge_put(local / "sticky/new", "", encode_attributes({.uid = 0})), EPERM);
    EXPECT_EQ(forge_put(local / "sticky/new", "", encode_attributes({.gid = 0})), EPERM);
    EXPECT_EQ(forge_put(local / "sticky/new", "", encode_attributes({}, "trusted.key")), EPERM);
    EXPECT_EQ(forge_put(local / "sticky/new", "", encode_attributes({}, "security.capability")),
              BatchResult::kNeedsSystemCalls);
    EXPECT_EQ(buffer, std::string(10, '?'));

    void* const page = mmap(nullptr, kBlockBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    EXPECT_EQ(forge_operation(sticky,
                              {.kind = BatchOperationKind::kGet,
                               .address = std::bit_cast<uintptr_t>(page),
                               .size = 10},
                              "file"),
              BatchResult::kNeedsSystemCalls);
    EXPECT_EQ(*static_cast<const char*>(page), 0);
    munmap(page, kBlockBytes);
  });
  EXPECT_EQ(describe_tree(remote), expected_tree);
}

// The node cannot read the groups of an io_uring worker, which it recognizes by this name.
TEST_F(LibraryTest, CallerWithUnknownGroupsGetsOnlyItsOwn) {
  fs::permissions(local, fs::perms::all);
  const std::string body = "program";
  run_as_user(kUser, [&] {
    ASSERT_EQ(prctl(PR_SET_NAME, "iou-worker"), 0);
    for (const mode_t mode : {0755, 02755}) {
      for (const gid_t gid : {gid_t{0}, kUser.supplementary_groups[0]}) {
        const std::string name = fmt::format("{:o}-{}", mode, gid);
        const tandemfs_attributes attributes{.uid = kUser.uid, .gid = gid};
        tandemfs_operation put = make_put(name, body);
        put.mode = mode;
        put.attributes = &attributes;
        EXPECT_THAT(run_batch(open_channel(local), {&put, 1}), ElementsAre(gid == 0 ? EPERM : 0));
      }
    }
  });
  EXPECT_THAT(list_names(remote), ElementsAre("2755-6002", "755-6002"));
  EXPECT_EQ(get_status(remote / "2755-6002").st_mode, S_IFREG | 02755);
}

TEST_F(LibraryTest, PutStoresOnlyAnAclThatTheKernelAccepts) {
  const auto put_with_acl = [&](const std::string& name, size_t user_count, uint32_t uid) {
    Acl acl = {{ACL_USER_OBJ, 6}, {ACL_GROUP_OBJ, 4}, {ACL_MASK, 4}, {ACL_OTHER, 4}};
    acl.insert(acl.begin() + 1, user_count, {ACL_USER, 4, uid});
    const std::string value = encode_acl(acl);
    const tandemfs_xattr xattr{"system.posix_acl_access", value.data(), value.size()};
    const tandemfs_attributes attributes{kUser.uid, kUser.gid, {}, {}, &xattr, 1};
    tandemfs_operation put = make_put(name, name);
    put.attributes = &attributes;
    return run_batch(open_channel(local), {&put, 1})[0];
  };
  EXPECT_EQ(put_with_acl("largest", 507, 77), 0);
  EXPECT_EQ(put_with_acl("oversized", 508, 77), E2BIG);
  EXPECT_EQ(put_with_acl("invalid", 1, UINT32_MAX), EINVAL);
  EXPECT_THAT(list_names(remote), ElementsAre("largest"));
  EXPECT_EQ(read_file(remote / "largest"), "largest");
}

// Each content repeats its own size. Without its capabilities, user 0 gets the system calls.
TEST_F(LibraryTest, GetReturnsTheWholeOfOneWrite) {
  const auto encode_content = [](size_t size) {
    return std::string(size * 100, static_cast<char>(size));
  };
  write_file(remote / "record", encode_content(1));
  std::atomic<bool> is_finished = false;
  const auto check_gets = [&] {
    const Channel channel = open_channel(local);
    const std::string name = "record";
    for (std::string buffer(10'000, '?'); !is_finished;) {
      tandemfs_operation get = make_get(name, buffer);
      ASSERT_THAT(run_batch(channel, {&get, 1}), ElementsAre(0));
      ASSERT_EQ(get.file_size, static_cast<size_t>(buffer[0]) * 100);
      ASSERT_EQ(buffer.substr(0, get.file_size), encode_content(buffer[0]));
    }
  };
  run_in_parallel(3, [&](size_t index) {
    if (index != 0) {
      return index == 1 ? check_gets() : run_without_capabilities(check_gets);
    }
    BOOST_SCOPE_EXIT_ALL(&) { is_finished = true; };
    for (int round = 0; round < 10; ++round) {
      write_file(remote / "next", encode_content(1));
      const FileDescriptor file = open_file(remote / "next", O_WRONLY);
      ASSERT_EQ(try_rename(remote / "next", remote / "record"), 0);
      for (size_t size = 2; size <= 100; ++size) {
        write_range(file, 0, encode_content(size));
      }
    }
  });
}

TEST_F(LibraryTest, RootNeedsItsCapabilities) {
  create_directory(local / "sticky", 01777);
  for (const Path& path : {local / "sticky", local / "sticky/file"}) {
    ASSERT_EQ(chown(path.c_str(), kUser.uid, kUser.gid), 0);
  }
  run_without_capabilities([&] {
    EXPECT_EQ(forge_put(local / "sticky/file"), BatchResult::kNeedsSystemCalls);
    EXPECT_EQ(try_put(local / "sticky/file", "new"), EPERM);
  });
  EXPECT_EQ(run_in_user_namespace([&] {
              return -forge_put(local / "sticky/file");
            }).value_or(-BatchResult::kNeedsSystemCalls),
            -BatchResult::kNeedsSystemCalls);
  EXPECT_EQ(read_file(remote / "sticky/file"), "old");
}

TEST_F(LibraryTest, FileSizeLimitApplies) {
  const pid_t child = fork();
  if (child == 0) {
    const rlimit limit{100, 100};
    const std::string body(101, 'x');
    _exit(setrlimit(RLIMIT_FSIZE, &limit) == 0 && try_put(local / "large", body) == EFBIG &&
                  forge_put(local / "large", body) == BatchResult::kNeedsSystemCalls &&
                  forge_put(local / "small", body.substr(1)) == 0
              ? 0
              : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_THAT(list_names(remote), ElementsAre("small"));
}

TEST_F(LibraryTest, ReadOnlyMountsAndMountPointsAreRespected) {
  create_directory(local / "open", 0777);
  create_directory(local / "protected", 0777);
  const auto expected_tree = describe_tree(remote);
  write_file(get_directory() / "cover", "cover");
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_NEWNS), 0);
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), 0);
    const Path read_only = local / "protected";
    const Path covered = local / "open/file";
    ASSERT_EQ(mount(read_only.c_str(), read_only.c_str(), nullptr, MS_BIND, nullptr), 0);
    ASSERT_EQ(mount(nullptr, read_only.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr),
              0);
    ASSERT_EQ(
        mount((get_directory() / "cover").c_str(), covered.c_str(), nullptr, MS_BIND, nullptr), 0);
    EXPECT_EQ(try_put(read_only / "new", "new"), EROFS);
    EXPECT_EQ(forge_put(covered), EBUSY);
    EXPECT_EQ(try_put(covered, "new"), EBUSY);
    const std::string name = "file";
    std::string buffer(5, '?');
    tandemfs_operation operations[] = {make_get(name, buffer),
                                       {.kind = TANDEMFS_REMOVE, .name = "file"}};
    EXPECT_THAT(run_batch(open_channel(local / "open"), operations), ElementsAre(0, EBUSY));
    EXPECT_EQ(buffer, "cover");
  });
  EXPECT_EQ(describe_tree(remote), expected_tree);
}

TEST_F(LibraryTest, KernelsShowEachPutAtOnce) {
  fs::create_directory(local / "new");
  const Channel channel = open_channel(local / "new");
  write_file(local / "new/file", "initial");
  for (int round = 0; round < 50; ++round) {
    const std::string old_body = read_file(local / "new/file");
    const FileDescriptor old_file = open_file(local / "new/file", O_RDONLY);
    // A pause lets a mount cache the attributes of the quiet directory.
    for (int count = 0; count < (round % 25 == 0 ? 150 : 1); ++count) {
      get_status(local / "new/file");
      usleep(10'000);
    }
    const std::array times{get_modification_time_ns(local / "new"),
                           get_modification_time_ns(remote / "new")};
    const std::string body = std::to_string(round);
    ASSERT_EQ(tandemfs_channel_put(channel.get(), "file", body.data(), body.size(), 0644, 0), 0);
    EXPECT_GT(get_modification_time_ns(local / "new"), times[0]);
    EXPECT_GT(get_modification_time_ns(remote / "new"), times[1]);
    EXPECT_EQ(read_file(local / "new/file"), body);
    EXPECT_EQ(read_file(remote / "new/file"), body);
    EXPECT_EQ(get_status(old_file).st_nlink, 0);
    EXPECT_EQ(read_contents(old_file), old_body);
  }
}

TEST_F(LibraryTest, BodyMayBeAMappingOfTheSameMount) {
  const std::string body = generate_data(3'000'000, 1);
  write_file(remote / "source", body);
  const FileDescriptor source = open_file(local / "source", O_RDONLY);
  void* const mapping = mmap(nullptr, body.size(), PROT_READ, MAP_PRIVATE, source.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  EXPECT_EQ(try_put(local / "source", {static_cast<const char*>(mapping), body.size()}), 0);
  munmap(mapping, body.size());
  EXPECT_TRUE(read_file(remote / "source") == body);
  EXPECT_EQ(count_declined_operations(), 0);
}

TEST_F(LibraryTest, PutsAndRenamesRaceOntoOneName) {
  fs::create_directory(local / "new");
  write_file(local / "new/name", std::string(5000, 'i'));
  std::atomic<int> winner_count = 0;
  run_in_parallel(8, [&](size_t index) {
    const Path& mount = index % 2 == 0 ? local : remote;
    const std::string body(index == 0 ? 300'000 : 5000, static_cast<char>('a' + index));
    for (int round = 0; round < 60; ++round) {
      if (index < 4) {
        ASSERT_EQ(try_put(mount / "new/name", body), 0);
        const int error = try_put(mount / std::to_string(round), body, 0644, TANDEMFS_NOREPLACE);
        ASSERT_THAT(error, AnyOf(0, EEXIST));
        winner_count += error == 0 ? 1 : 0;
      } else if (index < 6) {
        write_file(mount / body.substr(0, 1), body);
        ASSERT_EQ(try_rename(mount / body.substr(0, 1), mount / "new/name"), 0);
      } else {
        const std::string content = read_file(mount / "new/name");
        ASSERT_EQ(std::ranges::count(content, content.at(0)), content[0] == 'a' ? 300'000 : 5000);
        ASSERT_THAT(list_names(mount / "new"), ElementsAre("name"));
      }
    }
  });
  EXPECT_EQ(winner_count, 60);
}

class LibraryFaultTest : public LibraryTest {
 protected:
  // A repeated exclusive put would give EEXIST, and a repeated removal ENOENT.
  void run_batches_during(const std::function<void()>& inject_faults) {
    const Channel channel = open_channel(local);
    std::atomic<bool> is_finished = false;
    run_in_parallel(5, [&](size_t thread) {
      if (thread == 0) {
        BOOST_SCOPE_EXIT_ALL(&) { is_finished = true; };
        inject_faults();
      }
      for (int round = 0; !is_finished && !HasFailure(); ++round) {
        std::vector<std::string> names;
        std::vector<std::string> bodies;
        for (size_t index = 0; index < (thread == 1 ? 1 : 40); ++index) {
          names.push_back(fmt::format("{}.{}.{}", thread, round, index));
          bodies.push_back(generate_data(index == 20 ? 2'500'000 : 1000, index));
        }
        std::vector<tandemfs_operation> operations;
        std::ranges::transform(names, bodies, std::back_inserter(operations), make_put);
        for (tandemfs_operation& put : operations) {
          put.flags = TANDEMFS_NOREPLACE;
        }
        EXPECT_THAT(run_batch(channel, operations), Each(0));
        for (size_t index = 0; index < names.size(); ++index) {
          EXPECT_TRUE(index % 10 != 0 || read_file(remote / names[index]) == bodies[index]);
          operations[index].kind = TANDEMFS_REMOVE;
        }
        EXPECT_THAT(run_batch(channel, operations), Each(0));
      }
    });
    EXPECT_THAT(list_names(remote), IsEmpty());
  }
};

TEST_F(LibraryFaultTest, OperationsRunOnceAcrossRestartsOfTheNode) {
  uint64_t interrupted_batch_count = 0;
  run_batches_during([&] {
    // A crash does not always interrupt a batch that has taken effect.
    for (int count = 0; count < 4 || (interrupted_batch_count == 0 && count < 40); ++count) {
      usleep(300'000);
      crash_node_process("node-0");
      get_status(local);
      interrupted_batch_count +=
          query_counter("node-0", "fuse.batches_found_committed_after_restart");
    }
  });
  EXPECT_GT(interrupted_batch_count, 0);
}

TEST_F(LibraryFaultTest, OperationsRunOnceAcrossFences) {
  run_batches_during([&] {
    usleep(300'000);
    pause_process("node-0");
    EXPECT_TRUE(wait_until_node_is_absent(0));
    signal_process("node-0", SIGCONT);
    get_status(local);
    usleep(300'000);
    kill_processes({"block"});
    restart_processes();
    get_status(local);
  });
}

TEST_F(LibraryTest, BenchVerifiesItsPuts) {
  for (const CommandLine& options :
       {CommandLine{"--race-percent", "20"},
        {"--layout", "race"},
        {"--layout", "maildirs", "--mailboxes", "20", "--sizes", "mail", "--consumers", "1"},
        {"--link", "--race-percent", "20"}}) {
    CommandLine command = {"--method", "put", "--count", "400"};
    command.insert(command.end(), options.begin(), options.end());
    run_bench(command);
  }
  EXPECT_EQ(query_counter("node-0", "fuse.batch_operations") +
                query_counter("node-1", "fuse.batch_operations"),
            1600);
}

using DisabledLibraryTest = ClusterTest;

TEST_F(DisabledLibraryTest, PutUsesTheSystemCalls) {
  write_file(get_config_path(), "");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  EXPECT_EQ(try_put(get_mount(0) / "file", "body"), 0);
  EXPECT_EQ(read_file(get_mount(0) / "file"), "body");
  EXPECT_THAT(list_names(get_mount(0)), ElementsAre("file"));
  EXPECT_EQ(query_counter("node-0", "fuse.batch_operations"), 0);
}

}  // namespace
}  // namespace tandemfs
