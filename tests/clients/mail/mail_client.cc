#include "clients/mail/mail_client.h"

#include <fmt/format.h>

#include <sstream>

namespace tandemfs {
namespace {

using boost::asio::ip::tcp;

tcp::iostream connect_to_port(uint16_t port) {
  return tcp::iostream(tcp::endpoint(boost::asio::ip::address_v4::loopback(), port));
}

std::string read_line(tcp::iostream& stream) {
  // Above the 2 minutes for which Dovecot waits for an abandoned lock file.
  stream.expires_after(std::chrono::minutes(4));
  std::string line;
  if (!std::getline(stream, line)) {
    throw std::runtime_error("the connection ended: " + stream.error().message());
  }
  line.pop_back();  // The carriage return.
  return line;
}

void write_line(tcp::iostream& stream, const std::string& line) {
  stream.socket().set_option(tcp::no_delay(true));
  stream << line + "\r\n" << std::flush;
}

std::string get_text_after(const std::string& response, std::string_view marker) {
  const size_t position = response.find(marker);
  if (position == std::string::npos) {
    throw std::runtime_error(fmt::format("expected {:?} in {:?}", marker, response));
  }
  return response.substr(position + marker.size());
}

}  // namespace

bool is_port_listening(uint16_t port) { return connect_to_port(port).good(); }

SmtpClient::SmtpClient(uint16_t port) : stream_(connect_to_port(port)) {
  read_line(stream_);
  run_command("HELO client.invalid");
}

std::string SmtpClient::send_message(const std::string& recipient, const std::string& message) {
  run_command("MAIL FROM:<>");
  run_command("RCPT TO:<" + recipient + ">");
  run_command("DATA");
  return get_text_after(run_command(message + "."), "queued as ");
}

std::string SmtpClient::run_command(const std::string& command) {
  write_line(stream_, command);
  std::string reply = read_line(stream_);
  if (!reply.starts_with('2') && !reply.starts_with('3')) {
    throw std::runtime_error(fmt::format("SMTP command {:.60} failed: {}", command, reply));
  }
  return reply;
}

ImapClient::ImapClient(uint16_t port, const std::string& user) : stream_(connect_to_port(port)) {
  read_line(stream_);
  run_command("LOGIN " + user + " password");
}

uint64_t ImapClient::select_inbox() {
  return std::stoull(get_text_after(run_command("SELECT INBOX"), "[UIDVALIDITY "));
}

std::vector<uint64_t> ImapClient::list_uids() {
  run_command("NOOP");
  std::istringstream uids(get_text_after(run_command("UID SEARCH ALL"), "* SEARCH"));
  return {std::istream_iterator<uint64_t>(uids), {}};
}

uint64_t ImapClient::append_message(const std::string& message) {
  run_command(fmt::format("APPEND INBOX {{{}+}}\r\n{}", message.size(), message));
  return std::stoull(get_text_after(get_text_after(last_tagged_response_, "[APPENDUID "), " "));
}

std::string ImapClient::fetch_message(uint64_t uid) {
  last_literal_.clear();
  run_command(fmt::format("UID FETCH {} BODY[]", uid));
  return last_literal_;
}

std::string ImapClient::run_command(const std::string& command) {
  write_line(stream_, "tag " + command);
  std::string responses;
  std::string line;
  while (!(line = read_line(stream_)).starts_with("tag ")) {
    // Dovecot follows this with a tagged OK, also if it could not expunge.
    if (line.starts_with("* NO Internal error")) {
      break;
    }
    responses += line + "\n";
    if (line.ends_with('}')) {
      last_literal_.resize(std::stoull(line.substr(line.rfind('{') + 1)));
      stream_.read(last_literal_.data(), std::ssize(last_literal_));
    }
  }
  if (!line.starts_with("tag OK") && !line.starts_with("tag NO [EXPUNGEISSUED]")) {
    throw std::runtime_error(fmt::format("IMAP command {:.60} failed: {}", command, line));
  }
  last_tagged_response_ = line;
  return responses;
}

}  // namespace tandemfs
