#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "history/fault_file.h"

namespace tandemfs::history {

// Packets from `first` to `second`.
using Link = std::pair<Target, Target>;

// One network namespace for each host, joined by a bridge in a namespace of its own. The
// namespaces have no names and no route to the outside, and vanish with their last process.
class PrivateNetwork {
 public:
  // Needs CAP_SYS_ADMIN, ip and nft, whose output is appended to `log_path`.
  static Result<std::unique_ptr<PrivateNetwork>> create(const std::vector<Target>& hosts,
                                                        const std::string& log_path);
  ~PrivateNetwork();

  static std::string get_address(Target host);
  int get_namespace(Target host) const { return namespaces_.at(host); }

  // Packets are dropped at the receiver, so the sender gets no error. Calls may nest.
  Status block_links(const std::vector<Link>& links);
  Status unblock_links(const std::vector<Link>& links);

 private:
  Status add_host(Target host);
  Status run_ip(int network_namespace, const std::string& arguments) const;
  Status update_filters(const std::vector<Link>& changed_links) const;

  std::string log_path_;
  int bridge_namespace_ = -1;
  std::map<Target, int> namespaces_;
  std::multiset<Link> blocked_links_;
};

}  // namespace tandemfs::history
