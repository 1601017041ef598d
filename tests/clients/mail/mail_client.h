#pragma once

// Blocking SMTP and IMAP clients for servers on 127.0.0.1. They throw std::runtime_error if the
// connection ends or the server refuses a command.

#include <boost/asio/ip/tcp.hpp>
#include <string>
#include <vector>

namespace tandemfs {

class SmtpClient {
 public:
  explicit SmtpClient(uint16_t port);
  // Returns the queue ID under which Postfix has accepted `message`.
  std::string send_message(const std::string& recipient, const std::string& message);

 private:
  std::string run_command(const std::string& command);

  boost::asio::ip::tcp::iostream stream_;
};

class ImapClient {
 public:
  ImapClient(uint16_t port, const std::string& user);
  // Returns the UIDVALIDITY.
  uint64_t select_inbox();
  std::vector<uint64_t> list_uids();
  // Returns the UID that the server has assigned in INBOX.
  uint64_t append_message(const std::string& message);
  std::string fetch_message(uint64_t uid);
  // Returns the untagged responses. Messages that another session has expunged are no error.
  std::string run_command(const std::string& command);

 private:
  boost::asio::ip::tcp::iostream stream_;
  std::string last_literal_;
  std::string last_tagged_response_;
};

bool is_port_listening(uint16_t port);

}  // namespace tandemfs
