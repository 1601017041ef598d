#include <fmt/format.h>

#include <fstream>

#include "clients/mail/mail_client.h"
#include "clients/mail/mail_server.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The lines that the guide's postconf commands add to main.cf.
std::string read_guide_settings() {
  constexpr std::string_view kPrefix = "postconf '";
  std::string settings;
  std::ifstream guide(DEPLOYMENT_GUIDE);
  for (std::string line; std::getline(guide, line);) {
    if (line.starts_with(kPrefix)) {
      settings += line.substr(kPrefix.size(), line.size() - kPrefix.size() - 1) + "\n";
    }
  }
  return settings;
}

class StoppedNodeMailTest : public ClusterTest,
                            public testing::WithParamInterface<MailServer::Kind> {
 protected:
  static void SetUpTestSuite() { enter_private_network(); }
};

TEST_P(StoppedNodeMailTest, PostfixOfTheDeploymentGuideDefersMailUntilTheNodeMountsAgain) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path mail_root = get_mount(0) / "mail";
  create_directory(mail_root);
  ASSERT_EQ(chown(mail_root.c_str(), kMailUserId, kMailUserId), 0);
  MailServer server(GetParam(), get_directory() / "host", mail_root, 2500);
  std::ofstream(get_directory() / "host/etc/main.cf", std::ios::app)
      << "default_delivery_status_filter =\n"
      << read_guide_settings();
  const auto wait_for_log_line = [&](const char* text) {
    return wait_until(
        [&] { return testing::Value(server.read_log_lines(), Contains(HasSubstr(text))); });
  };
  server.start();
  stop_cluster();
  SmtpClient(server.get_port())
      .send_message(get_user(0) + "@" + kMailDomain, "Subject: test\r\n\r\naccepted\r\n");
  ASSERT_TRUE(wait_for_log_line(" status="));
  ASSERT_THAT(server.read_log_lines(), Contains(HasSubstr("status=deferred")));
  restart_processes();
  EXPECT_TRUE(wait_for_log_line("status=sent"));
  server.kill();
  EXPECT_EQ(list_names(mail_root / get_user(0) / "Maildir/new").size(), 1);
}

// Bug 980. The last recipient's home has a .forward, without which its mail goes to the spool.
TEST_F(StoppedNodeMailTest, PostfixOfTheDeploymentGuideDefersEachKindOfLocalDelivery) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  stop_cluster();
  const Path mail_root = get_mount(0) / "mail";
  MailServer server(MailServer::Kind::kPostfixLocal, get_directory() / "host", mail_root, 2500);
  create_directory(get_directory() / "spool");
  permissions(get_directory() / "spool", std::filesystem::perms::all);
  // Debian's user nobody has a home that does not exist.
  std::ofstream(get_directory() / "host/etc/main.cf", std::ios::app)
      << fmt::format(
             "alias_maps = inline:{{file={0}/mbox list=:include:{0}/list}}\n"
             "mail_spool_directory = {1}\n",
             mail_root.string(), (get_directory() / "spool").string())
      << read_guide_settings();
  server.start();
  for (const std::string name : {"file", "list", "nobody"}) {
    const std::string address = name + "@" + kMailDomain;
    SmtpClient(server.get_port()).send_message(address, "Subject: test\r\n\r\naccepted\r\n");
    const auto has_status = [&](const std::string& status) {
      return Contains(testing::ContainsRegex(fmt::format("to=<{}>.* status={}", address, status)));
    };
    ASSERT_TRUE(
        wait_until([&] { return testing::Value(server.read_log_lines(), has_status("")); }));
    EXPECT_THAT(server.read_log_lines(), has_status("deferred"));
  }
  server.kill();
}

INSTANTIATE_TEST_SUITE_P(DeliveryAgents, StoppedNodeMailTest,
                         testing::Values(MailServer::Kind::kPostfixLocal,
                                         MailServer::Kind::kPostfixVirtual));

}  // namespace
}  // namespace tandemfs
