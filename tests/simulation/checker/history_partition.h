#pragma once

#include "simulation/checker/fault_log.h"

namespace tandemfs {

// Divides a history into parts that share no name and no file. It is linearizable if each part is,
// and the uncertainty that crashes leave in different parts then adds up instead of multiplying.
//
// A listing or sync of a directory that exists throughout belongs to every part; a part gets the
// listed names that are its own. All other directories, with their entries, form one part.
class HistoryPartition {
 public:
  HistoryPartition(const History& history, const FaultLog& faults);

  const std::vector<size_t>& get_parts() const { return parts_; }
  size_t get_directory_part() const { return directory_part_; }
  std::vector<Operation> collect_operations(size_t part) const;

 private:
  struct SharedOperation {
    Operation operation;  // Without listed names.
    std::map<size_t, std::vector<ListedName>> listed_names_by_part;
  };

  bool is_permanent_directory(FileTag file) const;
  bool is_shared(const Operation& operation) const;
  size_t find_part(size_t element);
  void unite_elements(size_t first, size_t second);
  size_t intern_element(FileTag file, NameIndex name);
  size_t get_file_element(FileTag file);
  size_t get_name_element(FileTag directory, NameIndex name);
  // Unites everything that `operation` names, and returns an element of that set.
  size_t unite_arguments(const Operation& operation);

  const History& history_;
  const FaultLog& faults_;
  std::map<std::pair<FileTag, NameIndex>, size_t> elements_;
  std::vector<size_t> parents_;  // A union-find forest over the elements.
  std::vector<size_t> parts_;
  size_t directory_part_ = 0;
  std::map<size_t, std::vector<const Operation*>> operations_by_part_;
  std::vector<SharedOperation> shared_operations_;
};

}  // namespace tandemfs
