#pragma once

// The transaction bodies of the operations on names. FileSystem documents their behavior.

#include "fs/directory/directory.h"

namespace tandemfs {

// Opens a directory in which `caller` is about to resolve `name`.
Task<Result<Directory>> open_parent(Transaction& transaction, const Credentials& caller, InodeId id,
                                    std::string_view name);

Task<Result<Inode>> load_entry_target(Transaction& transaction, EntryTarget target, LockMode mode);

Task<Result<Attributes>> look_up_name(Transaction& transaction, const Credentials& caller,
                                      InodeId directory_id, std::string_view name);

// With `open_flags`, opens an existing regular file instead of failing with EEXIST.
Task<Result<Attributes>> create_inode(Transaction& transaction, const Credentials& caller,
                                      InodeId directory_id, std::string_view name,
                                      const NewInode& request, std::optional<int> open_flags);

Task<Result<Attributes>> link_inode(Transaction& transaction, const Credentials& caller,
                                    InodeId inode_id, InodeId directory_id, std::string_view name);

// unlink, or rmdir if `is_directory`.
Task<Status> remove_name(Transaction& transaction, const Credentials& caller, InodeId directory_id,
                         std::string_view name, bool is_directory,
                         std::optional<InodeId> expected_inode = {});

}  // namespace tandemfs
