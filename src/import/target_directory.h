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
  // With O_PATH.
  Result<Entry> open_entry(const std::string& name) const;

  // These three replace any entry but a directory.
  std::vector<Status> put_files(std::span<LoadedFile> files) const;
  Status copy_entry(const Entry& source, const std::string& name) const;
  Status link_entry(const Entry& copy, const std::string& name) const;

  // Removes the temporary files of any import, unless the directory `source` has the same name.
  Status remove_temporary_files(const Entry& source) const;

 private:
  using Channel = std::unique_ptr<tandemfs_channel, void (*)(tandemfs_channel*)>;

  TargetDirectory(Entry directory, Channel channel, bool may_have_default_acl)
      : directory_(std::move(directory)),
        channel_(std::move(channel)),
        may_have_default_acl_(may_have_default_acl) {}

  // Calls `create` with a temporary name, and renames its file to `name`. It may do so again.
  Status install_entry(const std::string& name,
                       const std::function<Status(const std::string&)>& create) const;
  Result<Entry> create_special_file(const Entry& source, const std::string& name) const;

  Entry directory_;
  Channel channel_;
  bool may_have_default_acl_;
};

}  // namespace tandemfs::tree_import
