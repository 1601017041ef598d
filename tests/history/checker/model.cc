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

bool apply_name_step(const Step& step, State& state) {
  const Operation& operation = *step.operation;
  const uint64_t file_id = state.slots[operation.target];
  if (get_error(step) == ENOENT) {
    const bool misses_target = !is_move(operation.kind) || (operation.kind == Kind::kExchange &&
                                                            state.slots[operation.source] != 0);
    return state.slots[misses_target ? operation.target : operation.source] == 0;
  }
  if (get_error(step) == EEXIST) {
    return file_id != 0 && (operation.kind == Kind::kLink || state.slots[operation.source] != 0);
  }
  switch (operation.kind) {
    case Kind::kDeliver:
    case Kind::kLink:
      state.slots[operation.target] = operation.value;
      return operation.kind == Kind::kDeliver || file_id == 0;
    case Kind::kMove:
    case Kind::kMoveNoReplace:
      state.slots[operation.target] = std::exchange(state.slots[operation.source], 0);
      return state.slots[operation.target] != 0 && (operation.kind == Kind::kMove || file_id == 0);
    case Kind::kExchange:
      state.slots[operation.target] = std::exchange(state.slots[operation.source], file_id);
      return state.slots[operation.target] != 0 && file_id != 0;
    case Kind::kUnlink:
      state.slots[operation.target] = 0;
      return file_id != 0;
    case Kind::kRead:
      return file_id != 0 && file_id == operation.value;
    default:
      return file_id != 0 && file_id < kUnobservedFileId &&
             get_file_size(file_id) == operation.value;
  }
}

bool apply_register_step(const Step& step, State& state) {
  const Operation& operation = *step.operation;
  const uint64_t value = state.slots[0];
  if (operation.kind == Kind::kGetRegister) {
    return value == operation.value;
  }
  const bool must_fail = operation.source == (value == 0 ? kRemove : kExclusive);
  if (get_error(step) != 0) {
    return must_fail;
  }
  state.slots[0] = std::max<uint64_t>(operation.target, operation.source == kAllocate ? value : 0);
  return !must_fail;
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
         kind == Kind::kSeeDirectory || kind == Kind::kGetRegister;
}

bool apply_step(const Step& step, State& state) {
  const Kind kind = step.operation->kind;
  if (kind == Kind::kSetRegister || kind == Kind::kGetRegister) {
    return apply_register_step(step, state);
  }
  return kind == Kind::kListTree || kind == Kind::kSeeDirectory || kind == Kind::kMoveDirectory
             ? apply_tree_step(step, state)
             : apply_name_step(step, state);
}

std::string describe_state(const State& state) {
  return fmt::format("[{:x}]", fmt::join(state.slots, " "));
}

}  // namespace tandemfs::history
