// The search of Wing and Gong, with Lowe's cache of visited states.
//
// Each event has an interval, and may be next if it starts before every remaining event ends.
// Events are tried in the order of their ends, which is nearly always a valid order already. The
// exception is a coalesced rename, which returns after the rename that follows it.

#include "simulation/checker/linearizability.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/counter.h"
#include "simulation/checker/history_partition.h"
#include "simulation/checker/search_model.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxAttemptStateCount = 100'000;
constexpr size_t kMaxStateCount = 2'000'000;

Counter visited_states("checker.visited_states");

struct HistoryEvent {
  enum class Type : uint8_t { kOperation, kListingStart, kListingEnd };

  Type type;
  uint64_t start;
  uint64_t end;
  const Operation* operation = nullptr;
  bool prefers_skip = false;
  std::vector<Operation> short_writes;  // Alternatives to `operation`.
};

struct Step {
  enum class Type : uint8_t { kEvent, kSkipEvent, kShortWrite };

  Type type;
  size_t event_index = 0;
  size_t change_index = 0;
};

// The events that have started and are not yet in the order, and the first that has not started.
struct Frontier {
  std::vector<size_t> pending;
  size_t next_index = 0;
};

struct SearchFrame {
  Frontier frontier;
  SearchModel::Snapshot snapshot;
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
  for (const Operation& operation : operations) {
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
  std::ranges::sort(events, {}, &HistoryEvent::start);
  return events;
}

// Whether `first` is a rename that may have coalesced the rename `second`.
bool may_coalesce(const HistoryEvent& first, const HistoryEvent& second) {
  const Operation* rename = first.operation;
  const Operation* coalesced = second.operation;
  return rename != nullptr && coalesced != nullptr && coalesced->renamed.is_coalesced &&
         !rename->renamed.is_coalesced && rename->rename_mode == RenameMode::kReplace &&
         rename->target_directory == coalesced->target_directory &&
         rename->target_name == coalesced->target_name;
}

class Search {
 public:
  Search(const History& history, const std::vector<Operation>& operations, const FaultLog& faults,
         ReferenceModel model)
      : history_(history), events_(collect_events(operations, faults)), model_(std::move(model)) {}

  // Fails with E2BIG at the state limit.
  Status run(size_t max_state_count) {
    Frontier initial;
    advance_frontier(initial);
    push_frame(std::move(initial));
    while (!stack_.empty() && visited_.size() < max_state_count) {
      SearchFrame& frame = stack_.back();
      if (frame.frontier.pending.empty()) {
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

  // Tries first that each interrupted operation had no effect.
  void prefer_skips() {
    for (HistoryEvent& event : events_) {
      event.prefers_skip = true;
    }
  }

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

 private:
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
    uint64_t hash = combine_hashes(model_.compute_hash(), frontier.next_index);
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
    if (const auto step = find_read_only_step(frame)) {
      return {*step};
    }
    std::vector<Step> steps;
    for (const size_t index : frontier.pending) {
      const HistoryEvent& event = events_[index];
      // An event without duration has the earliest end, or else cannot be next.
      if (event.start == event.end && index != frontier.pending.front()) {
        continue;
      }
      for (const size_t other_index : frontier.pending) {
        if (may_coalesce(event, events_[other_index])) {
          steps.push_back({Step::Type::kEvent, other_index});
        }
      }
      steps.push_back({Step::Type::kEvent, index});
      if (!event.operation->return_time && index == frontier.pending.front()) {
        steps.insert(event.prefers_skip ? steps.begin() : steps.end(),
                     {Step::Type::kSkipEvent, index});
      }
      for (size_t write_index = 0; write_index < event.short_writes.size(); ++write_index) {
        steps.push_back({Step::Type::kShortWrite, index, write_index});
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
    }
    return false;
  }

  bool take_step(const Step& step, Frontier& frontier) {
    std::erase(frontier.pending, step.event_index);
    advance_frontier(frontier);
    if (step.type == Step::Type::kShortWrite) {
      return model_.apply_operation(events_[step.event_index].short_writes[step.change_index]);
    }
    return step.type == Step::Type::kSkipEvent || apply_event(events_[step.event_index]);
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
    furthest_state_ = model_.take_snapshot();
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

  const History& history_;
  std::vector<HistoryEvent> events_;
  SearchModel model_;
  std::vector<SearchFrame> stack_;
  boost::unordered_flat_set<uint64_t> visited_;
  uint64_t furthest_end_ = 0;
  Frontier furthest_frontier_;
  SearchModel::Snapshot furthest_state_;
};

Status search_for_order(const std::function<Search()>& make_search) {
  Status status = make_search().run(kMaxAttemptStateCount);
  if (status || status.error().code != E2BIG) {
    return status;
  }
  // The absence of an interrupted operation may show too late for backtracking.
  Search search = make_search();
  search.prefer_skips();
  return search.run(kMaxAttemptStateCount) ? Status() : make_search().run(kMaxStateCount);
}

}  // namespace

Status check_linearizability(const History& history, const FaultLog& faults) {
  const InodeNumberTable inodes(history);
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
    if (Status status = search_for_order(make_search);
        !status &&
        !(faults.may_run_out_of_space && search_for_order(make_search_with_short_writes))) {
      return status;
    }
  }
  return {};
}

}  // namespace tandemfs
