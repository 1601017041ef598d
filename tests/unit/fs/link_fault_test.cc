// Each kind of link and of host, with each kind of fault, under load and beside a background round
// trip. No other node stalls for long, and a node is fenced only if it has no timely path.

#include <fmt/format.h>

#include "stall_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 3;
constexpr uint32_t kLockServerCount = 3;
constexpr int kPathDepth = 6;
// Without any fault: a lock and a read for the inode and for the names of each directory.
constexpr int kWalkRoundTripCount = 4 * kPathDepth;

enum class Host : uint8_t { kNode, kCoordinator, kFollower, kArray, kAll };

struct Link {
  const char* name;
  Host first;
  Host second;
};

constexpr Link kLinks[] = {{"NodeToAll", Host::kNode, Host::kAll},
                           {"NodeToArray", Host::kNode, Host::kArray},
                           {"NodeToCoordinator", Host::kNode, Host::kCoordinator},
                           {"NodeToFollower", Host::kNode, Host::kFollower},
                           {"CoordinatorToAll", Host::kCoordinator, Host::kAll},
                           {"CoordinatorToArray", Host::kCoordinator, Host::kArray},
                           {"CoordinatorToFollower", Host::kCoordinator, Host::kFollower},
                           {"FollowerToAll", Host::kFollower, Host::kAll},
                           {"FollowerToArray", Host::kFollower, Host::kArray}};

struct LinkFault {
  bool cuts_outbound = false;
  bool cuts_inbound = false;
  int round_trip_ms = 0;
  int kilobits_per_second = 0;  // Of all links of the first host together.

  std::string get_name() const {
    if (cuts_outbound || cuts_inbound) {
      return fmt::format("Cut{}{}", cuts_outbound ? "Out" : "", cuts_inbound ? "In" : "");
    }
    return round_trip_ms != 0 ? fmt::format("Delay{}ms", round_trip_ms)
                              : fmt::format("Rate{}kbit", kilobits_per_second);
  }
  bool is_timely() const {
    return round_trip_ms != 0 ? round_trip_ms <= 200 : kilobits_per_second >= 4000;
  }
};

struct SearchCase {
  Link link;
  LinkFault fault;
  int background_round_trip_ms = 0;

  // The stall exceeds the limit with some seeds.
  bool is_known_bug() const {
    if (link.first != Host::kNode) {
      return false;
    }
    return link.second == Host::kArray
               ? fault.round_trip_ms >= 900
               : (fault.kilobits_per_second != 0 && fault.kilobits_per_second <= 1000) ||
                     (link.second == Host::kAll && fault.round_trip_ms == 900 &&
                      background_round_trip_ms == 20);
  }
};

std::vector<SearchCase> list_cases() {
  std::vector<SearchCase> cases;
  for (const Link& link : kLinks) {
    std::vector<LinkFault> faults = {{true, true}, {true, false}, {false, true}};
    for (const int round_trip_ms : {1, 30, 100, 200, 300, 450, 600, 900, 1300, 2000}) {
      faults.push_back({.round_trip_ms = round_trip_ms});
    }
    if (link.second == Host::kAll) {
      for (const int rate : {64, 128, 256, 512, 1000, 4000, 20000}) {
        faults.push_back({.kilobits_per_second = rate});
      }
    }
    for (const LinkFault& fault : faults) {
      for (const int background_round_trip_ms : {0, 5, 20}) {
        cases.push_back({link, fault, background_round_trip_ms});
      }
    }
  }
  return cases;
}

class LinkFaultTest : public SimulatedStallTest, public testing::WithParamInterface<SearchCase> {
 protected:
  LinkFaultTest()
      : SimulatedStallTest({.node_count = kNodeCount,
                            .lock_server_count = kLockServerCount,
                            .flush_latency = 1ms}) {}

  HostId get_host(Host host) const {
    const uint32_t offset = host == Host::kFollower ? 1 : 0;
    return host == Host::kNode ? HostId{Role::kNode, 0}
           : host == Host::kArray
               ? kBlockServerHost
               : HostId{Role::kLockServer, (cluster.get_coordinator() + offset) % kLockServerCount};
  }

  void set_background_round_trips() {
    for (const HostId first : cluster.list_hosts()) {
      network.set_byte_time(first.get_name(), {});
      for (const HostId second : cluster.list_hosts()) {
        network.set_link_delay(first.get_name(), second.get_name(), background_round_trip);
      }
    }
  }

  void inject_fault() {
    const auto& [link, fault, background] = GetParam();
    const HostId first = get_host(link.first);
    if (fault.kilobits_per_second != 0) {
      network.set_byte_time(first.get_name(), Duration(8ms) / fault.kilobits_per_second);
    }
    for (const HostId second : cluster.list_hosts()) {
      if (second == first || (link.second != Host::kAll && second != get_host(link.second))) {
        continue;
      }
      network.set_link_delay(first.get_name(), second.get_name(),
                             background_round_trip + fault.round_trip_ms * 1ms);
      if (fault.cuts_outbound) {
        network.partition_one_way(first.get_name(), second.get_name());
      }
      if (fault.cuts_inbound) {
        network.partition_one_way(second.get_name(), first.get_name());
      }
    }
  }

  // Awaits what one system call would, and records its duration.
  template <typename T>
  Task<Result<T>> time_call(uint32_t node, Task<Result<T>> call) {
    const Instant start_time = get_time();
    Result<T> result = co_await call;
    longest_calls[node] = std::max(longest_calls[node], get_time() - start_time);
    co_return result;
  }

  Task<Status> resolve_path(uint32_t node) {
    InodeId directory = root;
    for (int level = 0; level < kPathDepth; ++level) {
      directory = CO_TRY(co_await get_node(node).lookup(caller, directory, "directory")).id;
    }
    co_return Status();
  }

  Task<Status> deliver_messages(uint32_t node, InodeId temporary, InodeId target) {
    FileSystem& file_system = get_node(node);
    const std::string content(4000, 'x');
    for (int index = 0; !is_stopping; ++index) {
      const std::string name = fmt::format("{}.{}", node, index);
      const InodeId file =
          CO_TRY(co_await time_call(
                     node, file_system.create(caller, temporary, name, {.mode = S_IFREG | 0644})))
              .id;
      CO_TRY(co_await time_call(node, file_system.write(caller, file, 0, as_byte_span(content))));
      CO_TRY(co_await time_call(
          node, file_system.rename(caller, temporary, name, target, name, RenameMode::kReplace)));
      file_system.drop_references(file, 1);
      co_await sleep_for(100ms);
    }
    co_return Status();
  }

  SimulatedNetwork& network = simulator.get_network();
  const Duration background_round_trip = GetParam().background_round_trip_ms * 1ms;
  std::array<Duration, kNodeCount> longest_calls{};
  bool is_stopping = false;
};

TEST_P(LinkFaultTest, StallIsShortAndOnlyANodeWithoutATimelyPathIsFenced) {
  const auto& [link, fault, background] = GetParam();
  const InodeId temporary = create_directory(0, root, "tmp");
  const InodeId target = create_directory(0, root, "new");
  InodeId directory = root;
  for (int level = 0; level < kPathDepth; ++level) {
    directory = create_directory(0, directory, "directory");
  }
  set_background_round_trips();
  std::vector<PendingCall> calls;
  calls.reserve(kNodeCount + 1);
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    calls.push_back(start_call(node, deliver_messages(node, temporary, target)));
  }
  simulator.run_for(simulator.get_random().draw_duration(1s, 2s));

  const bool is_node_impaired = link.first == Host::kNode;
  if (is_node_impaired && (link.second == Host::kAll || link.second == Host::kArray) &&
      !fault.is_timely()) {
    cluster.get_fault_log().impairments.push_back({.node = 0, .end = Duration::max()});
  }
  inject_fault();
  calls.push_back(start_call(1, time_call(1, resolve_path(1))));
  simulator.run_for(15s);
  network.heal_all();
  set_background_round_trips();
  is_stopping = true;
  for (const PendingCall& call : calls) {
    ASSERT_TRUE(wait_for_call(call));
  }
  const Duration stall =
      *std::max_element(longest_calls.begin() + (is_node_impaired ? 1 : 0), longest_calls.end());
  const Duration max_stall = kMaxStall + kWalkRoundTripCount * background_round_trip;
  if (GetParam().is_known_bug()) {
    EXPECT_INTERMITTENT_BUG(481, stall <= max_stall) << stall / 1ms << " ms";
  }
  EXPECT_LE(stall / 1ms, max_stall / 1ms);
}

INSTANTIATE_TEST_SUITE_P(Search, LinkFaultTest, testing::ValuesIn(list_cases()),
                         [](const testing::TestParamInfo<SearchCase>& case_info) {
                           const SearchCase& search_case = case_info.param;
                           return fmt::format("{}{}Background{}ms", search_case.link.name,
                                              search_case.fault.get_name(),
                                              search_case.background_round_trip_ms);
                         });

}  // namespace
}  // namespace tandemfs
