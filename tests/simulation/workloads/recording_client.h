#pragma once

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/workloads/kernel_directory_cache.h"

namespace tandemfs {

// A descriptor with one reference to an inode, which the destructor drops.
struct OpenInode {
  OpenInode(FileSystem& owner, const Operation& open);
  OpenInode(const OpenInode&) = delete;
  OpenInode& operator=(const OpenInode&) = delete;
  ~OpenInode() { file_system.drop_references(id, 1); }

  FileSystem& file_system;
  InodeId id;
  FileTag tag;
  Timestamp reference_time;
  Timestamp open_time;
  OpenFile open_file;
  bool needs_close = false;
};

// Null after a failed operation.
using Handle = std::shared_ptr<OpenInode>;

struct Path {
  Handle directory;
  std::string name;
};

// Performs operations on one node and records each in a history. The checker judges the results,
// so a method returns only what a workload needs in order to continue.
class RecordingClient {
 public:
  RecordingClient(SimulatedCluster& cluster, History& history, uint32_t node)
      : cluster_(cluster),
        history_(history),
        file_system_(cluster.get_file_system(node)),
        node_(node) {}

  void enable_directory_cache() { cache_ = std::make_unique<KernelDirectoryCache>(file_system_); }

  // Opens the workload's directory, a child of the volume's root. It is not recorded.
  Task<Handle> open_workload_directory(std::string name);

  Task<Handle> lookup(Path path);
  Task<Handle> create_file(Path path) { return create(std::move(path), S_IFREG); }
  Task<Handle> create_directory(Path path) { return create(std::move(path), S_IFDIR); }
  Task<Handle> open_or_create(Path path, bool is_truncating);
  Task<bool> link(Handle file, Path path);
  Task<bool> unlink(Path path);
  Task<bool> remove_directory(Path path);
  // `source_file` is the caller's reference to the source, if it has one.
  Task<bool> rename(Path source, Path target, RenameMode mode = RenameMode::kReplace,
                    Handle source_file = nullptr);
  // Stores a new file with `length` bytes. `mode` is not kExchange.
  Task<bool> put(Path path, uint64_t length, RenameMode mode);

  Task<std::optional<Attributes>> get_attributes(Handle inode);
  Task<> change_mode(Handle inode, uint32_t permissions);
  Task<> truncate(Handle file, uint64_t size);
  Task<> read(Handle file, uint64_t offset, uint64_t length);
  // Appends if `offset` is nullopt.
  Task<bool> write(Handle file, std::optional<uint64_t> offset, uint64_t length);
  // A `length` of 0 removes the attribute.
  Task<> set_xattr(Handle file, uint64_t length);
  Task<> get_xattr(Handle file);
  // `type` is kPreallocate or kPunchHole. Only a range of up to 50 blocks is punched atomically.
  Task<> allocate_range(OperationType type, Handle file, uint64_t offset, uint64_t length);
  Task<bool> sync(Handle inode);
  // Required after a write, before the handle is dropped. Does nothing for a handle that is null or
  // has not written. The handle stays usable, like a duplicate of the descriptor.
  Task<bool> close(Handle file);
  // One pass without "." and "..", with up to `max_delay` between its calls.
  Task<std::vector<std::string>> list(Handle directory, Duration max_delay = {});

 private:
  Operation make_operation(OperationType type, const Handle& inode, const Path& path = {});
  size_t record_invocation(Operation operation);
  // Returns whether the operation succeeded.
  template <typename T>
  bool record_return(size_t index, const Result<T>& result);
  Handle record_opened_inode(size_t index, const Result<Attributes>& result);
  Task<Result<std::vector<ListedName>>> read_listing(InodeId directory, Duration max_delay);
  Task<Handle> create(Path path, uint32_t type);
  Task<> set_attributes(Operation operation, InodeId inode, AttributeChanges changes);

  SimulatedCluster& cluster_;
  History& history_;
  FileSystem& file_system_;
  uint32_t node_;
  const Credentials root_user_;
  std::unique_ptr<KernelDirectoryCache> cache_;
};

}  // namespace tandemfs
