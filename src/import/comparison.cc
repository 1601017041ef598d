#include "import/comparison.h"

#include <fcntl.h>

namespace tandemfs::tree_import {
namespace {

Status require_equal(bool is_equal, std::string_view property) {
  return is_equal ? Status() : make_error(EBADMSG, "the copy has " + std::string(property));
}

Status compare_content(const Entry& source, const Entry& copy) {
  const auto size = static_cast<uint64_t>(source.get_status().st_size);
  for (uint64_t offset = 0; offset < size; offset += kMebibyte) {
    const size_t length = std::min(kMebibyte, size - offset);
    const Bytes expected = TRY(source.read_range(offset, length));
    TRY(require_equal(TRY(copy.read_range(offset, length)) == expected, "other content"));
  }
  return {};
}

}  // namespace

bool is_current_copy(const struct stat& source, const struct stat& copy) {
  return has_equal_status(source, copy) &&
         std::pair(source.st_ctim.tv_sec, source.st_ctim.tv_nsec) <
             std::pair(copy.st_ctim.tv_sec, copy.st_ctim.tv_nsec);
}

Status compare_entries(const Entry& source, const Entry& copy) {
  TRY(require_equal(has_equal_status(source.get_status(), copy.get_status()),
                    "another type, mode, owner, size or modification time"));
  const Xattrs xattrs = TRY(source.read_xattrs());
  TRY(require_equal(TRY(copy.read_xattrs()) == xattrs, "other extended attributes"));
  if (source.get_type() == S_IFLNK) {
    const std::string target = TRY(source.read_link());
    return require_equal(TRY(copy.read_link()) == target, "another link target");
  }
  if (source.get_type() != S_IFREG) {
    return {};
  }
  const Entry file = TRY(source.reopen(O_RDONLY));
  return compare_content(file, TRY(copy.reopen(O_RDONLY)));
}

}  // namespace tandemfs::tree_import
