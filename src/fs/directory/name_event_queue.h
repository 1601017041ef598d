#pragma once

// The events of one watch that its reader has yet to take.

#include <boost/noncopyable.hpp>
#include <deque>
#include <string>

#include "runtime/wait.h"

namespace tandemfs {

struct NameEvent {
  // After kRescan, the reader must list the directory. It is the first event of each watch.
  enum class Kind : uint8_t { kRescan = 1, kAdded, kRemoved };

  Kind kind = Kind::kRescan;
  std::string name;

  bool operator==(const NameEvent&) const = default;
};

class NameEventQueue : boost::noncopyable {
 public:
  ~NameEventQueue() { clear_events(); }

  // Replaces all events by kRescan if the queue is too long. Ignores an event that precedes a
  // pending kRescan.
  void add_event(NameEvent::Kind kind, std::string_view name);
  // The reader's listing supersedes the queued events.
  void add_rescan();

  // Evaluates to false if the queue is still empty at `deadline`.
  auto wait_for_event(Instant deadline) {
    return event_added_.wait_for_condition([this] { return !events_.empty(); }, deadline);
  }
  bool empty() const { return events_.empty(); }
  NameEvent take_event();

 private:
  void clear_events();

  std::deque<NameEvent> events_;
  size_t byte_count_ = 0;
  bool has_started_ = false;
  WaitQueue event_added_;
};

}  // namespace tandemfs
