#pragma once

// The attributes of a directory that need no message and no flush for its times. Every permission
// check asks for them, so a repeated query is answered without a transaction.
//
// They are a function of the images of the inode and the root page, which are immutable. An entry
// is therefore valid exactly while both locks still cache the same images, and nothing has to
// invalidate it. See journal/permission-check-cost.md.

#include <array>

#include "fs/directory/directory.h"

namespace tandemfs {

class AttributeCache {
 public:
  // A transaction body.
  Result<CachedAttributes> read_attributes(Transaction& transaction, InodeId id);
  // Returns what read_attributes would, or null. The caller must check the session's lease.
  const CachedAttributes* find_attributes(const TransactionContext& session, InodeId id) const;

 private:
  struct Entry {
    SharedBytes inode_image;
    SharedBytes root_image;  // Null unless the attributes are complete.
    ResourceId root_resource = 0;
    CachedAttributes value;
  };

  // A prime, because inode numbers are allocated in aligned runs. The images take at most 1.1 MiB.
  static constexpr size_t kEntryCount = 251;

  std::array<Entry, kEntryCount> entries_;
};

}  // namespace tandemfs
