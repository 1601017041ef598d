#pragma once

// A list of the node's locked files and their lockers, in a tmpfs. The node's next process reads
// it, because the holders outlive this one and can use the next mount by path.

#include "base/file_descriptor.h"
#include "fs/file_locks.h"
#include "fuse/descriptor_inspector.h"

namespace tandemfs {

// The content of the files whose writers have exited.
struct AbandonedLocks {
  std::vector<std::filesystem::path> paths;
  FileSet files;
  std::map<uint32_t, std::set<uint64_t>> inode_numbers_by_locker;  // By process ID.
  // The locked files of writers that still run: a paused predecessor, or a node of a volume's copy.
  FileSet files_of_running_writers;
};

// `node_name` identifies the volume and the node.
Result<AbandonedLocks> read_abandoned_locks(std::string_view node_name);

class LockHolderFile final : public FileLockRecorder {
 public:
  // The first record creates the file. `devices` are those of the node's mounts by then.
  LockHolderFile(std::string_view node_name, const std::set<dev_t>& devices);
  // Deletes the file unless it lists a holder.
  ~LockHolderFile() override;

  Status record_holder(const FileLockOwner& owner, uint32_t thread_id) override;
  void erase_holder(const FileLockOwner& owner) override;

 private:
  Status create_file();

  std::string path_;
  const std::set<dev_t>& devices_;
  FileDescriptor file_;  // Has an exclusive flock.
  std::map<FileLockOwner, size_t> record_indexes_;
  std::vector<size_t> free_indexes_;
};

}  // namespace tandemfs
