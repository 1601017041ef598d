#pragma once

// A list of the node's locked files, their lockers and its surviving holders, in a tmpfs. The
// node's next process reads it, because the holders outlive this one and can use the next mount by
// path.

#include <variant>

#include "base/file_descriptor.h"
#include "fs/coherence/file_locks.h"
#include "fuse/process/descriptor_inspector.h"
#include "fuse/restart/shared_file_locks.h"

namespace tandemfs {

// The content of the files whose writers have exited.
struct AbandonedLocks {
  std::vector<std::filesystem::path> paths;
  FileSet files;  // Omits those that had only locks of processes, which nobody inherits.
  std::vector<SurvivingHolderRecord> surviving_holders;
  std::map<uint32_t, std::set<uint64_t>> inode_numbers_by_locker;  // By process ID.
  // The ID and start ticks of each locker that had not closed its file when the writer exited.
  std::set<std::pair<uint32_t, uint64_t>> lockers;
  // The locked files of writers that still run: a paused predecessor, or a node of a volume's copy.
  FileSet files_of_running_writers;
};

// `node_name` identifies the volume and the node.
Result<AbandonedLocks> read_abandoned_locks(std::string_view node_name);

struct LockHolderFileRecord;

class LockHolderFile final : public FileLockRecorder, public SurvivingHolderRecorder {
 public:
  // The first record creates the file. `devices` are those of the node's mounts. `copies` gets the
  // records of each owner.
  LockHolderFile(std::string_view node_name, const std::set<dev_t>& devices,
                 SharedTable<LockerRecord>& copies);
  // Deletes the file unless it lists a holder.
  ~LockHolderFile() override;

  // Continues the previous process's records of the owners that `locks` has inherited.
  Status inherit_records(const FileLocks& locks);

  Status record_holder(const FileLockOwner& owner, uint32_t thread_id) override;
  void erase_holder(const FileLockOwner& owner) override;
  void record_locker(const FileLockOwner& owner, uint32_t thread_id) override;
  void erase_locker(const FileLockOwner& owner, uint32_t thread_id) override;
  void record_surviving_holder(const SurvivingHolderRecord& holder) override;
  void erase_surviving_holder(const SurvivingHolderRecord& holder) override;

 private:
  using LockerKey = std::pair<FileLockOwner, uint32_t>;  // With LockerRecord::locker_id.
  using RecordKey = std::variant<dev_t, LockerKey, SurvivingHolderRecord::Key>;

  Status create_file();
  Status insert_devices();
  Status insert_owner_record(const FileLockOwner& owner, uint32_t locker_id,
                             const LockHolderFileRecord& record);
  void erase_owner_record(const FileLockOwner& owner, uint32_t locker_id);
  Status insert_record(const RecordKey& key, const LockHolderFileRecord& record);
  void erase_record(const RecordKey& key);
  // Returns false if that is unknown. Requires that the thread is setting a lock of `owner`.
  bool is_process_owner(const FileLockOwner& owner, uint32_t thread_id);

  std::string path_;
  const std::set<dev_t>& devices_;
  SharedTable<LockerRecord>& copies_;
  FileDescriptor file_;  // Has an exclusive flock.
  std::map<RecordKey, size_t> record_indexes_;
  std::vector<size_t> free_indexes_;
  // The thread and owner IDs for which is_process_owner was true. Direct-mapped by thread ID.
  std::array<std::pair<uint32_t, uint64_t>, 1024> process_owners_{};
};

}  // namespace tandemfs
