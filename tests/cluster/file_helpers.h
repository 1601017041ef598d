#pragma once

// System calls for tests. Functions that return no errno throw std::system_error on failure.

#include <fcntl.h>
#include <sys/stat.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace tandemfs {

using Path = std::filesystem::path;

// Converts the result of a system call to 0 or errno.
inline int get_errno(int64_t result) { return result < 0 ? errno : 0; }

FileDescriptor open_file(const Path& path, int flags, mode_t mode = 0644);
// Opens and closes `path`, and returns 0 or errno.
int try_open(const Path& path, int flags, mode_t mode = 0644);

// Returns 0 or errno.
int try_write(const FileDescriptor& file, std::string_view data);
int try_write_file(const Path& path, std::string_view data);
void write_file(const Path& path, std::string_view data);
void write_range(const FileDescriptor& file, uint64_t offset, std::string_view data);

// Returns fewer than `length` bytes only at the end of the file.
std::string read_range(const FileDescriptor& file, uint64_t offset, size_t length);
std::string read_contents(const FileDescriptor& file);
std::string read_file(const Path& path);

int try_rename(const Path& source, const Path& target, unsigned flags = 0);

// Does not follow a final symbolic link.
struct stat get_status(const Path& path);
struct stat get_status(const FileDescriptor& file);
int64_t get_modification_time_ns(const Path& path);
uint64_t get_free_bytes(const Path& path);

// Sorted, with duplicates if the listing had them, and without "." and "..".
std::vector<std::string> list_names(const Path& directory);

std::string generate_data(size_t length, uint64_t seed);

struct User {
  uid_t uid = 0;
  gid_t gid = 0;
  std::vector<gid_t> supplementary_groups;
};
// Runs `function` on a thread that has the credentials of `user`. Requires root.
void run_as_user(const User& user, const std::function<void()>& function);

// Calls `function` with each index below `thread_count`, concurrently. Rethrows an exception.
void run_in_parallel(size_t thread_count, const std::function<void(size_t)>& function);

// Polls `condition`, and returns whether it became true within `timeout`.
bool wait_until(const std::function<bool()>& condition,
                std::chrono::seconds timeout = std::chrono::seconds(60));

}  // namespace tandemfs
