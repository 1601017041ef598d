#include "simulation/checker/search_model.h"

#include <fmt/format.h>

#include <algorithm>

namespace tandemfs {

void SearchModel::restore_snapshot(const Snapshot& snapshot) {
  model_.get_store().undo_to(snapshot.undo_log_size);
  listings_ = snapshot.listings;
}

bool SearchModel::has_changed_since(const Snapshot& snapshot) {
  return model_.get_store().get_undo_log().size() != snapshot.undo_log_size;
}

uint64_t SearchModel::compute_hash() {
  uint64_t hash = model_.get_store().get_hash();
  for (const auto& listing : listings_) {
    hash += listing->compute_hash();
  }
  return hash;
}

std::string SearchModel::Snapshot::describe(const History& history) const {
  std::string text;
  for (const auto& listing : listings) {
    text += fmt::format("  listing of #{} by node{}:{}\n", listing->get_listing().directory,
                        listing->get_listing().node, listing->describe_differences(history));
  }
  return text;
}

void SearchModel::update_listings(std::span<const KeyValue> previous_values) {
  if (listings_.empty()) {
    return;
  }
  std::vector<EntryChange> changes;
  for (const auto& [key, previous] : previous_values) {
    if (key.field == Field::kEntry) {
      changes.push_back({key.file, key.subkey, static_cast<FileTag>(previous),
                         static_cast<FileTag>(model_.get_store().get(key))});
    }
  }
  for (auto& listing : listings_) {
    if (!changes.empty() && !listing->is_explained()) {
      auto updated = std::make_shared<ListingModel>(*listing);
      updated->apply_changes(changes);
      listing = std::move(updated);
    }
  }
}

bool SearchModel::apply_operation(const Operation& operation) {
  const size_t undo_log_size = model_.get_store().get_undo_log().size();
  if (!model_.apply(operation)) {
    return false;
  }
  update_listings(std::span(model_.get_store().get_undo_log()).subspan(undo_log_size));
  return true;
}

void SearchModel::start_listing(const Operation& listing) {
  listings_.push_back(
      std::make_shared<ListingModel>(listing, model_.get_store(), model_.get_inodes()));
}

bool SearchModel::finish_listing(const Operation& listing) {
  const auto model = std::ranges::find_if(
      listings_, [&](const auto& open) { return &open->get_listing() == &listing; });
  if (!(*model)->is_explained()) {
    return false;
  }
  listings_.erase(model);
  return true;
}

}  // namespace tandemfs
