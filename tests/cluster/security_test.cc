// The claims of docs/security.md, against the real processes of a local cluster.

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <regex>
#include <sstream>

#include "block/block_client.h"
#include "cli/settings.h"
#include "cluster/local_cluster.h"
#include "net/event_loop.h"
#include "net/frame.h"
#include "net/handshake_limiter.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

FileDescriptor connect_to_loopback(const Endpoint& endpoint) {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(endpoint.port), {inet_addr(endpoint.host.c_str())}};
  EXPECT_EQ(get_errno(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address),
                              sizeof(address))),
            0);
  return connection;
}

bool wait_for_hangup(const FileDescriptor& connection) {
  pollfd hangup{.fd = connection.get(), .events = POLLRDHUP};
  return poll(&hangup, 1, 60'000) == 1;
}

class NetworkSecurityTest : public ClusterTest {
 protected:
  void SetUp() override {
    const mode_t previous_mask = umask(0);
    start_cluster({.node_count = 2, .lock_server_count = 1});
    umask(previous_mask);
    config = load_settings({.config_file = get_config_path()})->cluster;
  }

  ClusterConfig config;
};

TEST_F(NetworkSecurityTest, OnlyTheServersAndLoopbackMetricsListen) {
  std::vector<std::string> expected = {config.block_server.to_string(),
                                       config.lock_servers[0].to_string()};
  for (const std::string& name : list_process_names()) {
    const std::string log = read_log(name);
    std::smatch match;
    ASSERT_TRUE(std::regex_search(log, match, std::regex(R"(http://(127\.0\.0\.1:\d+)/metrics)")))
        << name;
    expected.push_back(match[1]);
  }
  std::vector<std::string> addresses;
  std::istringstream lines(run_checked_command({"ss", "-Hlnptux"}).output);
  for (std::string line; std::getline(lines, line);) {
    for (const std::string& name : list_process_names()) {
      const int pid = std::stoi(read_file(get_directory() / "run" / (name + ".pid")));
      if (line.find(fmt::format("pid={},", pid)) != std::string::npos) {
        std::istringstream columns(line);
        addresses.push_back(*std::next(std::istream_iterator<std::string>(columns), 4));
      }
    }
  }
  EXPECT_THAT(addresses, testing::UnorderedElementsAreArray(expected));
}

TEST_F(NetworkSecurityTest, EveryServiceRefusesAnotherKey) {
  EventLoop loop(generate_cluster_key());
  const auto get_error_code = [](const auto& result) { return result ? 0 : result.error().code; };
  EXPECT_EQ(get_error_code(loop.run(BlockClient::connect(loop, config.block_server, 30s))), EACCES);
  for (const Service service : {Service::kMembership, Service::kLock, Service::kStatus}) {
    EXPECT_EQ(get_error_code(loop.run(connect_to_service(loop, config.lock_servers[0], service))),
              EACCES);
  }
}

TEST_F(NetworkSecurityTest, LockServerRefusesPlainTextAndTlsWithoutAKey) {
  const FileDescriptor connection = connect_to_loopback(config.lock_servers[0]);
  ASSERT_EQ(try_write(connection, std::string("TDFS\1\0\2\0", 8)), 0);
  ASSERT_TRUE(wait_for_hangup(connection));
  std::string reply(4096, '\0');
  constexpr ssize_t kTlsAlertBytes = 7;
  EXPECT_LE(read(connection.get(), reply.data(), reply.size()), kTlsAlertBytes);

  const CommandLine client = {"openssl", "s_client", "-connect",
                              config.lock_servers[0].to_string()};
  EXPECT_EQ(run_command(client).exit_code, 1);
  const std::string key_line = read_file(get_directory() / "cluster.key");
  CommandLine client_with_key = client;
  client_with_key.insert(client_with_key.end(),
                         {"-psk_identity", "tandemfs", "-psk", key_line.substr(9, 64)});
  EXPECT_EQ(run_command(client_with_key).exit_code, 0);
}

TEST_F(NetworkSecurityTest, IdleConnectionsWithoutTheKeyAreClosedAndKeepNoMemberOut) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  EventLoop loop(
      load_cluster_key(load_settings({.config_file = get_config_path()}).value()).value());
  std::vector<FileDescriptor> connections;
  for (size_t index = 0; index < kMaxPendingHandshakeCount + 100; ++index) {
    connections.push_back(connect_to_loopback(config.block_server));
    connections.push_back(connect_to_loopback(config.lock_servers[0]));
  }
  EXPECT_TRUE(loop.run(connect_to_service(loop, config.lock_servers[0], Service::kStatus)));
  EXPECT_TRUE(loop.run(BlockClient::connect(loop, config.block_server, 30s)));
  EXPECT_THAT(read_log("lock-0"), HasSubstr("too many later connections"));

  EXPECT_TRUE(std::ranges::all_of(connections, wait_for_hangup));
  for (const char* name : {"block", "lock-0"}) {
    EXPECT_LT(std::ranges::count(read_log(name), '\n'), 500) << name;
  }
  write_file(get_mount(0) / "file", "data");
  EXPECT_EQ(read_file(get_mount(1) / "file"), "data");
}

TEST_F(NetworkSecurityTest, KeyAndImageArePrivateAndAReadableKeyIsRefused) {
  for (const char* name : {"cluster.key", "disk.img"}) {
    EXPECT_EQ(get_status(get_directory() / name).st_mode & ALLPERMS, 0600) << name;
  }
  const Path key_path = get_directory() / "cluster.key";
  for (const mode_t mode : {0640, 0604, 0620}) {
    chmod(key_path.c_str(), mode);
    for (CommandLine command : {CommandLine{"status"},
                                {"block-server", get_image_path()},
                                {"lock-server", "--id", "0"},
                                {"mount", "--id", "0", get_mount(0)}}) {
      command.insert(command.end(), {"--config", get_config_path()});
      const ProcessResult result = run_command(make_tandemfs_command(command));
      EXPECT_EQ(result.exit_code, 1);
      EXPECT_THAT(result.error_output, HasSubstr("chmod 600")) << command[0];
    }
  }
  chmod(key_path.c_str(), 0600);
}

class UserSecurityTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
    start_cluster({.node_count = 1, .lock_server_count = 1});
    run_script("",
               "chmod 755 .; mkdir -m 777 public; mkdir -m 700 closed; echo data >closed/file; "
               "chmod 666 closed/file; echo secret >secret; chmod 600 secret; echo data >readable");
  }

  // Runs `script` in the mount, under the command `prefix`.
  ProcessResult run_script(const std::string& prefix, const std::string& script) const {
    return run_command(
        {"sh", "-c", "cd \"$0\" && " + prefix + " sh -ec \"$1\"", get_mount(0), script});
  }

  void expect_denial(const std::string& script,
                     const std::string& message = "Permission denied") const {
    const ProcessResult result = run_script(kAsUser, script);
    EXPECT_NE(result.exit_code, 0) << script;
    EXPECT_THAT(result.error_output, HasSubstr(message)) << script;
  }

  static constexpr const char* kAsUser =
      "LC_ALL=C setpriv --reuid=5001 --regid=5001 --clear-groups";
};

TEST_F(UserSecurityTest, WhatRootHasOpenOrHasLookedUpStaysProtected) {
  const FileDescriptor secret = open_file(get_mount(0) / "secret", O_RDONLY);
  const FileDescriptor file = open_file(get_mount(0) / "closed/file", O_RDONLY);
  EXPECT_EQ(read_contents(secret) + read_contents(file), "secret\ndata\n");
  for (const char* script :
       {"cat secret", "cat closed/file", "stat closed/file", "ls closed", "env --chdir closed true",
        "ln -s ../secret public/link; cat public/link", "mv closed public"}) {
    expect_denial(script);
  }
}

TEST_F(UserSecurityTest, DescriptorGivesOnlyItsAccessMode) {
  run_as_user({.uid = 5001, .gid = 5001}, [&] {
    const auto get_link = [](const FileDescriptor& file) {
      return fmt::format("/proc/thread-self/fd/{}", file.get());
    };
    EXPECT_EQ(try_open(get_link(open_file(get_mount(0) / "secret", O_PATH)), O_RDONLY), EACCES);
    const FileDescriptor directory = open_file(get_mount(0) / "closed", O_PATH);
    EXPECT_EQ(get_errno(openat(directory.get(), "file", O_RDONLY)), EACCES);
    EXPECT_EQ(get_errno(openat(directory.get(), ".", O_RDONLY)), EACCES);

    const FileDescriptor file = open_file(get_mount(0) / "readable", O_RDONLY);
    EXPECT_EQ(try_open(get_link(file), O_RDONLY), 0);
    EXPECT_EQ(try_open(get_link(file), O_WRONLY), EACCES);
    EXPECT_EQ(try_open(get_link(file), O_RDONLY | O_TRUNC), EACCES);
    EXPECT_EQ(get_errno(truncate(get_link(file).c_str(), 0)), EACCES);
    EXPECT_EQ(get_errno(futimens(file.get(), nullptr)), EACCES);
    EXPECT_EQ(get_errno(fchmod(file.get(), 0666)), EPERM);
    EXPECT_EQ(get_errno(fchown(file.get(), 5001, 5001)), EPERM);
    EXPECT_EQ(get_errno(fsetxattr(file.get(), "user.name", "x", 1, 0)), EACCES);
    EXPECT_EQ(get_errno(fsetxattr(file.get(), "trusted.name", "x", 1, 0)), EPERM);
  });
  expect_denial("setfacl -m u:5001:rw secret", "not permitted");
  EXPECT_EQ(read_file(get_mount(0) / "readable"), "data\n");
}

TEST_F(UserSecurityTest, HardLinkNeedsOwnershipOrFullAccess) {
  run_script("", "touch shared set-uid; chmod 666 shared; chmod 4666 set-uid; mkfifo -m 666 fifo");
  for (const char* name : {"secret", "readable", "set-uid", "fifo"}) {
    expect_denial(fmt::format("ln {} public", name), "not permitted");
  }
  EXPECT_EQ(run_script(kAsUser, "ln shared public; cd public; ln -s a b; ln b c").exit_code, 0);
}

TEST_F(UserSecurityTest, SetuidProgramsAndDeviceNodesHaveNoEffect) {
  run_script("", "install -m 6755 /usr/bin/id id");
  EXPECT_EQ(run_script(kAsUser, "./id -u; ./id -g").output, "5001\n5001\n");
  ASSERT_EQ(mknod((get_mount(0) / "null").c_str(), S_IFCHR | 0444, makedev(1, 3)), 0);
  expect_denial("cat null");
  expect_denial("mknod public/null c 1 3", "not permitted");
}

TEST_F(UserSecurityTest, RootOfAUserNamespaceHasNoPrivilege) {
  if (run_script(kAsUser, "unshare --map-root-user cat readable").output != "data\n") {
    GTEST_SKIP() << "unprivileged user namespaces are disabled";
  }
  expect_denial("unshare --map-root-user cat secret");
  expect_denial("unshare --map-root-user rm -f secret");
  expect_denial("unshare --map-root-user chmod 644 secret", "not permitted");
}

TEST_F(UserSecurityTest, UserCannotUnmount) {
  EXPECT_NE(run_script(kAsUser, "fusermount3 -u -z \"$PWD\"").exit_code, 0);
  EXPECT_EQ(read_file(get_mount(0) / "readable"), "data\n");
}

}  // namespace
}  // namespace tandemfs
