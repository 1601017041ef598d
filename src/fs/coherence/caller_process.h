#pragma once

#include <cstdint>
#include <set>

namespace tandemfs {

// One process on the node's machine. It never stands for a later process with the same ID.
class CallerProcess {
 public:
  virtual ~CallerProcess() = default;

  virtual uint32_t get_id() const = 0;
  // The time of this object's construction, in clock ticks since the boot.
  virtual uint64_t get_open_ticks() const = 0;
  // Empty once the process has been reaped.
  virtual std::set<uint32_t> list_thread_ids() const = 0;
  virtual bool has_thread(uint32_t thread_id) const = 0;
  // Whether the thread belongs to a child that was forked after the construction of this object, or
  // to a descendant of such a child.
  virtual bool has_later_descendant(uint32_t thread_id) const = 0;
  // Sends SIGKILL. Returns false if that is not permitted, or if the process has been reaped.
  virtual bool send_kill_signal() = 0;
};

}  // namespace tandemfs
