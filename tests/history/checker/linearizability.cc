// The search sweeps the invocations and responses in time order. It keeps every configuration (a
// model state and the set of pending steps already applied to it) that explains the responses so
// far. A step is applied only when some response forces it, so the cost is linear in the number of
// steps and exponential only in the number of overlapping mutations.

#include "history/checker/linearizability.h"

#include <fmt/format.h>

#include <algorithm>
#include <bitset>
#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

namespace tandemfs::history {
namespace {

// On separate machines, all steps within twice the clock error overlap, and each component of a
// cached path is a step.
constexpr size_t kMaxPendingCount = 1024;
constexpr size_t kMaxConfigurationCount = 4'000'000;
constexpr size_t kMaxViolationCount = 50;
constexpr size_t kEvidenceStepCount = 24;
// A file is expected to be gone after this many later mutations of its group.
constexpr size_t kMaxLifetimeMutationCount = 200;

using SlotSet = std::bitset<kMaxPendingCount>;

struct Configuration {
  bool operator==(const Configuration&) const = default;

  State state;
  SlotSet applied;
};

struct ConfigurationHash {
  size_t operator()(const Configuration& configuration) const {
    size_t hash = std::hash<SlotSet>()(configuration.applied);
    boost::hash_combine(hash, configuration.state.slots);
    return hash;
  }
};

using ConfigurationSet = boost::unordered_flat_set<Configuration, ConfigurationHash>;

struct Event {
  enum class Type { kInvocation, kResponse };

  auto operator<=>(const Event&) const = default;

  Time time;
  Type type;
  size_t step_index;
};

class Search {
 public:
  Search(const History& history, std::span<const Step> steps) : history_(history), steps_(steps) {}

  std::vector<Violation> find_violations() {
    std::vector<Violation> violations;
    for (const Event& event : list_events()) {
      const Step& step = steps_[event.step_index];
      now_ = event.time;
      if (event.type == Event::Type::kInvocation) {
        add_pending_step(step);
        continue;
      }
      ConfigurationSet next = complete_step(step);
      if (is_bound_exceeded_) {
        violations.push_back(
            {"undecided", "too many overlapping operations at " + describe_steps(step)});
        break;
      }
      if (next.empty()) {
        violations.push_back({"linearizable", "no serial order explains " + describe_steps(step)});
        // The state is still known after a wrong observation, but not after a wrong mutation.
        if (!is_observation(step) || violations.size() == kMaxViolationCount) {
          break;
        }
      } else {
        configurations_ = std::move(next);
      }
    }
    return violations;
  }

 private:
  struct PendingStep {
    const Step* step;
    size_t slot;
    // Steps that overlap this one only by the clock error, and that its node completed earlier.
    SlotSet predecessors;
  };

  std::vector<Event> list_events() const {
    const Time clock_error = history_.get_options().clock_error;
    std::vector<Event> events;
    for (size_t index = 0; index < steps_.size(); ++index) {
      const Operation& operation = *steps_[index].operation;
      events.push_back({operation.start - clock_error, Event::Type::kInvocation, index});
      events.push_back({operation.end + clock_error, Event::Type::kResponse, index});
    }
    std::ranges::sort(events);
    return events;
  }

  void add_pending_step(const Step& step) {
    if (used_slots_.all()) {
      is_bound_exceeded_ = true;
      return;
    }
    PendingStep added{&step, 0, {}};
    while (used_slots_[added.slot]) {
      ++added.slot;
    }
    for (const PendingStep& pending : pending_) {
      added.predecessors[pending.slot] =
          pending.step->outcome != Step::Outcome::kUnknown &&
          history_.is_before(*pending.step->operation, *step.operation);
    }
    used_slots_.set(added.slot);
    pending_.push_back(added);
  }

  static bool is_enabled(const PendingStep& pending, const Configuration& configuration) {
    return !configuration.applied[pending.slot] &&
           (pending.predecessors & ~configuration.applied).none();
  }

  // An observation that matches and changes nothing is best applied at once.
  void apply_observations(Configuration& configuration) const {
    for (const PendingStep& pending : pending_) {
      if (is_observation(*pending.step) && is_enabled(pending, configuration)) {
        State state = configuration.state;
        configuration.applied[pending.slot] =
            apply_step(*pending.step, state) && state == configuration.state;
      }
    }
  }

  // Returns all reachable configurations, without going on from those for which `is_final` holds.
  ConfigurationSet explore_configurations(const auto& is_final) {
    ConfigurationSet visited;
    std::vector<Configuration> stack;
    const auto visit = [&](Configuration configuration) {
      apply_observations(configuration);
      if (visited.insert(configuration).second && !is_final(configuration)) {
        stack.push_back(configuration);
      }
    };
    std::ranges::for_each(configurations_, visit);
    while (!stack.empty() && !is_bound_exceeded_) {
      const Configuration current = stack.back();
      stack.pop_back();
      for (const PendingStep& pending : pending_) {
        Configuration next = current;
        if (is_enabled(pending, current) && apply_step(*pending.step, next.state)) {
          next.applied.set(pending.slot);
          visit(next);
        }
      }
      is_bound_exceeded_ = visited.size() > kMaxConfigurationCount;
    }
    return visited;
  }

  ConfigurationSet complete_step(const Step& step) {
    if (is_bound_exceeded_) {
      return {};
    }
    const auto position = std::ranges::find(pending_, &step, &PendingStep::step);
    const size_t slot = position->slot;
    const auto is_applied = [&](const Configuration& other) { return other.applied[slot]; };
    ConfigurationSet result;
    for (Configuration configuration : explore_configurations(is_applied)) {
      if (is_applied(configuration)) {
        configuration.applied.reset(slot);
        result.insert(configuration);
      }
    }
    if (step.outcome == Step::Outcome::kUnknown) {
      std::ranges::copy_if(configurations_, std::inserter(result, result.end()),
                           std::not_fn(is_applied));
    }
    pending_.erase(position);
    used_slots_.reset(slot);
    for (PendingStep& pending : pending_) {
      pending.predecessors.reset(slot);
    }
    return result;
  }

  // Describes the step, the possible states, and the steps that started shortly before its end.
  std::string describe_steps(const Step& failed) const {
    std::string text = describe_operation(*failed.operation) + "\n  possible states:";
    size_t state_count = 0;
    for (const Configuration& configuration : configurations_) {
      text += ++state_count <= 4 ? " " + describe_state(configuration.state) : "";
    }
    std::vector<std::string> lines;
    size_t mutation_count = 0;
    for (size_t index = steps_.size(); index-- > 0;) {
      const Step& step = steps_[index];
      const Operation& operation = *step.operation;
      const bool is_recent =
          lines.size() < kEvidenceStepCount || operation.end >= failed.operation->start;
      if (operation.start <= now_ && (is_recent || (!is_observation(step) && mutation_count < 8))) {
        mutation_count += is_observation(step) ? 0 : 1;
        lines.push_back(
            fmt::format("\n  {} {}", &step == &failed ? '>' : ' ', describe_operation(operation)));
      }
    }
    return fmt::format("{}{}", text, fmt::join(lines.rbegin(), lines.rend(), ""));
  }

  const History& history_;
  const std::span<const Step> steps_;
  Time now_ = 0;
  std::vector<PendingStep> pending_;
  SlotSet used_slots_;
  ConfigurationSet configurations_{Configuration{}};
  bool is_bound_exceeded_ = false;
};

// Whether a stat near the publication `steps[index]` has found the size of its file.
bool has_matching_stat(const History& history, std::span<const Step> steps, size_t index) {
  const Operation& publication = *steps[index].operation;
  const size_t size = get_file_size(publication.value);
  size_t mutation_count = 0;
  for (const Step& step : steps.subspan(index - std::min(index, kMaxPendingCount))) {
    const Operation& operation = *step.operation;
    if (operation.kind == Kind::kStat && operation.is_successful() && operation.value == size &&
        !history.is_before(operation, publication)) {
      return true;
    }
    if (!is_observation(step) && history.is_before(publication, operation) &&
        ++mutation_count == kMaxLifetimeMutationCount) {
      break;
    }
  }
  return false;
}

// Racing renames publish many files that nobody observes, and the orders of those multiply the
// states. This search gives them all one id that no observation matches, so an order that it finds
// is also one of `steps`. It may miss an order.
bool has_order_without_unobserved_ids(const History& history, std::span<const Step> steps) {
  boost::unordered_flat_set<uint64_t> read_ids;
  for (const Step& step : steps) {
    if (step.operation->kind == Kind::kRead) {
      read_ids.insert(step.operation->value);
    }
  }
  std::deque<Operation> copies;
  std::vector<Step> reduced_steps(steps.begin(), steps.end());
  for (size_t index = 0; index < steps.size(); ++index) {
    const Operation& operation = *steps[index].operation;
    if ((operation.kind == Kind::kDeliver || operation.kind == Kind::kLink) &&
        !read_ids.contains(operation.value) && !has_matching_stat(history, steps, index)) {
      reduced_steps[index].operation = &copies.emplace_back(operation);
      copies.back().value = kUnobservedFileId;
    }
  }
  return Search(history, reduced_steps).find_violations().empty();
}

}  // namespace

std::vector<Violation> check_linearizability(const History& history, std::span<const Step> steps) {
  if (has_order_without_unobserved_ids(history, steps)) {
    return {};
  }
  return Search(history, steps).find_violations();
}

}  // namespace tandemfs::history
