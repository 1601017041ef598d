#include "clients/mail/mail_server.h"

#include <fmt/format.h>
#include <sched.h>

#include <fstream>

#include "clients/mail/mail_client.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

// In each file, the lines after the blank line are those of docs/mail-servers.md.
constexpr const char* kPostfixSettings = R"(compatibility_level = 3.6
queue_directory = {directory}/queue
data_directory = {directory}/data
maillog_file_prefixes = {directory}
maillog_file = {directory}/log
myhostname = {host}.invalid
inet_protocols = ipv4
inet_interfaces = loopback-only
default_transport = error
relay_transport = error
smtpd_peername_lookup = no
smtpd_relay_restrictions = reject_unauth_destination
in_flow_delay = 0
enable_long_queue_ids = yes
queue_run_delay = 1s
minimal_backoff_time = 1s
maximal_backoff_time = 1s

default_delivery_status_filter = regexp:{{ {{/^5([0-9.]+ maildir delivery failed.*)/ 4$$1}} }}
)";

constexpr const char* kLocalDeliverySettings = R"(mydestination = {domain}
alias_maps = inline:{{{aliases}}}
biff = no
)";

constexpr const char* kVirtualDeliverySettings = R"(mydestination =
alias_maps =
virtual_mailbox_domains = {domain}
virtual_mailbox_base = {mail_root}
virtual_mailbox_maps = inline:{{{mailboxes}}}
virtual_uid_maps = static:{user}
virtual_gid_maps = static:{user}
)";

// It has no SMTP client.
constexpr const char* kPostfixServices = R"(127.0.0.1:{port} inet n - n - - smtpd
cleanup unix n - n - 0 cleanup
qmgr unix n - n 300 1 qmgr
rewrite unix - - n - - trivial-rewrite
bounce unix - - n - 0 bounce
defer unix - - n - 0 bounce
trace unix - - n - 0 bounce
error unix - - n - - error
retry unix - - n - - error
proxymap unix - - n - - proxymap
anvil unix - - n - 1 anvil
local unix - n n - - local
virtual unix - n n - - virtual
postlog unix-dgram n - n - 1 postlogd
)";

constexpr const char* kDovecotSettings = R"(base_dir = {directory}/run
state_dir = {directory}/state
log_path = {directory}/log
info_log_path = /dev/null
protocols = imap
listen = 127.0.0.1
ssl = no
mail_location = maildir:~/Maildir
passdb {{
  driver = static
  args = password=password
}}
userdb {{
  driver = static
  args = uid={user} gid={user} home={mail_root}/%u
}}
service imap-login {{
  inet_listener imap {{
    port = {port}
  }}
}}

mmap_disable = yes
mail_fsync = always
)";

// The shell is process 1 of the namespace, so all others die when its standard input closes.
constexpr const char* kSupervisorScript = R"(hostname "$0" && { "$@" & cat >/dev/null; })";

}  // namespace

void enter_private_network() {
  if (unshare(CLONE_NEWNET) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a network namespace");
  }
  run_checked_command({"ip", "link", "set", "lo", "up"});
}

MailServer::MailServer(Kind kind, Path directory, const Path& mail_root, uint16_t port)
    : directory_(std::move(directory)),
      port_(port),
      command_{"unshare", "--uts", "--pid",           "--kill-child",
               "sh",      "-c",    kSupervisorScript, get_host_name()} {
  std::string aliases;
  std::string mailboxes;
  for (size_t mailbox = 0; mailbox < kMailboxCount; ++mailbox) {
    aliases += fmt::format("{0}={1}/{0}/Maildir/ ", get_user(mailbox), mail_root.string());
    mailboxes += fmt::format("{0}@{1}={0}/Maildir/ ", get_user(mailbox), kMailDomain);
  }
  const Path config_directory = directory_ / "etc";
  const auto write_config_file = [&](const char* name, const std::string& text) {
    write_file(config_directory / name,
               fmt::format(fmt::runtime(text), fmt::arg("directory", directory_.string()),
                           fmt::arg("host", get_host_name()), fmt::arg("domain", kMailDomain),
                           fmt::arg("mail_root", mail_root.string()), fmt::arg("port", port),
                           fmt::arg("aliases", aliases), fmt::arg("mailboxes", mailboxes),
                           fmt::arg("user", kMailUserId)));
    // Postfix waits while its configuration is less than a second old.
    std::filesystem::last_write_time(config_directory / name,
                                     std::chrono::file_clock::now() - std::chrono::minutes(1));
  };
  std::filesystem::create_directories(config_directory);
  if (kind == Kind::kPostfixLocal || kind == Kind::kPostfixVirtual) {
    std::filesystem::create_directory(directory_ / "queue");
    write_config_file("main.cf", std::string(kPostfixSettings) + (kind == Kind::kPostfixLocal
                                                                      ? kLocalDeliverySettings
                                                                      : kVirtualDeliverySettings));
    write_config_file("master.cf", kPostfixServices);
    command_.insert(command_.end(), {"/usr/sbin/postfix", "-c", config_directory, "start-fg"});
  } else {
    write_config_file("dovecot.conf", kDovecotSettings);
    command_.insert(command_.end(),
                    {"/usr/sbin/dovecot", "-F", "-c", config_directory / "dovecot.conf"});
  }
}

void MailServer::start() {
  std::filesystem::remove(directory_ / "run" / "master.pid");
  process_ = std::make_unique<Subprocess>(command_);
  if (!wait_until([&] { return is_port_listening(port_); })) {
    throw std::runtime_error(fmt::format("{} did not start: {}\n{}", get_host_name(),
                                         process_->wait_for_exit().error_output,
                                         fmt::join(read_log_lines(), "\n")));
  }
}

void MailServer::kill() {
  if (process_) {
    std::exchange(process_, nullptr)->wait_for_exit();
  }
}

std::vector<std::string> MailServer::read_log_lines() const {
  std::ifstream log(directory_ / "log");
  std::vector<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
  }
  return lines;
}

bool MailServer::is_queue_empty() const {
  // A message is briefly in neither directory that a listing has reached, so the log decides.
  int64_t message_count = 0;
  for (const std::string& line : read_log_lines()) {
    message_count += line.find(": client=") != std::string::npos ? 1 : 0;
    message_count -= line.ends_with(": removed") ? 1 : 0;
  }
  return message_count == 0;
}

}  // namespace tandemfs
