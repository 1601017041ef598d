// Faults between the reply to CREATE and the GETATTR of the same `open`.

#include <linux/audit.h>
#include <linux/netlink.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

// Creates `path` with mode 0640 and its own inode number as the content. Returns 0 or errno.
int create_file_exclusively(const Path& path) {
  // The thread gets a umask of its own.
  EXPECT_EQ(unshare(CLONE_FS), 0);
  umask(0027);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0666));
  struct stat status{};
  if (!file || fstat(file.get(), &status) != 0) {
    return errno;
  }
  return try_write(file, std::to_string(status.st_ino));
}

// Permits one open of a file in `directory`, after it has read that file as a virus scanner does.
// Keeps the file open until `is_open_finished`, if that future is valid. Returns 0 or errno.
int scan_opened_file(const Path& directory, const std::shared_ptr<std::promise<void>>& is_marked,
                     const std::shared_future<void>& is_open_finished) {
  const FileDescriptor group(fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC, O_RDONLY | O_CLOEXEC));
  const auto change_mark = [&](unsigned operation) {
    return fanotify_mark(group.get(), operation, FAN_OPEN_PERM | FAN_EVENT_ON_CHILD, AT_FDCWD,
                         directory.c_str());
  };
  EXPECT_EQ(change_mark(FAN_MARK_ADD), 0);
  is_marked->set_value();
  fanotify_event_metadata event{};
  if (read(group.get(), &event, sizeof(event)) < 0) {
    return errno;
  }
  FileDescriptor file(event.fd);
  struct stat status{};
  if (char byte = 0; fstat(file.get(), &status) != 0 || read(file.get(), &byte, 1) != 0) {
    return errno;
  }
  EXPECT_TRUE(S_ISREG(status.st_mode));
  EXPECT_EQ(change_mark(FAN_MARK_FLUSH), 0);
  if (!is_open_finished.valid()) {
    file = FileDescriptor();
  }
  const fanotify_response response{event.fd, FAN_ALLOW};
  EXPECT_EQ(write(group.get(), &response, sizeof(response)), sizeof(response));
  if (file) {
    is_open_finished.wait();
  }
  return 0;
}

// Returns 0 or errno.
int send_audit_request(uint16_t type, ByteSpan body) {
  const FileDescriptor audit(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_AUDIT));
  Bytes message;
  append_struct(message, nlmsghdr{.nlmsg_len = static_cast<uint32_t>(NLMSG_LENGTH(body.size())),
                                  .nlmsg_type = type,
                                  .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK});
  append_bytes(message, body);
  struct {
    nlmsghdr header;
    nlmsgerr result;
  } reply{};
  return send(audit.get(), message.data(), message.size(), 0) < 0 ||
                 recv(audit.get(), &reply, sizeof(reply), 0) < 0
             ? errno
             : -reply.result.error;
}

// While any rule exists, the calls of each new thread read security.capability of their files.
// `type` is AUDIT_ADD_RULE or AUDIT_DEL_RULE.
void change_audit_rule(uint16_t type) {
  const audit_status status{.mask = AUDIT_STATUS_ENABLED, .enabled = type == AUDIT_ADD_RULE};
  EXPECT_EQ(send_audit_request(AUDIT_SET, get_struct_bytes(status)), 0);
  audit_rule_data rule{.flags = AUDIT_FILTER_EXIT, .action = AUDIT_ALWAYS};
  rule.mask[AUDIT_WORD(SYS_acct)] = AUDIT_BIT(SYS_acct);
  EXPECT_EQ(send_audit_request(type, {reinterpret_cast<const uint8_t*>(&rule), sizeof(rule)}), 0);
}

class PendingCreateTest : public FaultFixture {
 protected:
  void start_cluster_with_directory(const std::string& flush_latency,
                                    const std::string& clock_mode = "") {
    start_cluster(
        {.node_count = 2, .lock_server_count = 1, .volume_size = "256M", .clock_mode = clock_mode});
    fs::create_directory(get_mount(0) / "directory");
    write_file(get_mount(0) / "directory/first", "");
    terminate_process("block");
    start_daemon("block", {"block-server", get_image_path(), "--flush-latency", flush_latency});
    // Node 0 then has the locks and the inodes for further creates.
    fs::remove(get_mount(0) / "directory/first");
    write_file(get_mount(0) / "directory/first", "");
    fs::remove(get_mount(0) / "directory/first");
    initial_reply_count_ = query_counter("node-0", "fuse.early_create_replies");
  }

  // With "stoppable", a create would wait for a ping of the paused server before its CREATE.
  void start_cluster_for_block_server_pause() { start_cluster_with_directory("0s", "continuous"); }

  BackgroundCall start_create(const std::string& name) {
    return start_call(std::bind_front(create_file_exclusively, get_mount(0) / "directory" / name));
  }

  bool wait_for_early_replies(uint64_t count) {
    return wait_until([&] {
      return query_counter("node-0", "fuse.early_create_replies") == initial_reply_count_ + count;
    });
  }

  // The paused block server has not read the create's record when it is killed.
  BackgroundCall start_lost_create(const std::function<void()>& prepare_directory = [] {}) {
    start_cluster_for_block_server_pause();
    prepare_directory();
    pause_process("block");
    BackgroundCall call = start_create("new");
    EXPECT_TRUE(wait_for_early_replies(1));
    kill_processes({"block"});
    EXPECT_EQ(wait_for_result(call, 100ms), kStillBlocked);
    return call;
  }

  void start_block_server() { start_daemon("block", {"block-server", get_image_path()}); }

  // Node 1 creates the file of the lost create while node 0 is paused.
  void create_file_on_other_node() {
    pause_process("node-0");
    start_block_server();
    EXPECT_EQ(try_open(get_mount(1) / "directory/new", O_WRONLY | O_CREAT | O_EXCL), 0);
    write_file(get_mount(1) / "directory/new", "winner");
    signal_process("node-0", SIGCONT);
  }

  void check_created_file() {
    for (const size_t node : {0, 1}) {
      const Path path = get_mount(node) / "directory/new";
      EXPECT_THAT(list_names(path.parent_path()), ElementsAre("new"));
      EXPECT_EQ(read_file(path), std::to_string(get_status(path).st_ino));
      EXPECT_EQ(get_status(path).st_mode, S_IFREG | 0640);
    }
  }

 private:
  uint64_t initial_reply_count_ = 0;
};

TEST_F(PendingCreateTest, CreatesInOneDirectoryWaitTogetherAndStayHidden) {
  start_cluster_for_block_server_pause();
  const Path directory = get_mount(0) / "directory";
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get(), directory.c_str(), IN_CREATE), 0);
  pause_process("block");
  std::vector<BackgroundCall> calls = {start_create("new"), start_create("other")};
  ASSERT_TRUE(wait_for_early_replies(2));
  calls.push_back(start_call([=] { return try_open(directory / "new", O_PATH); }));
  calls.push_back(start_call([=] { return list_names(directory).size() == 2 ? 0 : ENOENT; }));
  calls.push_back(start_call([=] { return get_status(directory).st_mtime != 0 ? 0 : EINVAL; }));
  for (const BackgroundCall& call : calls) {
    EXPECT_EQ(wait_for_result(call, 50ms), kStillBlocked);
  }
  std::array<char, kBlockBytes> buffer{};
  EXPECT_GT(read(events.get(), buffer.data(), buffer.size()), 0);
  signal_process("block", SIGCONT);
  for (const BackgroundCall& call : calls) {
    EXPECT_EQ(wait_for_result(call, 60s), 0);
  }
}

TEST_F(PendingCreateTest, InotifyReportsNoCreateThatAPowerLossHasUndone) {
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const BackgroundCall call = start_lost_create([&] {
    EXPECT_GE(inotify_add_watch(events.get(), (get_mount(0) / "directory").c_str(), IN_CREATE), 0);
  });
  std::array<char, kBlockBytes> buffer{};
  const bool has_event =
      wait_until([&] { return read(events.get(), buffer.data(), buffer.size()) > 0; });
  start_block_server();
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_KNOWN_BUG(731, !has_event);
}

TEST_F(PendingCreateTest, CreateThatThePowerLossOfTheArrayLosesRunsAgain) {
  const BackgroundCall call = start_lost_create();
  start_block_server();
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 1);
  check_created_file();
}

TEST_F(PendingCreateTest, LostCreateRunsAgainAfterARestart) {
  const BackgroundCall call = start_lost_create();
  crash_node_process("node-0");
  start_block_server();
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 1);
  check_created_file();
}

TEST_F(PendingCreateTest, LostCreateGivesEexistIfAnotherNodeHasTakenItsName) {
  const BackgroundCall call = start_lost_create();
  create_file_on_other_node();
  ASSERT_EQ(wait_for_result(call, 60s), EEXIST);
  EXPECT_EQ(read_file(get_mount(0) / "directory/new"), "winner");
  // The failed call stays failed.
  fs::remove(get_mount(1) / "directory/new");
  crash_node_process("node-0");
  EXPECT_THAT(list_names(get_mount(0) / "directory"), testing::IsEmpty());
}

// The kernel sends GETXATTR before the GETATTR, and ignores its error.
TEST_F(PendingCreateTest, LostCreateGivesEexistWithSystemCallAuditing) {
  if (std::getenv("TANDEMFS_TEST_IN_GUEST") == nullptr) {
    GTEST_SKIP() << "an audit rule affects every process, so only tests/guest/run-tests runs this";
  }
  const BackgroundCall call = start_lost_create([] { change_audit_rule(AUDIT_ADD_RULE); });
  create_file_on_other_node();
  EXPECT_EQ(wait_for_result(call, 60s), EEXIST);
  change_audit_rule(AUDIT_DEL_RULE);
  EXPECT_EQ(read_file(get_mount(0) / "directory/new"), "winner");
}

// The creator waits for a fanotify listener, whose requests precede its GETATTR.
class ScannedCreateTest : public PendingCreateTest {
 protected:
  void TearDown() override {
    is_open_finished_.set_value();
    EXPECT_EQ(wait_for_result(scanner_), 0);
    PendingCreateTest::TearDown();
  }

  BackgroundCall start_scanned_create(bool keeps_file_open = true) {
    return start_lost_create([&] {
      const auto is_marked = std::make_shared<std::promise<void>>();
      scanner_ = start_call(std::bind_front(
          scan_opened_file, get_mount(0) / "directory", is_marked,
          keeps_file_open ? is_open_finished_.get_future().share() : std::shared_future<void>()));
      is_marked->get_future().wait();
    });
  }

 private:
  std::promise<void> is_open_finished_;
  BackgroundCall scanner_;
};

TEST_F(ScannedCreateTest, LostCreateRunsAgain) {
  const BackgroundCall call = start_scanned_create();
  start_block_server();
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 1);
  check_created_file();
}

TEST_F(ScannedCreateTest, LostCreateRunsAgainAfterTheListenerHasClosedItsFile) {
  const BackgroundCall call = start_scanned_create(/*keeps_file_open=*/false);
  start_block_server();
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 1);
  check_created_file();
}

TEST_F(ScannedCreateTest, LostCreateRunsAgainAfterARestart) {
  const BackgroundCall call = start_scanned_create();
  crash_node_process("node-0");
  start_block_server();
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 1);
  check_created_file();
}

TEST_F(ScannedCreateTest, LostCreateGivesEexistIfAnotherNodeHasTakenItsName) {
  const BackgroundCall call = start_scanned_create();
  create_file_on_other_node();
  ASSERT_EQ(wait_for_result(call, 60s), EEXIST);
  EXPECT_EQ(read_file(get_mount(0) / "directory/new"), "winner");
}

TEST_F(PendingCreateTest, RepeatedCreateThatIsDurableSurvivesARestart) {
  const BackgroundCall call = start_lost_create();
  const uint64_t change_count = query_counter("node-0", "fuse.recorded_changes");
  start_daemon("block", {"block-server", get_image_path(), "--flush-latency=300ms"});
  ASSERT_TRUE(
      wait_until([&] { return query_counter("node-0", "fuse.recorded_changes") > change_count; }));
  crash_node_process("node-0");
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 0);
  check_created_file();
}

TEST_F(PendingCreateTest, DurableCreateSucceedsOnceAfterAFence) {
  start_cluster_with_directory("300ms");
  const BackgroundCall call = start_create("new");
  ASSERT_TRUE(wait_for_early_replies(1));
  pause_process("node-0");
  EXPECT_EQ(try_open(get_mount(1) / "directory/new", O_WRONLY | O_CREAT | O_EXCL), EEXIST);
  signal_process("node-0", SIGCONT);
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 0);
  check_created_file();
}

TEST_F(PendingCreateTest, DurableCreateSucceedsOnceAfterARestart) {
  start_cluster_with_directory("300ms");
  const BackgroundCall call = start_create("new");
  ASSERT_TRUE(wait_for_early_replies(1));
  crash_node_process("node-0");
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.repeated_creates"), 0);
  check_created_file();
}

// Calls that have not taken effect then fail with EAGAIN.
TEST_F(PendingCreateTest, DurableCreateSucceedsAfterRepeatedCrashes) {
  start_cluster_with_directory("300ms");
  const BackgroundCall call = start_create("new");
  ASSERT_TRUE(wait_for_early_replies(1));
  pause_process("lock-0");
  for (int index = 0; index < 5; ++index) {
    crash_node_process("node-0", SIGALRM);
  }
  signal_process("lock-0", SIGCONT);
  ASSERT_EQ(wait_for_result(call, 60s), 0);
  check_created_file();
}

}  // namespace
}  // namespace tandemfs
