#include "fs/entry_spool.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "base/detached_thread.h"

namespace tandemfs {
namespace {

constexpr size_t kSegmentBytes = 32 * kKibibyte;
constexpr size_t kMaxResidentSegmentCount = 32;

struct SpooledEntry {
  uint64_t cookie;
  uint64_t inode_number : 48;
  uint64_t type : 8;
  uint64_t name_bytes : 8;
};

tl::unexpected<Error> report_file_error() {
  spdlog::error("cannot keep a directory listing in a temporary file: {}",
                Error{errno}.to_string());
  return make_error(EIO);
}

}  // namespace

// Freeing the file's pages would stop the event loop for about 15 ms for each million entries.
void EntrySpool::FileCloser::operator()(std::FILE* file) const {
  const auto close_file = [file] { std::ignore = std::fclose(file); };
  if (!start_detached_thread(close_file)) {
    close_file();
  }
}

Status EntrySpool::write_last_segment() {
  if (!file_) {
    file_.reset(std::tmpfile());
  }
  Segment& segment = segments_.back();
  if (!file_ || pwrite(fileno(file_.get()), segment.bytes.data(), segment.byte_count,
                       static_cast<off_t>(file_bytes_)) != std::ssize(segment.bytes)) {
    return report_file_error();
  }
  segment.file_offset = std::exchange(file_bytes_, file_bytes_ + segment.byte_count);
  segment.bytes = Bytes();
  return {};
}

Status EntrySpool::append_entry(std::string_view name, uint64_t inode_number, uint8_t type,
                                uint64_t min_cookie) {
  const uint64_t cookie = std::max(min_cookie, get_last_cookie() + 1);
  if (segments_.empty() || segments_.back().byte_count >= kSegmentBytes) {
    if (segments_.size() > kMaxResidentSegmentCount) {
      TRY(write_last_segment());
    }
    // Only the first segment is likely to stay small.
    const size_t expected_bytes =
        segments_.empty() ? 0 : kSegmentBytes + sizeof(SpooledEntry) + NAME_MAX;
    segments_.emplace_back().bytes.reserve(expected_bytes);
  }
  Segment& segment = segments_.back();
  append_struct(segment.bytes, SpooledEntry{cookie, inode_number, type, name.size()});
  append_bytes(segment.bytes, as_byte_span(name));
  segment.byte_count = segment.bytes.size();
  segment.last_cookie = cookie;
  ++entry_count_;
  return {};
}

Result<std::vector<ListedEntry>> EntrySpool::read_entries(uint64_t cookie, size_t max_count) const {
  std::vector<ListedEntry> entries;
  entries.reserve(std::min<uint64_t>(max_count, entry_count_));
  Bytes buffer;
  for (auto segment = std::ranges::upper_bound(segments_, cookie, {}, &Segment::last_cookie);
       segment != segments_.end() && entries.size() < max_count; ++segment) {
    if (segment->bytes.empty()) {
      buffer.resize(segment->byte_count);
      if (pread(fileno(file_.get()), buffer.data(), buffer.size(),
                static_cast<off_t>(segment->file_offset)) != std::ssize(buffer)) {
        return report_file_error();
      }
    }
    ByteReader reader(segment->bytes.empty() ? buffer : segment->bytes);
    while (!reader.empty() && entries.size() < max_count) {
      const SpooledEntry entry = *reader.read_struct<SpooledEntry>();
      const std::string_view name = as_string_view(*reader.read_bytes(entry.name_bytes));
      if (entry.cookie > cookie) {
        entries.push_back({std::string(name), entry.inode_number, static_cast<uint8_t>(entry.type),
                           entry.cookie});
      }
    }
  }
  return entries;
}

}  // namespace tandemfs
