#pragma once

// A session's second connection to the block server. Large transfers of file data use it, so that
// journal writes and page reads never queue behind them in a socket or a server thread.

#include "block/block_client.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class BulkConnection {
 public:
  BulkConnection(Network& network, std::vector<Endpoint> endpoints, Duration timeout,
                 Registration admission, BlockClient& main_device)
      : network_(network),
        endpoints_(std::move(endpoints)),
        timeout_(timeout),
        admission_(admission),
        main_device_(main_device) {}

  // The first call starts connecting. Returns the main device until that has succeeded.
  BlockDevice& get_device();
  void close();

 private:
  Task<> run_connection();

  Network& network_;
  std::vector<Endpoint> endpoints_;
  Duration timeout_;
  Registration admission_;
  BlockClient& main_device_;
  std::unique_ptr<BlockClient> device_;
  bool has_started_ = false;
  TaskScope scope_;
};

}  // namespace tandemfs
