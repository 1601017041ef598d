#include "cluster/random_operations.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cstring>

#include "format/acl.h"

namespace tandemfs {
namespace {

// Explicit times are before this one, and the current time is after it.
constexpr time_t kMaxExplicitSeconds = 1'000'000'000;
constexpr size_t kXattrBufferBytes = 8192;

Outcome convert_result(int64_t result) { return {get_errno(result)}; }

// Follows symbolic links. Returns 0 if `path` does not resolve.
mode_t find_mode(const Path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_mode : 0;
}

std::string describe_time(const timespec& time) {
  return time.tv_sec < kMaxExplicitSeconds ? fmt::format("{}.{:09}", time.tv_sec, time.tv_nsec)
                                           : "recent";
}

std::string describe_status(const struct stat& status) {
  return fmt::format("mode {:o} owner {}:{} links {} size {} device {:x} mtime {}", status.st_mode,
                     status.st_uid, status.st_gid, status.st_nlink,
                     S_ISDIR(status.st_mode) ? 0 : status.st_size, status.st_rdev,
                     describe_time(status.st_mtim));
}

std::string describe_data(const std::string& data) {
  return fmt::format("{} bytes, hash {:x}", data.size(), std::hash<std::string>()(data));
}

Outcome get_xattr(const Path& path, const std::string& name, size_t buffer_bytes) {
  std::string value(buffer_bytes, '\0');
  const ssize_t size = lgetxattr(path.c_str(), name.c_str(), value.data(), value.size());
  return size < 0 ? Outcome{errno} : Outcome{0, fmt::format("{}: {}", size, describe_data(value))};
}

// The order of the names is unspecified.
Outcome list_xattrs(const Path& path, size_t buffer_bytes) {
  std::string list(buffer_bytes, '\0');
  const ssize_t size = llistxattr(path.c_str(), list.data(), list.size());
  if (size < 0) {
    return {errno};
  }
  std::vector<std::string> entries;
  for (const char* name = list.c_str(); *name != 0; name += std::strlen(name) + 1) {
    entries.push_back(fmt::format("{}={}", name, get_xattr(path, name, kXattrBufferBytes).value));
  }
  std::ranges::sort(entries);
  return {0, fmt::format("{}: {}", size, fmt::join(entries, " "))};
}

// Where ext4 reports holes depends on its page cache, so this compares what a sparse copy gets.
Outcome copy_data_segments(const FileDescriptor& file, off_t offset) {
  std::string copy(get_status(file).st_size, '\0');
  if (lseek(file.get(), offset, SEEK_HOLE) < 0) {
    return {errno};
  }
  while ((offset = lseek(file.get(), offset, SEEK_DATA)) >= 0) {
    const off_t end_offset = lseek(file.get(), offset, SEEK_HOLE);
    if (end_offset <= offset) {
      return {0, fmt::format("a hole at {} for data at {}", end_offset, offset)};
    }
    copy.replace(offset, end_offset - offset, read_range(file, offset, end_offset - offset));
    offset = end_offset;
  }
  const int error = errno;
  return {error == ENXIO ? 0 : error, describe_data(copy)};
}

}  // namespace

std::string describe_file(const Path& path) {
  const struct stat status = get_status(path);
  std::string text = describe_status(status) + ", " + list_xattrs(path, kXattrBufferBytes).value;
  if (S_ISREG(status.st_mode)) {
    text += ", " + describe_data(read_file(path));
  } else if (S_ISLNK(status.st_mode)) {
    text += ", target " + std::filesystem::read_symlink(path).string();
  }
  return text;
}

Operation OperationGenerator::generate_operation(const User& user) {
  paths_.clear();
  for (const auto& entry : std::filesystem::recursive_directory_iterator(reference_)) {
    paths_.push_back(entry.path().lexically_relative(reference_));
  }
  std::ranges::sort(paths_);
  switch (choose_below(7)) {
    case 0:
    case 5:
      return generate_creation(user);
    case 1:
      return generate_removal_or_rename();
    case 2:
      return generate_data_operation();
    case 3:
      return generate_space_operation();
    case 4:
      return generate_xattr_operation();
    default:
      return generate_attribute_operation();
  }
}

Path OperationGenerator::choose_name() {
  if (choose_below(8) != 0) {
    return choose_from({"a", "b", "c", "d"});
  }
  // Every byte that a name may hold, in a name of the greatest length or one more.
  std::string name;
  for (int byte = 1; byte < 256; ++byte) {
    name.push_back(byte == '/' ? '.' : static_cast<char>(byte));
  }
  return choose_below(4) == 0 ? name + "x" : name;
}

// Usually an existing path.
Path OperationGenerator::choose_source() {
  return paths_.empty() || choose_below(8) == 0 ? choose_target()
                                                : paths_[choose_below(paths_.size())];
}

// Usually an existing regular file.
Path OperationGenerator::choose_file() {
  Path path = choose_source();
  for (int attempt = 0; attempt < 3 && !S_ISREG(find_mode(reference_ / path)); ++attempt) {
    path = choose_source();
  }
  return path;
}

// The mount is nodev, and nothing may open the reference's devices.
bool OperationGenerator::is_device_or_socket(const Path& path) const {
  const mode_t mode = find_mode(reference_ / path);
  return S_ISCHR(mode) || S_ISBLK(mode) || S_ISSOCK(mode);
}

// Usually a path whose parent is a directory.
Path OperationGenerator::choose_target() {
  Path parent = paths_.empty() || choose_below(4) == 0 ? "" : paths_[choose_below(paths_.size())];
  if (!S_ISDIR(get_status(reference_ / parent).st_mode) && choose_below(8) != 0) {
    parent = parent.parent_path();
  }
  return parent / choose_name();
}

mode_t OperationGenerator::choose_mode() {
  return choose_from<mode_t>(
      {0777, 0777, 0777, 0755, 0770, 0750, 0700, 0666, 0555, 02777, 04777, 01777, 01770, 06766});
}

Operation OperationGenerator::generate_creation(const User& user) {
  const Path path = choose_target();
  const mode_t mode = choose_mode();
  const uint64_t kind = choose_below(8);
  if (kind < 2) {
    return {fmt::format("mkdir {} {:o}", path.string(), mode),
            [=](const Path& root) { return convert_result(mkdir((root / path).c_str(), mode)); }};
  }
  if (kind == 2) {
    const Path target = choose_name();
    return {fmt::format("symlink {} {}", target.string(), path.string()), [=](const Path& root) {
              return convert_result(symlink(target.c_str(), (root / path).c_str()));
            }};
  }
  if (kind == 4 || is_device_or_socket(path)) {
    const auto type = choose_from<mode_t>({S_IFIFO, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK, S_IFREG});
    const dev_t device_number = makedev(60, choose_below(1 << 20));  // Reserved for local use.
    return {fmt::format("mknod {} {:o}", path.string(), type | mode),
            [=](const Path& root) {
              return convert_result(mknod((root / path).c_str(), type | mode, device_number));
            },
            {user.uid != 0 && (S_ISCHR(type) || S_ISBLK(type)) ? EPERM : 0}};
  }
  // fs.protected_hardlinks may be off for the reference, and exempts the owner.
  const Path source = choose_source();
  struct stat status{};
  if (kind == 3 && lstat((reference_ / source).c_str(), &status) == 0 &&
      (user.uid == 0 || (status.st_uid == user.uid && !S_ISDIR(status.st_mode)))) {
    return {fmt::format("link {} {}", source.string(), path.string()), [=](const Path& root) {
              return convert_result(link((root / source).c_str(), (root / path).c_str()));
            }};
  }
  const int flags =
      O_CREAT | O_NONBLOCK | choose_from({O_RDONLY, O_WRONLY | O_EXCL, O_RDWR | O_TRUNC});
  return {fmt::format("open {} flags {:o} mode {:o}", path.string(), flags, mode),
          [=](const Path& root) { return Outcome{try_open(root / path, flags, mode)}; }};
}

Operation OperationGenerator::generate_removal_or_rename() {
  const Path path = choose_source();
  const uint64_t kind = choose_below(5);
  if (kind < 2) {
    const int flags = kind == 0 ? 0 : AT_REMOVEDIR;
    return {fmt::format("unlinkat {} flags {:x}", path.string(), flags), [=](const Path& root) {
              return convert_result(unlinkat(AT_FDCWD, (root / path).c_str(), flags));
            }};
  }
  const Path target = choose_below(2) == 0 ? choose_source() : choose_target();
  const auto flags = choose_from<unsigned>({0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE});
  return {fmt::format("rename {} {} flags {}", path.string(), target.string(), flags),
          [=](const Path& root) { return Outcome{try_rename(root / path, root / target, flags)}; },
          {try_open(reference_ / path, O_PATH | O_NOFOLLOW),
           flags == RENAME_EXCHANGE ? try_open(reference_ / target, O_PATH | O_NOFOLLOW)
                                    : try_open((reference_ / target).parent_path(), O_PATH)}};
}

Operation OperationGenerator::generate_data_operation() {
  const Path path = choose_file();
  const auto offset = static_cast<off_t>(choose_below(choose_from({10, 10'000, 1'000'000})));
  const size_t length = 1 + choose_below(choose_from({10, 10'000, 300'000}));
  const uint64_t kind = choose_below(4);
  if (kind == 0 || is_device_or_socket(path)) {
    return {fmt::format("truncate {} {}", path.string(), offset), [=](const Path& root) {
              return convert_result(truncate((root / path).c_str(), offset));
            }};
  }
  const int flags = kind == 1 ? O_RDONLY : choose_from({O_WRONLY, O_RDWR, O_WRONLY | O_APPEND});
  const uint64_t data_seed = random_();
  return {fmt::format("transfer {} flags {:o} offset {} length {}", path.string(), flags, offset,
                      length),
          [=](const Path& root) -> Outcome {
            const FileDescriptor file(open((root / path).c_str(), flags | O_NONBLOCK | O_CLOEXEC));
            if (!file) {
              return {errno};
            }
            if (S_ISFIFO(get_status(file).st_mode)) {
              return {};
            }
            if (S_ISDIR(get_status(file).st_mode)) {
              return {0, fmt::to_string(fmt::join(list_names(root / path), " "))};
            }
            if (flags == O_RDONLY) {
              return {0, describe_data(read_range(file, offset, length))};
            }
            write_range(file, offset, generate_data(length, data_seed));
            return {0, describe_status(get_status(file))};
          }};
}

Operation OperationGenerator::generate_attribute_operation() {
  const Path path = choose_source();
  switch (choose_below(5)) {
    case 0:
      return {"lstat " + path.string(), [=](const Path& root) -> Outcome {
                struct stat status{};
                const int error = get_errno(lstat((root / path).c_str(), &status));
                return {error, describe_status(status)};
              }};
    case 1: {
      const mode_t mode = choose_mode();
      return {fmt::format("chmod {} {:o}", path.string(), mode),
              [=](const Path& root) { return convert_result(chmod((root / path).c_str(), mode)); }};
    }
    case 2: {
      const auto uid = choose_from<uid_t>({~0U, 5001, 5002});
      const auto gid = choose_from<gid_t>({6000, 6001, 6002});
      return {fmt::format("lchown {} {}:{}", path.string(), uid, gid), [=](const Path& root) {
                return convert_result(lchown((root / path).c_str(), uid, gid));
              }};
    }
    case 3: {
      const int mask = static_cast<int>(choose_below(8));
      return {fmt::format("access {} {}", path.string(), mask), [=](const Path& root) {
                return convert_result(access((root / path).c_str(), mask));
              }};
    }
    default: {
      const auto choose_time = [&] {
        return timespec{
            choose_from<time_t>({-2'000'000'000, -1, 0, kMaxExplicitSeconds - 1}),
            choose_from<int64_t>({UTIME_NOW, UTIME_NOW, UTIME_OMIT, 0, 123, 999'999'999})};
      };
      const std::array times = {choose_time(), choose_time()};
      return {fmt::format("utimensat {} {} {}", path.string(), times[0].tv_nsec, times[1].tv_nsec),
              [=](const Path& root) -> Outcome {
                if (utimensat(AT_FDCWD, (root / path).c_str(), times.data(), AT_SYMLINK_NOFOLLOW) !=
                    0) {
                  return {errno};
                }
                // The reference also changes access times when it is read.
                return {0, times[0].tv_nsec == UTIME_OMIT
                               ? ""
                               : describe_time(get_status(root / path).st_atim)};
              }};
    }
  }
}

Operation OperationGenerator::generate_space_operation() {
  const Path path = choose_file();
  if (!S_ISREG(find_mode(reference_ / path))) {
    return generate_attribute_operation();
  }
  const uint64_t alignment = choose_from({1, 4096});
  const auto offset =
      static_cast<off_t>(round_down(choose_below(choose_from({10, 20'000, 1'000'000})), alignment));
  const auto length =
      static_cast<off_t>(round_up(1 + choose_below(choose_from({10, 20'000, 400'000})), alignment));
  if (choose_below(4) == 0) {
    return {fmt::format("seek {} from {}", path.string(), offset), [=](const Path& root) {
              const FileDescriptor file(open((root / path).c_str(), O_RDONLY | O_CLOEXEC));
              return file ? copy_data_segments(file, offset) : Outcome{errno};
            }};
  }
  const int mode = choose_from({0, FALLOC_FL_ZERO_RANGE, FALLOC_FL_PUNCH_HOLE}) |
                   choose_from({0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_KEEP_SIZE});
  return {fmt::format("fallocate {} mode {:x} offset {} length {}", path.string(), mode, offset,
                      length),
          [=, reference = reference_](const Path& root) -> Outcome {
            const FileDescriptor file(open((root / path).c_str(), O_WRONLY | O_CLOEXEC));
            if (!file || fallocate(file.get(), mode, offset, length) != 0) {
              return {errno};
            }
            // ext4 of Linux 6.1 ignores a hole beyond the end, and so clears no set-ID bit.
            if (root == reference && offset >= get_status(file).st_size) {
              std::ignore = fallocate(file.get(), FALLOC_FL_KEEP_SIZE, offset, 1);
            }
            // Whether ext4 changes the times for a hole beyond the end depends on its version.
            const timespec times[] = {{0, UTIME_NOW}, {0, UTIME_NOW}};
            futimens(file.get(), times);
            return {0, describe_status(get_status(file))};
          }};
}

// Usually valid.
std::string OperationGenerator::choose_acl() {
  const auto choose_entry = [&](uint16_t tag, uint32_t id = ~0U) {
    return AclEntry{tag, choose_from<uint16_t>({7, 7, 7, 6, 5, 3, 1, 0}), id};
  };
  Acl acl = {choose_entry(ACL_USER_OBJ), choose_entry(ACL_GROUP_OBJ), choose_entry(ACL_OTHER)};
  if (choose_below(5) != 0) {
    acl.push_back(choose_entry(ACL_MASK));
    for (const uint32_t id : {5001, 5002, 5003, 6000, 6001, 6002}) {
      if (choose_below(3) == 0) {
        acl.push_back(choose_entry(id < 6000 ? ACL_USER : ACL_GROUP, id));
      }
    }
  }
  std::ranges::sort(acl, {}, [](const AclEntry& entry) { return std::pair(entry.tag, entry.id); });
  if (choose_below(10) == 0) {
    acl.erase(acl.begin() + static_cast<ptrdiff_t>(choose_below(acl.size())));
  }
  return encode_acl(acl);
}

Operation OperationGenerator::generate_xattr_operation() {
  const Path path = choose_source();
  const bool is_acl = choose_below(2) == 0;
  std::string name(is_acl ? choose_from({kAccessAclName, kDefaultAclName})
                          : choose_from<std::string_view>(
                                {"user.a", "user.a", "user.\xff b", "trusted.a", "security.a",
                                 "security.capability", "user.", "system.a", "other"}));
  // Revision 2 with one permitted capability. All values together fit in one ext4 block.
  const std::string value = is_acl ? choose_acl()
                            : name == "security.capability"
                                ? std::string("\0\0\0\2\1", 5).append(15, '\0')
                                : generate_data(choose_from({0, 3, 700}), random_());
  const auto buffer_bytes = choose_from<size_t>({0, 5, kXattrBufferBytes, kXattrBufferBytes});
  const int flags = choose_from<int>({0, 0, XATTR_CREATE, XATTR_REPLACE});
  const std::string subject = fmt::format("{} {} buffer {}", path.string(), name, buffer_bytes);
  switch (choose_below(7)) {
    case 0:
      return {"listxattr " + subject,
              [=](const Path& root) { return list_xattrs(root / path, buffer_bytes); }};
    case 1:
    case 2:
      return {"getxattr " + subject,
              [=](const Path& root) { return get_xattr(root / path, name, buffer_bytes); }};
    case 3:
      return {"removexattr " + subject, [=](const Path& root) {
                return convert_result(lremovexattr((root / path).c_str(), name.c_str()));
              }};
    default:
      return {fmt::format("setxattr {} flags {}", subject, flags), [=](const Path& root) {
                return convert_result(lsetxattr((root / path).c_str(), name.c_str(), value.data(),
                                                value.size(), flags));
              }};
  }
}

}  // namespace tandemfs
