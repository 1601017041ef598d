#pragma once

#include <fmt/format.h>
#include <sys/file.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {

class PowerFenceFixture : public FaultFixture {
 protected:
  // `script` receives record_path as $0, and the node's id as $1. `prefix` holds TOML array
  // elements.
  void configure_power_fence(const std::string& script, const std::string& settings,
                             const std::string& prefix = "") {
    write_file(record_path, "");
    write_file(get_config_path(),
               fmt::format("power_fence_command = [{}'/bin/sh', '-c', {:?}, {:?}]\n{}\n", prefix,
                           script, record_path.string(), settings));
  }

  // Returns once a descendant of lock-0's command holds a flock on record_path, for up to 100 s.
  void start_hanging_command(const std::string& settings, const std::string& prefix = "") {
    constexpr const char* kScript = R"(
flock "$0" sh -c 'echo started >>"$0"; for i in $(seq 100); do [ -e "$0" ] && sleep 1; done' "$0" &
wait)";
    configure_power_fence(kScript, settings, prefix);
    start_cluster({.node_count = 2, .lock_server_count = 1});
    kill_processes({"node-1"});
    ASSERT_TRUE(wait_until([&] { return !read_file(record_path).empty(); }));
    ASSERT_TRUE(wait_until([&] { return is_command_running(); }));
  }

  bool is_command_running() const {
    return flock(open_file(record_path, O_RDONLY).get(), LOCK_EX | LOCK_NB) != 0;
  }

  const Path record_path = get_directory() / "power-fence-calls";
};

}  // namespace tandemfs
