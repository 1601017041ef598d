#pragma once

// The reference model extended by node failures (promises P3 and P6) and by listings.
//
// A change is *volatile* from the moment it is applied until another node observes it, or a
// durable operation of its node depends on it or starts after it returned. Only changes for which
// FaultLog::may_be_lost holds start out volatile. When a node fails, a suffix of its volatile
// changes is rolled back, each one whole, and while one is, the node answers only close.
//
// A node that survives can have only *buffered* writes rolled back: those whose descriptor has not
// been closed since. It repeats them in order, unless another node has changed the file's content
// meanwhile. If another node has changed the inode in any way, it may instead drop them, which
// makes the file fail with EIO on that node.

#include <memory>

#include "simulation/checker/listing_model.h"
#include "simulation/checker/reference_model.h"

namespace tandemfs {

class CrashModel {
 public:
  struct Change {
    const Operation* operation = nullptr;
    ReadSet reads;
    std::vector<KeyValue> previous_values;
    // For a write: when the close of its descriptor returned.
    std::optional<Timestamp> close_time;

    bool is_buffered() const { return operation->type == OperationType::kWrite && !close_time; }
    bool writes_any(const std::vector<KeyValue>& keys) const;
    bool conflicts_with(const Change& other) const;
    bool must_precede(const Change& later) const;
  };
  struct RolledBackChange {
    std::shared_ptr<const Change> change;
    const NodeFailure* failure = nullptr;
    // By another node, since the rollback.
    bool is_inode_changed = false;
    uint32_t content_change_count = 0;  // Without those that are rolled back themselves.

    bool operator==(const RolledBackChange&) const = default;
  };
  // Everything but the store, which has its own undo log. Changes are in the order of application.
  struct TransientState {
    std::vector<std::shared_ptr<const Change>> volatile_changes;
    std::vector<RolledBackChange> rolled_back_changes;
    std::vector<std::shared_ptr<const ListingModel>> listings;

    std::string describe(const History& history) const;
  };
  struct Snapshot {
    size_t undo_log_size = 0;
    TransientState state;
  };

  CrashModel(const FaultLog& faults, ReferenceModel model)
      : faults_(faults), model_(std::move(model)) {}

  Snapshot take_snapshot() { return {model_.get_store().get_undo_log().size(), state_}; }
  void restore_snapshot(const Snapshot& snapshot);
  // Whether a step since `snapshot` has changed the store or the state of a change.
  bool has_changed_since(const Snapshot& snapshot);
  // With `ignores_order`, states that differ only in the order of their volatile changes are equal.
  uint64_t compute_hash(bool ignores_order);
  const TransientState& get_state() const { return state_; }

  // The steps. Each returns whether it is legal; if not, the caller must restore a snapshot.
  bool apply_operation(const Operation& operation);
  void start_listing(const Operation& listing);
  bool finish_listing(const Operation& listing);
  bool roll_back_change(size_t volatile_index, const NodeFailure& failure);
  void finish_failure(const NodeFailure& failure);
  bool repeat_change(size_t rolled_back_index);
  bool drop_change(size_t rolled_back_index);

 private:
  bool has_rolled_back_changes(uint32_t node) const;
  bool is_next_to_repeat(size_t rolled_back_index) const;
  bool may_drop(const RolledBackChange& rolled_back);
  bool close_descriptor(const Operation& close);
  void commit_changes(const std::function<bool(const Change&)>& is_selected);
  void record_change(Change change, size_t undo_log_size, bool is_volatile);
  void update_listings(const std::vector<KeyValue>& previous_values);

  const FaultLog& faults_;
  ReferenceModel model_;
  TransientState state_;
};

}  // namespace tandemfs
