#include "import/comparison.h"

#include <fcntl.h>

namespace tandemfs::tree_import {
namespace {

Status compare_range(const Entry& source, const Entry& copy, uint64_t offset, uint64_t end_offset) {
  for (; offset < end_offset; offset += kMebibyte) {
    const size_t length = std::min(kMebibyte, end_offset - offset);
    const Bytes expected = TRY(source.read_range(offset, length));
    TRY(require_equal(TRY(copy.read_range(offset, length)) == expected, "other content"));
  }
  return {};
}

// Each whole block of a hole must be a hole of the copy, so neither needs a read.
Status compare_content(const Entry& source, const Entry& copy) {
  const auto size = static_cast<uint64_t>(source.get_status().st_size);
  if (!TRY(source.has_holes())) {
    return compare_range(source, copy, 0, size);
  }
  for (uint64_t offset = 0; offset < size;) {
    const DataRange data = TRY(source.find_data(offset));
    const uint64_t start = data.start < size ? round_down(data.start, kBlockBytes) : size;
    const DataRange copied_data = TRY(copy.find_data(offset));
    TRY(require_equal(copied_data.start >= start, "data where the source has a hole"));
    offset = std::min(round_up(data.end, kBlockBytes), size);
    TRY(compare_range(source, copy, start, offset));
  }
  return {};
}

// Any read of the source can raise its access time, and readlink that of both.
bool has_valid_access_time(const struct stat& source, const struct stat& copy) {
  return S_ISLNK(source.st_mode) || std::pair(copy.st_atim.tv_sec, copy.st_atim.tv_nsec) <=
                                        std::pair(source.st_atim.tv_sec, source.st_atim.tv_nsec);
}

}  // namespace

Status require_equal(bool is_equal, std::string_view property) {
  return is_equal ? Status() : make_error(EBADMSG, "the copy has " + std::string(property));
}

Status compare_entries(const Entry& source, const Entry& copy) {
  TRY(require_equal(has_equal_status(source.get_status(), copy.get_status()),
                    "another type, mode, owner, size or modification time"));
  TRY(require_equal(has_valid_access_time(source.get_status(), copy.get_status()),
                    "a later access time"));
  const Xattrs xattrs = TRY(source.read_xattrs());
  TRY(require_equal(TRY(copy.read_xattrs()) == xattrs, "other extended attributes"));
  if (source.get_type() == S_IFLNK) {
    const std::string target = TRY(source.read_link());
    return require_equal(TRY(copy.read_link()) == target, "another link target");
  }
  if (source.get_type() != S_IFREG) {
    return {};
  }
  const Entry file = TRY(source.reopen_for_reading());
  return compare_content(file, TRY(copy.reopen_for_reading()));
}

}  // namespace tandemfs::tree_import
