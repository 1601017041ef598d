#include "simulation/checker/history_partition.h"

#include <algorithm>
#include <utility>

namespace tandemfs {
namespace {

constexpr NameIndex kNoName = UINT32_MAX;

// Whether anything that can change a part overlaps the orders from `start` to `end`.
bool has_activity(const std::vector<const Operation*>& operations, const FaultLog& faults,
                  uint64_t start, uint64_t end) {
  const auto overlaps = [&](const Operation* operation) {
    const NodeFailure* kill =
        operation->return_time ? nullptr : faults.find_interruption(*operation);
    const Timestamp last =
        kill != nullptr ? kill->timestamp : operation->return_time.value_or(Timestamp{UINT64_MAX});
    return operation->invoke_time.order < end && start < last.order;
  };
  return !operations.empty() && operations.front()->invoke_time.order < end &&
         (std::ranges::any_of(operations, overlaps) ||
          std::ranges::any_of(
              faults.failures,
              [&](const NodeFailure& failure) {
                return start < failure.timestamp.order && failure.timestamp.order < end;
              }));
}

}  // namespace

HistoryPartition::HistoryPartition(const History& history, const FaultLog& faults)
    : history_(history), faults_(faults) {
  for (const auto& [name, directory] : history.get_initial_directories()) {
    const size_t entry = get_name_element(kRootTag, name);
    unite_elements(entry, get_file_element(directory));
  }
  for (const Operation& operation : history.get_operations()) {
    if (!is_shared(operation)) {
      unite_arguments(operation);
    }
  }
  for (const Operation& operation : history.get_operations()) {
    if (!is_shared(operation)) {
      operations_by_part_[find_part(unite_arguments(operation))].push_back(&operation);
    } else if (operation.return_time) {
      SharedOperation& shared = shared_operations_.emplace_back(SharedOperation{operation});
      for (const ListedName& listed : std::exchange(shared.operation.listed_names, {})) {
        const size_t part = find_part(get_name_element(operation.directory, listed.name));
        shared.listed_names_by_part[part].push_back(listed);
      }
    }
  }
  directory_part_ = find_part(get_file_element(kRootTag));
  for (size_t element = 0; element < parents_.size(); ++element) {
    if (parents_[element] == element) {
      parts_.push_back(element);
      operations_by_part_.try_emplace(element);
    }
  }
}

size_t HistoryPartition::find_part(size_t element) {
  while (parents_[element] != element) {
    parents_[element] = parents_[parents_[element]];
    element = parents_[element];
  }
  return element;
}

void HistoryPartition::unite_elements(size_t first, size_t second) {
  parents_[find_part(first)] = find_part(second);
}

bool HistoryPartition::is_permanent_directory(FileTag file) const {
  return file == kRootTag ||
         std::ranges::any_of(history_.get_initial_directories(),
                             [&](const auto& entry) { return entry.second == file; });
}

bool HistoryPartition::is_shared(const Operation& operation) const {
  return operation.error == 0 &&
         ((operation.type == OperationType::kList && is_permanent_directory(operation.directory)) ||
          (operation.type == OperationType::kSync && is_permanent_directory(operation.file)));
}

size_t HistoryPartition::intern_element(FileTag file, NameIndex name) {
  const auto [entry, is_new] = elements_.try_emplace({file, name}, elements_.size());
  if (is_new) {
    parents_.push_back(entry->second);
  }
  return entry->second;
}

size_t HistoryPartition::get_file_element(FileTag file) {
  return intern_element(is_directory_tag(file) ? kRootTag : file, kNoName);
}

size_t HistoryPartition::get_name_element(FileTag directory, NameIndex name) {
  return is_permanent_directory(directory) ? intern_element(directory, name)
                                           : get_file_element(directory);
}

size_t HistoryPartition::unite_arguments(const Operation& operation) {
  std::vector<size_t> elements;
  if (operation.file != kNoFile) {
    elements.push_back(get_file_element(operation.file));
  }
  if (operation.directory != kNoFile) {
    elements.push_back(get_name_element(operation.directory, operation.name));
  }
  if (operation.target_directory != kNoFile) {
    elements.push_back(get_name_element(operation.target_directory, operation.target_name));
  }
  for (const size_t element : elements) {
    unite_elements(elements.front(), element);
  }
  return elements.front();
}

std::vector<Operation> HistoryPartition::collect_operations(size_t part) const {
  static const std::vector<ListedName> no_names;
  const std::vector<const Operation*>& own_operations = operations_by_part_.at(part);
  std::vector<Operation> operations;
  operations.reserve(own_operations.size());
  for (const Operation* operation : own_operations) {
    operations.push_back(*operation);
  }
  // A shared operation that repeats the previous one with nothing between them adds nothing.
  std::map<std::tuple<FileTag, FileTag, uint32_t>, std::pair<uint64_t, std::vector<ListedName>>>
      previous_results;
  for (const auto& [operation, names_by_part] : shared_operations_) {
    const auto entry = names_by_part.find(part);
    const std::vector<ListedName>& names = entry == names_by_part.end() ? no_names : entry->second;
    auto& [previous_order, previous_names] =
        previous_results[{operation.file, operation.directory, operation.node}];
    if (previous_order == 0 || names != previous_names ||
        has_activity(own_operations, faults_, previous_order, operation.return_time->order)) {
      previous_order = operation.invoke_time.order;
      previous_names = names;
      operations.push_back(operation);
      operations.back().listed_names = names;
    }
  }
  return operations;
}

}  // namespace tandemfs
