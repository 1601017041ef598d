// The functions of tandemfs.h that read a directory's events.

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "fuse/protocol/watch_ioctl_protocol.h"
#include "library/tandemfs.h"

struct tandemfs_watch {  // NOLINT(readability-identifier-naming)
  int directory;
  size_t offset;  // Of the next event in `buffer`.
  size_t end_offset;
  tandemfs::WatchIoctl buffer;
};

namespace {

// Returns false, with errno set, on failure.
bool fill_buffer(tandemfs_watch& watch, int timeout_ms) {
  watch.buffer.timeout_ms = timeout_ms;
  const int byte_count = ioctl(watch.directory, tandemfs::kWatchIoctlCommand, &watch.buffer);
  if (byte_count < 0 || static_cast<size_t>(byte_count) > sizeof(watch.buffer)) {
    errno = byte_count >= 0 || errno == ENOTTY ? EOPNOTSUPP : errno;
    return false;
  }
  watch.offset = 0;
  watch.end_offset = byte_count;
  return true;
}

}  // namespace

tandemfs_watch* tandemfs_open_watch(int directory) {
  auto* const watch = static_cast<tandemfs_watch*>(std::calloc(1, sizeof(tandemfs_watch)));
  if (watch == nullptr) {
    return nullptr;
  }
  watch->directory = openat(directory, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (watch->directory < 0 || !fill_buffer(*watch, /*timeout_ms=*/0)) {
    const int error = errno;
    tandemfs_close_watch(watch);
    errno = error;
    return nullptr;
  }
  return watch;
}

void tandemfs_close_watch(tandemfs_watch* watch) {
  if (watch != nullptr && watch->directory >= 0) {
    close(watch->directory);
  }
  std::free(watch);
}

int tandemfs_read_event(tandemfs_watch* watch, tandemfs_event* event, int timeout_ms) {
  if (watch->offset == watch->end_offset && !fill_buffer(*watch, timeout_ms)) {
    return -1;
  }
  const size_t remaining_bytes = watch->end_offset - watch->offset;
  if (remaining_bytes == 0) {
    return 0;
  }
  const uint8_t* const encoded = &watch->buffer.events[watch->offset];
  tandemfs::WatchEventHeader header;
  if (remaining_bytes >= sizeof(header)) {
    std::memcpy(&header, encoded, sizeof(header));
  }
  // Another user's FUSE filesystem can answer the ioctl with anything.
  if (sizeof(header) + header.name_bytes > remaining_bytes) {
    errno = EPROTO;
    return -1;
  }
  event->kind = static_cast<tandemfs_event_kind>(header.kind);
  std::memcpy(event->name, encoded + sizeof(header), header.name_bytes);
  event->name[header.name_bytes] = '\0';
  watch->offset += sizeof(header) + header.name_bytes;
  return 1;
}
