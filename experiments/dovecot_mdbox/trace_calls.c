// LD_PRELOAD library that records each file call below a "/mail/" directory in TRACE_DIRECTORY.
// CALL_DELAY_US adds a random delay of at most that many microseconds before each recorded call,
// and ten times as much before a write.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { kDescriptorCount = 900 };
static int trace_descriptor = -1;
static int delay_us;
static int64_t inodes[kDescriptorCount];

static int64_t get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int64_t get_inode(int fd) { return fd >= 0 && fd < kDescriptorCount ? inodes[fd] : 0; }

static int is_appending(int fd) { return syscall(SYS_fcntl, fd, F_GETFL) & O_APPEND; }

// A lower-case `type` is the start of a call, and an upper-case one is its return.
static void write_record(char type, int64_t inode, int64_t offset, int64_t value, const void* data,
                         int64_t size) {
  const int saved_errno = errno;
  if (trace_descriptor < 0) {
    char path[512], host[64];
    gethostname(host, sizeof(host));
    snprintf(path, sizeof(path), "%s/%s-%s-%d", getenv("TRACE_DIRECTORY"), host,
             program_invocation_short_name, getpid());
    const int fd = syscall(SYS_open, path, O_WRONLY | O_CREAT | O_APPEND, 0666);
    trace_descriptor = syscall(SYS_fcntl, fd, F_DUPFD_CLOEXEC, kDescriptorCount);
    syscall(SYS_close, fd);
    delay_us = getenv("CALL_DELAY_US") ? atoi(getenv("CALL_DELAY_US")) : 0;
  }
  if (delay_us > 0 && type >= 'a') usleep(get_time_ns() % delay_us * (type == 'w' ? 10 : 1));
  int64_t header[] = {get_time_ns(), type, inode, offset, value < 0 ? -saved_errno : value,
                      size < 0 ? 0 : size};
  struct iovec parts[] = {{header, sizeof(header)}, {(void*)data, header[5]}};
  syscall(SYS_writev, trace_descriptor, parts, 2);
  errno = saved_errno;
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  if (!strstr(path, "/mail/")) return syscall(SYS_open, path, flags, mode);
  write_record('o', 0, flags, 0, path, strlen(path));
  const int fd = syscall(SYS_open, path, flags, mode);
  struct statx status;
  if (fd >= 0 && statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
    inodes[fd] = status.stx_ino;
  }
  write_record('O', get_inode(fd), flags, fd, path, strlen(path));
  return fd;
}

int __open_2(const char* path, int flags) { return open(path, flags, 0); }

int close(int fd) {
  if (get_inode(fd)) {
    write_record('c', inodes[fd], 0, fd, NULL, 0);
    inodes[fd] = 0;
  }
  return syscall(SYS_close, fd);
}

static ssize_t trace_read(long number, int fd, void* data, size_t size, off_t offset) {
  if (!get_inode(fd)) return syscall(number, fd, data, size, offset);
  if (number == SYS_read) offset = lseek(fd, 0, SEEK_CUR);
  write_record('r', inodes[fd], offset, size, NULL, 0);
  const ssize_t result = syscall(number, fd, data, size, offset);
  write_record('R', inodes[fd], offset, result, data, result);
  return result;
}

ssize_t read(int fd, void* data, size_t size) { return trace_read(SYS_read, fd, data, size, 0); }

ssize_t pread(int fd, void* data, size_t size, off_t offset) {
  return trace_read(SYS_pread64, fd, data, size, offset);
}

static ssize_t trace_write(long number, int fd, const void* data, size_t size, off_t offset) {
  if (!get_inode(fd)) return syscall(number, fd, data, size, offset);
  if (number == SYS_write) offset = lseek(fd, 0, SEEK_CUR);
  write_record('w', inodes[fd], is_appending(fd) ? -1 : offset, size, data, size);
  const ssize_t result = syscall(number, fd, data, size, offset);
  write_record('W', inodes[fd], offset, result, NULL, 0);
  return result;
}

ssize_t write(int fd, const void* data, size_t size) {
  return trace_write(SYS_write, fd, data, size, 0);
}

ssize_t pwrite(int fd, const void* data, size_t size, off_t offset) {
  return trace_write(SYS_pwrite64, fd, data, size, offset);
}

ssize_t writev(int fd, const struct iovec* parts, int count) {
  if (!get_inode(fd)) return syscall(SYS_writev, fd, parts, count);
  size_t size = 0;
  char* data = NULL;
  for (int index = 0; index < count; size += parts[index++].iov_len) {
    data = realloc(data, size + parts[index].iov_len + 1);
    memcpy(data + size, parts[index].iov_base, parts[index].iov_len);
  }
  write_record('w', inodes[fd], is_appending(fd) ? -1 : lseek(fd, 0, SEEK_CUR), size, data, size);
  free(data);
  const ssize_t result = syscall(SYS_writev, fd, parts, count);
  write_record('W', inodes[fd], 0, result, NULL, 0);
  return result;
}

int ftruncate(int fd, off_t size) {
  if (!get_inode(fd)) return syscall(SYS_ftruncate, fd, size);
  write_record('t', inodes[fd], size, 0, NULL, 0);
  const int result = syscall(SYS_ftruncate, fd, size);
  write_record('T', inodes[fd], size, result, NULL, 0);
  return result;
}

int fstat(int fd, struct stat* status) {
  if (!get_inode(fd)) return syscall(SYS_fstat, fd, status);
  write_record('s', inodes[fd], 0, 0, NULL, 0);
  const int result = syscall(SYS_fstat, fd, status);
  write_record('S', inodes[fd], status->st_size, result, NULL, 0);
  return result;
}

int stat(const char* path, struct stat* status) {
  if (!strstr(path, "/mail/")) return syscall(SYS_stat, path, status);
  write_record('s', 0, 0, 0, path, strlen(path));
  const int result = syscall(SYS_stat, path, status);
  write_record('S', result ? 0 : status->st_ino, status->st_size, result, NULL, 0);
  return result;
}

int flock(int fd, int operation) {
  if (!get_inode(fd)) return syscall(SYS_flock, fd, operation);
  const int type = operation & LOCK_UN ? F_UNLCK : operation & LOCK_EX ? F_WRLCK : F_RDLCK;
  write_record('l', inodes[fd], type, fd, NULL, 0);
  const int result = syscall(SYS_flock, fd, operation);
  write_record('L', inodes[fd], type, result, NULL, 0);
  return result;
}

int fcntl(int fd, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  struct flock* lock = va_arg(arguments, struct flock*);
  va_end(arguments);
  if (!get_inode(fd) || (command != F_SETLK && command != F_SETLKW)) {
    return syscall(SYS_fcntl, fd, command, lock);
  }
  write_record('l', inodes[fd], lock->l_type, fd, NULL, 0);
  const int result = syscall(SYS_fcntl, fd, command, lock);
  write_record('L', inodes[fd], lock->l_type, result, NULL, 0);
  return result;
}

static int trace_name_change(long number, char type, const char* source, const char* target) {
  if (!strstr(source, "/mail/")) return syscall(number, source, target);
  char paths[1024];
  write_record(type, 0, 0, 0, paths, snprintf(paths, sizeof(paths), "%s %s", source, target));
  const int result = syscall(number, source, target);
  write_record(type - 'a' + 'A', 0, 0, result, NULL, 0);
  return result;
}

int rename(const char* source, const char* target) {
  return trace_name_change(SYS_rename, 'm', source, target);
}

int link(const char* source, const char* target) {
  return trace_name_change(SYS_link, 'k', source, target);
}

int unlink(const char* path) { return trace_name_change(SYS_unlink, 'u', path, ""); }
