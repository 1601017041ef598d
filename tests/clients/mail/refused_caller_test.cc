#include <fstream>

#include "clients/mail/mail_client.h"
#include "clients/mail/mail_server.h"
#include "cluster/contained_node.h"

namespace tandemfs {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class RefusedPostfixTest : public ClusterTest,
                           public testing::WithParamInterface<MailServer::Kind> {
 protected:
  static void SetUpTestSuite() { enter_private_network(); }
};

TEST_P(RefusedPostfixTest, DefersAcceptedMailUntilItsNodeCanIdentifyIt) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  create_directory(get_mount(0) / "mail");
  ASSERT_EQ(chown((get_mount(0) / "mail").c_str(), kMailUserId, kMailUserId), 0);
  const Path contained = get_directory() / "contained";
  const Path mail_root = get_directory() / "mail";
  create_symlink(contained / "mail", mail_root);
  MailServer server(GetParam(), get_directory() / "host", mail_root, 2500);
  // Postfix's default, without the filter that turns every failure into a deferral.
  std::ofstream(get_directory() / "host/etc/main.cf", std::ios::app)
      << "default_delivery_status_filter =\n";
  const auto wait_for_log_line = [&](const auto& matcher) {
    return wait_until([&] { return testing::Value(server.read_log_lines(), Contains(matcher)); });
  };
  run_outside_contained_node(get_config_path(), contained, [&] {
    server.start();
    SmtpClient(server.get_port())
        .send_message(get_user(0) + "@" + kMailDomain, "Subject: test\r\n\r\naccepted\r\n");
    ASSERT_TRUE(wait_for_log_line(HasSubstr(" status=")));
    ASSERT_THAT(server.read_log_lines(),
                Contains(testing::ContainsRegex("status=deferred.*temporarily unavailable")));
    create_symlink(get_mount(0) / "mail", get_directory() / "replacement");
    rename(get_directory() / "replacement", mail_root);
    EXPECT_TRUE(wait_for_log_line(HasSubstr("status=sent")));
  });
  server.kill();
  EXPECT_THAT(server.read_log_lines(), Not(Contains(HasSubstr("status=bounced"))));
  const Path delivered = get_mount(0) / "mail" / get_user(0) / "Maildir/new";
  const std::vector<std::string> names = list_names(delivered);
  ASSERT_EQ(names.size(), 1);
  EXPECT_THAT(read_file(delivered / names.front()), HasSubstr("accepted"));
}

INSTANTIATE_TEST_SUITE_P(DeliveryAgents, RefusedPostfixTest,
                         testing::Values(MailServer::Kind::kPostfixLocal,
                                         MailServer::Kind::kPostfixVirtual));

}  // namespace
}  // namespace tandemfs
