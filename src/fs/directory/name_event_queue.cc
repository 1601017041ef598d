#include "fs/directory/name_event_queue.h"

#include "base/bytes.h"
#include "base/counter.h"

namespace tandemfs {
namespace {

// A queue holds a second of 40,000 changes. Slow readers cannot take the first part from others.
constexpr size_t kGuaranteedQueueBytes = 64 * kKibibyte;
constexpr size_t kMaxQueueBytes = 4 * kMebibyte;
constexpr size_t kMaxTotalBytes = 16 * kMebibyte;

Counter overflow_count("fs.watch_queue_overflows");

thread_local size_t total_byte_count = 0;

size_t count_bytes(const NameEvent& event) { return sizeof(event) + event.name.size(); }

}  // namespace

void NameEventQueue::add_event(NameEvent::Kind kind, std::string_view name) {
  if (!has_started_ || (!events_.empty() && events_.back().kind == NameEvent::Kind::kRescan)) {
    return;
  }
  if (byte_count_ > (total_byte_count > kMaxTotalBytes ? kGuaranteedQueueBytes : kMaxQueueBytes)) {
    overflow_count.add();
    add_rescan();
    return;
  }
  const size_t byte_count = count_bytes(events_.emplace_back(NameEvent{kind, std::string(name)}));
  byte_count_ += byte_count;
  total_byte_count += byte_count;
  event_added_.notify_all();
}

void NameEventQueue::add_rescan() {
  clear_events();
  has_started_ = true;
  add_event(NameEvent::Kind::kRescan, {});
}

NameEvent NameEventQueue::take_event() {
  NameEvent event = std::move(events_.front());
  events_.pop_front();
  byte_count_ -= count_bytes(event);
  total_byte_count -= count_bytes(event);
  return event;
}

void NameEventQueue::clear_events() {
  events_.clear();
  total_byte_count -= std::exchange(byte_count_, 0);
}

}  // namespace tandemfs
