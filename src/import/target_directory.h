#pragma once

// Writes the files of one destination directory. Each gets its final name when it is whole.

#include <functional>
#include <span>
#include <vector>

#include "import/entry.h"
#include "library/tandemfs.h"

namespace tandemfs::tree_import {

// A regular file in memory, for a put.
struct LoadedFile {
  std::string name;
  struct stat status;
  Xattrs xattrs;
  Bytes content;
};

// Returns nullopt for an entry that needs TargetDirectory::copy_entry.
Result<std::optional<LoadedFile>> load_file(const Entry& source, const std::string& name);

// Its methods are thread-safe.
class TargetDirectory {
 public:
  // `may_have_default_acl` makes each put remove the ACL that its file inherits.
  static Result<TargetDirectory> open(Entry directory, bool may_have_default_acl);

  const Entry& get_entry() const { return directory_; }
  // Returns nullopt if `name` is absent.
  Result<std::optional<struct stat>> find_status(const std::string& name) const;

  // Without `may_replace`, these two fail with EEXIST if the name exists.
  std::vector<Status> put_files(std::span<LoadedFile> files, bool may_replace) const;
  Status copy_entry(const Entry& source, const std::string& name, bool may_replace) const;

  Status link_entry(const TargetDirectory& source, const std::string& source_name,
                    const std::string& name) const;

 private:
  using Channel = std::unique_ptr<tandemfs_channel, void (*)(tandemfs_channel*)>;

  TargetDirectory(Entry directory, Channel channel, bool may_have_default_acl)
      : directory_(std::move(directory)),
        channel_(std::move(channel)),
        may_have_default_acl_(may_have_default_acl) {}

  // Calls `create` with a temporary name, and renames its file to `name`.
  Status install_entry(const std::string& name, bool may_replace,
                       const std::function<Status(const std::string&)>& create) const;
  Result<Entry> create_special_file(const Entry& source, const std::string& name) const;

  Entry directory_;
  Channel channel_;
  bool may_have_default_acl_;
};

}  // namespace tandemfs::tree_import
