#pragma once

#include "fs/coherence/context.h"
#include "fs/transaction/session_runner.h"

namespace tandemfs {

// The node and its sessions, for the objects of this layer that outlive a session.
class SessionProvider : public SessionRunner {
 public:
  LocalNode& get_node() { return node_; }
  // Returns null while operations stall.
  CoherenceContext* find_session() const { return static_cast<CoherenceContext*>(ready_session_); }

  template <typename Context = CoherenceContext, typename Work>
  std::invoke_result_t<Work&, Context&> run_in_session(Work work) {
    return SessionRunner::run_in_session<Context>(std::move(work));
  }

 protected:
  explicit SessionProvider(MountOptions options) : node_{{.options = std::move(options)}} {}
  ~SessionProvider() = default;

  LocalNode node_;
};

}  // namespace tandemfs
