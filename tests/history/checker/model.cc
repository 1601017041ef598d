#include "history/checker/model.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tandemfs::history {
namespace {

static_assert(kNamesPerGroup <= std::tuple_size_v<decltype(State::slots)>);

int get_error(const Step& step) {
  return step.outcome == Step::Outcome::kAsLogged ? step.operation->error : 0;
}

// An unlink is durable once another node has seen the name absent or any node has reused the name.
void commit_unlinks(State& state, uint8_t name, std::optional<uint32_t> except_node) {
  std::erase_if(state.volatile_unlinks, [&](const VolatileUnlink& unlink) {
    const Operation& operation = *unlink.step->operation;
    return !unlink.is_undone && operation.target == name && operation.node != except_node;
  });
}

bool observe_absence(State& state, uint8_t name, uint32_t node) {
  commit_unlinks(state, name, node);
  return state.slots[name] == 0;
}

void assign_name(State& state, uint8_t name, uint64_t file_id) {
  commit_unlinks(state, name, std::nullopt);
  state.slots[name] = file_id;
}

bool apply_name_step(const Step& step, State& state) {
  const Operation& operation = *step.operation;
  const uint64_t file_id = state.slots[operation.target];
  if (get_error(step) == ENOENT) {
    return observe_absence(
        state, operation.kind == Kind::kMove ? operation.source : operation.target, operation.node);
  }
  if (get_error(step) == EEXIST) {
    return file_id != 0;
  }
  switch (operation.kind) {
    case Kind::kDeliver:
    case Kind::kLink:
      assign_name(state, operation.target, operation.value);
      return operation.kind == Kind::kDeliver || file_id == 0;
    case Kind::kMove:
      assign_name(state, operation.target, std::exchange(state.slots[operation.source], 0));
      return state.slots[operation.target] != 0;
    case Kind::kUnlink:
      state.slots[operation.target] = 0;
      if (step.disturbance) {
        // A late unlink must tell this file from other unobserved ones.
        state.volatile_unlinks.push_back(
            {&step, file_id == kUnobservedFileId ? file_id + 1 + operation.start : file_id});
        std::ranges::sort(state.volatile_unlinks);
      }
      return file_id != 0;
    case Kind::kRead:
      return file_id != 0 && file_id == operation.value;
    default:
      return file_id != 0 && file_id < kUnobservedFileId &&
             get_file_size(file_id) == operation.value;
  }
}

// Directory names are unique, so a path's last two components identify one entry, however the
// components before them have moved since the kernel resolved them.
bool has_last_entry(const State& state, uint64_t tree_path) {
  return state.slots.at(get_last_component(tree_path)) ==
         get_last_component(get_parent_path(tree_path));
}

bool has_path(const State& state, uint64_t tree_path) {
  return tree_path == 0 ||
         (has_last_entry(state, tree_path) && has_path(state, get_parent_path(tree_path)));
}

bool is_in_subtree(const State& state, uint64_t directory, uint64_t subtree_root) {
  return directory == subtree_root ||
         (directory != 0 && is_in_subtree(state, state.slots.at(directory), subtree_root));
}

bool apply_tree_step(const Step& step, State& state) {
  const Operation& operation = *step.operation;
  if (get_error(step) == ENOENT) {
    return !has_path(state, operation.key) || !has_path(state, operation.value);
  }
  if (operation.kind != Kind::kMoveDirectory) {
    return has_last_entry(state, operation.key);
  }
  const uint64_t directory = get_last_component(operation.key);
  const uint64_t new_parent = get_last_component(operation.value);
  const bool would_form_cycle = is_in_subtree(state, new_parent, directory);
  if (get_error(step) == EINVAL) {
    return would_form_cycle;
  }
  const bool has_source = has_last_entry(state, operation.key);
  state.slots.at(directory) = new_parent;
  return has_source && !would_form_cycle;
}

}  // namespace

bool is_observation(const Step& step) {
  const Kind kind = step.operation->kind;
  return get_error(step) != 0 || kind == Kind::kRead || kind == Kind::kStat ||
         kind == Kind::kSeeDirectory;
}

bool apply_step(const Step& step, State& state) {
  const Kind kind = step.operation->kind;
  return kind == Kind::kListTree || kind == Kind::kSeeDirectory || kind == Kind::kMoveDirectory
             ? apply_tree_step(step, state)
             : apply_name_step(step, state);
}

std::vector<State> list_recovery_transitions(const State& state, Time now) {
  std::vector<State> successors;
  for (size_t index = 0; index < state.volatile_unlinks.size(); ++index) {
    const auto [step, file_id, is_undone] = state.volatile_unlinks[index];
    const uint8_t name = step->operation->target;
    // A late unlink may remove only the file that the original call removed.
    const bool is_possible = is_undone
                                 ? step->disturbance->may_rejoin && state.slots[name] == file_id
                                 : now >= step->disturbance->start;
    if (is_possible) {
      State& successor = successors.emplace_back(state);
      successor.slots[name] = is_undone ? 0 : file_id;
      successor.volatile_unlinks[index].is_undone = !is_undone;
    }
  }
  return successors;
}

std::string describe_state(const State& state) {
  return fmt::format("[{:x}]", fmt::join(state.slots, " "));
}

}  // namespace tandemfs::history
