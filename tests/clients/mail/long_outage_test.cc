// A Dovecot session stalls while it holds dovecot-uidlist.lock, after it has read the next UID. A
// client of the other server then appends to the same mailbox.

#include <fmt/format.h>
#include <sys/syscall.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <future>
#include <thread>

#include "clients/mail/dovecot_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Dovecot overrides a lock file of another host that is more than 120 s old.
constexpr std::chrono::seconds kOutageDuration = 123s;

// Empty if the process has exited.
std::string read_first_line(const Path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// Returns the process in `working_directory` that waits for an fcntl lock.
std::optional<pid_t> find_lock_waiter(const Path& working_directory) {
  for (const std::string& name : list_names("/proc")) {
    const Path process = Path("/proc") / name;
    std::error_code error;
    if (read_symlink(process / "cwd", error) == working_directory &&
        testing::Value(
            read_first_line(process / "syscall"),
            testing::MatchesRegex(fmt::format("{} 0x[0-9a-f]+ {:#x} .*", SYS_fcntl, F_SETLKW)))) {
      return std::stoi(name);
    }
  }
  return std::nullopt;
}

class LongOutageTest : public DovecotFixture {
 protected:
  void SetUp() override { create_servers(2); }

  Path get_settings_path(size_t node) const {
    return get_server_directory(node) / "etc/dovecot.conf";
  }

  // `run_outage` ages the lock file. Returns whether each message has the UID of its reply.
  bool are_uids_kept(const std::function<void()>& run_outage, std::chrono::seconds append_timeout) {
    for (MailServer& server : servers) {
      server.start();
    }
    // Creates the home, which is the working directory of later sessions.
    connect_client(0).select_inbox();
    ImapClient stalled_client = connect_client(0);
    stalled_client.append_message(make_message("first"));
    ImapClient other_client = connect_client(1);

    // Dovecot locks its index after it has read dovecot-uidlist.
    FileDescriptor index = open_file(maildir / "dovecot.index.log", O_RDWR);
    const struct flock lock{.l_type = F_WRLCK};
    EXPECT_EQ(fcntl(index.get(), F_SETLKW, &lock), 0);
    auto stalled_uid = std::async(
        std::launch::async, [&] { return stalled_client.append_message(make_message("stalled")); });
    std::optional<pid_t> session;
    if (!wait_until([&] {
          session = find_lock_waiter(get_mail_root(0) / get_user(0));
          return session.has_value();
        })) {
      throw std::runtime_error("no session waits for the lock of dovecot.index.log");
    }
    kill(*session, SIGSTOP);
    EXPECT_TRUE(wait_until([&] {
      return read_first_line(fmt::format("/proc/{}/stat", *session)).find(") T ") !=
             std::string::npos;
    }));
    index = FileDescriptor();
    EXPECT_TRUE(exists(maildir / "dovecot-uidlist.lock"));

    run_outage();
    auto other_uid = std::async(std::launch::async,
                                [&] { return other_client.append_message(make_message("other")); });
    other_uid.wait_for(append_timeout);
    kill(*session, SIGCONT);
    const std::array uids = {stalled_uid.get(), other_uid.get()};
    ImapClient reader = connect_client(1);
    reader.select_inbox();
    EXPECT_EQ(reader.list_uids().size(), 3) << "an accepted message is missing";
    return reader.fetch_message(uids[0]) == make_message("stalled") &&
           reader.fetch_message(uids[1]) == make_message("other");
  }

  const Path maildir = get_mail_root(1) / get_user(0) / "Maildir";
};

TEST_F(LongOutageTest, SetUpOfTheManualKeepsUids) {
  const auto read_block = [](const char* language) {
    return read_manual_block("mail-servers.md", "One server for each user", language);
  };
  std::string users = read_block("text");
  boost::replace_all(users, "ada:{SHA512-CRYPT}...", get_user(0) + ":{PLAIN}password");
  boost::replace_all(users, "192.0.2.21", fmt::format("127.0.0.1 port={}", servers[0].get_port()));
  write_file(get_directory() / "users", users);
  for (const size_t node : {0, 1}) {
    write_file(get_settings_path(node),
               boost::replace_first_copy(
                   read_file(get_settings_path(node)), "static\n  args = password=password",
                   "passwd-file\n  args = " + (get_directory() / "users").string()) +
                   read_block("ini"));
  }
  const auto pause_node = [&] {
    pause_process("node-0");
    std::this_thread::sleep_for(kOutageDuration);
    signal_process("node-0", SIGCONT);
  };
  EXPECT_TRUE(are_uids_kept(pause_node, /*append_timeout=*/6s));
}

TEST_F(LongOutageTest, TwoServersOfOneUserKeepUids) {
  // Dovecot then takes the age of a lock from mtime instead of ctime, so the test need not wait.
  std::ofstream(get_settings_path(1), std::ios::app) << "mail_nfs_storage = yes\n";
  const auto backdate_files = [&] {
    for (const char* name : {"dovecot-uidlist", "dovecot-uidlist.lock"}) {
      last_write_time(maildir / name, std::chrono::file_clock::now() - kOutageDuration);
    }
  };
  const bool has_kept_uids = are_uids_kept(backdate_files, /*append_timeout=*/60s);
  EXPECT_KNOWN_BUG(627, has_kept_uids);
}

}  // namespace
}  // namespace tandemfs
