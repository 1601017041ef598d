#include "simulation/checker/crash_model.h"

#include <fmt/format.h>

#include <algorithm>

namespace tandemfs {
namespace {

bool have_common_key(const std::vector<KeyValue>& first, const std::vector<KeyValue>& second) {
  return std::ranges::any_of(first, [&](const KeyValue& left) {
    return std::ranges::any_of(second,
                               [&](const KeyValue& right) { return left.key.overlaps(right.key); });
  });
}

// The inodes that `change` modifies or moves.
std::set<FileTag> get_changed_files(const CrashModel::Change& change) {
  std::set<FileTag> files;
  for (const auto& [key, previous] : change.previous_values) {
    files.insert(key.field == Field::kEntry ? static_cast<FileTag>(previous) : key.file);
  }
  files.erase(kNoFile);
  return files;
}

// A write that ends beyond the write-behind threshold, which is this low with the smallest journal
// of the scenarios, is ordered only with the changes that it conflicts with, until it is closed.
bool may_be_batched(const Operation& operation) {
  return operation.type == OperationType::kWrite && operation.end_offset > 64 * kKibibyte;
}

// Whether `change` sets bytes, or a size, that a repetition of the earlier `write` could replace.
bool changes_content(const CrashModel::Change& change, const Operation& write) {
  const Operation& operation = *change.operation;
  const bool is_disjoint_hole =
      operation.type == OperationType::kPunchHole &&
      (operation.offset >= write.end_offset ||
       operation.offset + operation.length <= write.end_offset - write.byte_count);
  return operation.type != OperationType::kPreallocate && !is_disjoint_hole &&
         change.writes_any({{.key = {Field::kContent, write.file}}});
}

uint64_t hash_change(const CrashModel::Change& change, bool ignores_order) {
  uint64_t hash = combine_hashes(change.operation->invoke_time.order, change.is_buffered() ? 1 : 0);
  if (ignores_order) {
    return hash;
  }
  for (const auto* values : {&change.reads, &change.previous_values}) {
    for (const auto& [key, value] : *values) {
      hash = combine_hashes(hash, hash_key_value(key, value));
    }
  }
  return hash;
}

}  // namespace

bool CrashModel::Change::writes_any(const std::vector<KeyValue>& keys) const {
  return have_common_key(previous_values, keys);
}

bool CrashModel::Change::conflicts_with(const Change& other) const {
  return writes_any(other.reads) || writes_any(other.previous_values) || other.writes_any(reads);
}

bool CrashModel::Change::must_precede(const Change& later) const {
  if (operation->node != later.operation->node) {
    return false;
  }
  const std::optional<Timestamp> end_time =
      may_be_batched(*operation) ? close_time : operation->return_time;
  const bool is_earlier = end_time && *end_time < later.operation->invoke_time;
  return (is_earlier && !(is_buffered() && may_be_batched(*later.operation))) ||
         conflicts_with(later);
}

void CrashModel::restore_snapshot(const Snapshot& snapshot) {
  model_.get_store().undo_to(snapshot.undo_log_size);
  state_ = snapshot.state;
}

bool CrashModel::has_changed_since(const Snapshot& snapshot) {
  return model_.get_store().get_undo_log().size() != snapshot.undo_log_size ||
         state_.volatile_changes != snapshot.state.volatile_changes ||
         state_.rolled_back_changes != snapshot.state.rolled_back_changes;
}

uint64_t CrashModel::compute_hash(bool ignores_order) {
  uint64_t hash = model_.get_store().get_hash();
  for (const auto& change : state_.volatile_changes) {
    hash += hash_change(*change, ignores_order);
  }
  for (const RolledBackChange& rolled_back : state_.rolled_back_changes) {
    hash += combine_hashes(
        hash_change(*rolled_back.change, ignores_order),
        (rolled_back.is_inode_changed ? 2 : 1) + 2 * rolled_back.content_change_count);
  }
  for (const auto& listing : state_.listings) {
    hash += listing->compute_hash();
  }
  return hash;
}

std::string CrashModel::TransientState::describe(const History& history) const {
  std::string text;
  for (const auto& change : volatile_changes) {
    text += fmt::format("  volatile: {}\n", history.describe(*change->operation));
  }
  for (const RolledBackChange& rolled_back : rolled_back_changes) {
    text += fmt::format("  rolled back: {}\n", history.describe(*rolled_back.change->operation));
  }
  for (const auto& listing : listings) {
    text += fmt::format("  listing of #{} by node{}:{}\n", listing->get_listing().directory,
                        listing->get_listing().node, listing->describe_differences(history));
  }
  return text;
}

bool CrashModel::has_rolled_back_changes(uint32_t node) const {
  return std::ranges::any_of(state_.rolled_back_changes, [&](const RolledBackChange& rolled_back) {
    return rolled_back.change->operation->node == node;
  });
}

void CrashModel::commit_changes(const std::function<bool(const Change&)>& is_selected) {
  auto& changes = state_.volatile_changes;
  std::vector<std::shared_ptr<const Change>> committed;
  for (auto change = changes.end(); change != changes.begin();) {
    --change;
    if (is_selected(**change) || std::ranges::any_of(committed, [&](const auto& later) {
          return (*change)->must_precede(*later);
        })) {
      committed.push_back(std::move(*change));
      change = changes.erase(change);
    }
  }
}

void CrashModel::update_listings(const std::vector<KeyValue>& previous_values) {
  if (state_.listings.empty()) {
    return;
  }
  std::vector<EntryChange> changes;
  for (const auto& [key, previous] : previous_values) {
    if (key.field == Field::kEntry) {
      changes.push_back({key.file, key.subkey, static_cast<FileTag>(previous),
                         static_cast<FileTag>(model_.get_store().get(key))});
    }
  }
  for (auto& listing : state_.listings) {
    if (!changes.empty() && !listing->is_explained()) {
      auto updated = std::make_shared<ListingModel>(*listing);
      updated->apply_changes(changes);
      listing = std::move(updated);
    }
  }
}

void CrashModel::record_change(Change change, size_t undo_log_size, bool is_volatile) {
  const Operation& operation = *change.operation;
  const std::vector<KeyValue>& undo_log = model_.get_store().get_undo_log();
  change.previous_values.assign(undo_log.begin() + static_cast<int64_t>(undo_log_size),
                                undo_log.end());
  const bool has_writes = !change.previous_values.empty();
  const bool is_sync = operation.type == OperationType::kSync && operation.error == 0;
  commit_changes([&](const Change& earlier) {
    const bool is_observed =
        earlier.writes_any(change.reads) || earlier.writes_any(change.previous_values);
    if (earlier.operation->node != operation.node) {
      return is_observed;
    }
    if (is_sync) {
      return is_observed ||
             earlier.writes_any({{.key = {Field::kEntry, operation.file, ModelKey::kAllNames}}});
    }
    return has_writes && !is_volatile && earlier.must_precede(change);
  });
  if (!has_writes) {
    return;
  }
  update_listings(change.previous_values);
  for (RolledBackChange& rolled_back : state_.rolled_back_changes) {
    const Operation& write = *rolled_back.change->operation;
    if (write.node != operation.node) {
      rolled_back.is_inode_changed |= get_changed_files(change).contains(write.file);
      rolled_back.content_change_count += changes_content(change, write) ? 1 : 0;
    }
  }
  if (is_volatile) {
    state_.volatile_changes.push_back(std::make_shared<Change>(std::move(change)));
  }
}

// A write that is closed while it is rolled back stays so, which only a crash permits.
bool CrashModel::close_descriptor(const Operation& close) {
  const auto close_write = [&](std::shared_ptr<const Change>& change) {
    if (!change->is_buffered() || change->operation->get_descriptor() != close.get_descriptor()) {
      return false;
    }
    auto closed = std::make_shared<Change>(*change);
    closed->close_time = close.return_time;
    change = std::move(closed);
    return true;
  };
  std::ranges::for_each(state_.volatile_changes, close_write);
  return std::ranges::all_of(state_.rolled_back_changes, [&](RolledBackChange& rolled_back) {
    return !close_write(rolled_back.change) || faults_.is_crash(*rolled_back.failure);
  });
}

bool CrashModel::apply_operation(const Operation& operation) {
  const size_t undo_log_size = model_.get_store().get_undo_log().size();
  Change change{.operation = &operation};
  const bool is_close = operation.type == OperationType::kClose;
  if ((!is_close && has_rolled_back_changes(operation.node)) ||
      !model_.apply(operation, change.reads)) {
    return false;
  }
  record_change(std::move(change), undo_log_size, faults_.may_be_lost(operation));
  return !is_close || operation.error != 0 || close_descriptor(operation);
}

void CrashModel::start_listing(const Operation& listing) {
  state_.listings.push_back(
      std::make_shared<ListingModel>(listing, model_.get_store(), model_.get_inodes()));
}

bool CrashModel::finish_listing(const Operation& listing) {
  const auto model = std::ranges::find_if(
      state_.listings, [&](const auto& open) { return &open->get_listing() == &listing; });
  if (!(*model)->is_explained()) {
    return false;
  }
  state_.listings.erase(model);
  // A creation whose result the listing returns has been observed.
  commit_changes([&](const Change& change) {
    const Operation& creation = *change.operation;
    return creation.node != listing.node && creation.type == OperationType::kCreate &&
           creation.directory == listing.directory &&
           std::ranges::count(listing.listed_names,
                              ListedName{creation.name, creation.attributes.id.number}) > 0;
  });
  return true;
}

bool CrashModel::roll_back_change(size_t volatile_index, const NodeFailure& failure) {
  auto& changes = state_.volatile_changes;
  const auto position = changes.begin() + static_cast<int64_t>(volatile_index);
  std::shared_ptr<const Change> change = *position;
  if (change->operation->node != failure.node ||
      (!change->is_buffered() && !faults_.is_crash(failure)) ||
      std::any_of(position + 1, changes.end(),
                  [&](const auto& later) { return change->must_precede(*later); })) {
    return false;
  }
  changes.erase(position);
  ModelStore& store = model_.get_store();
  std::vector<KeyValue> replaced_values;
  for (const auto& [key, previous] : change->previous_values) {
    replaced_values.push_back({key, store.get(key)});
    store.set(key, previous);
  }
  update_listings(replaced_values);
  for (RolledBackChange& rolled_back : state_.rolled_back_changes) {
    const Operation& write = *rolled_back.change->operation;
    if (write.node != failure.node && changes_content(*change, write)) {
      --rolled_back.content_change_count;
    }
  }
  state_.rolled_back_changes.insert(state_.rolled_back_changes.begin(),
                                    {std::move(change), &failure});
  return true;
}

void CrashModel::finish_failure(const NodeFailure& failure) {
  commit_changes([&](const Change& change) { return change.operation->node == failure.node; });
  if (failure.type == NodeFailure::Type::kKilled) {
    std::erase_if(state_.rolled_back_changes, [&](const RolledBackChange& rolled_back) {
      return rolled_back.change->operation->node == failure.node;
    });
  }
}

bool CrashModel::is_next_to_repeat(size_t rolled_back_index) const {
  const auto& changes = state_.rolled_back_changes;
  const auto position = changes.begin() + static_cast<int64_t>(rolled_back_index);
  return position->change->is_buffered() &&
         std::none_of(changes.begin(), position, [&](const RolledBackChange& earlier) {
           return earlier.change->must_precede(*position->change);
         });
}

// Another node may also have taken the space, or freed a file that is open and unlinked.
bool CrashModel::may_drop(const RolledBackChange& rolled_back) {
  return rolled_back.is_inode_changed || faults_.may_run_out_of_space ||
         model_.get_store().get({Field::kLinkCount, rolled_back.change->operation->file}) == 0;
}

bool CrashModel::repeat_change(size_t rolled_back_index) {
  auto& changes = state_.rolled_back_changes;
  if (!is_next_to_repeat(rolled_back_index) ||
      changes[rolled_back_index].content_change_count > 0) {
    return false;
  }
  Change change{.operation = changes[rolled_back_index].change->operation};
  changes.erase(changes.begin() + static_cast<int64_t>(rolled_back_index));
  const size_t undo_log_size = model_.get_store().get_undo_log().size();
  if (!model_.apply(*change.operation, change.reads)) {
    return false;
  }
  record_change(std::move(change), undo_log_size, true);
  return true;
}

bool CrashModel::drop_change(size_t rolled_back_index) {
  const RolledBackChange dropped = state_.rolled_back_changes[rolled_back_index];
  if (!is_next_to_repeat(rolled_back_index) || !may_drop(dropped)) {
    return false;
  }
  const Operation& write = *dropped.change->operation;
  ModelStore& store = model_.get_store();
  for (const Field field : {Field::kLostOnNode, Field::kIsIncomplete}) {
    store.set({field, write.file, write.node}, dropped.failure->timestamp.order);
  }
  // The node's later writes to the file are lost with it.
  std::erase_if(state_.rolled_back_changes, [&](const RolledBackChange& rolled_back) {
    const Operation& lost = *rolled_back.change->operation;
    if (!rolled_back.change->is_buffered() || lost.node != write.node || lost.file != write.file) {
      return false;
    }
    store.set({Field::kHasLostWrite, lost.file, lost.get_descriptor()}, 1);
    return true;
  });
  return true;
}

}  // namespace tandemfs
