#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <functional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

// POSIX calls that return a Status whose message names the call and the path.
namespace tandemfs::bench {

using Clock = std::chrono::steady_clock;

// Converts the return value of a system call that reports its failure in errno.
Status check_call(ssize_t return_value, std::string_view call, std::string_view path);

// True for the errors of a FUSE mount whose daemon has exited.
inline bool is_mount_failure(int code) { return code == ENOTCONN || code == ECONNABORTED; }

// Converts an error with errno value `code` to success.
inline Status ignore_error(Status status, int code) {
  return !status && status.error().code == code ? Status{} : std::move(status);
}

class File {
 public:
  static Result<File> open(std::string path, int flags);
  // Opens the last component of `path` in `directory`.
  static Result<File> open_in(const File& directory, std::string path, int flags);
  File(File&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), path_(std::move(other.path_)) {}
  File& operator=(File&&) = delete;
  ~File();

  int get_descriptor() const { return descriptor_; }
  Status write_all(ByteSpan bytes);
  // Reads up to the end of a regular file. The result points into `buffer`, which only grows.
  Result<ByteSpan> read_all(Bytes& buffer);
  Status sync() { return check_call(::fsync(descriptor_), "fsync", path_); }
  Status close() { return check_call(::close(std::exchange(descriptor_, -1)), "close", path_); }

 private:
  File(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}

  int descriptor_;
  std::string path_;
};

Result<ByteSpan> read_file(const std::string& path, Bytes& buffer);
Status sync_directory(const std::string& path);
Status rename_file(const std::string& source, const std::string& target);
// Passes only the last component of `source` and of `target` to the kernel.
Status rename_between(const File& source_directory, const std::string& source,
                      const File& target_directory, const std::string& target);
Status link_file(const std::string& source, const std::string& target);
Status unlink_file(const std::string& path);
// Succeeds if the directory exists.
Status create_directory(const std::string& path, mode_t mode = 0755);
// Calls `visit` for each name but "." and "..", and stops at its first error.
Status list_directory(const std::string& path,
                      const std::function<Status(std::string_view name)>& visit);

}  // namespace tandemfs::bench
