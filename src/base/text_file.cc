#include "base/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdlib>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace tandemfs {

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const std::string context = "cannot read " + path.string();
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return make_system_error(errno, context);
  }
  std::string text;
  std::array<char, kBlockBytes> buffer;
  while (text.size() <= kMebibyte) {
    const ssize_t byte_count = read(file.get(), buffer.data(), buffer.size());
    if (byte_count < 0) {
      return make_system_error(errno, context);
    }
    if (byte_count == 0) {
      return text;
    }
    text.append(buffer.data(), byte_count);
  }
  return make_system_error(EFBIG, context);
}

Status write_text_file(const std::filesystem::path& path, std::string_view text, mode_t mode,
                       IfExists if_exists) {
  const std::string context = "cannot create " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) {
    return make_system_error(errno, context);
  }
  const FileDescriptor directory(
      open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  errno = ENOSPC;  // A short write does not set errno.
  const bool is_written =
      write(file.get(), text.data(), text.size()) == std::ssize(text) &&
      fchmod(file.get(), mode) == 0 && fsync(file.get()) == 0 &&
      (if_exists == IfExists::kFail ? link : rename)(temporary_path.c_str(), path.c_str()) == 0;
  const int error_code = errno;
  unlink(temporary_path.c_str());
  if (!is_written) {
    return make_system_error(error_code, context);
  }
  if (fsync(directory.get()) != 0) {
    return make_system_error(errno, context);
  }
  return {};
}

}  // namespace tandemfs
