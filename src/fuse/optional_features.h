#pragma once

namespace tandemfs {

// The `enable` setting.
struct OptionalFeatures {
  // Lets the kernel cache the names of busy directories, so that a delivery takes 8 requests and
  // not 14. Off because a few calls can follow a stale name for 100 ms after a whole machine has
  // been paused past its lease. Turn it on if machines are never paused or suspended. See
  // journal/directory-entries.md.
  bool has_directory_entries = false;
  // Lets a user with only read or only write permission open another user's FIFO. Off because
  // that user can then reopen it in the other direction through /proc/self/fd. Turn it on if all
  // local users are trusted. See journal/fuse-adapter.md.
  bool has_one_way_fifos = false;
};

}  // namespace tandemfs
