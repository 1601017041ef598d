// Checks of errno values and of what became of each temporary file.

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "history/checker/checker.h"

namespace tandemfs::history {
namespace {

bool has_file_id(Kind kind) {
  return kind == Kind::kWriteTemporary || kind == Kind::kClose || kind == Kind::kRemoveTemporary ||
         kind == Kind::kDeliver || kind == Kind::kLink || kind == Kind::kSeeTemporary;
}

std::string describe_file(const FileLife& file) {
  std::string text;
  for (const Operation* operation :
       {file.write, file.close, file.publication, file.removal, file.audit_entry}) {
    text += operation != nullptr ? "\n    " + describe_operation(*operation) : "";
  }
  return text;
}

void check_temporary_name(const FileLife& file, Verdict& verdict) {
  const Operation* rename = file.publication != nullptr && file.publication->kind == Kind::kDeliver
                                ? file.publication
                                : nullptr;
  const bool is_present = file.audit_entry != nullptr;
  const bool is_published = file.publication != nullptr && file.publication->is_successful();
  const bool is_created = file.write != nullptr && file.write->source != kNotCreated;
  const bool is_written =
      file.write != nullptr && (file.write->is_successful() || file.write->source == kSynced);
  const bool may_be_gone =
      file.removal != nullptr || (rename != nullptr && (is_published || rename->is_interrupted()));
  const auto report = [&](const char* rule, const char* description) {
    verdict.add_violation(rule, description + describe_file(file));
  };
  if (rename != nullptr && rename->source == kByPut && !is_present) {
    ++verdict.counts["puts"];
  } else if (file.write == nullptr) {
    report("temporary-name", "nobody created this file");
  } else if (is_present && rename != nullptr && is_published) {
    report("temporary-name", "a renamed file still has its old name");
  } else if (is_present && file.removal != nullptr && file.removal->is_successful()) {
    report("temporary-name", "an unlink was lost");
  } else if (is_present && is_written && file.audit_entry->error == EBADMSG) {
    report("fsync", "a written file is not whole");
  } else if (is_created && !may_be_gone) {
    ++verdict.counts["files audited in tmp"];
    if (!is_present) {
      report("fsync", "a created file is missing from tmp");
    }
  }
}

// Whether the error of `operation` may report that a fault has lost buffered writes.
bool is_lost_buffer(const History& history, const FileIndex& index, const Operation& operation) {
  if (!history.get_options().permits_lost_buffers || operation.error != EIO) {
    return false;
  }
  // Any node may have created the file, and the history does not tell which.
  if (operation.kind == Kind::kSetRegister) {
    return get_register_type(operation.key) == RegisterType::kLockFile &&
           operation.source == kByPath && history.get_faults() &&
           std::ranges::any_of(*history.get_faults(), [&](const Fault& fault) {
             return fault.target.role != Target::Role::kLockServer && fault.start < operation.end;
           });
  }
  if (!has_file_id(operation.kind) || operation.kind == Kind::kRemoveTemporary) {
    return false;
  }
  const FileLife& file = index.files.at(operation.value);
  const auto has_succeeded = [](const Operation* use) {
    return use != nullptr && use->is_successful();
  };
  const auto is_disturbed = [&](const Operation* use) {
    return use != nullptr && history.is_disturbed(use->node, use->end);
  };
  return file.write != nullptr && file.write->source != kSynced &&
         std::ranges::none_of(std::array{file.close, file.publication, file.audit_entry},
                              has_succeeded) &&
         std::ranges::any_of(std::array{file.write, file.close, file.publication}, is_disturbed);
}

}  // namespace

FileIndex::FileIndex(const History& history) {
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind == Kind::kAudit && operation.is_successful()) {
      audit = &operation;
    }
    if (!has_file_id(operation.kind)) {
      continue;
    }
    FileLife& file = files[operation.value];
    if (operation.kind == Kind::kWriteTemporary) {
      file.write = &operation;
    } else if (operation.kind == Kind::kRemoveTemporary) {
      file.removal = &operation;
    } else if (operation.kind == Kind::kSeeTemporary) {
      file.audit_entry = &operation;
    } else if (operation.kind == Kind::kClose) {
      file.close = &operation;
    } else {
      file.publication = &operation;
    }
  }
}

bool is_expected_result(const Operation& operation) {
  if (operation.is_interrupted() || operation.error == 0) {
    return operation.is_successful();
  }
  switch (operation.kind) {
    case Kind::kLink:
      return operation.error == EEXIST;
    case Kind::kMoveNoReplace:
      return operation.error == ENOENT || operation.error == EEXIST;
    case Kind::kSetRegister:
      return (operation.source == kExclusive && operation.error == EEXIST) ||
             (operation.source == kRemove && operation.error == ENOENT);
    case Kind::kMove:
    case Kind::kExchange:
    case Kind::kUnlink:
    case Kind::kRead:
    case Kind::kStat:
    case Kind::kRenameToken:
    case Kind::kListTree:
    case Kind::kMoveJob:
    case Kind::kFindJob:
      return operation.error == ENOENT;
    case Kind::kMoveDirectory:
      return operation.error == ENOENT || operation.error == EINVAL;
    case Kind::kSeeTemporary:
    case Kind::kSeeAppend:
      return operation.error == EBADMSG;
    default:
      return false;
  }
}

void check_errors(const History& history, const FileIndex& index, Verdict& verdict) {
  for (const Operation& operation : history.get_operations()) {
    if (operation.is_interrupted() || is_expected_result(operation)) {
      continue;
    }
    if (is_lost_buffer(history, index, operation)) {
      ++verdict.counts["errors for lost buffers"];
    } else if (operation.kind == Kind::kRead && operation.error == EBADMSG) {
      verdict.add_violation("whole-file", describe_operation(operation));
    } else {
      const char* name = ::strerrorname_np(operation.error);
      verdict.add_violation(
          fmt::format("errno ({} from {})", name != nullptr ? name : "invalid",
                      get_kind_name(operation.kind)),
          describe_operation(operation) +
              (has_file_id(operation.kind) ? describe_file(index.files.at(operation.value)) : ""));
    }
  }
}

void check_temporary_names(const FileIndex& index, Verdict& verdict) {
  verdict.counts["complete audits"] = index.audit != nullptr ? 1 : 0;
  if (index.audit == nullptr) {
    return;
  }
  for (const auto& [file_id, file] : index.files) {
    check_temporary_name(file, verdict);
  }
}

}  // namespace tandemfs::history
