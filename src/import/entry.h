#pragma once

// A file of any type in the source or the destination. Users may own the directories of both, so
// every access goes through a descriptor, and none follows a symbolic link.

#include <sys/stat.h>

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace tandemfs::tree_import {

using Xattrs = std::map<std::string, std::string>;

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";

// Whether the name has one meaning on all filesystems. No other attribute is copied or compared.
bool is_portable_xattr(std::string_view name);

struct DataRange {
  uint64_t start = 0;
  uint64_t end = 0;
};

// Converts the return value of a system call. `call` names it in the error.
Status check_call(ssize_t return_value, std::string_view call);

class Entry {
 public:
  // Without O_PATH in `flags`, the caller must know that the entry is no device.
  static Result<Entry> open(int directory, const std::string& name, int flags, mode_t mode = 0);

  int get_descriptor() const { return file_.get(); }
  int release_descriptor() { return file_.release(); }
  // At the time of the open.
  const struct stat& get_status() const { return status_; }
  mode_t get_type() const { return status_.st_mode & S_IFMT; }

  Result<Entry> reopen(int flags) const;
  // Reads of the result keep the access time, if the process may ask for that.
  Result<Entry> reopen_for_reading() const;
  Result<std::vector<std::string>> list_xattrs() const;
  Result<std::string> read_xattr(const std::string& name) const;
  // Returns only the portable ones.
  Result<Xattrs> read_xattrs() const;
  Result<std::string> read_link() const;
  // Returns fewer than `length` bytes only at the end of the file.
  Result<Bytes> read_range(uint64_t offset, size_t length) const;
  Result<bool> has_holes() const;
  // Returns the next data at or after `offset`, or an empty range at the end of the file.
  Result<DataRange> find_data(uint64_t offset) const;
  // Fails if the file has been written since the open, so that the reads may have mixed contents.
  Status require_unchanged_content() const;

  Status add_link(int directory, const std::string& name) const;

  // Gives this entry the owner, extended attributes, mode and times of `source`.
  Status copy_metadata(const Entry& source) const;

 private:
  Entry(FileDescriptor file, const struct stat& status) : file_(std::move(file)), status_(status) {}
  static Result<Entry> adopt_descriptor(int descriptor);

  // Most calls refuse a descriptor with O_PATH.
  std::string get_descriptor_path() const;

  FileDescriptor file_;
  struct stat status_;
};

// Whether the type, mode, owner, modification time, size and device number are equal.
bool has_equal_status(const struct stat& source, const struct stat& copy);

}  // namespace tandemfs::tree_import
