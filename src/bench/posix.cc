#include "bench/posix.h"

#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstdio>
#include <memory>

namespace tandemfs::bench {
namespace {

const char* get_last_component(const std::string& path) { return &path[path.rfind('/') + 1]; }

}  // namespace

Status check_call(ssize_t return_value, std::string_view call, std::string_view path) {
  if (return_value >= 0) {
    return {};
  }
  const int code = errno;
  return make_error(code,
                    fmt::format("{} {:?}: {}", call, path, std::generic_category().message(code)));
}

Result<File> File::open(std::string path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0644);
  TRY(check_call(descriptor, "open", path));
  return File(descriptor, std::move(path));
}

Result<File> File::open_in(const File& directory, std::string path, int flags) {
  const int descriptor =
      ::openat(directory.descriptor_, get_last_component(path), flags | O_CLOEXEC, 0644);
  TRY(check_call(descriptor, "openat", path));
  return File(descriptor, std::move(path));
}

File::~File() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

Status File::write_all(ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor_, bytes.data(), bytes.size());
    TRY(check_call(count, "write", path_));
    bytes = bytes.subspan(count);
  }
  return {};
}

Result<ByteSpan> File::read_all(Bytes& buffer) {
  // FUSE pins every page of the destination, so the first read is small.
  size_t length = 0;
  for (size_t limit = 16 * kKibibyte;; limit *= 8) {
    buffer.resize(std::max(buffer.size(), limit));
    const ssize_t count = ::read(descriptor_, buffer.data() + length, limit - length);
    TRY(check_call(count, "read", path_));
    length += count;
    // A short read of a regular file means the end of the file.
    if (length < limit) {
      return ByteSpan(buffer).first(length);
    }
  }
}

Result<ByteSpan> read_file(const std::string& path, Bytes& buffer) {
  return TRY(File::open(path, O_RDONLY)).read_all(buffer);
}

Status sync_directory(const std::string& path) {
  return TRY(File::open(path, O_RDONLY | O_DIRECTORY)).sync();
}

Status rename_file(const std::string& source, const std::string& target) {
  return check_call(::rename(source.c_str(), target.c_str()), "rename", source);
}

Status rename_between(const File& source_directory, const std::string& source,
                      const File& target_directory, const std::string& target) {
  return check_call(::renameat(source_directory.get_descriptor(), get_last_component(source),
                               target_directory.get_descriptor(), get_last_component(target)),
                    "renameat", source);
}

Status link_file(const std::string& source, const std::string& target) {
  return check_call(::link(source.c_str(), target.c_str()), "link", source);
}

Status unlink_file(const std::string& path) {
  return check_call(::unlink(path.c_str()), "unlink", path);
}

Status create_directory(const std::string& path, mode_t mode) {
  return ignore_error(check_call(::mkdir(path.c_str(), mode), "mkdir", path), EEXIST);
}

Status list_directory(const std::string& path,
                      const std::function<Status(std::string_view name)>& visit) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(path.c_str()), ::closedir);
  TRY(check_call(stream ? 0 : -1, "opendir", path));
  while (true) {
    errno = 0;
    const dirent* entry = ::readdir(stream.get());
    if (entry == nullptr) {
      return check_call(errno == 0 ? 0 : -1, "readdir", path);
    }
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") {
      TRY(visit(name));
    }
  }
}

}  // namespace tandemfs::bench
