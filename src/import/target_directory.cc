#include "import/target_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdio>
#include <random>

#include "base/checksum.h"

namespace tandemfs::tree_import {
namespace {

constexpr uint64_t kMaxLoadedBytes = 4 * kMebibyte;
constexpr uint64_t kCopyBufferBytes = kMebibyte;

Status copy_range(const Entry& source, const Entry& copy, uint64_t offset, uint64_t end_offset) {
  while (offset < end_offset) {
    const Bytes data =
        TRY(source.read_range(offset, std::min(kCopyBufferBytes, end_offset - offset)));
    if (data.empty()) {
      return make_error(EAGAIN, "the file has shrunk during the copy");
    }
    const ssize_t byte_count =
        pwrite(copy.get_descriptor(), data.data(), data.size(), static_cast<off_t>(offset));
    TRY(check_call(byte_count, "write"));
    offset += byte_count;
  }
  return {};
}

Status copy_content(const Entry& source, const Entry& copy) {
  const off_t size = source.get_status().st_size;
  for (off_t offset = 0; offset < size;) {
    const off_t start = lseek(source.get_descriptor(), offset, SEEK_DATA);
    if (start < 0 && errno == ENXIO) {
      break;
    }
    TRY(check_call(start, "lseek"));
    offset = lseek(source.get_descriptor(), start, SEEK_HOLE);
    TRY(check_call(offset, "lseek"));
    TRY(copy_range(source, copy, start, std::min(offset, size)));
  }
  return check_call(ftruncate(copy.get_descriptor(), size), "ftruncate");
}

}  // namespace

Result<std::optional<LoadedFile>> load_file(const Entry& source, const std::string& name) {
  if (source.get_type() != S_IFREG) {
    return std::nullopt;
  }
  const Entry file = TRY(source.reopen(O_RDONLY));
  const auto size = static_cast<uint64_t>(file.get_status().st_size);
  if (size > kMaxLoadedBytes || TRY(file.has_holes())) {
    return std::nullopt;
  }
  LoadedFile loaded{name, file.get_status()};
  loaded.xattrs = TRY(file.read_xattrs());
  loaded.content = TRY(file.read_range(0, size));
  return loaded;
}

Result<TargetDirectory> TargetDirectory::open(Entry directory, bool may_have_default_acl) {
  Channel channel(tandemfs_open_channel(directory.get_descriptor()), tandemfs_close_channel);
  TRY(check_call(channel ? 0 : -1, "tandemfs_open_channel"));
  return TargetDirectory(std::move(directory), std::move(channel), may_have_default_acl);
}

Result<std::optional<struct stat>> TargetDirectory::find_status(const std::string& name) const {
  struct stat status{};
  const int return_value =
      fstatat(directory_.get_descriptor(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW);
  if (return_value != 0 && errno == ENOENT) {
    return std::nullopt;
  }
  TRY(check_call(return_value, "stat of the copy"));
  return status;
}

std::vector<Status> TargetDirectory::put_files(std::span<LoadedFile> files,
                                               bool may_replace) const {
  std::vector<std::vector<tandemfs_xattr>> xattrs(files.size());
  std::vector<tandemfs_attributes> attributes(files.size());
  std::vector<tandemfs_operation> puts;
  for (size_t index = 0; index < files.size(); ++index) {
    LoadedFile& file = files[index];
    if (may_have_default_acl_) {
      file.xattrs.try_emplace(kAccessAclName);  // An empty value removes an ACL.
    }
    for (const auto& [name, value] : file.xattrs) {
      xattrs[index].push_back({name.c_str(), value.data(), value.size()});
    }
    attributes[index] = {file.status.st_uid,  file.status.st_gid,   file.status.st_atim,
                         file.status.st_mtim, xattrs[index].data(), xattrs[index].size()};
    puts.push_back({.kind = TANDEMFS_PUT,
                    .name = file.name.c_str(),
                    .data = file.content.data(),
                    .size = file.content.size(),
                    .mode = file.status.st_mode,
                    .flags = may_replace ? 0U : TANDEMFS_NOREPLACE,
                    .attributes = &attributes[index]});
  }
  tandemfs_run_batch(channel_.get(), puts.data(), puts.size());
  std::vector<Status> results;
  results.reserve(puts.size());
  for (const tandemfs_operation& put : puts) {
    results.push_back(put.error == 0 ? Status() : make_system_error(put.error, "put"));
  }
  return results;
}

// The next run removes the temporary file of an interrupted one, since it derives the same name.
// Several processes can race for a name that none may replace.
Status TargetDirectory::install_entry(
    const std::string& name, bool may_replace,
    const std::function<Status(const std::string&)>& create) const {
  const int directory = directory_.get_descriptor();
  const uint64_t seed = may_replace ? 0 : std::random_device()();
  const std::string temporary_name =
      fmt::format(".tandemfs-import-{:016x}", compute_checksum(as_byte_span(name), seed));
  unlinkat(directory, temporary_name.c_str(), 0);
  Status status = create(temporary_name);
  if (status) {
    status = check_call(renameat2(directory, temporary_name.c_str(), directory, name.c_str(),
                                  may_replace ? 0 : RENAME_NOREPLACE),
                        "rename");
  }
  if (!status) {
    unlinkat(directory, temporary_name.c_str(), 0);
  }
  return status;
}

Result<Entry> TargetDirectory::create_special_file(const Entry& source,
                                                   const std::string& name) const {
  const int directory = directory_.get_descriptor();
  if (source.get_type() == S_IFLNK) {
    const std::string target = TRY(source.read_link());
    TRY(check_call(symlinkat(target.c_str(), directory, name.c_str()), "symlink"));
  } else {
    TRY(check_call(mknodat(directory, name.c_str(), source.get_type() | S_IRUSR | S_IWUSR,
                           source.get_status().st_rdev),
                   "mknod"));
  }
  Entry copy = TRY(Entry::open(directory, name, O_PATH));
  const struct stat& status = copy.get_status();
  if (copy.get_type() != source.get_type() || status.st_nlink != 1 || status.st_uid != geteuid()) {
    return make_error(EAGAIN, "another process has replaced the temporary file");
  }
  return copy;
}

Status TargetDirectory::copy_entry(const Entry& source, const std::string& name,
                                   bool may_replace) const {
  return install_entry(name, may_replace, [&](const std::string& temporary_name) -> Status {
    if (source.get_type() != S_IFREG) {
      return TRY(create_special_file(source, temporary_name)).copy_metadata(source);
    }
    const Entry file = TRY(source.reopen(O_RDONLY));
    const Entry copy = TRY(Entry::open(directory_.get_descriptor(), temporary_name,
                                       O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR));
    TRY(copy_content(file, copy));
    TRY(copy.copy_metadata(file));
    return check_call(fsync(copy.get_descriptor()), "fsync");
  });
}

Status TargetDirectory::link_entry(const TargetDirectory& source, const std::string& source_name,
                                   const std::string& name) const {
  return install_entry(name, /*may_replace=*/true, [&](const std::string& temporary_name) {
    return check_call(linkat(source.directory_.get_descriptor(), source_name.c_str(),
                             directory_.get_descriptor(), temporary_name.c_str(), 0),
                      "link");
  });
}

}  // namespace tandemfs::tree_import
