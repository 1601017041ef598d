#pragma once

#include <unistd.h>

#include <string_view>
#include <utility>

#include "base/result.h"

namespace tandemfs {

// Owns a file descriptor, or none if the value is negative.
class FileDescriptor {
 public:
  explicit FileDescriptor(int fd = -1) : fd_(fd) {}
  FileDescriptor(FileDescriptor&& other) noexcept : fd_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~FileDescriptor() {
    if (fd_ >= 0) {
      ::close(fd_);
    }
  }

  explicit operator bool() const { return fd_ >= 0; }
  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }

 private:
  int fd_;
};

// The error `code`, with the message "<context>: <description of code>".
inline tl::unexpected<Error> make_system_error(int code, std::string_view context) {
  return make_error(code, std::string(context) + ": " + std::generic_category().message(code));
}

}  // namespace tandemfs
