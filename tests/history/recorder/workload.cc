#include "history/recorder/workload.h"

#include <array>
#include <bit>
#include <span>
#include <thread>

namespace tandemfs::history {
namespace {

using Method = DeliveryOptions::Method;
using std::chrono::microseconds;

// All nodes start their directory moves and racing renames at multiples of this time.
constexpr Time kTick = 50 * kMillisecond;

// Each pair of directories is half as likely as the one before, so that some become quiet.
uint64_t draw_polled_key(std::mt19937_64& random) {
  const uint64_t pair_index = std::countr_zero(random());
  return kPolledKeyBase + (2 * pair_index + random() % 2) % kPolledDirectoryCount;
}

// Long enough for a fault or a replacement to fall between two calls on one descriptor.
microseconds draw_delay(std::mt19937_64& random) {
  return microseconds(random() % 20 == 0 ? random() % 50'000 : 0);
}

void set_random_value(Client& client, std::mt19937_64& random, uint64_t key) {
  static constexpr std::array<std::array<RegisterAccess, 5>,
                              static_cast<size_t>(RegisterType::kCount)>
      kAccessesByType = {{
          {kByPath, kByPath, kByPath, kByPath, kByPath},
          {kByPath, kByPath, kByPath, kByPath, kRemove},
          {kByPath, kByPath, kByPath, kAllocate, kAllocate},
          {kExclusive, kExclusive, kByPath, kRemove, kRemove},
          {kExclusive, kExclusive, kExclusive, kRemove, kRemove},
          {kDescriptor, kDescriptor, kDescriptor, kDescriptor, kPunchHole},
          {kDescriptor, kDescriptor, kDescriptor, kDescriptor, kPunchHole},
          {kDescriptor, kDescriptor, kDescriptor, kDescriptor, kPunchHole},
      }};
  const RegisterType type = get_register_type(key);
  const auto& accesses = kAccessesByType[static_cast<size_t>(type)];
  const RegisterAccess access = accesses[random() % accesses.size()];
  const bool is_name = type == RegisterType::kLockFile || type == RegisterType::kLockDirectory;
  const uint8_t value = is_name ? 1 : 1 + random() % kMaxRegisterValue;
  client.set_register(key, access, access == kRemove || access == kPunchHole ? 0 : value);
}

class RandomStep {
 public:
  RandomStep(Client& client, std::mt19937_64& random, uint64_t group_count)
      : client_(client),
        random_(random),
        group_(draw_below(draw_percent(50) ? kHotGroupCount : group_count)),
        name_(draw_below(kNamesPerGroup)),
        other_name_((name_ + 1 + draw_below(kNamesPerGroup - 1)) % kNamesPerGroup) {}

  void run_step() {
    static constexpr std::array<WeightedAction, 11> kActionsPerMille = {{
        {310, &RandomStep::read_name},
        {20, &RandomStep::append_entry},
        {120, &RandomStep::read_both_names},
        {170, &RandomStep::deliver_to_group},
        {35, &RandomStep::deliver_to_own_name},
        {130, &RandomStep::move_name},
        {60, &RandomStep::unlink_name},
        {20, &RandomStep::rename_tokens},
        {45, &RandomStep::move_directory},
        {80, &RandomStep::poll_directory},
        {10, &RandomStep::change_polled_directory},
    }};
    run_action(kActionsPerMille);
  }

  void run_observer_step() {
    static constexpr std::array<WeightedAction, 6> kActionsPerMille = {{
        {440, &RandomStep::read_name},
        {200, &RandomStep::read_both_names},
        {100, &RandomStep::deliver_to_own_name},
        {10, &RandomStep::list_tokens},
        {100, &RandomStep::poll_directory},
        {150, &RandomStep::get_register},
    }};
    run_action(kActionsPerMille);
  }

 private:
  using WeightedAction = std::pair<uint64_t, void (RandomStep::*)()>;

  void run_action(std::span<const WeightedAction> actions_per_mille) {
    uint64_t draw = draw_below(1000);
    for (const auto& [weight, action] : actions_per_mille) {
      if (draw < weight) {
        (this->*action)();
        return;
      }
      draw -= weight;
    }
  }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  bool draw_percent(uint64_t percent) { return draw_below(100) < percent; }

  DeliveryOptions draw_delivery(uint64_t group_key, uint8_t name) {
    return {.method = draw_percent(25)   ? Method::kLink
                      : draw_percent(25) ? Method::kPut
                                         : Method::kRename,
            .use_fsync = draw_percent(60),
            .keep_open = draw_percent(20),
            .write_gap = draw_delay(random_),
            .group_key = group_key,
            .name = name};
  }

  void read_name() {
    if (draw_percent(25)) {
      client_.stat_name(group_, name_);
    } else {
      client_.read_name(group_, name_, draw_delay(random_));
    }
  }

  void read_both_names() {
    client_.read_name(group_, name_);
    client_.read_name(group_, other_name_);
  }

  void deliver_to_group() { client_.deliver_file(draw_delivery(group_, name_)); }

  void deliver_to_own_name() {
    client_.deliver_file(draw_percent(5) ? DeliveryOptions{.method = Method::kLeaveInTemporary}
                                         : draw_delivery(DeliveryOptions::kOwnGroup, 0));
  }

  void move_name() {
    constexpr std::array kKinds = {Kind::kMove, Kind::kMove, Kind::kMove, Kind::kMoveNoReplace,
                                   Kind::kExchange};
    client_.move_name(group_, name_, other_name_, kKinds[draw_below(kKinds.size())]);
  }

  void unlink_name() { client_.unlink_name(group_, name_, draw_percent(30)); }
  void append_entry() { client_.append_entry(draw_below(kAppendLogCount), true); }

  void get_register() { client_.get_register(draw_below(kRegisterCount)); }
  void list_tokens() { client_.list_tokens({0, draw_below(8), draw_below(kTokenCount)}); }

  void rename_tokens() {
    // Every node tries to claim token 0.
    const std::vector<uint64_t> tokens = {0, draw_below(8), draw_below(kTokenCount),
                                          draw_below(kTokenCount)};
    if (const auto versions = client_.list_tokens(tokens); !versions.empty()) {
      for (const uint64_t token : tokens) {
        client_.rename_token(token, versions[token]);
      }
    }
  }

  void move_directory() {
    const std::vector<uint64_t> paths = client_.list_tree();
    if (paths.size() > 1) {
      const uint64_t source = paths[1 + draw_below(paths.size() - 1)];
      const uint64_t target = paths[draw_below(paths.size())];
      if (get_last_component(target) != get_last_component(get_parent_path(source))) {
        const std::chrono::nanoseconds delay(kTick - get_wall_time() % kTick);
        if (draw_percent(30)) {
          client_.move_directory(source, target, delay);
        } else {
          std::this_thread::sleep_for(delay);
          client_.move_directory(source, target);
        }
      }
    }
  }

  void poll_directory() {
    client_.stat_directory(kPolledKeyBase + draw_below(kPolledDirectoryCount));
  }

  void change_polled_directory() {
    const uint64_t key = draw_polled_key(random_);
    client_.stat_directory(key);
    client_.deliver_file({.group_key = key});
    if (draw_percent(50)) {
      client_.stat_directory(key);
    }
  }

  Client& client_;
  std::mt19937_64& random_;
  const uint64_t group_;
  const uint8_t name_;
  const uint8_t other_name_;
};

}  // namespace

void run_random_step(Client& client, std::mt19937_64& random, uint64_t group_count) {
  RandomStep(client, random, group_count).run_step();
}

void run_observer_step(Client& client, std::mt19937_64& random, uint64_t group_count) {
  RandomStep(client, random, group_count).run_observer_step();
}

void run_unsynced_step(Client& client, std::mt19937_64& random) {
  constexpr uint64_t kUnsyncedLogCount = 4;
  const uint64_t key = random() % kRegisterCount;
  const uint64_t choice = random() % 20;
  if (choice == 0) {
    client.append_entry(key % kUnsyncedLogCount, false);
  } else if (choice == 1) {
    client.stat_append_log(key % kUnsyncedLogCount);
  } else if (choice < 10) {
    set_random_value(client, random, key);
  } else {
    client.get_register(key, get_register_type(key) > RegisterType::kByte && random() % 2 == 0);
  }
}

void run_locked_step(Client& client, std::mt19937_64& random) {
  client.increment_counter(random() % kCounterCount, draw_delay(random));
}

void run_racing_rename(Client& client, std::mt19937_64& random) {
  if (random() % 3 != 0) {
    client.deliver_file({.method = random() % 4 == 0 ? Method::kPut : Method::kRename,
                         .use_fsync = random() % 2 == 0,
                         .publication_tick = kTick,
                         .group_key = 0});
    return;
  }
  // Other nodes can observe this source, unlike a temporary name.
  const auto source = static_cast<uint8_t>(1 + random() % (kNamesPerGroup - 1));
  client.deliver_file({.group_key = 0, .name = source});
  sleep_until_tick(kTick);
  client.move_name(0, source, 0);
}

void run_polled_burst(Client& client) {
  // The directory is idle between two bursts.
  constexpr Time kBurstDuration = 2 * kSecond;
  if (get_wall_time() / kBurstDuration % 2 == 0) {
    client.stat_directory(kPolledKeyBase);
    client.deliver_file({.use_fsync = false, .group_key = kPolledKeyBase});
    client.stat_directory(kPolledKeyBase);
  }
}

void TreeWatcher::poll_path(Client& client, std::mt19937_64& random) {
  const auto children = client.list_tree_directory(watched_path_);
  if (!children || watched_path_ >> (4 * kTreeDirectoryCount) != 0) {
    watched_path_ = 0;
  } else if (!children->empty() && (watched_path_ == 0 || random() % 4 == 0)) {
    watched_path_ = (*children)[random() % children->size()];
  }
}

void NameWatcher::poll_name(Client& client, std::mt19937_64& random, uint64_t group_count) {
  constexpr uint64_t kMeanPollCount = 300;
  const uint64_t name = watched_name_;
  // The kernel looks up an absent name under the directory's lock, which a stalled rename holds.
  if (!client.stat_name(name / kNamesPerGroup, name % kNamesPerGroup) ||
      random() % kMeanPollCount == 0) {
    watched_name_ = random() % 2 == 0 ? draw_polled_key(random) * kNamesPerGroup
                                      : random() % (group_count * kNamesPerGroup);
  }
}

}  // namespace tandemfs::history
