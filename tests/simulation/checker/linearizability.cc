// The search of Wing and Gong, with Lowe's cache of visited states.
//
// Each event has an interval, and may be next if it starts before every remaining event ends.
// Events are tried in the order of their ends, which is nearly always a valid order already. The
// exception is an absorbed rename, which returns after the rename that follows it.
//
// A wrong guess about one file can hide behind all the ways in which writes to other files may
// have been lost. A search that grows large is therefore repeated with such losses permitted only
// for the files at which earlier attempts stopped, and without the many orders of concurrent
// writes that give one content. Any order that it finds is still a valid one.

#include "simulation/checker/linearizability.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/counter.h"
#include "simulation/checker/crash_model.h"
#include "simulation/checker/history_partition.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxAttemptStateCount = 100'000;
constexpr size_t kMaxStateCount = 2'000'000;

Counter visited_states("checker.visited_states");
Counter rolled_back_changes("checker.rolled_back_changes");
Counter repeated_changes("checker.repeated_changes");
Counter dropped_changes("checker.dropped_changes");

struct HistoryEvent {
  enum class Type : uint8_t { kOperation, kListingStart, kListingEnd, kFailure };

  Type type;
  uint64_t start;
  uint64_t end;
  const Operation* operation = nullptr;
  const NodeFailure* failure = nullptr;
  bool prefers_skip = false;
  std::vector<Operation> short_writes;  // Alternatives to `operation`.
};

struct Step {
  enum class Type : uint8_t { kEvent, kSkipEvent, kShortWrite, kRollBack, kRepeat, kDrop };

  Type type;
  size_t event_index = 0;
  size_t change_index = 0;
};

// The events that have started and are not yet in the order, and the first that has not started.
struct Frontier {
  std::vector<size_t> pending;
  size_t next_index = 0;
  // Set between the first rollback of a failure and its completion, which are one atomic step.
  bool is_in_failure = false;
};

struct SearchFrame {
  Frontier frontier;
  CrashModel::Snapshot snapshot;
  std::vector<Step> steps;
  size_t next_step = 0;
};

// Whether the first listing of its directory after `order` shows the source of `rename`.
bool is_source_listed_later(const std::vector<Operation>& operations, const Operation& rename,
                            uint64_t order) {
  const auto listing = std::ranges::find_if(operations, [&](const Operation& operation) {
    return operation.type == OperationType::kList && operation.return_time &&
           operation.directory == rename.directory && 2 * operation.invoke_time.order > order;
  });
  return listing != operations.end() &&
         std::ranges::count(listing->listed_names, rename.name, &ListedName::name) > 0;
}

// Orders are doubled, so that an interrupted operation can end just before its node's failure.
std::vector<HistoryEvent> collect_events(const std::vector<Operation>& operations,
                                         const FaultLog& faults) {
  using Type = HistoryEvent::Type;
  std::vector<HistoryEvent> events;
  std::set<uint32_t> nodes;
  for (const Operation& operation : operations) {
    nodes.insert(operation.node);
    const uint64_t start = 2 * operation.invoke_time.order;
    if (operation.return_time) {
      const uint64_t end = 2 * operation.return_time->order;
      if (operation.type == OperationType::kList && operation.error == 0) {
        events.push_back({Type::kListingStart, start, start, &operation});
        events.push_back({Type::kListingEnd, end, end, &operation});
      } else {
        events.push_back({Type::kOperation, start, end, &operation});
      }
    } else if (operation.is_mutation()) {
      const NodeFailure* kill = faults.find_interruption(operation);
      const uint64_t end = kill == nullptr ? UINT64_MAX : 2 * kill->timestamp.order - 1;
      events.push_back({Type::kOperation, start, end, &operation});
      events.back().prefers_skip = operation.type == OperationType::kRename &&
                                   is_source_listed_later(operations, operation, end);
    }
  }
  for (const NodeFailure& failure : faults.failures) {
    if (nodes.contains(failure.node)) {
      const uint64_t order = 2 * failure.timestamp.order;
      events.push_back({Type::kFailure, order, order, nullptr, &failure});
    }
  }
  std::ranges::sort(events, {}, &HistoryEvent::start);
  return events;
}

// Whether `first` is a rename that may have absorbed the rename `second`.
bool may_absorb(const HistoryEvent& first, const HistoryEvent& second) {
  const Operation* rename = first.operation;
  const Operation* absorbed = second.operation;
  return rename != nullptr && absorbed != nullptr && absorbed->renamed.is_absorbed &&
         !rename->renamed.is_absorbed && rename->rename_mode == RenameMode::kReplace &&
         rename->target_directory == absorbed->target_directory &&
         rename->target_name == absorbed->target_name;
}

class Search {
 public:
  Search(const History& history, const std::vector<Operation>& operations, const FaultLog& faults,
         ReferenceModel model)
      : history_(history),
        events_(collect_events(operations, faults)),
        model_(faults, std::move(model)) {}

  // Fails with E2BIG at the state limit. `lossy_files`, if set, restricts the lost writes.
  Status run(size_t max_state_count, std::optional<std::set<FileTag>> lossy_files = {}) {
    lossy_files_ = std::move(lossy_files);
    Frontier initial;
    advance_frontier(initial);
    push_frame(std::move(initial));
    while (!stack_.empty() && visited_.size() < max_state_count) {
      SearchFrame& frame = stack_.back();
      if (frame.frontier.pending.empty()) {
        count_recovery_steps();
        return {};
      }
      if (frame.next_step == frame.steps.size()) {
        stack_.pop_back();
        continue;
      }
      model_.restore_snapshot(frame.snapshot);
      Frontier frontier = frame.frontier;
      if (take_step(frame.steps[frame.next_step++], frontier) &&
          visited_.insert(compute_hash(frontier)).second) {
        visited_states.add();
        push_frame(std::move(frontier));
      }
    }
    return make_error(
        stack_.empty() ? EPROTO : E2BIG,
        fmt::format("history '{}' {}; no order passes the first of:\n{}", history_.get_title(),
                    stack_.empty() ? "is not linearizable" : "exceeds the search's state limit",
                    describe_furthest_point()));
  }

  // Tries the loss of more changes first.
  void prefer_rollback() { prefers_rollback_ = true; }

  // Does so at `failure` alone.
  void prefer_rollback_at(const NodeFailure& failure) { lossy_failure_ = &failure; }

  // Tries first that each interrupted operation had no effect.
  void prefer_skips() {
    for (HistoryEvent& event : events_) {
      event.prefers_skip = true;
    }
  }

  // Visits only one order of the volatile changes that lead to a state, and so may miss the valid
  // one.
  void ignore_order() { ignores_order_ = true; }

  // Also lets an interrupted write end at a block boundary, as on a full volume.
  void permit_short_writes() {
    for (HistoryEvent& event : events_) {
      const Operation* write = event.operation;
      if (write == nullptr || write->type != OperationType::kWrite || write->return_time) {
        continue;
      }
      for (uint64_t index = 0; index * kBlockBytes < write->length; ++index) {
        event.short_writes.emplace_back(*write).max_block_count = index + 1;
      }
    }
  }

  // The files that were in use at the furthest point that the search reached.
  std::set<FileTag> get_blocking_files() const {
    std::set<FileTag> files;
    if (const Operation* operation = events_[furthest_frontier_.pending.front()].operation) {
      files = {operation->file, operation->attributes.gid};
    }
    for (const auto& rolled_back : furthest_state_.rolled_back_changes) {
      files.insert(rolled_back.change->operation->file);
    }
    return files;
  }

 private:
  bool may_lose(const CrashModel::Change& change) const {
    return !lossy_files_ || change.operation->type != OperationType::kWrite ||
           lossy_files_->contains(change.operation->file);
  }

  // Adds the events that may be next, and sorts them by their ends.
  void advance_frontier(Frontier& frontier) const {
    const auto get_end = [&](size_t index) { return events_[index].end; };
    while (frontier.next_index < events_.size() &&
           (frontier.pending.empty() ||
            events_[frontier.next_index].start < get_end(frontier.pending.front()))) {
      const size_t index = frontier.next_index++;
      frontier.pending.insert(
          std::ranges::upper_bound(frontier.pending, get_end(index), {}, get_end), index);
    }
  }

  uint64_t compute_hash(const Frontier& frontier) {
    uint64_t hash = combine_hashes(model_.compute_hash(ignores_order_),
                                   2 * frontier.next_index + (frontier.is_in_failure ? 1 : 0));
    for (const size_t index : frontier.pending) {
      hash = combine_hashes(hash, index);
    }
    return hash;
  }

  // An operation that is legal now and changes nothing loses no order by being next.
  std::optional<Step> find_read_only_step(const SearchFrame& frame) {
    for (const size_t index : frame.frontier.pending) {
      const HistoryEvent& event = events_[index];
      if (event.type != HistoryEvent::Type::kOperation ||
          (event.operation->is_mutation() && event.operation->error == 0)) {
        continue;
      }
      const bool is_read_only =
          model_.apply_operation(*event.operation) && !model_.has_changed_since(frame.snapshot);
      model_.restore_snapshot(frame.snapshot);
      if (is_read_only) {
        return Step{Step::Type::kEvent, index};
      }
    }
    return std::nullopt;
  }

  std::vector<Step> list_steps(const SearchFrame& frame) {
    const Frontier& frontier = frame.frontier;
    if (const auto step = frontier.is_in_failure ? std::nullopt : find_read_only_step(frame)) {
      return {*step};
    }
    std::vector<Step> steps;
    const CrashModel::TransientState& state = model_.get_state();
    for (const size_t index : frontier.pending) {
      const HistoryEvent& event = events_[index];
      // An event without duration has the earliest end, or else cannot be next.
      if (event.start == event.end && index != frontier.pending.front()) {
        continue;
      }
      for (const size_t other_index : frontier.pending) {
        if (may_absorb(event, events_[other_index])) {
          steps.push_back({Step::Type::kEvent, other_index});
        }
      }
      steps.push_back({Step::Type::kEvent, index});
      if (event.type == HistoryEvent::Type::kFailure) {
        // Losing a change implies losing those after it.
        const auto& changes = state.volatile_changes;
        const size_t first_lossy =
            std::ranges::find_if(changes,
                                 [&](const auto& change) {
                                   return change->operation->node == event.failure->node &&
                                          may_lose(*change);
                                 }) -
            changes.begin();
        for (size_t change = changes.size(); change-- > first_lossy;) {
          steps.push_back({Step::Type::kRollBack, index, change});
        }
        if (prefers_rollback_ || event.failure == lossy_failure_) {
          std::ranges::reverse(steps);
        }
      } else if (!event.operation->return_time && index == frontier.pending.front()) {
        steps.insert(event.prefers_skip ? steps.begin() : steps.end(),
                     {Step::Type::kSkipEvent, index});
      }
      for (size_t write_index = 0; write_index < event.short_writes.size(); ++write_index) {
        steps.push_back({Step::Type::kShortWrite, index, write_index});
      }
      if (frontier.is_in_failure) {
        return steps;
      }
    }
    for (size_t change = 0; change < state.rolled_back_changes.size(); ++change) {
      steps.push_back({Step::Type::kRepeat, 0, change});
      if (may_lose(*state.rolled_back_changes[change].change)) {
        steps.push_back({Step::Type::kDrop, 0, change});
      }
    }
    return steps;
  }

  bool apply_event(const HistoryEvent& event) {
    switch (event.type) {
      case HistoryEvent::Type::kOperation:
        return model_.apply_operation(*event.operation);
      case HistoryEvent::Type::kListingStart:
        model_.start_listing(*event.operation);
        return true;
      case HistoryEvent::Type::kListingEnd:
        return model_.finish_listing(*event.operation);
      case HistoryEvent::Type::kFailure:
        model_.finish_failure(*event.failure);
        return true;
    }
    return false;
  }

  bool take_step(const Step& step, Frontier& frontier) {
    frontier.is_in_failure = step.type == Step::Type::kRollBack;
    switch (step.type) {
      case Step::Type::kRollBack:
        return model_.roll_back_change(step.change_index, *events_[step.event_index].failure);
      case Step::Type::kRepeat:
        return model_.repeat_change(step.change_index);
      case Step::Type::kDrop:
        return model_.drop_change(step.change_index);
      case Step::Type::kEvent:
      case Step::Type::kSkipEvent:
      case Step::Type::kShortWrite:
        std::erase(frontier.pending, step.event_index);
        advance_frontier(frontier);
        if (step.type == Step::Type::kShortWrite) {
          return model_.apply_operation(events_[step.event_index].short_writes[step.change_index]);
        }
        return step.type == Step::Type::kSkipEvent || apply_event(events_[step.event_index]);
    }
    return false;
  }

  void push_frame(Frontier frontier) {
    SearchFrame frame{std::move(frontier), model_.take_snapshot()};
    frame.steps = list_steps(frame);
    if (!frame.frontier.pending.empty()) {
      record_if_furthest(frame.frontier);
    }
    stack_.push_back(std::move(frame));
  }

  void record_if_furthest(const Frontier& frontier) {
    const uint64_t end = events_[frontier.pending.front()].end;
    if (end <= furthest_end_) {
      return;
    }
    furthest_end_ = end;
    furthest_frontier_ = frontier;
    furthest_state_ = model_.get_state();
  }

  std::string describe_furthest_point() const {
    std::string text;
    for (const size_t index : furthest_frontier_.pending) {
      if (const Operation* operation = events_[index].operation) {
        text += fmt::format("  {}\n", history_.describe(*operation));
      }
    }
    return text + furthest_state_.describe(history_);
  }

  void count_recovery_steps() const {
    for (const SearchFrame& frame : stack_) {
      if (frame.next_step > 0) {
        const Step::Type type = frame.steps[frame.next_step - 1].type;
        rolled_back_changes.add(type == Step::Type::kRollBack ? 1 : 0);
        repeated_changes.add(type == Step::Type::kRepeat ? 1 : 0);
        dropped_changes.add(type == Step::Type::kDrop ? 1 : 0);
      }
    }
  }

  const History& history_;
  std::vector<HistoryEvent> events_;
  CrashModel model_;
  std::optional<std::set<FileTag>> lossy_files_;
  bool prefers_rollback_ = false;
  const NodeFailure* lossy_failure_ = nullptr;
  bool ignores_order_ = false;
  std::vector<SearchFrame> stack_;
  boost::unordered_flat_set<uint64_t> visited_;
  uint64_t furthest_end_ = 0;
  Frontier furthest_frontier_;
  CrashModel::TransientState furthest_state_;
};

Status search_for_order(const std::function<Search()>& make_search, const FaultLog& faults) {
  Status status = make_search().run(kMaxAttemptStateCount);
  if (status || status.error().code != E2BIG) {
    return status;
  }
  std::set<FileTag> lossy_files;
  for (size_t file_count = SIZE_MAX; file_count != lossy_files.size();) {
    file_count = lossy_files.size();
    for (const auto& [prefers_rollback, ignores_order] :
         {std::pair{false, true}, {true, true}, {false, false}, {true, false}}) {
      Search search = make_search();
      if (ignores_order) {
        search.ignore_order();
      }
      if (prefers_rollback) {
        search.prefer_rollback();
      }
      if (search.run(kMaxAttemptStateCount, lossy_files)) {
        return {};
      }
      lossy_files.merge(search.get_blocking_files());
    }
  }
  // A loss that shows only many failures later is too far back for the attempts above.
  for (const NodeFailure& failure : faults.failures) {
    Search search = make_search();
    search.ignore_order();
    search.prefer_rollback_at(failure);
    if (search.run(kMaxAttemptStateCount, lossy_files)) {
      return {};
    }
  }
  // So is an interrupted operation whose absence shows that late.
  Search search = make_search();
  search.prefer_skips();
  return search.run(kMaxAttemptStateCount) ? Status() : make_search().run(kMaxStateCount);
}

}  // namespace

Status check_linearizability(const History& history, const FaultLog& faults) {
  const InodeTable inodes(history);
  const HistoryPartition partition(history, faults);
  for (const size_t part : partition.get_parts()) {
    const std::vector<Operation> operations = partition.collect_operations(part);
    const auto make_search = [&] {
      ReferenceModel model(faults, inodes);
      for (const auto& [name, directory] : history.get_initial_directories()) {
        if (part == partition.get_directory_part()) {
          model.add_initial_directory(name, directory);
        } else {
          model.get_store().set({Field::kLinkCount, directory}, 1);
        }
      }
      return Search(history, operations, faults, std::move(model));
    };
    const auto make_search_with_short_writes = [&] {
      Search search = make_search();
      search.permit_short_writes();
      return search;
    };
    // Short writes multiply the states, so they are tried last.
    if (Status status = search_for_order(make_search, faults);
        !status &&
        !(faults.may_run_out_of_space && search_for_order(make_search_with_short_writes, faults))) {
      return status;
    }
  }
  return {};
}

}  // namespace tandemfs
