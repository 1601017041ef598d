// "Restoring a mailbox" in docs/snapshots.md. A copy of the user's home stands for the snapshot.

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "clients/mail/dovecot_fixture.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;
using testing::Gt;
using testing::HasSubstr;
using testing::Pair;

class MailboxRestoreTest : public DovecotFixture {
 protected:
  void SetUp() override {
    create_servers(1);
    servers[0].start();
  }

  static void expunge_message(ImapClient& client, uint64_t uid) {
    client.run_command(fmt::format("UID STORE {} +FLAGS (\\Deleted)", uid));
    client.run_command("EXPUNGE");
  }

  static std::map<uint64_t, std::string> fetch_messages(ImapClient& client) {
    std::map<uint64_t, std::string> messages;
    for (const uint64_t uid : client.list_uids()) {
      messages[uid] = client.fetch_message(uid);
    }
    return messages;
  }

  // `suffix` follows the path of each home.
  void restore_mailbox(const std::string& suffix = "") const {
    std::string script = read_manual_block("snapshots.md", "Restoring a mailbox", "sh");
    boost::replace_all(script, "/mnt/example.org/ada", snapshot_home.string() + suffix);
    boost::replace_all(script, "/var/mail/example.org/ada", home.string() + suffix);
    run_checked_command({"sh", "-c", script});
  }

  const Path home = get_mail_root(0) / get_user(0);
  const Path snapshot_home = get_directory() / "snapshot";
};

TEST_F(MailboxRestoreTest, MissingMessagesGetNewUidsAndTheOthersKeepTheirs) {
  ImapClient client = connect_client(0);
  const uint64_t uid_validity = client.select_inbox();
  for (const char* subject : {"1", "2", "3"}) {
    client.append_message(make_message(subject));
  }
  client.run_command("UID STORE 3 +FLAGS (label)");
  client.run_command("CREATE \"Old mail\"");
  client.run_command("UID COPY 3 \"Old mail\"");
  run_checked_command({"cp", "-a", home, snapshot_home});

  expunge_message(client, 1);
  client.run_command("UID STORE 2 +FLAGS (\\Flagged)");
  client.run_command("DELETE \"Old mail\"");
  for (const char* subject : {"4", "5"}) {
    client.append_message(make_message(subject));
  }
  expunge_message(client, 4);
  restore_mailbox();
  restore_mailbox();

  ImapClient new_client = connect_client(0);
  EXPECT_EQ(new_client.select_inbox(), uid_validity);
  for (ImapClient* reader : {&new_client, &client}) {
    EXPECT_THAT(fetch_messages(*reader),
                ElementsAre(Pair(2, make_message("2")), Pair(3, make_message("3")),
                            Pair(5, make_message("5")), Pair(Gt(5), make_message("1"))));
  }
  EXPECT_THAT(new_client.run_command("UID FETCH 2 FLAGS"), HasSubstr("\\Flagged"));
  new_client.run_command("SELECT \"Old mail\"");
  EXPECT_THAT(fetch_messages(new_client), ElementsAre(Pair(1, make_message("3"))));
  EXPECT_THAT(new_client.run_command("UID FETCH 1 FLAGS"), HasSubstr("label"));
}

// Bug 929.
TEST_F(MailboxRestoreTest, HomeMayBeTheMaildirItself) {
  ImapClient client = connect_client(0);
  client.append_message(make_message("1"));
  client.select_inbox();
  run_checked_command({"cp", "-a", home, snapshot_home});
  expunge_message(client, 1);
  restore_mailbox("/Maildir");
  ImapClient new_client = connect_client(0);
  new_client.select_inbox();
  EXPECT_THAT(fetch_messages(new_client), ElementsAre(Pair(2, make_message("1"))));
}

// Bug 929. A file's name has a letter for each keyword, which each folder assigns by itself.
TEST_F(MailboxRestoreTest, MessageGetsNoKeywordOfAFolderThatWasCreatedAgain) {
  ImapClient client = connect_client(0);
  client.append_message(make_message("1"));
  client.append_message(make_message("2"));
  client.select_inbox();
  const auto create_folder = [&](int uid, const std::string& flags) {
    client.run_command(fmt::format("UID STORE {} FLAGS {}", uid, flags));
    client.run_command("CREATE Work");
    client.run_command(fmt::format("UID COPY {} Work", uid));
  };
  create_folder(1, "(\\Flagged important)");
  run_checked_command({"cp", "-a", home, snapshot_home});
  client.run_command("DELETE Work");
  create_folder(2, "(junk)");
  restore_mailbox();
  ImapClient new_client = connect_client(0);
  new_client.run_command("SELECT Work");
  EXPECT_THAT(new_client.run_command("UID SEARCH FLAGGED UNKEYWORD junk"), HasSubstr("SEARCH 2"));
}

TEST_F(MailboxRestoreTest, RemovedHomeReturns) {
  connect_client(0).append_message(make_message("1"));
  run_checked_command({"cp", "-a", home, snapshot_home});
  servers[0].kill();
  std::filesystem::remove_all(home);
  restore_mailbox();
  servers[0].start();
  ImapClient client = connect_client(0);
  client.select_inbox();
  EXPECT_THAT(fetch_messages(client), ElementsAre(Pair(1, make_message("1"))));
}

}  // namespace
}  // namespace tandemfs
