#pragma once

#include <cstdint>
#include <optional>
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
  // Gives the process a number that its later descendants inherit, and keep as orphans. Returns
  // that tag, or 0 if setting it is not permitted.
  virtual uint64_t set_ancestry_tag() = 0;
  // Returns nullopt once the process has been reaped.
  virtual std::optional<uint64_t> read_ancestry_tag() const = 0;
  // Sends SIGKILL. Returns false if that is not permitted, or if the process has been reaped.
  virtual bool send_kill_signal() = 0;
};

}  // namespace tandemfs
