// Preloaded into a node, records when it reads and answers each FUSE request, in $TRACE_DIRECTORY.

#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// A reply has opcode 0.
struct Event {
  uint64_t time_ns, request_id;
  uint32_t opcode, thread_id;
};

enum { kMaxEventCount = 1 << 20, kMinRequestBufferBytes = 1 << 20 };

static struct Event* events;
static size_t event_count;
static pid_t process_id;

static void record_event(uint64_t request_id, uint32_t opcode, uint32_t thread_id) {
  if (events == NULL || (opcode == FUSE_INIT && process_id != getpid())) {
    char path[4096];
    process_id = getpid();
    snprintf(path, sizeof(path), "%s/%d", getenv("TRACE_DIRECTORY"), process_id);
    const int file = open(path, O_RDWR | O_CREAT, 0644);
    if (ftruncate(file, kMaxEventCount * sizeof(*events)) != 0) {
      abort();
    }
    events = mmap(NULL, kMaxEventCount * sizeof(*events), PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
  }
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  if (event_count < kMaxEventCount) {
    events[event_count++] =
        (struct Event){now.tv_sec * 1000000000ULL + now.tv_nsec, request_id, opcode, thread_id};
  }
}

ssize_t read(int file, void* buffer, size_t length) {
  const ssize_t result = syscall(SYS_read, file, buffer, length);
  const struct fuse_in_header* header = buffer;
  if (length > kMinRequestBufferBytes && result >= (ssize_t)sizeof(*header) &&
      header->len == result) {
    record_event(header->unique, header->opcode, header->pid);
  }
  return result;
}

ssize_t writev(int file, const struct iovec* parts, int part_count) {
  if (events != NULL && parts[0].iov_len == sizeof(struct fuse_out_header)) {
    record_event(((const struct fuse_out_header*)parts[0].iov_base)->unique, 0, 0);
  }
  return syscall(SYS_writev, file, parts, part_count);
}
