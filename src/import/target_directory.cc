#include "import/target_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>
#include <cstdio>
#include <random>

#include "base/checksum.h"
#include "import/directory_stream.h"

namespace tandemfs::tree_import {
namespace {

constexpr uint64_t kMaxLoadedBytes = 4 * kMebibyte;
constexpr uint64_t kCopyBufferBytes = kMebibyte;
constexpr std::string_view kTemporaryPrefix = ".tandemfs-import-";
// Each overlapping run removes the temporary files of a directory once.
constexpr int kMaxInstallAttemptCount = 4;

// The checksum shows that an import has created the name.
std::string make_temporary_name(uint64_t id) {
  return fmt::format("{}{:016x}-{:016x}", kTemporaryPrefix, id,
                     compute_checksum(get_struct_bytes(id), 0));
}

bool is_temporary_name(std::string_view name) {
  if (!name.starts_with(kTemporaryPrefix)) {
    return false;
  }
  uint64_t id = 0;
  std::from_chars(name.data() + kTemporaryPrefix.size(), name.data() + name.size(), id, 16);
  return name == make_temporary_name(id);
}

uint64_t generate_temporary_id() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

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
  for (DataRange data; std::cmp_less(data.end, size);) {
    data = TRY(source.find_data(data.end));
    TRY(copy_range(source, copy, data.start, data.end));
  }
  TRY(source.require_unchanged_content());
  return check_call(ftruncate(copy.get_descriptor(), size), "ftruncate");
}

}  // namespace

Result<std::optional<LoadedFile>> load_file(const Entry& source, const std::string& name) {
  if (source.get_type() != S_IFREG) {
    return std::nullopt;
  }
  const Entry file = TRY(source.reopen_for_reading());
  const auto size = static_cast<uint64_t>(file.get_status().st_size);
  if (size > kMaxLoadedBytes || TRY(file.has_holes())) {
    return std::nullopt;
  }
  LoadedFile loaded{name, file.get_status()};
  loaded.xattrs = TRY(file.read_xattrs());
  loaded.content = TRY(file.read_range(0, size));
  TRY(file.require_unchanged_content());
  return loaded;
}

Result<TargetDirectory> TargetDirectory::open(Entry directory, bool may_have_default_acl) {
  Channel channel(tandemfs_open_channel(directory.get_descriptor()), tandemfs_close_channel);
  TRY(check_call(channel ? 0 : -1, "tandemfs_open_channel"));
  return TargetDirectory(std::move(directory), std::move(channel), may_have_default_acl);
}

Result<Entry> TargetDirectory::open_entry(const std::string& name) const {
  return Entry::open(directory_.get_descriptor(), name, O_PATH);
}

std::vector<Status> TargetDirectory::put_files(std::span<LoadedFile> files) const {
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

// Each attempt has a name of its own, so it can rename only the file that it has itself completed.
Status TargetDirectory::install_entry(
    const std::string& name, const std::function<Status(const std::string&)>& create) const {
  const int directory = directory_.get_descriptor();
  for (int attempt_count = 1;; ++attempt_count) {
    const std::string temporary_name = make_temporary_name(generate_temporary_id());
    Status status = create(temporary_name);
    if (status) {
      status = check_call(renameat(directory, temporary_name.c_str(), directory, name.c_str()),
                          "rename");
    }
    // A rename between two names of one file also leaves it.
    unlinkat(directory, temporary_name.c_str(), 0);
    const bool may_be_removed =
        !status && (status.error().code == ENOENT || status.error().code == ESTALE);
    if (!may_be_removed || attempt_count == kMaxInstallAttemptCount) {
      return status;
    }
  }
}

Status TargetDirectory::remove_temporary_files(const Entry& source) const {
  return TRY(DirectoryStream::open(directory_))->visit_names([&](const ListedName& listed) {
    const char* const name = listed.name.c_str();
    if (!is_temporary_name(name) ||
        faccessat(source.get_descriptor(), name, F_OK, AT_SYMLINK_NOFOLLOW) == 0) {
      return Status();
    }
    const int return_value = unlinkat(directory_.get_descriptor(), name, 0);
    return check_call(errno == ENOENT ? 0 : return_value, "unlink of a temporary file");
  });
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

Status TargetDirectory::copy_entry(const Entry& source, const std::string& name) const {
  return install_entry(name, [&](const std::string& temporary_name) -> Status {
    if (source.get_type() != S_IFREG) {
      return TRY(create_special_file(source, temporary_name)).copy_metadata(source);
    }
    const Entry file = TRY(source.reopen_for_reading());
    const Entry copy = TRY(Entry::open(directory_.get_descriptor(), temporary_name,
                                       O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR));
    TRY(copy_content(file, copy));
    TRY(copy.copy_metadata(file));
    return check_call(fsync(copy.get_descriptor()), "fsync");
  });
}

Status TargetDirectory::link_entry(const Entry& copy, const std::string& name) const {
  const auto add_link = std::bind_front(&Entry::add_link, &copy, directory_.get_descriptor());
  const Status status = add_link(name);
  return status || status.error().code != EEXIST ? status : install_entry(name, add_link);
}

}  // namespace tandemfs::tree_import
