#include "import/entry.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <array>

namespace tandemfs::tree_import {

bool is_portable_xattr(std::string_view name) {
  return name.starts_with("user.") || name.starts_with("trusted.") ||
         name.starts_with("security.") || name == kAccessAclName || name == kDefaultAclName;
}

Status check_call(ssize_t return_value, std::string_view call) {
  return return_value >= 0 ? Status() : make_system_error(errno, call);
}

Result<Entry> Entry::adopt_descriptor(int descriptor) {
  TRY(check_call(descriptor, "open"));
  FileDescriptor file(descriptor);
  struct stat status{};
  TRY(check_call(fstat(descriptor, &status), "fstat"));
  return Entry(std::move(file), status);
}

Result<Entry> Entry::open(int directory, const std::string& name, int flags, mode_t mode) {
  return adopt_descriptor(openat(directory, name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, mode));
}

Result<Entry> Entry::reopen(int flags) const {
  return adopt_descriptor(::open(get_descriptor_path().c_str(), flags | O_CLOEXEC));
}

std::string Entry::get_descriptor_path() const {
  return fmt::format("/proc/self/fd/{}", file_.get());
}

Result<Entry> Entry::reopen_for_reading() const {
  Result<Entry> file = reopen(O_RDONLY | O_NOATIME);
  // The flag needs the owner or CAP_FOWNER.
  return file || file.error().code != EPERM ? std::move(file) : reopen(O_RDONLY);
}

Result<std::vector<std::string>> Entry::list_xattrs() const {
  thread_local std::vector<char> list(XATTR_LIST_MAX);
  std::vector<std::string> names;
  const ssize_t list_bytes = listxattr(get_descriptor_path().c_str(), list.data(), list.size());
  if (list_bytes < 0 && errno == EOPNOTSUPP) {
    return names;
  }
  TRY(check_call(list_bytes, "listxattr"));
  for (const char* name = list.data(); name < list.data() + list_bytes;
       name += std::strlen(name) + 1) {
    names.emplace_back(name);
  }
  return names;
}

Result<std::string> Entry::read_xattr(const std::string& name) const {
  thread_local std::vector<char> value(XATTR_SIZE_MAX);
  const ssize_t value_bytes =
      getxattr(get_descriptor_path().c_str(), name.c_str(), value.data(), value.size());
  TRY(check_call(value_bytes, "getxattr"));
  return std::string(value.data(), value_bytes);
}

Result<Xattrs> Entry::read_xattrs() const {
  Xattrs xattrs;
  for (const std::string& name : TRY(list_xattrs())) {
    if (is_portable_xattr(name)) {
      xattrs[name] = TRY(read_xattr(name));
    }
  }
  return xattrs;
}

Result<std::string> Entry::read_link() const {
  std::array<char, PATH_MAX> target{};
  const ssize_t byte_count = readlinkat(file_.get(), "", target.data(), target.size());
  TRY(check_call(byte_count, "readlink"));
  return std::string(target.data(), byte_count);
}

Result<Bytes> Entry::read_range(uint64_t offset, size_t length) const {
  Bytes data(length);
  for (size_t done_bytes = 0; done_bytes < data.size();) {
    const ssize_t byte_count = pread(file_.get(), &data[done_bytes], length - done_bytes,
                                     static_cast<off_t>(offset + done_bytes));
    TRY(check_call(byte_count, "read"));
    done_bytes += byte_count;
    data.resize(byte_count == 0 ? done_bytes : length);
  }
  return data;
}

Result<bool> Entry::has_holes() const {
  if (status_.st_blocks * static_cast<off_t>(kSectorBytes) >= status_.st_size) {
    return false;
  }
  const off_t offset = lseek(file_.get(), 0, SEEK_HOLE);
  TRY(check_call(offset, "lseek"));
  return offset < status_.st_size;
}

Result<DataRange> Entry::find_data(uint64_t offset) const {
  const auto size = static_cast<uint64_t>(status_.st_size);
  const off_t start = lseek(file_.get(), static_cast<off_t>(offset), SEEK_DATA);
  if (start < 0 && errno == ENXIO) {
    return DataRange{size, size};
  }
  TRY(check_call(start, "lseek"));
  const off_t end = lseek(file_.get(), start, SEEK_HOLE);
  TRY(check_call(end, "lseek"));
  return DataRange{std::min<uint64_t>(start, size), std::min<uint64_t>(end, size)};
}

Status Entry::require_unchanged_content() const {
  struct stat status{};
  TRY(check_call(fstat(file_.get(), &status), "fstat"));
  return has_equal_status(status_, status)
             ? Status()
             : make_error(EAGAIN, "the file has changed during the copy");
}

Status Entry::add_link(int directory, const std::string& name) const {
  return check_call(
      linkat(AT_FDCWD, get_descriptor_path().c_str(), directory, name.c_str(), AT_SYMLINK_FOLLOW),
      "link");
}

// A change of the owner clears set-ID bits and capabilities, so it comes first.
Status Entry::copy_metadata(const Entry& source) const {
  const std::string path = get_descriptor_path();
  const struct stat& expected = source.status_;
  if (expected.st_uid != status_.st_uid || expected.st_gid != status_.st_gid) {
    TRY(check_call(chown(path.c_str(), expected.st_uid, expected.st_gid), "chown"));
  }
  const Xattrs xattrs = TRY(source.read_xattrs());
  const Xattrs old_xattrs = TRY(read_xattrs());
  for (const auto& [name, value] : old_xattrs) {
    // Another share can finish the same directory.
    if (!xattrs.contains(name) && removexattr(path.c_str(), name.c_str()) != 0 &&
        errno != ENODATA) {
      return make_system_error(errno, fmt::format("removexattr {:?}", name));
    }
  }
  for (const auto& [name, value] : xattrs) {
    TRY(check_call(setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0),
                   fmt::format("setxattr {:?}", name)));
  }
  if (!S_ISLNK(expected.st_mode)) {
    TRY(check_call(chmod(path.c_str(), expected.st_mode & ALLPERMS), "chmod"));
  }
  const timespec times[] = {expected.st_atim, expected.st_mtim};
  return check_call(utimensat(AT_FDCWD, path.c_str(), times, 0), "utimensat");
}

bool has_equal_status(const struct stat& source, const struct stat& copy) {
  const auto get_fields = [](const struct stat& status) {
    return std::tuple(status.st_mode, status.st_uid, status.st_gid, status.st_mtim.tv_sec,
                      status.st_mtim.tv_nsec, S_ISDIR(status.st_mode) ? 0 : status.st_size,
                      status.st_rdev);
  };
  return get_fields(source) == get_fields(copy);
}

}  // namespace tandemfs::tree_import
