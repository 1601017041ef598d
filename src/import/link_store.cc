#include "import/link_store.h"

#include <fmt/format.h>

#include "import/comparison.h"
#include "import/directory_stream.h"

namespace tandemfs::tree_import {
namespace {

constexpr size_t kRemovalBatchSize = 128;

Status ignore_existing_name(Status status) {
  return !status && status.error().code == EEXIST ? Status() : status;
}

// With the change time, the key of a modified file is new.
std::string make_key(uint64_t filesystem_id, const struct stat& status) {
  return fmt::format("{:x}-{:x}-{:x}-{:x}.{:x}", filesystem_id, status.st_ino, status.st_size,
                     status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

Status remove_files(DirectoryStream& stream, tandemfs_channel* channel) {
  while (true) {
    const std::vector<ListedName> names = TRY(stream.read_names(kRemovalBatchSize));
    if (names.empty()) {
      return {};
    }
    std::vector<tandemfs_operation> removals;
    removals.reserve(names.size());
    for (const ListedName& listed : names) {
      removals.push_back({.kind = TANDEMFS_REMOVE, .name = listed.name.c_str()});
    }
    TRY(check_call(tandemfs_run_batch(channel, removals.data(), removals.size()), "unlink"));
  }
}

}  // namespace

Result<const TargetDirectory*> LinkStore::open_directory() {
  const std::lock_guard lock(mutex_);
  if (!directory_) {
    TRY(ignore_existing_name(
        check_call(mkdirat(destination_.get_descriptor(), kDirectoryName, S_IRWXU), "mkdir")));
    Entry entry =
        TRY(Entry::open(destination_.get_descriptor(), kDirectoryName, O_PATH | O_DIRECTORY));
    if (entry.get_status().st_uid != geteuid()) {
      return make_error(EPERM, fmt::format("another user owns {}", kDirectoryName));
    }
    const bool has_default_acl = TRY(entry.read_xattrs()).contains(kDefaultAclName);
    directory_ = TRY(TargetDirectory::open(std::move(entry), has_default_acl));
  }
  return &*directory_;
}

Result<bool> LinkStore::import_name(const Entry& source, uint64_t filesystem_id,
                                    const TargetDirectory& directory, const std::string& name) {
  const TargetDirectory& store = *TRY(open_directory());
  const std::string key = make_key(filesystem_id, source.get_status());
  const std::optional<struct stat> existing = TRY(directory.find_status(name));
  std::optional<struct stat> stored = TRY(store.find_status(key));
  if (!stored) {
    if (existing && is_current_copy(source.get_status(), *existing)) {
      TRY(ignore_existing_name(
          check_call(linkat(directory.get_entry().get_descriptor(), name.c_str(),
                            store.get_entry().get_descriptor(), key.c_str(), 0),
                     "link")));
    } else if (std::optional<LoadedFile> file = TRY(load_file(source, key))) {
      TRY(ignore_existing_name(store.put_files({&*file, 1}, /*may_replace=*/false).front()));
    } else {
      TRY(ignore_existing_name(store.copy_entry(source, key, /*may_replace=*/false)));
    }
    stored = TRY(store.find_status(key));
  }
  if (existing && stored && existing->st_ino == stored->st_ino) {
    return false;
  }
  TRY(directory.link_entry(store, key, name));
  return true;
}

Status LinkStore::remove_directory() const {
  const Result<Entry> directory =
      Entry::open(destination_.get_descriptor(), kDirectoryName, O_PATH | O_DIRECTORY);
  if (!directory) {
    return directory.error().code == ENOENT ? Status() : tl::unexpected(directory.error());
  }
  const std::unique_ptr<tandemfs_channel, void (*)(tandemfs_channel*)> channel(
      tandemfs_open_channel(directory->get_descriptor()), tandemfs_close_channel);
  TRY(check_call(channel ? 0 : -1, "tandemfs_open_channel"));
  TRY(remove_files(*TRY(DirectoryStream::open(*directory)), channel.get()));
  return check_call(unlinkat(destination_.get_descriptor(), kDirectoryName, AT_REMOVEDIR), "rmdir");
}

}  // namespace tandemfs::tree_import
