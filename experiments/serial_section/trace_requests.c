// Preloaded into a node, records when it reads and answers each FUSE request, in $TRACE_DIRECTORY.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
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

// The node reads requests and writes short replies through syscall(2).
long syscall(long number, ...) {
  static long (*next_syscall)(long, ...);
  if (next_syscall == NULL) {
    next_syscall = dlsym(RTLD_NEXT, "syscall");
  }
  va_list list;
  va_start(list, number);
  long arguments[6];
  for (size_t index = 0; index < 6; ++index) {
    arguments[index] = va_arg(list, long);
  }
  va_end(list);
  const struct fuse_out_header* reply = (void*)arguments[1];
  if (number == SYS_write && events != NULL && arguments[2] >= (long)sizeof(*reply) &&
      reply->len == arguments[2]) {
    record_event(reply->unique, 0, 0);
  }
  const long result = next_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3],
                                   arguments[4], arguments[5]);
  const struct fuse_in_header* request = (void*)arguments[1];
  if (number == SYS_read && arguments[2] > kMinRequestBufferBytes &&
      result >= (long)sizeof(*request) && request->len == result) {
    record_event(request->unique, request->opcode, request->pid);
  }
  return result;
}
