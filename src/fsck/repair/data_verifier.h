#pragma once

// After a loss of durable writes, a file may map blocks that hold another file's data. No user may
// be able to read those, so such a file becomes private to the user who repairs.

#include "format/inode_pages.h"
#include "fsck/repair/repair_context.h"

namespace tandemfs {

class DataVerifier {
 public:
  explicit DataVerifier(RepairContext& context) : context_(context) {}

  // Compares the content of `extents` with its checksums, and changes none. If they differ, it
  // makes `inode` a private regular file, which the caller must write, and returns false.
  Task<bool> verify_file(uint64_t address, InodePage& inode, std::span<const Extent> extents);

  // Makes the root directory private if verify_file has found a file without a checksum.
  Task<Status> restrict_root_if_unverified();

 private:
  // Returns a description of the previous owner and mode.
  std::string restrict_access(InodePage& inode) const;

  RepairContext& context_;
  uint64_t unverified_file_count_ = 0;
};

}  // namespace tandemfs
