// Runs the same random put, get, removal or preloaded rename through a node, and by system calls on
// ext4, with random callers and attributes. The results and the files must be equal.

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/prctl.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <map>
#include <random>

#include "cluster/capabilities.h"
#include "cluster/local_cluster.h"
#include "cluster/preload_library.h"
#include "format/acl.h"
#include "library/tandemfs.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kUnchangedId = UINT32_MAX;
constexpr std::array kDirectoryNames = {"first", "second", "third"};
// More entries than either filesystem stores. They refuse it with different errors.
constexpr uint32_t kOversizedAclUserCount = 600;

struct Caller {
  User user;
  uint32_t capability_mask = 0;  // Of user 0.
  std::string thread_name;
  mode_t umask = 0;
};

enum class CallKind { kPut, kGet, kRemove, kRename };

struct Call {
  CallKind kind{};
  Path path;
  Path target_path;  // Of a rename.
  bool may_replace = true;
  std::string content;
  mode_t mode = 0;
  bool has_attributes = false;
  uid_t uid = kUnchangedId;
  gid_t gid = kUnchangedId;
  std::map<std::string, std::string> xattrs;
};

struct Outcome {
  int error = 0;
  std::string content;  // Of a get.
};

void run_as_caller(const Caller& caller, const std::function<void()>& function) {
  const auto run_on_thread = [&] {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    ASSERT_EQ(prctl(PR_SET_NAME, caller.thread_name.c_str()), 0);
    umask(caller.umask);
    function();
  };
  run_as_user(caller.user, [&] {
    if (caller.user.uid == 0) {
      run_with_capabilities(caller.capability_mask, run_on_thread);
    } else {
      run_on_thread();
    }
  });
}

int fill_file(const FileDescriptor& file, const Call& put) {
  if (const int error = put.content.empty() ? 0 : try_write(file, put.content);
      error != 0 || !put.has_attributes) {
    return error;
  }
  if (fchown(file.get(), put.uid, put.gid) != 0) {
    return errno;
  }
  for (const auto& [name, value] : put.xattrs) {
    if (fsetxattr(file.get(), name.c_str(), value.data(), value.size(), 0) != 0) {
      return errno;
    }
  }
  const timespec times[2] = {};
  return fchmod(file.get(), put.mode) != 0 ? errno : get_errno(futimens(file.get(), times));
}

Outcome run_system_calls(const Path& base, const Call& call) {
  const Path path = base / call.path;
  const unsigned rename_flags = call.may_replace ? 0 : RENAME_NOREPLACE;
  if (call.kind == CallKind::kRename) {
    return {try_rename(path, base / call.target_path, rename_flags)};
  }
  if (call.kind == CallKind::kRemove) {
    return {get_errno(unlink(path.c_str()))};
  }
  if (call.kind == CallKind::kGet) {
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW));
    if (!file) {
      return {errno};
    }
    return S_ISDIR(get_status(file).st_mode) ? Outcome{EISDIR} : Outcome{0, read_contents(file)};
  }
  const Path temporary_path = path.parent_path() / "temporary";
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL,
                                 call.has_attributes ? 0600 : call.mode));
  const int error = file ? fill_file(file, call) : errno;
  return {error != 0 ? error : try_rename(temporary_path, path, rename_flags)};
}

Outcome run_library_call(const Path& base, const Call& call) {
  const Path path = base / call.path;
  if (call.kind == CallKind::kRename) {
    return {try_preloaded_rename(path, base / call.target_path,
                                 call.may_replace ? 0 : RENAME_NOREPLACE)};
  }
  const std::unique_ptr<tandemfs_channel, void (*)(tandemfs_channel*)> channel(
      tandemfs_open_channel(open_file(path.parent_path(), O_PATH).get()), tandemfs_close_channel);
  if (!channel) {
    return {errno};
  }
  std::vector<tandemfs_xattr> xattrs;
  xattrs.reserve(call.xattrs.size());
  for (const auto& [name, value] : call.xattrs) {
    xattrs.push_back({name.c_str(), value.data(), value.size()});
  }
  const tandemfs_attributes attributes{call.uid, call.gid, {}, {}, xattrs.data(), xattrs.size()};
  const std::string name = path.filename();
  std::string buffer(400'000, '\0');
  tandemfs_operation operation{.kind = TANDEMFS_REMOVE, .name = name.c_str()};
  if (call.kind == CallKind::kGet) {
    operation = {
        .kind = TANDEMFS_GET, .name = name.c_str(), .buffer = buffer.data(), .size = buffer.size()};
  } else if (call.kind == CallKind::kPut) {
    operation = {.kind = TANDEMFS_PUT,
                 .name = name.c_str(),
                 .data = call.content.data(),
                 .size = call.content.size(),
                 .mode = call.mode,
                 .flags = call.may_replace ? 0U : TANDEMFS_NOREPLACE,
                 .attributes = call.has_attributes ? &attributes : nullptr};
  }
  tandemfs_run_batch(channel.get(), &operation, 1);
  return {operation.error, buffer.substr(0, operation.error == 0 ? operation.file_size : 0)};
}

// A put that fails in a sticky directory can leave a temporary file that its caller may not remove.
void remove_temporary_files(const Path& directory) {
  for (const std::string& name : list_names(directory)) {
    if (name == "temporary" || name.starts_with(".tandemfs-put-")) {
      fs::remove(directory / name);
    }
  }
}

std::string describe_entry(const Path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) {
    return std::generic_category().message(errno);
  }
  std::string text = fmt::format("{:o} {}:{}", status.st_mode, status.st_uid, status.st_gid);
  for (const char* name : {"user.key", "trusted.key", "security.key", "security.capability",
                           "system.posix_acl_access"}) {
    std::string value(8192, '\0');
    const ssize_t size = lgetxattr(path.c_str(), name, value.data(), value.size());
    text += size >= 0 ? fmt::format(" {}={:?}", name, value.substr(0, size)) : "";
  }
  const std::string content = S_ISREG(status.st_mode) ? read_file(path) : "";
  return fmt::format("{} hash {}", text, std::hash<std::string>()(content));
}

class CallGenerator {
 public:
  explicit CallGenerator(uint64_t seed) : random_(seed) {}

  Caller generate_caller() {
    Caller caller{.user = {generate_uid(), generate_gid(), {}},
                  .capability_mask = UINT32_MAX,
                  .thread_name = choose({"worker", "iou-wrk-1", "a\nGroups:\t0"}),
                  .umask = choose<mode_t>({0, 022, 027, 077})};
    for (size_t count = choose({0, 0, 1, 2}); count > 0; --count) {
      caller.user.supplementary_groups.push_back(generate_gid());
    }
    for (const int capability : {CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER,
                                 CAP_FSETID, CAP_SYS_ADMIN, CAP_SETFCAP}) {
      caller.capability_mask &= ~(is_chosen(6) ? 1U << capability : 0);
    }
    caller.capability_mask &= permitted_capability_mask_;
    return caller;
  }

  Call generate_call(const Caller& caller) {
    Call call{.kind = choose({CallKind::kPut, CallKind::kPut, CallKind::kPut, CallKind::kGet,
                              CallKind::kRemove, CallKind::kRename}),
              .path = generate_path(),
              .target_path = generate_path(),
              .may_replace = !is_chosen(5),
              .content = generate_data(is_chosen(30) ? 300'000 : choose({0, 9, 20'000}), random_()),
              .mode = static_cast<mode_t>(random_() % 01000),
              .has_attributes = is_chosen(2),
              .uid = is_chosen(4) ? generate_uid() : kUnchangedId,
              .gid = is_chosen(2) ? generate_gid() : kUnchangedId};
    // A node cannot tell which set-ID bits the write or chmod of an io_uring worker keeps.
    if (!caller.thread_name.starts_with("iou-")) {
      call.mode |= choose<mode_t>({0, 0, S_ISUID, S_ISGID, S_ISUID | S_ISGID});
    }
    for (const char* name : {"user.key", "trusted.key", "security.key", "unknown.key"}) {
      if (is_chosen(12)) {
        call.xattrs[name] = choose({"", "value"});
      }
    }
    if (is_chosen(20)) {
      const vfs_cap_data capabilities{VFS_CAP_REVISION_2, {{1 << CAP_NET_RAW, 0}}};
      call.xattrs["security.capability"] = as_string_view(get_struct_bytes(capabilities));
    }
    if (is_chosen(3)) {
      call.xattrs[std::string(is_chosen(8) ? kDefaultAclName : kAccessAclName)] =
          generate_acl(/*may_be_invalid=*/true);
    }
    return call;
  }

  // Returns a function that gives a directory the same random owner, mode and ACLs in each call.
  std::function<void(const Path&)> generate_directory_change() {
    const std::map<std::string_view, std::string> acls = {
        {kAccessAclName, is_chosen(3) ? generate_acl(false) : ""},
        {kDefaultAclName, is_chosen(3) ? generate_acl(false) : ""}};
    const mode_t mode = choose<mode_t>({0777, 0777, 0777, 0770, 0707, 0755, 0733, 0766}) |
                        choose<mode_t>({0, 0, S_ISVTX, S_ISGID, S_ISVTX | S_ISGID});
    return [acls, mode, uid = generate_uid(), gid = generate_gid()](const Path& path) {
      ASSERT_EQ(chown(path.c_str(), uid, gid), 0);
      for (const auto& [name, acl] : acls) {
        ASSERT_EQ(setxattr(path.c_str(), std::string(name).c_str(), acl.data(), acl.size(), 0), 0);
      }
      ASSERT_EQ(chmod(path.c_str(), mode), 0);
    };
  }

 private:
  template <typename T>
  T choose(std::initializer_list<T> values) {
    return values.begin()[random_() % values.size()];
  }
  bool is_chosen(uint64_t period) { return random_() % period == 0; }
  uid_t generate_uid() { return choose<uid_t>({0, 5001, 5002}); }
  gid_t generate_gid() { return choose<gid_t>({0, 6001, 6002, 6003}); }
  uint16_t generate_permissions() { return random_() % 8; }

  Path generate_path() {
    const Path directory = kDirectoryNames.at(random_() % kDirectoryNames.size());
    return directory / choose({"a", "a", "b", "b", "c", "c", "directory", "symlink"});
  }

  std::string generate_acl(bool may_be_invalid) {
    Acl acl = {{ACL_USER_OBJ, generate_permissions()},
               {ACL_USER, generate_permissions(), generate_uid()},
               {ACL_GROUP_OBJ, generate_permissions()},
               {ACL_GROUP, generate_permissions(), generate_gid()},
               {ACL_MASK, generate_permissions()},
               {ACL_OTHER, generate_permissions()}};
    const uint64_t defect = may_be_invalid ? random_() % 10 : UINT64_MAX;
    if (defect == 0) {
      acl[choose({1, 3})].id = kUnchangedId;
    } else if (defect == 1) {
      acl.erase(acl.begin() + choose({0, 2, 4, 5}));
    } else if (defect == 2) {
      for (uint32_t index = 0; index < kOversizedAclUserCount; ++index) {
        acl.insert(acl.begin() + 2 + index, {ACL_USER, R_OK, 10'000 + index});
      }
    }
    return encode_acl(acl);
  }

  static uint32_t read_permitted_capabilities() {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3] = {};
    EXPECT_EQ(syscall(SYS_capget, &header, sets), 0);
    return sets[0].permitted;
  }

  std::mt19937_64 random_;
  const uint32_t permitted_capability_mask_ = read_permitted_capabilities();
};

// A call with two reasons to fail may report either.
bool may_errors_differ(const Call& call, int library_error) {
  const auto is_oversized = [](const auto& xattr) {
    return xattr.second.size() > kOversizedAclUserCount * sizeof(AclEntry);
  };
  return call.kind == CallKind::kPut && call.has_attributes &&
         (library_error == EEXIST || library_error == EISDIR ||
          std::ranges::any_of(call.xattrs, is_oversized));
}

class LibraryDifferentialTest : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void SetUp() override {
    struct statfs statistics{};
    ASSERT_EQ(statfs(get_directory().c_str(), &statistics), 0);
    if (statistics.f_type != EXT4_SUPER_MAGIC) {
      GTEST_SKIP() << "the temporary directory is not on ext4";
    }
    start_cluster({.node_count = 1, .lock_server_count = 1, .serves_rename_ioctl = true});
    for (const Path& base : {reference, mount}) {
      for (const char* name : kDirectoryNames) {
        fs::create_directories(base / name / "directory");
        fs::create_symlink("a", base / name / "symlink");
      }
      ASSERT_EQ(chmod(base.c_str(), 0755), 0);
    }
    // Other users cannot load the library from the build directory.
    ASSERT_EQ(try_preloaded_rename(mount / "absent", mount / "absent"), ENOENT);
  }

  const Path reference = get_directory() / "reference";
  const Path mount = get_mount(0);
};

TEST_P(LibraryDifferentialTest, CallsHaveTheResultsOfSystemCallsOnExt4) {
  CallGenerator generator(GetParam());
  std::map<CallKind, size_t> success_counts;
  for (uint64_t step = 0; step < select_size(1000, 50'000); ++step) {
    if (step < kDirectoryNames.size() || step % 10 == 0) {
      const auto change_directory = generator.generate_directory_change();
      change_directory(reference / kDirectoryNames.at(step % kDirectoryNames.size()));
      change_directory(mount / kDirectoryNames.at(step % kDirectoryNames.size()));
    }
    const Caller caller = generator.generate_caller();
    const Call call = generator.generate_call(caller);
    SCOPED_TRACE(fmt::format(
        "step {}: caller {}:{} groups {} capabilities {:x} name {:?}; kind {} of {:?} in {}, {} "
        "bytes, mode {:o}, attributes {} {}:{} with {} xattrs",
        step, caller.user.uid, caller.user.gid, fmt::join(caller.user.supplementary_groups, ","),
        caller.capability_mask, caller.thread_name, static_cast<int>(call.kind), call.path.native(),
        describe_entry(reference / call.path.parent_path()), call.content.size(), call.mode,
        call.has_attributes, call.uid, call.gid, call.xattrs.size()));
    Outcome expected;
    Outcome actual;
    run_as_caller(caller, [&] {
      expected = run_system_calls(reference, call);
      actual = run_library_call(mount, call);
    });
    if (expected.error == 0 || !may_errors_differ(call, actual.error)) {
      ASSERT_EQ(actual.error, expected.error);
    }
    ASSERT_EQ(actual.error == 0, expected.error == 0);
    ASSERT_TRUE(actual.content == expected.content);
    if (call.kind == CallKind::kPut && expected.error != 0) {
      remove_temporary_files(reference / call.path.parent_path());
      remove_temporary_files(mount / call.path.parent_path());
    }
    for (const Path& path : {call.path, call.target_path}) {
      ASSERT_EQ(describe_entry(mount / path), describe_entry(reference / path)) << path;
    }
    success_counts[call.kind] += expected.error == 0 ? 1 : 0;
  }
  EXPECT_THAT(success_counts, testing::Each(testing::Pair(testing::_, testing::Gt(10))));
  EXPECT_GT(query_counter("node-0", "fuse.ioctl_renames"), 10);
  EXPECT_GT(query_counter("node-0", "fuse.batch_operations"),
            2 * query_counter("node-0", "fuse.declined_batch_operations"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LibraryDifferentialTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace tandemfs
