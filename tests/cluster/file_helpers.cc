#include "cluster/file_helpers.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cstdio>
#include <future>
#include <random>
#include <thread>

namespace tandemfs {
namespace {

void throw_on_error(int error, std::string_view operation, const Path& path = {}) {
  if (error != 0) {
    throw std::system_error(error, std::generic_category(),
                            std::string(operation) + " " + path.string());
  }
}

}  // namespace

FileDescriptor open_file(const Path& path, int flags, mode_t mode) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  throw_on_error(get_errno(file.get()), "open", path);
  return file;
}

int try_open(const Path& path, int flags, mode_t mode) {
  const FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  return get_errno(file.get());
}

int try_write(const FileDescriptor& file, std::string_view data) {
  while (!data.empty()) {
    const ssize_t byte_count = write(file.get(), data.data(), data.size());
    if (byte_count < 0) {
      return errno;
    }
    data.remove_prefix(byte_count);
  }
  return 0;
}

int try_write_file(const Path& path, std::string_view data) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  return file ? try_write(file, data) : errno;
}

void write_file(const Path& path, std::string_view data) {
  throw_on_error(try_write_file(path, data), "write", path);
}

void write_range(const FileDescriptor& file, uint64_t offset, std::string_view data) {
  throw_on_error(get_errno(lseek(file.get(), static_cast<off_t>(offset), SEEK_SET)), "lseek");
  throw_on_error(try_write(file, data), "write");
}

std::string read_range(const FileDescriptor& file, uint64_t offset, size_t length) {
  constexpr size_t kMaxReadBytes = size_t{256} * 1024;
  std::string data;
  while (data.size() < length) {
    const size_t start = data.size();
    data.resize(start + std::min(length - start, kMaxReadBytes));
    const ssize_t byte_count =
        pread(file.get(), &data[start], data.size() - start, static_cast<off_t>(offset + start));
    throw_on_error(get_errno(byte_count), "pread");
    data.resize(start + byte_count);
    if (byte_count == 0) {
      break;
    }
  }
  return data;
}

std::string read_contents(const FileDescriptor& file) { return read_range(file, 0, SIZE_MAX); }

std::string read_file(const Path& path) { return read_contents(open_file(path, O_RDONLY)); }

int try_rename(const Path& source, const Path& target, unsigned flags) {
  return get_errno(renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
}

struct stat get_status(const Path& path) {
  struct stat status{};
  throw_on_error(get_errno(lstat(path.c_str(), &status)), "lstat", path);
  return status;
}

struct stat get_status(const FileDescriptor& file) {
  struct stat status{};
  throw_on_error(get_errno(fstat(file.get(), &status)), "fstat");
  return status;
}

int64_t get_modification_time_ns(const Path& path) {
  const timespec time = get_status(path).st_mtim;
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

uint64_t get_free_bytes(const Path& path) { return std::filesystem::space(path).free; }

std::vector<std::string> list_names(const Path& directory) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    names.push_back(entry.path().filename());
  }
  std::ranges::sort(names);
  return names;
}

std::string generate_data(size_t length, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string data(length, '\0');
  std::ranges::generate(data, [&] { return static_cast<char>(random()); });
  return data;
}

void run_as_user(const User& user, const std::function<void()>& function) {
  run_in_parallel(1, [&](size_t) {
    // glibc's wrappers would change every thread.
    const std::vector<gid_t>& groups = user.supplementary_groups;
    throw_on_error(get_errno(syscall(SYS_setgroups, groups.size(), groups.data())), "setgroups");
    throw_on_error(get_errno(syscall(SYS_setresgid, user.gid, user.gid, user.gid)), "setresgid");
    throw_on_error(get_errno(syscall(SYS_setresuid, user.uid, user.uid, user.uid)), "setresuid");
    function();
  });
}

void run_in_parallel(size_t thread_count, const std::function<void(size_t)>& function) {
  std::vector<std::future<void>> results;
  results.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, function, index));
  }
  for (std::future<void>& result : results) {
    result.get();
  }
}

bool wait_until(const std::function<bool()>& condition, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return true;
}

}  // namespace tandemfs
