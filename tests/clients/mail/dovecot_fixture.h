#pragma once

#include "clients/mail/mail_client.h"
#include "clients/mail/mail_server.h"
#include "cluster/local_cluster.h"

namespace tandemfs {

// For tests of the manual's procedures, with one Dovecot for each node.
class DovecotFixture : public ClusterTest {
 protected:
  static void SetUpTestSuite() { enter_private_network(); }

  // Returns the first block in `language` below `heading`, in a page of docs/.
  static std::string read_manual_block(const char* page, const std::string& heading,
                                       const std::string& language) {
    std::string text = read_file(Path(DOCUMENT_DIRECTORY) / page);
    text = text.substr(text.find("## " + heading + "\n"));
    text = text.substr(text.find("```" + language + "\n") + language.size() + 4);
    return text.substr(0, text.find("```"));
  }

  static std::string make_message(const std::string& subject) {
    return "Subject: " + subject + "\r\n\r\ntext\r\n";
  }

  // Starts the cluster, and not the servers.
  void create_servers(size_t node_count) {
    start_cluster({.node_count = node_count, .lock_server_count = 1, .volume_size = "1G"});
    create_directory(get_mail_root(0));
    ASSERT_EQ(chown(get_mail_root(0).c_str(), kMailUserId, kMailUserId), 0);
    for (size_t node = 0; node < node_count; ++node) {
      servers.emplace_back(MailServer::Kind::kDovecot, get_server_directory(node),
                           get_mail_root(node), 1430 + node);
    }
  }

  void TearDown() override {
    for (MailServer& server : servers) {
      server.kill();
    }
    ClusterTest::TearDown();
  }

  Path get_mail_root(size_t node) const { return get_mount(node) / "mail"; }
  Path get_server_directory(size_t node) const {
    return get_directory() / ("host" + std::to_string(node));
  }
  ImapClient connect_client(size_t node) const {
    return {servers.at(node).get_port(), get_user(0)};
  }

  std::vector<MailServer> servers;
};

}  // namespace tandemfs
