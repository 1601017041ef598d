// A node's process dies between the two lookups of a rename.

#include <boost/scope_exit.hpp>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using RestartedRenameTest = FaultFixture;

// Returns EEXIST once the loser of a race to rename a file has got that, or 0 after `stop`.
int race_for_claims(const std::array<Path, 2>& directories, const std::stop_token& stop) {
  std::filesystem::create_directory(directories[1]);
  for (int index = 0; !stop.stop_requested(); ++index) {
    const auto claim_file = [index](const Path& directory) {
      const std::string path = directory / std::to_string(index);
      return get_errno(renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, (path + ".claimed").c_str(),
                                 RENAME_NOREPLACE));
    };
    write_file(directories[1] / std::to_string(index), "");
    auto competitor = std::async(std::launch::async, claim_file, directories[1]);
    if (claim_file(directories[0]) == EEXIST || competitor.get() == EEXIST) {
      return EEXIST;
    }
  }
  return 0;
}

TEST_F(RestartedRenameTest, LoserOfAClaimSeesOneNameAcrossARestart) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const std::stop_source stop;
  BOOST_SCOPE_EXIT_ALL(&) { std::ignore = stop.request_stop(); };
  std::array<BackgroundCall, 16> calls;
  for (int index = 0; BackgroundCall & call : calls) {
    const std::string name = std::to_string(index++);
    call = start_call(std::bind_front(
        race_for_claims, std::array{get_mount(0) / name, get_mount(1) / name}, stop.get_token()));
  }
  for (int round = 0; round < 4; ++round) {
    ASSERT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
    crash_node_process("node-0");
  }
  std::ignore = stop.request_stop();
  const auto wrong_count = std::ranges::count(
      calls, EEXIST, [](const BackgroundCall& call) { return wait_for_result(call, 60s); });
  EXPECT_EQ(wrong_count, 0);
}

}  // namespace
}  // namespace tandemfs
