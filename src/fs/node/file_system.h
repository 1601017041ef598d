#pragma once

// One node's view of the volume. Any number of operations may run at once, on the scheduler that
// mounted it. Each is atomic and linearizable across the cluster, checks POSIX permissions, and
// fails with the errno of a local filesystem. While the node is fenced, operations stall; the
// node rejoins and completes each exactly once.
//
// Every change is durable before its call returns, and before any caller on any node sees it.
// Concurrent calls share a journal write. MountOptions::buffers_writes makes the only exception.
//
// Arguments passed by reference or view must outlive the returned task. Destroy every unfinished
// task and every listing before the filesystem; destroying it without unmount is a node crash.

#include <string_view>

#include "fs/coherence/restart_state.h"
#include "fs/directory/listing.h"
#include "fs/mount_options.h"
#include "fs/types.h"
#include "runtime/ready_or_task.h"

namespace tandemfs {

class DirectoryWatch;
class FileLocks;
class KernelFile;
class KernelInode;
class KernelPermissionCache;
class MoveWatcher;
class PageCache;
class PermissionSubscriber;
class SizeSubscriber;
class WriteBuffers;
class VolumeInspector;

inline constexpr uint64_t kMaxSinglePutBytes = 256 * kKibibyte;

// Whether a query confirms the node's admission, which may take a ping; see session_runner.h.
enum class Confirmation : uint8_t {
  kRequired,
  // An earlier operation of the same system call has done so. The kernel checks permission, by a
  // GETATTR, before each LOOKUP and open. See journal/inherited-confirmation.md.
  kInherited,
};

class FileSystem {
 public:
  // Joins the cluster, waiting for servers that are unreachable. Fails, with a message, for a
  // wrong key, a foreign or newer volume, and a node id that is in use or out of range.
  static Task<Result<std::unique_ptr<FileSystem>>> mount(Network& network, MountOptions options);
  virtual ~FileSystem() = default;

  // Closes the journal, returns reserved space and leaves the cluster. Requires that no
  // operation is in progress. Drops all references.
  virtual Task<> unmount() = 0;

  // Gives up the admission, and waits up to a lease for the replay of the journal. Operations then
  // stall, and the exit of the process delays no other node.
  virtual Task<> suspend_membership() = 0;
  // Rejoins as after a fence.
  virtual void resume_membership() = 0;
  // Buffers no new file, and returns whether all write buffers have ended within `timeout`.
  virtual Task<bool> suspend_write_buffering(Duration timeout) = 0;
  virtual void resume_write_buffering() = 0;

  virtual InodeId get_root() const = 0;
  // Whether a confirmation would now need no ping.
  virtual bool is_lease_trusted() const = 0;

  // lookup, create, open_or_create and link each add one reference to the inode that they
  // return. A referenced inode is not freed, whichever node unlinks it.
  virtual void drop_references(InodeId inode, uint64_t count) = 0;
  // Requires an inode that is referenced already.
  virtual void add_reference(InodeId inode) = 0;

  // For a directory, lookup returns no current size, link count or times; get_attributes does.
  virtual Task<Result<Attributes>> lookup(const Credentials& caller, InodeId directory,
                                          std::string_view name,
                                          Confirmation confirmation = Confirmation::kRequired) = 0;
  virtual Task<Result<Attributes>> get_attributes(
      InodeId inode, Confirmation confirmation = Confirmation::kRequired) = 0;
  // Returns what lookup does, and never waits for the writers of a directory.
  virtual Task<Result<Attributes>> get_inode_fields(InodeId inode) = 0;
  // Waits for no more than get_inode_fields does.
  virtual ReadyOrTask<Result<CachedAttributes>> get_cached_attributes(
      InodeId directory, Confirmation confirmation = Confirmation::kRequired) = 0;
  virtual Task<Result<Attributes>> set_attributes(const Credentials& caller, InodeId inode,
                                                  AttributeChanges changes) = 0;
  // `mask` combines R_OK, W_OK and X_OK. Opening an inode is this check alone.
  virtual Task<Status> check_access(const Credentials& caller, InodeId inode, int mask,
                                    Confirmation confirmation = Confirmation::kRequired) = 0;

  // Extended attributes, ACLs included, with the rules of xattr(7) and acl(5).
  virtual Task<Result<std::string>> get_xattr(
      const Credentials& caller, InodeId inode, std::string_view name,
      Confirmation confirmation = Confirmation::kRequired) = 0;
  virtual Task<Result<std::vector<std::string>>> list_xattrs(const Credentials& caller,
                                                             InodeId inode) = 0;
  // Removes the attribute if `value` is nullopt. `flags` is 0, XATTR_CREATE or XATTR_REPLACE.
  virtual Task<Status> set_xattr(const Credentials& caller, InodeId inode, std::string_view name,
                                 std::optional<std::string_view> value, int flags) = 0;

  // Creates an inode of any type. Fails with EEXIST if the name exists.
  virtual Task<Result<Attributes>> create(const Credentials& caller, InodeId directory,
                                          std::string_view name, NewInode inode) = 0;
  // The same for a regular file, but a success returns before it is durable, and sets `record`. The
  // caller must pass that to wait_for_record before it reports the success. Other operations wait.
  virtual Task<Result<Attributes>> begin_create(const Credentials& caller, InodeId directory,
                                                std::string_view name, uint32_t mode,
                                                RecordId& record) = 0;
  // Returns true once `record` is durable, and false if a fence has kept it from taking effect.
  virtual Task<Result<bool>> wait_for_record(RecordId record) = 0;
  // open(O_CREAT) without O_EXCL. If the name is a regular file, checks the access mode of
  // `open_flags` and applies O_TRUNC. Fails with EISDIR for a directory and EEXIST for another
  // type.
  virtual Task<Result<Attributes>> open_or_create(const Credentials& caller, InodeId directory,
                                                  std::string_view name, uint32_t mode,
                                                  int open_flags) = 0;
  virtual Task<Result<Attributes>> link(const Credentials& caller, InodeId inode, InodeId directory,
                                        std::string_view name) = 0;
  virtual Task<Status> unlink(const Credentials& caller, InodeId directory,
                              std::string_view name) = 0;
  // Fails with ESTALE instead of removing another inode than `expected_inode`.
  virtual Task<Status> remove_directory(const Credentials& caller, InodeId directory,
                                        std::string_view name,
                                        std::optional<InodeId> expected_inode = {}) = 0;
  // Resolves both names under their locks, so losing a race onto a name is not an error.
  // Fails with ESTALE if `expected_target` is set and does not have the target name.
  virtual Task<Result<RenameResult>> rename(const Credentials& caller, InodeId source_directory,
                                            std::string_view source_name, InodeId target_directory,
                                            std::string_view target_name, RenameMode mode,
                                            std::optional<InodeId> expected_target = {}) = 0;
  // Stores `content`, of at most kMaxSinglePutBytes, as a new file under a name. It has the effect
  // and the errors of a rename from a name that nobody has seen.
  virtual Task<Result<RenameResult>> put(const Credentials& caller, const PutRequest& request,
                                         ByteSpan content) = 0;
  // The same for any `size`. `read_part` returns content from `offset`, at least one byte, which
  // stays valid until its next call. It starts again at offset 0 after a fence.
  using PartReader = std::function<Task<Result<ByteSpan>>(uint64_t offset)>;
  virtual Task<Result<RenameResult>> put_in_parts(const Credentials& caller,
                                                  const PutRequest& request, uint64_t size,
                                                  const PartReader& read_part) = 0;
  // Whether the directory `ancestor` is `directory` or one of its ancestors.
  virtual Task<Result<bool>> is_ancestor(InodeId ancestor, InodeId directory) = 0;

  // Reads a regular file, or the target of a symbolic link. Returns fewer bytes only at the end.
  // A fill of the page cache passes no `file`.
  virtual Task<Result<Bytes>> read(InodeId inode, uint64_t offset, uint64_t length) = 0;
  // Appends if `offset` is nullopt. Up to 256 KiB, it takes effect whole or fails. A longer
  // write may be short.
  virtual Task<Result<WriteResult>> write(const Credentials& caller, InodeId inode,
                                          std::optional<uint64_t> offset, ByteSpan data,
                                          OpenFile file = {}) = 0;
  // fallocate(2), with FALLOC_FL_KEEP_SIZE, PUNCH_HOLE or ZERO_RANGE in `mode`.
  // It is not atomic: a failure, or a reader, may find the range partly changed.
  // JournaledChange::byte_count advances over the part of the range that needs no further change.
  virtual Task<Status> allocate_range(const Credentials& caller, InodeId inode, int mode,
                                      uint64_t offset, uint64_t length, OpenFile file = {}) = 0;
  // lseek(2) with SEEK_DATA or SEEK_HOLE.
  virtual Task<Result<uint64_t>> seek(InodeId inode, uint64_t offset, SeekTarget target) = 0;
  // fsync of a file or directory. Only buffered writes need it to be durable.
  virtual Task<Status> sync(InodeId inode) = 0;

  virtual WriteBuffers& get_write_buffers() = 0;
  virtual FileLocks& get_file_locks() = 0;
  virtual MoveWatcher& get_move_watcher() = 0;
  virtual VolumeInspector& get_inspector() = 0;
  // Destroy these three before the filesystem.
  virtual std::unique_ptr<PermissionSubscriber> create_permission_subscriber(
      KernelPermissionCache& kernel) = 0;
  virtual std::unique_ptr<SizeSubscriber> create_size_subscriber(InodeId inode, KernelFile& kernel,
                                                                 uint64_t kernel_inode_id) = 0;
  virtual std::unique_ptr<PageCache> create_page_cache(InodeId inode, KernelInode& kernel,
                                                       uint64_t kernel_inode_id) = 0;

  // Requires a reference to `directory`. Destroy the watch before the filesystem.
  virtual std::unique_ptr<DirectoryWatch> watch_directory(InodeId directory) = 0;
  virtual std::unique_ptr<DirectoryListing> open_listing(InodeId directory) = 0;
  // When the next listing of `directory` should start, so that repeated ones leave time for
  // writers.
  virtual Instant get_next_listing_time(InodeId directory) const = 0;
  virtual Task<Result<VolumeStatistics>> get_statistics() = 0;

  // See the functions of MembershipClient with these names.
  virtual void record_serial_section(size_t mount_index, Instant start_time) = 0;
  virtual void report_oldest_call_age(Duration age) = 0;

  // Whether the node has no session or no lease, so that operations wait.
  virtual bool is_stalled() const = 0;
  // Also returns if the node has been refused for good. Unlike an operation, it may be cancelled.
  virtual Task<> wait_for_end_of_stall() = 0;
};

}  // namespace tandemfs
