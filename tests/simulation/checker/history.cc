#include "simulation/checker/history.h"

#include <fmt/format.h>

#include <array>
#include <cstring>

namespace tandemfs {
namespace {

constexpr size_t kMaxPrintedNameBytes = 16;

std::string describe_time(const Timestamp& timestamp) {
  return fmt::format("{:.6f}", std::chrono::duration<double>(timestamp.time).count());
}

std::string describe_name(const History& history, NameIndex name) {
  return history.get_name(name).substr(0, kMaxPrintedNameBytes);
}

std::string describe_call(const History& history, const Operation& operation) {
  const auto describe_path = [&](FileTag directory, NameIndex name) {
    return fmt::format("#{}/{}", directory, describe_name(history, name));
  };
  const auto get_path = [&] { return describe_path(operation.directory, operation.name); };
  switch (operation.type) {
    case OperationType::kLookup:
      return "lookup " + get_path();
    case OperationType::kGetAttributes:
      return fmt::format("stat #{}", operation.file);
    case OperationType::kRead:
      return fmt::format("read #{} {}+{}", operation.file, operation.offset, operation.length);
    case OperationType::kList:
      return fmt::format("list #{}", operation.directory);
    case OperationType::kCreate:
      return fmt::format("create {} as #{}", get_path(), operation.file);
    case OperationType::kOpenOrCreate:
      return fmt::format("open_or_create{} {} as #{}", operation.is_truncating ? " O_TRUNC" : "",
                         get_path(), operation.file);
    case OperationType::kLink:
      return fmt::format("link #{} {}", operation.file, get_path());
    case OperationType::kUnlink:
      return "unlink " + get_path();
    case OperationType::kRemoveDirectory:
      return "rmdir " + get_path();
    case OperationType::kRename:
      return fmt::format("{} {} {}",
                         std::array{"rename", "rename_noreplace",
                                    "exchange"}[static_cast<size_t>(operation.rename_mode)],
                         get_path(),
                         describe_path(operation.target_directory, operation.target_name));
    case OperationType::kPut:
      return fmt::format("put{} {} as #{} with {} bytes",
                         operation.rename_mode == RenameMode::kNoReplace ? "_noreplace" : "",
                         get_path(), operation.file, operation.length);
    case OperationType::kWrite:
      return fmt::format("write #{} fd{} {}+{}", operation.file, operation.get_descriptor(),
                         operation.is_append ? "end" : std::to_string(operation.offset),
                         operation.length);
    case OperationType::kTruncate:
      return fmt::format("truncate #{} {}", operation.file, operation.length);
    case OperationType::kChangeMode:
      return fmt::format("chmod #{} {:o}", operation.file, operation.permissions);
    case OperationType::kGetXattr:
      return fmt::format("getxattr #{}", operation.file);
    case OperationType::kSetXattr:
      return fmt::format("setxattr #{} {:x}", operation.file, operation.xattr_checksum);
    case OperationType::kPreallocate:
    case OperationType::kPunchHole:
      return fmt::format("{} #{} {}+{}",
                         operation.type == OperationType::kPunchHole ? "punch" : "preallocate",
                         operation.file, operation.offset, operation.length);
    case OperationType::kSync:
      return fmt::format("sync #{} fd{}", operation.file, operation.get_descriptor());
    case OperationType::kClose:
      return fmt::format("close #{} fd{}", operation.file, operation.get_descriptor());
  }
  return {};
}

std::string describe_result(const History& history, const Operation& operation) {
  if (!operation.return_time) {
    return "interrupted";
  }
  if (operation.error != 0) {
    return strerrorname_np(operation.error);
  }
  const Attributes& attributes = operation.attributes;
  if (attributes.id.number != 0) {
    return fmt::format("#{} inode {} size {} links {} mode {:o} mtime {}", attributes.gid,
                       attributes.id.number, attributes.size, attributes.link_count,
                       attributes.mode, attributes.modification_time_ns);
  }
  std::string text = "ok";
  if (operation.type == OperationType::kRename || operation.type == OperationType::kPut) {
    text += fmt::format(" source inode {} target inode {}{}", operation.renamed.source.number,
                        operation.renamed.target.value_or(InodeId()).number,
                        operation.renamed.is_coalesced ? " coalesced" : "");
  } else if (operation.type == OperationType::kRead || operation.type == OperationType::kWrite ||
             operation.type == OperationType::kGetXattr) {
    text += fmt::format(" {} bytes, end {}, checksum {:x}", operation.byte_count,
                        operation.end_offset, operation.checksum);
  }
  for (const ListedName& listed : operation.listed_names) {
    text += fmt::format(" {}={}", describe_name(history, listed.name), listed.inode_number);
  }
  return text;
}

}  // namespace

size_t History::add_operation(Operation operation) {
  operations_.push_back(std::move(operation));
  return operations_.size() - 1;
}

NameIndex History::intern_name(const std::string& name) {
  const auto [entry, is_new] = name_indexes_.try_emplace(name, names_.size());
  if (is_new) {
    names_.push_back(name);
  }
  return entry->second;
}

std::string History::describe(const Operation& operation) const {
  return fmt::format("[{} {}] node{} {} -> {}", describe_time(operation.invoke_time),
                     operation.return_time ? describe_time(*operation.return_time) : "-",
                     operation.node, describe_call(*this, operation),
                     describe_result(*this, operation));
}

}  // namespace tandemfs
