#pragma once

// Postfix and Dovecot with private configuration, state and log files. Each instance has its own
// host name and process IDs, as on a machine of its own. Requires root.

#include <memory>

#include "cluster/file_helpers.h"
#include "cluster/subprocess.h"

namespace tandemfs {

inline constexpr uid_t kMailUserId = 65534;  // local(8) delivers to an alias as the user nobody.
inline constexpr const char* kMailDomain = "mail.invalid";
inline constexpr size_t kMailboxCount = 3;

inline std::string get_user(size_t mailbox) { return "user" + std::to_string(mailbox); }

// Moves this process to a network namespace that has only the loopback interface, so that no
// server can send mail or a DNS query. Call it before any thread has started.
void enter_private_network();

class MailServer {
 public:
  // Postfix has two delivery agents, local(8) and virtual(8).
  enum class Kind { kPostfixLocal, kPostfixVirtual, kDovecot };

  // The mailbox of USER is `mail_root`/USER/Maildir. The name of `directory` is the host name.
  MailServer(Kind kind, Path directory, const Path& mail_root, uint16_t port);

  // Returns once the server accepts connections.
  void start();
  // Kills all of its processes.
  void kill();

  uint16_t get_port() const { return port_; }
  std::string get_host_name() const { return directory_.filename(); }
  std::vector<std::string> read_log_lines() const;
  // Of Postfix.
  bool is_queue_empty() const;

 private:
  Path directory_;
  uint16_t port_;
  CommandLine command_;
  std::unique_ptr<Subprocess> process_;
};

}  // namespace tandemfs
