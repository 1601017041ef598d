#include "simulation/checker/reference_model.h"

#include <algorithm>

namespace tandemfs {

// The evaluation of one operation.
class OperationCheck {
 public:
  OperationCheck(ReferenceModel& model, const Operation& operation)
      : model_(model), operation_(operation) {}

  bool run() {
    if (operation_.error == ENOSPC) {
      return model_.faults_.may_run_out_of_space && may_allocate();
    }
    if (operation_.error == ESTALE) {
      return is_reference_lost();
    }
    const bool is_success_legal = apply();
    return !has_seen_coalesced_file_ &&
           (operation_.error == 0 ? is_success_legal && !has_failed_ : has_failed_);
  }

 private:
  uint64_t get(Field field, FileTag file, uint32_t subkey = 0) const {
    return model_.store_.get({field, file, subkey});
  }
  void set(Field field, FileTag file, uint64_t value) { model_.store_.set({field, file}, value); }
  bool is_coalesced(FileTag file) const {
    return model_.store_.get({Field::kIsCoalesced, file}) != 0;
  }
  FileTag get_entry() {
    const FileTag file = get(Field::kEntry, operation_.directory, operation_.name);
    has_seen_coalesced_file_ |= is_coalesced(file);
    return file;
  }
  void set_entry(FileTag directory, NameIndex name, FileTag file) {
    model_.store_.set({Field::kEntry, directory, name}, file);
    if (is_directory_tag(file)) {
      set(Field::kParent, file, directory);
    }
  }
  void change_link_count(FileTag file, int change) {
    set(Field::kLinkCount, file, get(Field::kLinkCount, file) + change);
  }
  bool is_unlinked(FileTag file) { return get(Field::kLinkCount, file) == 0; }
  uint64_t get_size(FileTag file) { return model_.contents_.get_size(get(Field::kContent, file)); }

  // Evaluates a precondition unless the operation is recorded with another error.
  template <typename Condition>
  bool fails_with(int error, Condition is_violated) {
    if (!has_failed_ && (operation_.error == 0 || operation_.error == error)) {
      has_failed_ = is_violated();
    }
    return has_failed_;
  }
  // Whether the preconditions have decided the outcome.
  bool is_decided() const { return has_failed_ || operation_.error != 0; }

  bool may_allocate() const {
    return operation_.is_mutation() && operation_.type != OperationType::kUnlink &&
           operation_.type != OperationType::kRemoveDirectory &&
           operation_.type != OperationType::kChangeMode && operation_.type != OperationType::kSync;
  }

  // The inode is unlinked and its node was fenced for too long.
  bool is_reference_lost() {
    const bool is_new_file = operation_.type == OperationType::kCreate ||
                             operation_.type == OperationType::kPut ||
                             operation_.type == OperationType::kOpenOrCreate;
    const auto is_freed = [&](FileTag file) {
      return file != kNoFile && is_unlinked(file) &&
             model_.faults_.may_have_lost_references(operation_);
    };
    return is_freed(is_new_file ? kNoFile : operation_.file) || is_freed(operation_.directory) ||
           is_freed(operation_.target_directory);
  }

  bool is_nonempty(FileTag directory) const {
    return !model_.store_.get_entries(directory, 1).empty();
  }

  bool is_ancestor_or_self(FileTag ancestor, FileTag directory) {
    if (!is_directory_tag(ancestor)) {
      return false;
    }
    while (directory != kNoFile && directory != ancestor) {
      directory = get(Field::kParent, directory);
    }
    return directory == ancestor;
  }

  uint64_t count_subdirectories(FileTag directory) {
    return std::ranges::count_if(model_.store_.get_entries(directory), [&](const KeyValue& entry) {
      return is_directory_tag(entry.value);
    });
  }

  bool matches_attributes(FileTag file) {
    if (!operation_.return_time) {
      return true;
    }
    const Attributes& actual = operation_.attributes;
    const uint32_t type = is_directory_tag(file) ? S_IFDIR : S_IFREG;
    if (file != kRootTag && (actual.gid != file || get(Field::kIsCreated, file) == 0 ||
                             actual.mode != (type | get(Field::kPermissions, file)) ||
                             !model_.inodes_.may_have_number(file, actual.id.number))) {
      return false;
    }
    if (!is_directory_tag(file)) {
      return actual.size == get_size(file) && actual.link_count == get(Field::kLinkCount, file);
    }
    return operation_.type != OperationType::kGetAttributes ||
           actual.link_count == (is_unlinked(file) ? 0 : 2 + count_subdirectories(file));
  }

  bool apply_lookup() {
    const FileTag file = get_entry();
    fails_with(ENOENT, [&] { return file == kNoFile; });
    return !is_decided() && matches_attributes(file);
  }

  bool apply_read() {
    const uint64_t size = get_size(operation_.file);
    const uint64_t length = std::min(operation_.length, size - std::min(size, operation_.offset));
    return length == operation_.byte_count &&
           model_.contents_.get_checksum(get(Field::kContent, operation_.file), operation_.offset,
                                         length) == operation_.checksum;
  }

  void check_name_is_free() {
    fails_with(ENOENT, [&] { return is_unlinked(operation_.directory); });
    fails_with(EEXIST, [&] { return get_entry() != kNoFile; });
  }

  void add_file(ContentId content) {
    set_entry(operation_.directory, operation_.name, operation_.file);
    set(Field::kIsCreated, operation_.file, 1);
    set(Field::kLinkCount, operation_.file, 1);
    set(Field::kPermissions, operation_.file, operation_.permissions);
    set(Field::kContent, operation_.file, content);
  }

  bool apply_create() {
    check_name_is_free();
    if (is_decided()) {
      return false;
    }
    add_file(/*content=*/0);
    return matches_attributes(operation_.file);
  }

  bool apply_truncate() {
    const FileTag file = operation_.file;
    if (operation_.length == 0) {
      set(Field::kContent, file, 0);
    } else {
      set(Field::kContent, file,
          model_.contents_.truncate(get(Field::kContent, file), operation_.length));
    }
    return get(Field::kIsCreated, file) != 0 && matches_attributes(file);
  }

  bool apply_open_or_create() {
    const FileTag file = get_entry();
    if (file == kNoFile) {
      return apply_create();
    }
    fails_with(EISDIR, [&] { return is_directory_tag(file); });
    if (is_decided()) {
      return false;
    }
    if (operation_.is_truncating) {
      set(Field::kContent, file, 0);
    }
    return matches_attributes(file);
  }

  bool apply_link() {
    check_name_is_free();
    fails_with(ENOENT, [&] { return is_unlinked(operation_.file); });
    if (is_decided()) {
      return false;
    }
    set_entry(operation_.directory, operation_.name, operation_.file);
    change_link_count(operation_.file, 1);
    return matches_attributes(operation_.file);
  }

  void check_removable(FileTag file, bool expects_directory) {
    fails_with(EISDIR, [&] { return !expects_directory && is_directory_tag(file); });
    fails_with(ENOTDIR,
               [&] { return expects_directory && file != kNoFile && !is_directory_tag(file); });
    fails_with(ENOTEMPTY,
               [&] { return expects_directory && is_directory_tag(file) && is_nonempty(file); });
  }

  bool apply_remove() {
    const FileTag file = get_entry();
    fails_with(ENOENT, [&] { return file == kNoFile; });
    check_removable(file, operation_.type == OperationType::kRemoveDirectory);
    if (is_decided()) {
      return false;
    }
    set_entry(operation_.directory, operation_.name, kNoFile);
    change_link_count(file, -1);
    return true;
  }

  bool is_reported_as_target(FileTag file) const {
    const std::optional<InodeId>& actual = operation_.renamed.target;
    return actual ? file != kNoFile && model_.inodes_.may_have_number(file, actual->number)
                  : file == kNoFile;
  }

  // A coalesced rename has the effect of any other, and the next use of its target name is a
  // rename that replaces it. That one reports the file which the name had before all that it
  // coalesced. An interrupted rename may have been coalesced too.
  bool check_rename_result(FileTag source, FileTag target) {
    const RenameResult& actual = operation_.renamed;
    const bool is_replacing = operation_.rename_mode == RenameMode::kReplace;
    const bool may_be_coalesced = is_replacing && (!operation_.return_time || actual.is_coalesced);
    const auto is_reported = [&](FileTag file) {
      return !is_coalesced(file) && is_reported_as_target(file);
    };
    bool is_target_legal = actual.is_coalesced ? is_replacing && !actual.target && target != kNoFile
                                               : is_reported(target);
    // The chain is erased, so that all orders of the coalesced renames lead to one state.
    for (FileTag file = target; is_replacing && !may_be_coalesced;) {
      const uint64_t replaced = model_.store_.get({Field::kReplacedFile, file});
      if (replaced == 0) {
        break;
      }
      set(Field::kReplacedFile, file, 0);
      file = replaced - 1;
      is_target_legal |= is_reported(file);
    }
    set(Field::kReplacedFile, source, may_be_coalesced ? target + 1 : 0);
    if (actual.is_coalesced) {
      set(Field::kIsCoalesced, source, 1);
    }
    return !operation_.return_time ||
           (is_target_legal && model_.inodes_.may_have_number(source, actual.source.number));
  }

  bool apply_rename() {
    const FileTag target_directory = operation_.target_directory;
    if (fails_with(ENOENT, [&] { return is_unlinked(target_directory); })) {
      return false;
    }
    const FileTag source = get_entry();
    if (source == kNoFile) {
      fails_with(ENOENT, [] { return true; });
      return false;
    }
    const FileTag target = get(Field::kEntry, target_directory, operation_.target_name);
    const bool is_exchange = operation_.rename_mode == RenameMode::kExchange;
    has_seen_coalesced_file_ |=
        operation_.rename_mode != RenameMode::kReplace && is_coalesced(target);
    const bool changes_parent = operation_.directory != target_directory;
    fails_with(ENOENT, [&] { return is_exchange && target == kNoFile; });
    fails_with(EEXIST, [&] {
      return operation_.rename_mode == RenameMode::kNoReplace && target != kNoFile;
    });
    fails_with(EINVAL,
               [&] { return changes_parent && is_ancestor_or_self(source, target_directory); });
    fails_with(is_exchange ? EINVAL : ENOTEMPTY,
               [&] { return changes_parent && is_ancestor_or_self(target, operation_.directory); });
    if (!is_exchange && source != target) {
      check_removable(target, is_directory_tag(source));
    }
    if (is_decided() || source == target) {
      return !is_decided();
    }
    set_entry(target_directory, operation_.target_name, source);
    set_entry(operation_.directory, operation_.name, is_exchange ? target : kNoFile);
    if (!is_exchange && target != kNoFile) {
      change_link_count(target, -1);
    }
    return check_rename_result(source, target);
  }

  bool apply_put() {
    const FileTag target = get(Field::kEntry, operation_.directory, operation_.name);
    if (operation_.rename_mode == RenameMode::kNoReplace) {
      check_name_is_free();
    }
    fails_with(ENOENT, [&] { return is_unlinked(operation_.directory); });
    check_removable(target, /*expects_directory=*/false);
    if (is_decided()) {
      return false;
    }
    add_file(model_.contents_.write(0, 0, operation_.length, operation_.data_seed));
    if (target != kNoFile) {
      change_link_count(target, -1);
    }
    return check_rename_result(operation_.file, target);
  }

  // A write may be short only if the volume is full.
  bool apply_write() {
    const uint64_t offset = operation_.is_append ? get_size(operation_.file) : operation_.offset;
    uint64_t length = operation_.return_time ? operation_.byte_count : operation_.length;
    if (operation_.max_block_count) {
      length = std::min(length, *operation_.max_block_count * kBlockBytes - offset % kBlockBytes);
    }
    set(Field::kContent, operation_.file,
        model_.contents_.write(get(Field::kContent, operation_.file), offset, length,
                               operation_.data_seed));
    const uint64_t min_length = model_.faults_.may_run_out_of_space ? 1 : operation_.length;
    return min_length <= length && length <= operation_.length &&
           (!operation_.return_time || operation_.end_offset == offset + length);
  }

  bool apply_set_xattr() {
    fails_with(ENODATA, [&] {
      return operation_.xattr_checksum == 0 && get(Field::kXattr, operation_.file) == 0;
    });
    if (is_decided()) {
      return false;
    }
    set(Field::kXattr, operation_.file, operation_.xattr_checksum);
    return get(Field::kIsCreated, operation_.file) != 0;
  }

  // A preallocation changes no byte.
  bool apply_fallocate() {
    const uint64_t length = operation_.type == OperationType::kPunchHole ? operation_.length : 0;
    const ContentId content = get(Field::kContent, operation_.file);
    set(Field::kContent, operation_.file,
        length == 0 ? content : model_.contents_.punch_hole(content, operation_.offset, length));
    return get(Field::kIsCreated, operation_.file) != 0;
  }

  // Returns whether success with the recorded values is legal.
  bool apply() {
    const FileTag file = operation_.file;
    switch (operation_.type) {
      case OperationType::kLookup:
        return apply_lookup();
      case OperationType::kGetAttributes:
        return matches_attributes(file);
      case OperationType::kRead:
        return apply_read();
      case OperationType::kList:
        return !fails_with(ENOENT, [&] { return is_unlinked(operation_.directory); });
      case OperationType::kCreate:
        return apply_create();
      case OperationType::kOpenOrCreate:
        return apply_open_or_create();
      case OperationType::kLink:
        return apply_link();
      case OperationType::kUnlink:
      case OperationType::kRemoveDirectory:
        return apply_remove();
      case OperationType::kRename:
        return apply_rename();
      case OperationType::kPut:
        return apply_put();
      case OperationType::kWrite:
        return get(Field::kIsCreated, file) != 0 && apply_write();
      case OperationType::kTruncate:
        return apply_truncate();
      case OperationType::kChangeMode:
        set(Field::kPermissions, file, operation_.permissions);
        return get(Field::kIsCreated, file) != 0 && matches_attributes(file);
      case OperationType::kGetXattr:
        return !fails_with(ENODATA, [&] { return get(Field::kXattr, file) == 0; }) &&
               get(Field::kXattr, file) == operation_.checksum;
      case OperationType::kSetXattr:
        return apply_set_xattr();
      case OperationType::kPreallocate:
      case OperationType::kPunchHole:
        return apply_fallocate();
      case OperationType::kSync:
      case OperationType::kClose:
        return true;
    }
    return false;
  }

  ReferenceModel& model_;
  const Operation& operation_;
  bool has_failed_ = false;
  bool has_seen_coalesced_file_ = false;
};

ReferenceModel::ReferenceModel(const FaultLog& faults, const InodeNumberTable& inodes)
    : faults_(faults), inodes_(inodes) {
  store_.set({Field::kIsCreated, kRootTag}, 1);
  store_.set({Field::kLinkCount, kRootTag}, 1);
}

void ReferenceModel::add_initial_directory(NameIndex name, FileTag directory) {
  store_.set({Field::kEntry, kRootTag, name}, directory);
  store_.set({Field::kIsCreated, directory}, 1);
  store_.set({Field::kLinkCount, directory}, 1);
  store_.set({Field::kParent, directory}, kRootTag);
  store_.set({Field::kPermissions, directory}, kInitialPermissions);
}

bool ReferenceModel::apply(const Operation& operation) {
  return OperationCheck(*this, operation).run();
}

}  // namespace tandemfs
