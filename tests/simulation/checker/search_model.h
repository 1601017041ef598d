#pragma once

// The state of the linearizability search: the reference model and the listings in progress.
// It has no step for a fault, because no fault may undo an operation that has taken effect.

#include <memory>

#include "simulation/checker/listing_model.h"
#include "simulation/checker/reference_model.h"

namespace tandemfs {

class SearchModel {
 public:
  struct Snapshot {
    size_t undo_log_size = 0;
    std::vector<std::shared_ptr<const ListingModel>> listings;

    std::string describe(const History& history) const;
  };

  explicit SearchModel(ReferenceModel model) : model_(std::move(model)) {}

  Snapshot take_snapshot() { return {model_.get_store().get_undo_log().size(), listings_}; }
  void restore_snapshot(const Snapshot& snapshot);
  // Whether a step since `snapshot` has changed the store.
  bool has_changed_since(const Snapshot& snapshot);
  uint64_t compute_hash();

  // The steps. Each returns whether it is legal; if not, the caller must restore a snapshot.
  bool apply_operation(const Operation& operation);
  void start_listing(const Operation& listing);
  bool finish_listing(const Operation& listing);

 private:
  void update_listings(std::span<const KeyValue> previous_values);

  ReferenceModel model_;
  std::vector<std::shared_ptr<const ListingModel>> listings_;
};

}  // namespace tandemfs
