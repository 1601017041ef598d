// Postfix delivers on nodes 0 and 1 while Dovecot serves the same Maildirs on nodes 2 and 3. Each
// mailbox has one IMAP client on each Dovecot. It fetches and expunges the messages whose UID has
// its parity, and changes the flags of the others.

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <boost/scope_exit.hpp>
#include <csignal>
#include <fstream>
#include <future>
#include <mutex>
#include <regex>
#include <thread>

#include "clients/mail/mail_client.h"
#include "clients/mail/mail_server.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;
using testing::Not;

using enum MailServer::Kind;

constexpr size_t kNodeCount = 4;
constexpr size_t kFirstDovecotNode = 2;
constexpr size_t kSenderCount = 4;
// Senders wait at this backlog, so that a kill interrupts deliveries and fetches alike.
constexpr uint64_t kMaxUnfetchedCount = 100;
constexpr size_t kPollsPerSession = 20;

std::string make_body(uint64_t id) {
  std::string body = "\r\n\r\n";
  for (uint64_t line = 0; line <= id * 7919 % (id % 50 == 0 ? 10'000 : 300); ++line) {
    body += fmt::format("Line {} of message {}\r\n", line, id);
  }
  return body;
}

uint64_t parse_message_id(const std::string& message) {
  const size_t subject = message.find("\nSubject: ");
  if (subject == std::string::npos) {
    throw std::runtime_error(fmt::format("the fetched message is incomplete: {:.300}", message));
  }
  return std::stoull(message.substr(subject + 10, 20));
}

// Whether `descriptor`, a path in procfs, is that of a transaction log below `mount`.
bool is_index_log(const Path& descriptor, const Path& mount) {
  std::error_code error;
  const std::string path = read_symlink(descriptor, error);
  return path.starts_with(mount.string() + "/") && path.ends_with("dovecot.index.log");
}

std::vector<pid_t> list_session_process_ids(const Path& mount) {
  std::vector<pid_t> ids;
  for (const std::string& name : list_names("/proc")) {
    const Path process = Path("/proc") / name;
    if (std::string program; !(std::ifstream(process / "comm") >> program) || program != "imap") {
      continue;
    }
    std::error_code error;
    for (std::filesystem::directory_iterator entry(process / "fd", error); entry != end(entry);
         entry.increment(error)) {
      if (is_index_log(entry->path(), mount)) {
        ids.push_back(std::stoi(name));
        break;
      }
    }
  }
  return ids;
}

// Runs `action` while the only session of `mount` is stopped at its entry into fdatasync(2) of a
// transaction log, whose lock it then holds.
void run_before_index_sync(const Path& mount, const std::function<void()>& action) {
  std::vector<pid_t> ids;
  ASSERT_TRUE(wait_until([&] { return (ids = list_session_process_ids(mount)).size() == 1; }));
  const pid_t id = ids.front();
  ASSERT_EQ(get_errno(ptrace(PTRACE_SEIZE, id, nullptr, intptr_t{PTRACE_O_TRACESYSGOOD})), 0);
  BOOST_SCOPE_EXIT_ALL(&) { ptrace(PTRACE_DETACH, id, nullptr, nullptr); };
  ASSERT_EQ(ptrace(PTRACE_INTERRUPT, id, nullptr, nullptr), 0);
  while (true) {
    int status = 0;
    ASSERT_TRUE(waitpid(id, &status, __WALL) == id && WIFSTOPPED(status));
    __ptrace_syscall_info call{};
    ASSERT_GT(ptrace(PTRACE_GET_SYSCALL_INFO, id, sizeof(call), &call), 0);
    if (call.op == PTRACE_SYSCALL_INFO_ENTRY && call.entry.nr == SYS_fdatasync &&
        is_index_log(fmt::format("/proc/{}/fd/{}", id, call.entry.args[0]), mount)) {
      break;
    }
    const bool is_signal_stop = call.op == PTRACE_SYSCALL_INFO_NONE && status >> 16 == 0;
    ptrace(PTRACE_SYSCALL, id, nullptr, intptr_t{is_signal_stop ? WSTOPSIG(status) : 0});
  }
  action();
}

// The only failure that a long pause may cause: the node has killed a session that lost a lock.
bool is_disconnection(const std::runtime_error& error) {
  return std::string_view(error.what()).starts_with("the connection ended");
}

enum class Fault { kKill, kProcessCrash, kReload, kPause, kBlockServerRestart };

// What an IMAP client remembers across connections.
struct ClientState {
  std::set<uint64_t> fetched_uids;
  std::set<uint64_t> expunged_uids;
};

class MailTest : public ClusterTest {
 protected:
  static void SetUpTestSuite() { enter_private_network(); }

  void SetUp() override {
    start_cluster({.node_count = kNodeCount, .volume_size = "8G"});
    const std::array kinds = {kPostfixLocal, kPostfixVirtual, kDovecot, kDovecot};
    std::filesystem::create_directory(get_mount(0) / "mail");
    ASSERT_EQ(chown((get_mount(0) / "mail").c_str(), kMailUserId, kMailUserId), 0);
    for (size_t node = 0; node < kNodeCount; ++node) {
      servers_.emplace_back(kinds[node], get_directory() / fmt::format("host{}", node),
                            get_mount(node) / "mail", 2500 + node);
    }
    run_in_parallel(kNodeCount, [&](size_t node) { servers_[node].start(); });
    for (size_t mailbox = 0; mailbox < kMailboxCount; ++mailbox) {
      uid_validities_.push_back(
          ImapClient(servers_.back().get_port(), get_user(mailbox)).select_inbox());
    }
  }

  void TearDown() override {
    for (MailServer& server : servers_) {
      server.kill();
    }
    ClusterTest::TearDown();
  }

  // The faults come at equal intervals. kKill and kPause hit nodes 0, 2 and 1 in turn, and
  // kProcessCrash and kReload all nodes.
  void exchange_mail(uint64_t message_count, Fault fault = {}, uint64_t fault_count = 0) {
    fetch_counts_.resize(message_count);
    queue_ids_.resize(message_count);
    is_session_kill_allowed_ = fault == Fault::kKill;
    run_in_parallel(1 + kSenderCount + 2 * kMailboxCount, [&](size_t index) {
      try {
        if (index == 0) {
          inject_faults(fault, fault_count);
        } else if (index <= kSenderCount) {
          send_messages(index % 2);
        } else {
          run_imap_client(kFirstDovecotNode + index % 2, (index - kSenderCount - 1) / 2, fault);
        }
      } catch (const std::exception& error) {
        ADD_FAILURE() << error.what();
      }
    });
    check_fetch_counts();
    check_server_logs(fault);
  }

  // One session adds new messages to the index, and `fault` hits its node while it syncs the log.
  // The session loses its lock if `takes_log_lock`, which prolongs a pause.
  void fence_node_during_index_sync(Fault fault, bool takes_log_lock = false) {
    constexpr size_t kNode = kFirstDovecotNode;
    fault_phases_[kNode] += 2;
    is_session_kill_allowed_ |= takes_log_lock;
    ImapClient client(servers_[kNode].get_port(), get_user(0));
    EXPECT_EQ(client.select_inbox(), uid_validities_[0]);
    ImapClient other_client(servers_.back().get_port(), get_user(0));
    EXPECT_EQ(other_client.select_inbox(), uid_validities_[0]);
    const Path maildir = get_mount(kNode) / "mail" / get_user(0) / "Maildir";
    std::jthread session([&](const std::stop_token& stop_token) {
      try {
        while (!stop_token.stop_requested()) {
          write_file(maildir / "new" / std::to_string(next_id_++), make_body(1));
          client.list_uids();
        }
      } catch (const std::runtime_error& error) {
        EXPECT_TRUE(takes_log_lock && is_disconnection(error)) << error.what();
      }
    });
    std::future<void> fence = std::async(std::launch::async, [&] {
      run_before_index_sync(get_mount(kNode), [&] {
        if (fault == Fault::kPause) {
          pause_process("node-" + std::to_string(kNode));
        } else {
          inject_fault(fault, kNode);
        }
      });
      if (takes_log_lock) {
        const Path log = get_mount(0) / "mail" / get_user(0) / "Maildir/dovecot.index.log";
        EXPECT_EQ(lockf(open_file(log, O_RDWR).get(), F_LOCK, 0), 0);
      }
      if (fault == Fault::kPause) {
        resume_node_once_fenced(kNode);
      }
      // The client reconnects. Dovecot removes a dead session's lock file at once only on its host.
      EXPECT_EQ(ImapClient(servers_[kNode].get_port(), get_user(0)).select_inbox(),
                uid_validities_[0]);
    });
    while (fence.wait_for(100ms) != std::future_status::ready) {
      other_client.list_uids();
    }
    fence.get();
    session = {};
    EXPECT_EQ(other_client.list_uids().size(), list_names(maildir / "cur").size());
    check_server_logs(Fault::kPause);
  }

 private:
  void send_messages(size_t node) {
    SmtpClient client(servers_[node].get_port());
    for (uint64_t id = next_id_++; id < queue_ids_.size() && !HasFailure(); id = next_id_++) {
      wait_for_fetched_count(id - std::min(id, kMaxUnfetchedCount));
      queue_ids_[id] = client.send_message(get_user(id % kMailboxCount) + "@" + kMailDomain,
                                           fmt::format("Subject: {}{}", id, make_body(id)));
    }
  }

  void wait_for_fetched_count(uint64_t count) const {
    while (fetched_count_ < count && !HasFailure()) {
      const uint64_t previous_count = fetched_count_;
      EXPECT_TRUE(wait_until([&] { return fetched_count_ > previous_count || HasFailure(); }, 200s))
          << "no message was fetched after the first " << previous_count;
    }
  }

  void run_imap_client(size_t node, size_t mailbox, Fault fault) {
    ClientState state;
    for (bool is_finished = false; !is_finished && !HasFailure();) {
      const uint64_t fault_phase = fault_phases_[node];
      try {
        const bool has_delivery_ended = has_delivery_ended_;
        ImapClient client(servers_[node].get_port(), get_user(mailbox));
        EXPECT_EQ(client.select_inbox(), uid_validities_[mailbox]);
        for (size_t poll = 0; poll < kPollsPerSession && !is_finished; ++poll) {
          is_finished =
              process_mailbox(client, node % 2, mailbox, state) == 0 && has_delivery_ended;
          std::this_thread::sleep_for(10ms);
        }
        client.run_command("LOGOUT");
      } catch (const std::runtime_error& error) {
        const bool has_fault = fault_phase % 2 != 0 || fault_phase != fault_phases_[node];
        if (!has_fault || fault != Fault::kKill) {
          throw;
        }
        std::this_thread::sleep_for(100ms);
      }
    }
  }

  // Returns the number of messages that the mailbox had.
  size_t process_mailbox(ImapClient& client, uint64_t parity, size_t mailbox, ClientState& state) {
    std::array<std::vector<uint64_t>, 2> uids;
    for (const uint64_t uid : client.list_uids()) {
      EXPECT_FALSE(state.expunged_uids.contains(uid)) << "expunged UID " << uid << " is back";
      uids[uid % 2].push_back(uid);
    }
    if (!uids[1 - parity].empty()) {
      // The other client may have expunged it.
      if (const std::string message = client.fetch_message(uids[1 - parity].back());
          message.find("\nSubject: ") != std::string::npos) {
        check_uid(mailbox, uids[1 - parity].back(), parse_message_id(message));
      }
      client.run_command(
          fmt::format(R"(UID STORE {} +FLAGS (\Flagged Label))", fmt::join(uids[1 - parity], ",")));
    }
    for (const uint64_t uid : uids[parity]) {
      if (!state.fetched_uids.contains(uid)) {
        record_message(mailbox, uid, client.fetch_message(uid));
        state.fetched_uids.insert(uid);
      }
    }
    if (!uids[parity].empty()) {
      const std::string set = fmt::to_string(fmt::join(uids[parity], ","));
      client.run_command("UID STORE " + set + R"( +FLAGS (\Deleted))");
      client.run_command("UID EXPUNGE " + set);
      state.expunged_uids.insert(uids[parity].begin(), uids[parity].end());
    }
    return uids[0].size() + uids[1].size();
  }

  // A UID names one message for all sessions. Only a repeated delivery has a second UID.
  void check_uid(size_t mailbox, uint64_t uid, uint64_t id) {
    const std::lock_guard lock(mutex_);
    EXPECT_EQ(ids_by_uid_.try_emplace({mailbox, uid}, id).first->second, id)
        << "UID " << uid << " of mailbox " << mailbox << " names two messages";
    EXPECT_TRUE(uids_by_id_.try_emplace(id, uid).first->second == uid || is_session_kill_allowed_)
        << "message " << id << " has changed its UID to " << uid;
  }

  void record_message(size_t mailbox, uint64_t uid, const std::string& message) {
    const uint64_t id = parse_message_id(message);
    check_uid(mailbox, uid, id);
    EXPECT_TRUE(message.ends_with(make_body(id))) << "message " << id << " has another body";
    EXPECT_EQ(id % kMailboxCount, mailbox);
    const std::lock_guard lock(mutex_);
    fetched_count_ += ++fetch_counts_.at(id) == 1 ? 1 : 0;
  }

  void inject_faults(Fault fault, uint64_t fault_count) {
    for (uint64_t index = 0; index < fault_count && !HasFailure(); ++index) {
      wait_for_fetched_count(queue_ids_.size() * (index + 1) / (fault_count + 1));
      inject_fault(fault, index);
    }
    wait_for_fetched_count(queue_ids_.size());
    EXPECT_TRUE(wait_until([&] {
      return HasFailure() || (servers_[0].is_queue_empty() && servers_[1].is_queue_empty());
    }));
    has_delivery_ended_ = true;
  }

  void inject_fault(Fault fault, uint64_t index) {
    if (fault == Fault::kBlockServerRestart) {
      restart_block_server(index % 2 == 0 ? SIGKILL : SIGTERM);
      return;
    }
    const bool replaces_process = fault == Fault::kProcessCrash || fault == Fault::kReload;
    const size_t node = replaces_process ? index % kNodeCount : index * 2 % 3;
    ++fault_phases_[node];
    if (fault == Fault::kKill) {
      kill_and_restart_node(node);
    } else if (fault == Fault::kProcessCrash) {
      crash_node_process(fmt::format("node-{}", node));
    } else if (fault == Fault::kReload) {
      const Path pid_path = get_directory() / "run" / fmt::format("supervisor-{}.pid", node);
      run_checked_command(
          make_tandemfs_command({"reload", std::to_string(std::stoi(read_file(pid_path)))}));
    } else {
      pause_process(fmt::format("node-{}", node));
      resume_node_once_fenced(node);
    }
    ++fault_phases_[node];
  }

  // Postfix runs on with a disconnected mount. Dovecot dies with its node, as with its machine.
  void kill_and_restart_node(size_t node) {
    kill_processes({fmt::format("node-{}", node)});
    if (node >= kFirstDovecotNode) {
      servers_[node].kill();
      remove_abandoned_lock_files(node);
    }
    EXPECT_TRUE(wait_until_node_is_absent(node));
    restart_processes();
    if (node >= kFirstDovecotNode) {
      servers_[node].start();
    }
  }

  void resume_node_once_fenced(size_t node) {
    EXPECT_TRUE(wait_until_node_is_absent(node));
    signal_process(fmt::format("node-{}", node), SIGCONT);
    get_free_bytes(get_mount(node));  // Waits for the rejoin.
  }

  // No node is in a fault phase, so no client and no log may show an error.
  void restart_block_server(int signal_number) {
    signal_process("block", signal_number);
    wait_for_process_exit("block");
    restart_processes();
  }

  // Dovecot would override them, but only after 2 minutes.
  void remove_abandoned_lock_files(size_t node) const {
    for (size_t mailbox = 0; mailbox < kMailboxCount; ++mailbox) {
      const Path path = get_mount(0) / "mail" / get_user(mailbox) / "Maildir/dovecot-uidlist.lock";
      if (std::string owner;
          std::ifstream(path) >> owner && owner.ends_with(servers_[node].get_host_name())) {
        std::filesystem::remove(path);
      }
    }
  }

  // If a node dies during link(2), Postfix cannot know the outcome and delivers the message again.
  void check_fetch_counts() const {
    const std::regex unknown_outcome(
        R"(: (\w+): to=.*status=deferred.*/new/.*(not connected|connection abort))");
    std::multiset<std::string> retried_queue_ids;
    for (size_t node = 0; node < kFirstDovecotNode; ++node) {
      for (const std::string& line : servers_[node].read_log_lines()) {
        if (std::smatch match; line.find("deferred") != std::string::npos &&
                               std::regex_search(line, match, unknown_outcome)) {
          retried_queue_ids.insert(match[1]);
        }
      }
    }
    const bool is_incomplete = HasFailure();
    uint64_t duplicate_count = 0;
    for (uint64_t id = 0; id < fetch_counts_.size() && !is_incomplete; ++id) {
      EXPECT_GE(fetch_counts_[id], 1) << "message " << id;
      EXPECT_LE(fetch_counts_[id], 1 + retried_queue_ids.count(queue_ids_[id])) << "message " << id;
      duplicate_count += fetch_counts_[id] - 1;
    }
    fmt::print("{} messages fetched; {} links with an unknown outcome; {} duplicates\n",
               fetched_count_.load(), retried_queue_ids.size(), duplicate_count);
  }

  void check_server_logs(Fault fault) const {
    for (size_t node = 0; node < kNodeCount; ++node) {
      const bool may_log_errors = fault_phases_[node] > 0 && fault == Fault::kKill;
      std::string forbidden_pattern =
          "status=bounced|[Pp]anic|[Cc]orrupt|[Bb]roken|fsck|reappeared|under us|overridden|"
          "synchronization error";
      if (!may_log_errors) {
        forbidden_pattern += "|status=deferred|(local|virtual)[^ ]* warning:|Error|[Ff]atal";
      }
      const auto is_allowed = Not(ContainsRegex(forbidden_pattern));
      for (const std::string& line : servers_[node].read_log_lines()) {
        if (is_session_kill_allowed_ && fault_phases_[node] > 0 &&
            line.find("killed with signal 9") != std::string::npos) {
          continue;
        }
        ASSERT_THAT(line, is_allowed) << "in the log of " << servers_[node].get_host_name();
      }
    }
  }

  std::vector<MailServer> servers_;  // By node.
  // By node. Odd during a fault.
  std::array<std::atomic<uint64_t>, kNodeCount> fault_phases_{};
  std::vector<uint64_t> uid_validities_;  // By mailbox.
  std::vector<std::string> queue_ids_;    // By message.
  bool is_session_kill_allowed_ = false;
  std::mutex mutex_;                                            // Guards the next three.
  std::vector<uint64_t> fetch_counts_;                          // By message.
  std::map<std::pair<size_t, uint64_t>, uint64_t> ids_by_uid_;  // With the mailbox.
  std::map<uint64_t, uint64_t> uids_by_id_;
  std::atomic<uint64_t> next_id_ = 0;
  std::atomic<uint64_t> fetched_count_ = 0;
  std::atomic<bool> has_delivery_ended_ = false;
};

TEST_F(MailTest, EachMessageIsFetchedOnce) { exchange_mail(select_size(400, 10'000)); }

TEST_F(MailTest, EachMessageIsFetchedOnceWhileNodesAreKilled) {
  exchange_mail(select_size(600, 10'000), Fault::kKill, select_size(3, 30));
}

TEST_F(MailTest, NoDeliveryFailsWhileNodeProcessesCrash) {
  exchange_mail(select_size(600, 10'000), Fault::kProcessCrash, select_size(8, 30));
}

TEST_F(MailTest, NoSessionEndsWhileNodesAreReloaded) {
  exchange_mail(select_size(600, 10'000), Fault::kReload, select_size(8, 30));
}

TEST_F(MailTest, EachMessageIsFetchedOnceWhileNodesArePaused) {
  exchange_mail(select_size(600, 10'000), Fault::kPause, select_size(3, 30));
}

TEST_F(MailTest, IndexStaysConsistentWhenItsNodeIsFencedDuringASync) {
  exchange_mail(400);  // Enough for Dovecot to write dovecot.index.
  for (uint64_t round = 0; round < select_size(3, 30) && !HasFailure(); ++round) {
    fence_node_during_index_sync(Fault::kPause, /*takes_log_lock=*/round % 3 != 0);
  }
}

TEST_F(MailTest, SessionKeepsItsLockWhenItsNodeProcessIsReplacedDuringASync) {
  exchange_mail(400);
  for (uint64_t round = 0; round < select_size(2, 30) && !HasFailure(); ++round) {
    fence_node_during_index_sync(round % 2 == 0 ? Fault::kReload : Fault::kProcessCrash);
  }
}

TEST_F(MailTest, NoCallFailsWhileTheBlockServerRestarts) {
  exchange_mail(select_size(600, 10'000), Fault::kBlockServerRestart, select_size(4, 30));
}

}  // namespace
}  // namespace tandemfs
