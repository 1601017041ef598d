// Replaces rename, renameat and renameat2 with the ioctl of fuse/handlers/control_channel.h.
// Whenever the ioctl is unavailable, or another errno than the system call's is conceivable, the
// system call runs instead. The functions allocate nothing, keep no state and are no cancellation
// points, so they are as safe in signal handlers and after fork as the originals.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <optional>

#include "fuse/protocol/rename_ioctl_protocol.h"

namespace tandemfs {
namespace {

struct Name {
  int directory = AT_FDCWD;
  const char* path = nullptr;
  size_t prefix_length = 0;  // Up to and including the last slash.

  std::string_view get_prefix() const { return {path, prefix_length}; }
};

// symlinkat copies `path`, or fails with EFAULT, before it rejects the empty name of the link.
bool is_readable_path(const char* path) {
  return syscall(SYS_symlinkat, path, AT_FDCWD, "") != 0 && errno == ENOENT;
}

// Copies the last component to `output`. Returns nullopt unless it is an ordinary name.
std::optional<Name> split_path(int directory, const char* path, char (&output)[NAME_MAX + 1]) {
  if (!is_readable_path(path)) {
    return std::nullopt;
  }
  const char* const slash = std::strrchr(path, '/');
  const std::string_view name = slash != nullptr ? slash + 1 : path;
  const auto prefix_length = static_cast<size_t>(name.data() - path);
  if (name.empty() || name == "." || name == ".." || name.size() > NAME_MAX ||
      prefix_length + kControlPath.size() >= PATH_MAX) {
    return std::nullopt;
  }
  std::memcpy(output, name.data(), name.size());
  return Name{directory, path, prefix_length};
}

class ControlFile {
 public:
  explicit ControlFile(const Name& name) {
    char path[PATH_MAX];
    std::memcpy(path, name.path, name.prefix_length);
    std::memcpy(path + name.prefix_length, kControlPath.data(), kControlPath.size());
    path[name.prefix_length + kControlPath.size()] = '\0';
    fd_ = static_cast<int>(syscall(SYS_openat, name.directory, path,
                                   O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY));
    if (fd_ >= 0) {
      statx(fd_, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO | STATX_MNT_ID, &status_);
    }
  }
  ControlFile(const ControlFile&) = delete;
  ControlFile& operator=(const ControlFile&) = delete;
  ~ControlFile() {
    if (fd_ >= 0) {
      syscall(SYS_close, fd_);
    }
  }

  bool is_open() const { return (status_.stx_mask & STATX_MNT_ID) != 0; }
  uint64_t get_inode_number() const { return status_.stx_ino; }
  uint64_t get_mount_id() const { return status_.stx_mnt_id; }
  int send_request(const RenameIoctl& request) const {
    return ioctl(fd_, kRenameIoctlCommand, &request);
  }

 private:
  int fd_;
  struct statx status_{};
};

// Returns 0 or errno, or nullopt if nothing has changed and the system call must decide.
std::optional<int> try_rename_by_ioctl(int source_directory, const char* source_path,
                                       int target_directory, const char* target_path,
                                       unsigned flags) {
  RenameIoctl request{.flags = flags};
  const auto source = split_path(source_directory, source_path, request.source_name);
  const auto target = split_path(target_directory, target_path, request.target_name);
  if (!source || !target || (flags & ~RENAME_NOREPLACE) != 0) {
    return std::nullopt;
  }
  const ControlFile source_control(*source);
  if (!source_control.is_open()) {
    return std::nullopt;
  }
  request.target_control_number = source_control.get_inode_number();
  std::optional<ControlFile> target_control;
  if (source->directory != target->directory || source->get_prefix() != target->get_prefix()) {
    target_control.emplace(*target);
    if (!target_control->is_open() ||
        target_control->get_mount_id() != source_control.get_mount_id()) {
      return std::nullopt;
    }
    request.target_control_number = target_control->get_inode_number();
  }
  const int result = source_control.send_request(request);
  if (result == kRenamed) {
    return 0;
  }
  // The kernel would report no other error before ENOENT or EEXIST.
  const bool is_final =
      result < 0 && (errno == ENOENT || errno == EEXIST || is_outcome_unknown(errno));
  return is_final ? std::optional(errno) : std::nullopt;
}

decltype(&rename) original_rename = nullptr;
decltype(&renameat) original_renameat = nullptr;
decltype(&renameat2) original_renameat2 = nullptr;

// Runs at load time, or earlier if another library's constructor renames a file.
[[gnu::constructor]] void find_original_functions() {
  if (original_renameat2 == nullptr) {
    original_rename = reinterpret_cast<decltype(&rename)>(dlsym(RTLD_NEXT, "rename"));
    original_renameat = reinterpret_cast<decltype(&renameat)>(dlsym(RTLD_NEXT, "renameat"));
    original_renameat2 = reinterpret_cast<decltype(&renameat2)>(dlsym(RTLD_NEXT, "renameat2"));
  }
}

int rename_file(int source_directory, const char* source_path, int target_directory,
                const char* target_path, unsigned flags, auto call_original) {
  const int saved_errno = errno;
  const std::optional<int> error =
      try_rename_by_ioctl(source_directory, source_path, target_directory, target_path, flags);
  errno = error.value_or(0) != 0 ? *error : saved_errno;
  if (!error) {
    find_original_functions();
    return call_original();
  }
  return *error == 0 ? 0 : -1;
}

}  // namespace

extern "C" {

[[gnu::visibility("default")]] int rename(const char* source, const char* target) noexcept {
  return rename_file(AT_FDCWD, source, AT_FDCWD, target, 0,
                     [&] { return original_rename(source, target); });
}

[[gnu::visibility("default")]] int renameat(int source_directory, const char* source,
                                            int target_directory, const char* target) noexcept {
  return rename_file(source_directory, source, target_directory, target, 0, [&] {
    return original_renameat(source_directory, source, target_directory, target);
  });
}

[[gnu::visibility("default")]] int renameat2(int source_directory, const char* source,
                                             int target_directory, const char* target,
                                             unsigned flags) noexcept {
  return rename_file(source_directory, source, target_directory, target, flags, [&] {
    return original_renameat2(source_directory, source, target_directory, target, flags);
  });
}

}  // extern "C"

}  // namespace tandemfs
