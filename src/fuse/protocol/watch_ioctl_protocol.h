#pragma once

// The ioctl by which libtandemfs reads a directory's events. It goes to an open descriptor of that
// directory, and starts a watch if that has none. It returns the size of the events in `events`:
// each is a WatchEventHeader and a name.

#include <sys/ioctl.h>

#include <cstdint>

namespace tandemfs {

union WatchIoctl {
  int32_t timeout_ms;  // The request. Negative for none.
  uint8_t events[16'380];
};

struct WatchEventHeader {
  uint8_t kind = 0;  // A value of NameEvent::Kind, and of tandemfs_event_kind.
  uint8_t name_bytes = 0;
};

inline constexpr unsigned kWatchIoctlCommand = _IOWR('t', 0xf7, WatchIoctl);

}  // namespace tandemfs
