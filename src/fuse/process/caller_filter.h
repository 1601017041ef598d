#pragma once

// Right answers depend on what procfs shows of the caller, so the node serves no caller that procfs
// cannot show. The refusal is EAGAIN, on which a mail server defers a delivery: Postfix returns the
// message to its sender after EPERM, EACCES or EIO.
//
// A caller outside the node's PID namespace has thread ID 0, and is refused everything. It sends
// no LOOKUP, whose failure would detach mounts, because the kernel first asks for the parent's
// attributes. That holds as long as no reply lets the kernel cache a directory's attributes.
//
// A security module can deny ptrace access despite CAP_SYS_PTRACE. Finding that out reads procfs,
// so such a caller is refused only the requests that change the volume or take a file lock.

#include <linux/fuse.h>

#include <array>

#include "base/bytes.h"
#include "runtime/wait.h"

namespace tandemfs {

inline constexpr int kUnidentifiedCallerError = EAGAIN;

// Whether the request releases a resource, has no reply, or is sent for no particular caller.
bool is_exempt_from_caller_check(ByteSpan request);

class CallerFilter {
 public:
  // Logs the remedy for a refusal, at most once a minute.
  bool must_refuse(ByteSpan request);

 private:
  struct InspectedThread {
    uint32_t thread_id = 0;
    Instant expiry_time;
  };

  bool is_inspection_denied(uint32_t thread_id);
  void record_refusal(const fuse_in_header& header, std::string_view explanation);

  std::array<InspectedThread, 256> inspected_threads_;  // Indexed by the thread ID's low bits.
  Instant next_warning_time_ = Instant::min();
};

}  // namespace tandemfs
