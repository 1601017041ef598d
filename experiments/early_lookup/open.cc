// Looks a new file's name up before open creates it. See README.md.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

extern "C" int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  if ((flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL)) {
    struct statx status{};
    statx(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, 0, &status);
  }
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
