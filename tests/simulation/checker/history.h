#pragma once

// The record of what the clients of one workload sent and received. The checkers see nothing else.

#include <map>
#include <string>
#include <vector>

#include "fs/types.h"
#include "runtime/scheduler.h"

namespace tandemfs {

// Identifies a file or directory independently of its inode number. The creator stores it as the
// inode's gid, so every result reveals it, even if the creator crashed. Odd for a directory.
using FileTag = uint32_t;
inline constexpr FileTag kNoFile = 0;
// The directory of the workload, which exists before the first operation.
inline constexpr FileTag kRootTag = 1;
constexpr bool is_directory_tag(FileTag tag) { return tag % 2 == 1; }

inline constexpr uint32_t kInitialPermissions = 0755;

using NameIndex = uint32_t;

// A point in the total order of all invocations, returns and faults.
struct Timestamp {
  uint64_t order = 0;
  Duration time{};

  bool operator<(const Timestamp& other) const { return order < other.order; }
};

enum class OperationType : uint8_t {
  kLookup,
  kGetAttributes,
  kRead,
  kGetXattr,
  kList,
  kClose,
  kCreate,
  kOpenOrCreate,
  kLink,
  kUnlink,
  kRemoveDirectory,
  kRename,
  kPut,  // Both of its paths are the target.
  kWrite,
  kTruncate,
  kChangeMode,
  kSetXattr,
  kPreallocate,  // With KEEP_SIZE, so that no read may show it.
  kPunchHole,
  kSync,
};

struct ListedName {
  NameIndex name = 0;
  uint64_t inode_number = 0;

  auto operator<=>(const ListedName&) const = default;
};

struct Operation {
  OperationType type = OperationType::kLookup;
  uint32_t node = 0;
  FileTag file = kNoFile;  // The inode argument, or the tag for an inode that is created.
  FileTag directory = kNoFile;
  NameIndex name = 0;
  FileTag target_directory = kNoFile;
  NameIndex target_name = 0;
  RenameMode rename_mode = RenameMode::kReplace;
  bool is_append = false;
  bool is_truncating = false;  // O_TRUNC.
  uint64_t offset = 0;
  uint64_t length = 0;  // Of a read or write, or the new size.
  uint32_t permissions = 0;
  uint32_t data_seed = 0;
  uint64_t xattr_checksum = 0;  // Of the value that is set; 0 removes it.
  // When the client requested the oldest reference that it passes.
  Timestamp reference_time;
  // When the open of `file` returned. It identifies the descriptor.
  Timestamp open_time;

  Timestamp invoke_time;
  std::optional<Timestamp> return_time;  // Unset if the node was killed first.

  int error = 0;
  Attributes attributes;
  RenameResult renamed;
  uint64_t byte_count = 0;
  // Set by the search for an interrupted write that a full volume may have shortened.
  std::optional<uint64_t> max_block_count;
  uint64_t end_offset = 0;
  uint64_t checksum = 0;
  std::vector<ListedName> listed_names;

  uint32_t get_descriptor() const { return open_time.order; }
  bool is_mutation() const { return type >= OperationType::kCreate; }
  bool has_opened_existing_file() const {
    return type == OperationType::kOpenOrCreate && return_time && error == 0 &&
           attributes.gid != file;
  }
};

class History {
 public:
  explicit History(std::string title) : title_(std::move(title)) {}

  const std::string& get_title() const { return title_; }
  const std::vector<Operation>& get_operations() const { return operations_; }
  Operation& get_operation(size_t index) { return operations_[index]; }
  size_t add_operation(Operation operation);

  NameIndex intern_name(const std::string& name);
  const std::string& get_name(NameIndex index) const { return names_[index]; }
  FileTag allocate_tag(bool is_directory) { return 2 * ++tag_count_ + (is_directory ? 1 : 0); }

  // Declares an empty child of the root that exists before the first operation.
  void add_initial_directory(const std::string& name) {
    initial_directories_.emplace(intern_name(name), allocate_tag(true));
  }
  const std::map<NameIndex, FileTag>& get_initial_directories() const {
    return initial_directories_;
  }

  std::string describe(const Operation& operation) const;

 private:
  std::string title_;
  std::vector<Operation> operations_;
  std::vector<std::string> names_;
  std::map<std::string, NameIndex> name_indexes_;
  std::map<NameIndex, FileTag> initial_directories_;
  uint32_t tag_count_ = 0;
};

}  // namespace tandemfs
