#include "fs/operations/put.h"

#include <unistd.h>

#include "base/planted_bug.h"
#include "fs/coherence/data_change.h"
#include "fs/directory/directory_times.h"
#include "fs/directory/directory_writer.h"
#include "fs/directory/rename_coalescing.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/permissions.h"
#include "fs/operations/create.h"
#include "fs/operations/name_resolution.h"
#include "fs/operations/rename.h"
#include "fs/operations/set_attributes.h"
#include "fs/operations/write.h"
#include "fs/operations/xattr_operations.h"

namespace tandemfs {
namespace {

Result<Directory> open_writable_parent(Transaction& transaction, const Credentials& caller,
                                       const PutRequest& request) {
  Directory directory = TRY(open_parent(transaction, caller, request.directory, request.name));
  TRY(check_permission(caller, directory.inode, W_OK | X_OK));
  return directory;
}

// With attributes, the final mode follows the extended attributes, which need write permission.
NewInode describe_inode(const PutRequest& request) {
  return {.mode = S_IFREG |
                  (request.attributes != nullptr ? S_IRUSR | S_IWUSR : request.mode & ALLPERMS)};
}

// A later wait for space would waste this node's turn in the queues for the exclusive locks. The
// units stay unclaimed if they are there, since each claim occupies the reservation page.
Status require_available_units(Transaction& transaction, ChunkKind kind, uint64_t unit_count) {
  if (transaction.get_session().slot_allocator->get_available_unit_count(kind) < unit_count) {
    TRY(transaction.claim_units(kind, unit_count));
  }
  return {};
}

Result<size_t> find_staged_page_index(Transaction& transaction, InodeId id) {
  const std::optional<size_t> index =
      transaction.get_session().slot_allocator->find_staged_orphan(id);
  return index ? Result<size_t>(*index) : make_error(kStagedFileLost);
}

Result<Inode> link_staged_file(Transaction& transaction, InodeId id) {
  const size_t page_index = TRY(find_staged_page_index(transaction, id));
  Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
  if (!is_bug_planted(PlantedBug::kKeepStagedOrphan)) {
    transaction.slot_allocator_changes.removed_orphan = {page_index,
                                                         {inode.get_address(), inode.generation}};
  }
  inode.link_count = 1;
  inode.change_time_ns = get_wall_time_ns();
  inode.store_page(transaction);
  return inode;
}

Result<Inode> create_file(const Credentials& caller, const Directory& directory,
                          const PutRequest& request, ByteSpan content) {
  Inode inode = TRY(allocate_inode(caller, directory, describe_inode(request)));
  if (content.empty()) {
    inode.store_page(directory.get_transaction());
  } else {
    TRY(write_to_inode(directory.get_transaction(), caller, inode, 0, content));
  }
  return inode;
}

// A change of the owner clears set-ID bits and capabilities, so it comes first.
Status set_initial_attributes(Transaction& transaction, const Credentials& caller, InodeId id,
                              const PutRequest& request) {
  const InitialAttributes& attributes = *request.attributes;
  const AttributeChanges owner{.uid = attributes.uid, .gid = attributes.gid};
  TRY(set_inode_attributes(transaction, caller, id, owner));
  transaction.data_change->must_announce_owner = false;  // No kernel knows the inode.
  for (const auto& [name, value] : attributes.xattrs) {
    TRY(set_inode_xattr(transaction, caller, id, name, value, /*flags=*/0));
  }
  const AttributeChanges rest{.mode = request.mode & ALLPERMS,
                              .access_time_ns = attributes.access_time_ns,
                              .modification_time_ns = attributes.modification_time_ns};
  TRY(set_inode_attributes(transaction, caller, id, rest));
  return {};
}

}  // namespace

Result<RenameResult> put_file(Transaction& transaction, const Credentials& caller,
                              const PutRequest& request, ByteSpan content,
                              std::optional<InodeId> staged_file) {
  const Directory directory = TRY(open_writable_parent(transaction, caller, request));
  const HashedName name = directory.make_hashed_name(request.name);
  if (!staged_file) {
    TRY(require_available_units(transaction, ChunkKind::kInodes, 1));
    TRY(require_available_units(transaction, ChunkKind::kData,
                                divide_rounding_up(content.size(), kBlockBytes)));
  }
  TRY(prepare_directory_change(directory));

  // A coalesced put has left no trace but the directory's times. Attributes might have been
  // refused.
  const OverwrittenName overwritten_name{directory.inode.id, name};
  const bool is_coalescable =
      request.may_replace && request.attributes == nullptr && permits_coalescing(directory);
  transaction.coalescable_name = is_coalescable ? &overwritten_name : nullptr;
  auto found = directory.find_entry(name, LockMode::kExclusive);
  transaction.coalescable_name = nullptr;
  if (!found && found.error().code == kCoalesced) {
    TRY(record_directory_change(directory));
    return RenameResult{.is_coalesced = true};
  }
  std::optional<Inode> target;
  if (const auto entry = TRY(std::move(found))) {
    if (!request.may_replace) {
      return report_existing_name(transaction, *entry);
    }
    target = TRY(load_entry_target(transaction, *entry, LockMode::kExclusive));
    TRY(check_removal_permission(caller, directory.inode, *target));
    if (target->id.is_directory) {
      return make_error(EISDIR);
    }
  }

  const Inode inode = TRY(staged_file ? link_staged_file(transaction, *staged_file)
                                      : create_file(caller, directory, request, content));
  if (request.attributes != nullptr) {
    TRY(set_initial_attributes(transaction, caller, inode.id, request));
  }
  hand_over_to_consumer(transaction, inode);
  if (target) {
    TRY(remove_overwritten_file(directory, name, *target, inode));
  }
  TRY(set_directory_entry(directory, name, EntryTarget::from_inode(inode),
                          EntryChangeKind::kOther));
  TRY(record_directory_change(directory));
  return RenameResult{inode.id, target ? std::optional(target->id) : std::nullopt};
}

Result<InodeId> create_staged_file(Transaction& transaction, const Credentials& caller,
                                   const PutRequest& request) {
  const Directory directory = TRY(open_writable_parent(transaction, caller, request));
  Inode inode = TRY(allocate_inode(caller, directory, describe_inode(request)));
  transaction.slot_allocator_changes.is_added_orphan_staged = true;
  remove_link(transaction, inode);
  return inode.id;
}

Result<WriteResult> append_to_staged_file(Transaction& transaction, const Credentials& caller,
                                          InodeId id, ByteSpan data) {
  TRY(find_staged_page_index(transaction, id));
  return write_inode(transaction, caller, id, std::nullopt, data);
}

}  // namespace tandemfs
