#pragma once

// Reproduces and verifies hard links: two names share a copy exactly if they share a source.
//
// The table is in memory, so a run trusts nothing that another has left. All files that could share
// a copy must therefore belong to one process; see hash_linked_file.

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <filesystem>
#include <map>
#include <mutex>

#include "import/progress.h"
#include "import/target_directory.h"

namespace tandemfs::tree_import {

// It is equal for files that could have one copy, and on all machines that mount the source.
uint64_t hash_linked_file(const struct stat& status);

// Its methods are thread-safe. They take a `source` that has several names, one of those as a
// `path` relative to the destination, and the `directory` of that path.
class LinkTable {
 public:
  explicit LinkTable(const Entry& destination) : destination_(destination) {}

  Status verify_name(const Entry& source, const TargetDirectory& directory,
                     const std::filesystem::path& path);
  // Returns whether it has changed the name.
  Result<bool> import_name(const Entry& source, const TargetDirectory& directory,
                           const std::filesystem::path& path);

  // Follows all other calls. Reports each copy that this run has changed, and that has since lost a
  // name. Overlapping runs can each link some names to a copy of their own, and the last finds
  // that.
  void check_changed_copies(uint32_t thread_count, Progress& progress) const;

 private:
  using FileId = std::pair<dev_t, ino_t>;
  // The change time distinguishes a file that was modified, or whose number was reused, in the run.
  using SourceKey = std::tuple<FileId, time_t, int64_t>;
  struct Copy {
    FileId id;
    std::string path;  // Its first name.
    uint32_t name_count = 1;
    bool is_changed = false;
  };
  // A thread holds the mutex of a file's shard while it compares or copies that file.
  struct Shard {
    std::mutex mutex;
    std::map<SourceKey, Copy> copies;
  };

  static FileId get_file_id(const Entry& entry);
  static SourceKey make_key(const Entry& source);
  Shard& select_shard(const Entry& source);
  // Returns false if the inode of `copy` is already the copy of another file.
  bool claim_copy(const Entry& copy);

  // These require the mutex of `shard`.
  Status compare_name(Shard& shard, const Entry& source, const TargetDirectory& directory,
                      const std::filesystem::path& path);
  Status create_copy(Shard& shard, const Entry& source, const TargetDirectory& directory,
                     const std::filesystem::path& path);

  Result<Entry> open_copy(const Copy& copy) const;
  Status check_name_count(const Copy& copy) const;

  const Entry& destination_;
  std::array<Shard, 1024> shards_;
  std::mutex claim_mutex_;
  boost::unordered_flat_set<FileId> claimed_ids_;
};

}  // namespace tandemfs::tree_import
