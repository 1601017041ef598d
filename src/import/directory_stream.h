#pragma once

#include <dirent.h>
#include <fcntl.h>

#include <functional>
#include <mutex>
#include <vector>

#include "import/entry.h"

namespace tandemfs::tree_import {

struct ListedName {
  std::string name;
  uint8_t type = DT_UNKNOWN;
};

// One listing of a directory, which several threads can share.
class DirectoryStream {
 public:
  static Result<std::unique_ptr<DirectoryStream>> open(const Entry& directory) {
    Entry file = TRY(directory.reopen_for_reading().map_error(
        [](const Error& error) { return make_system_error(error.code, "opendir").value(); }));
    auto stream = std::make_unique<DirectoryStream>();
    stream->stream_.reset(fdopendir(file.get_descriptor()));
    TRY(check_call(stream->stream_ ? file.release_descriptor() : -1, "opendir"));
    return stream;
  }

  // Calls `visit` with each remaining name, until that fails.
  Status visit_names(const std::function<Status(const ListedName&)>& visit) {
    constexpr size_t kBatchNameCount = 1024;
    for (size_t count = kBatchNameCount; count == kBatchNameCount;) {
      const std::vector<ListedName> names = TRY(read_names(kBatchNameCount));
      for (const ListedName& listed : names) {
        TRY(visit(listed));
      }
      count = names.size();
    }
    return {};
  }

  // Returns fewer than `max_count` names only at the end. Omits "." and "..".
  Result<std::vector<ListedName>> read_names(size_t max_count) {
    const std::lock_guard lock(mutex_);
    std::vector<ListedName> names;
    while (names.size() < max_count) {
      errno = 0;
      const dirent* const entry = readdir(stream_.get());
      if (entry == nullptr) {
        TRY(check_call(errno == 0 ? 0 : -1, "readdir"));
        break;
      }
      if (const std::string_view name = entry->d_name; name != "." && name != "..") {
        names.push_back({std::string(name), entry->d_type});
      }
    }
    return names;
  }

 private:
  std::mutex mutex_;
  std::unique_ptr<DIR, int (*)(DIR*)> stream_{nullptr, closedir};
};

}  // namespace tandemfs::tree_import
