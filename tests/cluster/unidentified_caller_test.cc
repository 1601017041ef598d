// A node refuses to start without the privileges to identify its callers, and refuses the callers
// that it cannot identify.

#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <boost/algorithm/string/find_iterator.hpp>
#include <boost/algorithm/string/finder.hpp>

#include "cluster/contained_node.h"
#include "cluster/hidden_callers.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

ptrdiff_t count_occurrences(const std::string& text, const char* pattern) {
  return std::distance(boost::make_find_iterator(text, boost::first_finder(pattern)), {});
}

// Landlock denies the calling thread and its children ptrace access to all other processes.
bool enter_landlock_domain() {
  // A landlock_ruleset_attr of Linux 6.7. It restricts only bind, so mount stays permitted.
  const std::array<uint64_t, 2> attributes = {0, 1};
  const FileDescriptor ruleset(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &attributes, sizeof(attributes), 0)));
  return ruleset && syscall(SYS_landlock_restrict_self, ruleset.get(), 0) == 0;
}

class UnidentifiedCallerTest : public FaultFixture {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 1, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "data");
    create_directory(get_mount(0) / "directory");
  }

  void expect_changes_are_refused(const Path& mount) const {
    const Path file = mount / "file";
    const Path added = mount / "added";
    EXPECT_EQ(try_open(added, O_WRONLY | O_CREAT), EAGAIN);
    EXPECT_EQ(try_open(file, O_WRONLY | O_TRUNC), EAGAIN);
    EXPECT_EQ(try_rename(file, added), EAGAIN);
    EXPECT_EQ(get_errno(mkdir(added.c_str(), 0755)), EAGAIN);
    EXPECT_EQ(get_errno(mkfifo(added.c_str(), 0644)), EAGAIN);
    EXPECT_EQ(get_errno(symlink("file", added.c_str())), EAGAIN);
    EXPECT_EQ(get_errno(link(file.c_str(), added.c_str())), EAGAIN);
    EXPECT_EQ(get_errno(chmod(file.c_str(), 0600)), EAGAIN);
    // __vfs_setxattr_noperm turns the EAGAIN of a SETXATTR into EOPNOTSUPP.
    EXPECT_THAT(get_errno(setxattr(file.c_str(), "user.key", "v", 1, 0)),
                testing::AnyOf(EAGAIN, EOPNOTSUPP));
    EXPECT_EQ(get_errno(unlink(file.c_str())), EAGAIN);
    EXPECT_EQ(get_errno(rmdir((mount / "directory").c_str())), EAGAIN);
    EXPECT_THAT(list_names(get_mount(0)), ElementsAre("directory", "file"));
    EXPECT_EQ(read_file(get_mount(0) / "file"), "data");
  }

  // Returns the error message of `tandemfs mount` under `prefix`.
  std::string expect_mount_is_refused(CommandLine prefix) const {
    create_directory(get_mount(1));
    std::ranges::copy(
        make_tandemfs_command({"mount", get_mount(1), "--config", get_config_path(), "--id", "1"}),
        std::back_inserter(prefix));
    const ProcessResult result = Subprocess(prefix).wait_for_exit(20s);
    EXPECT_EQ(result.exit_code, 1);
    return result.error_output;
  }

  const Path contained = get_directory() / "contained";
};

TEST_F(UnidentifiedCallerTest, CallerOutsideThePidNamespaceGetsEagainAndCanUnmount) {
  const std::string log = run_outside_contained_node(get_config_path(), contained, [&] {
    expect_changes_are_refused(contained);
    EXPECT_EQ(try_open(contained / "file", O_RDONLY), EAGAIN);
    EXPECT_EQ(try_open(contained, O_RDONLY), EAGAIN);
    EXPECT_EQ(run_with_io_uring([&, path = contained / "added"](io_uring_sqe* entry) {
                io_uring_prep_mkdirat(entry, AT_FDCWD, path.c_str(), 0755);
              }),
              -EAGAIN);
    struct statfs statistics{};
    EXPECT_EQ(get_errno(statfs(contained.c_str(), &statistics)), 0);
  });
  EXPECT_EQ(count_occurrences(log, "--pid=host"), 1) << log;
}

TEST_F(UnidentifiedCallerTest, RefusedWalkDetachesNoMountOfACallerInside) {
  constexpr const char* kScript = R"sh(
inside="nsenter --target $(cat "/proc/$1/task/$1/children") --pid --mount"
$inside mount -t tmpfs none "$0/directory" && $inside touch "$0/directory/mounted" || exit
stat "$0/directory/mounted" && exit 1
$inside ls "$0/directory" && $inside cat "$0/file" && $inside umount "$0/directory"
)sh";
  run_outside_contained_node(get_config_path(), contained, [&] {
    const std::string unshare_id = read_file("/proc/thread-self/children");
    EXPECT_EQ(
        run_checked_command({"sh", "-c", kScript, contained, std::to_string(std::stoi(unshare_id))})
            .output,
        "mounted\ndata");
  });
}

TEST_F(UnidentifiedCallerTest, CallerThatTheNodeMayNotTraceChangesNothing) {
  run_in_parallel(2, [&, is_confined = std::make_shared<std::promise<bool>>(),
                      is_done = std::make_shared<std::promise<void>>()](size_t thread) {
    if (thread == 0) {
      const bool has_landlock = enter_landlock_domain();
      if (has_landlock) {
        start_node(1, {"--metrics-address", "off"});
      }
      is_confined->set_value(has_landlock);
      is_done->get_future().wait();  // The node dies with this thread.
      return;
    }
    const std::shared_ptr<void> guard(nullptr, [&](void*) { is_done->set_value(); });
    if (!is_confined->get_future().get()) {
      GTEST_SKIP() << "Landlock's network rules need Linux 6.7";
    }
    ASSERT_TRUE(wait_for_mount(1));
    expect_changes_are_refused(get_mount(1));
    const FileDescriptor file = open_file(get_mount(1) / "file", O_RDWR);
    EXPECT_EQ(try_write(file, "lost"), EAGAIN);
    EXPECT_EQ(get_errno(flock(file.get(), LOCK_EX)), EAGAIN);
    EXPECT_EQ(read_contents(file), "data");
    EXPECT_EQ(count_occurrences(read_log("node-1"), "no ptrace access"), 1);
  });
}

TEST_F(UnidentifiedCallerTest, MountIsRefusedWithoutEachCapability) {
  for (const auto& [flag, name] :
       {std::pair<std::string, const char*>{"sys_admin", "CAP_SYS_ADMIN"},
        {"sys_ptrace", "CAP_SYS_PTRACE"},
        {"dac_read_search", "CAP_DAC_READ_SEARCH"},
        {"kill", "CAP_KILL"}}) {
    EXPECT_THAT(
        expect_mount_is_refused({"setpriv", "--bounding-set=-" + flag, "--inh-caps=-" + flag}),
        AllOf(HasSubstr(std::string("needs ") + name + ";"), HasSubstr("sudo")));
  }
}

TEST_F(UnidentifiedCallerTest, MountIsRefusedWithAnotherNamespacesProcfs) {
  EXPECT_THAT(expect_mount_is_refused({"unshare", "--pid", "--kill-child"}),
              HasSubstr("--mount-proc"));
}

TEST_F(UnidentifiedCallerTest, MountIsRefusedInAUserNamespace) {
  if (run_command({"unshare", "--map-root-user", "true"}).exit_code != 0) {
    GTEST_SKIP() << "user namespaces are disabled";
  }
  EXPECT_THAT(expect_mount_is_refused({"unshare", "--map-root-user", "--mount"}),
              HasSubstr("outside any user namespace"));
}

TEST_F(UnidentifiedCallerTest, UnprivilegedClusterUpCreatesNothing) {
  CommandLine command = make_tandemfs_command({"cluster", "up", get_directory() / "second"});
  command.insert(command.begin(), {"setpriv", "--bounding-set=-kill", "--inh-caps=-kill"});
  const ProcessResult result = run_command(command);
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.error_output, HasSubstr("sudo"));
  if (exists(get_directory() / "second")) {
    ADD_FAILURE() << "the directory was created";
    run_command(make_tandemfs_command({"cluster", "down", get_directory() / "second"}));
  }
}

}  // namespace
}  // namespace tandemfs
