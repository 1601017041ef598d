// Reloads and restarts whose configuration or image is not that of the mounted volume.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class ReloadConfigurationTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    start_cluster({.node_count = 1, .volume_size = "256M"});
    node = &start_node(1);
    ASSERT_TRUE(wait_for_mount(1));
    config_text = read_file(get_config_path());
    config = read_cluster_config();
  }

  ProcessResult reload_with_text(const std::string& text) {
    write_file(get_config_path(), text);
    ProcessResult result = run_command(
        make_tandemfs_command({"reload", std::to_string(get_process_id("supervisor-1"))}));
    write_file(get_config_path(), config_text);
    return result;
  }

  void expect_refusal(const std::string& text, const std::string& reason) {
    const pid_t node_id = get_process_id("node-1");
    EXPECT_EQ(reload_with_text(text).exit_code, 1);
    EXPECT_THAT(read_log("node-1"), HasSubstr(reason));
    EXPECT_EQ(get_process_id("node-1"), node_id);
    EXPECT_EQ(wait_for_result(start_write(get_mount(1) / "file"), 20s), 0);
  }

  static std::string replace_text(std::string text, const std::string& old_text,
                                  const std::string& new_text) {
    return text.replace(text.find(old_text), old_text.size(), new_text);
  }

  // All lock servers then use the new volume too.
  void replace_volume() {
    kill_processes({"node-0", "lock-0", "lock-1", "lock-2", "block"});
    run_checked_command(
        make_tandemfs_command({"mkfs", "--force", "--size=256M", get_image_path()}));
    start_daemon("block", {"block-server", get_image_path()});
    for (const std::string id : {"0", "1", "2"}) {
      start_daemon("lock-" + id, {"lock-server", "--id", id});
    }
  }

  void expect_exit_for_another_volume() {
    EXPECT_EQ(node->wait_for_exit(20s).exit_code, 1);
    EXPECT_THAT(read_log("node-1"), HasSubstr("serves another volume"));
    const std::string log = read_log("node-1");
    EXPECT_EQ(log.find("is serving with"), log.rfind("is serving with"));
    start_node(2);
    EXPECT_TRUE(wait_for_mount(2));
  }

  Subprocess* node = nullptr;
  std::string config_text;
  ClusterConfig config;
};

TEST_F(ReloadConfigurationTest, WrongAddressChangesNothing) {
  const std::string unused_address = Endpoint{config.block_server.host, 1}.to_string();
  expect_refusal(replace_text(config_text, config.block_server.to_string(), unused_address),
                 "cannot connect to " + unused_address);
  expect_refusal(replace_text(config_text, config.lock_servers[1].to_string(), unused_address),
                 "entry 1 of lock_servers has changed");
}

TEST_F(ReloadConfigurationTest, WrongKeyChangesNothing) {
  run_checked_command(make_tandemfs_command({"keygen", get_directory() / "other.key"}));
  expect_refusal(replace_text(config_text, "cluster.key", "other.key"), "the reload is refused");
}

TEST_F(ReloadConfigurationTest, SwapOfStoppedLockServersChangesNothing) {
  terminate_process("lock-1");
  terminate_process("lock-2");
  const std::string first = config.lock_servers[1].to_string();
  const std::string second = config.lock_servers[2].to_string();
  expect_refusal(
      replace_text(replace_text(replace_text(config_text, first, "?"), second, first), "?", second),
      "entry 1 of lock_servers has changed");
}

TEST_F(ReloadConfigurationTest, BlockServerOfAnotherVolumeChangesNothing) {
  const Path image = get_directory() / "other.img";
  const std::string address = Endpoint{config.block_server.host, 2}.to_string();
  run_checked_command(make_tandemfs_command({"mkfs", "--size=64M", image}));
  start_daemon("other-block", {"block-server", image, "--listen", address});
  ASSERT_TRUE(wait_for_log("other-block", "serving"));
  expect_refusal(replace_text(config_text, config.block_server.to_string(), address),
                 address + " serves another volume");
}

// Bug 981.
TEST_F(ReloadConfigurationTest, BlockServerOfARestoredCopyChangesNothing) {
  const Path image = get_directory() / "copy.img";
  const std::string address = Endpoint{config.block_server.host, 2}.to_string();
  terminate_process("block");
  run_checked_command({"cp", "--sparse=always", get_image_path(), image});
  start_daemon("block", {"block-server", get_image_path()});
  run_checked_command(make_tandemfs_command({"restore", image}));
  start_daemon("other-block", {"block-server", image, "--listen", address});
  ASSERT_TRUE(wait_for_log("other-block", "serving"));
  expect_refusal(replace_text(config_text, config.block_server.to_string(), address),
                 address + " serves another incarnation");
}

TEST_F(ReloadConfigurationTest, AddedStandbyAddressNeedsNoServer) {
  const std::string address = config.block_server.to_string();
  const std::string standby = Endpoint{config.block_server.host, 1}.to_string();
  EXPECT_EQ(reload_with_text(replace_text(config_text, '"' + address + '"',
                                          "['" + address + "', '" + standby + "']"))
                .exit_code,
            0);
  EXPECT_EQ(wait_for_result(start_write(get_mount(1) / "file"), 60s), 0);
}

TEST_F(ReloadConfigurationTest, NodeExitsIfItsVolumeIsReplaced) {
  replace_volume();
  expect_exit_for_another_volume();
}

TEST_F(ReloadConfigurationTest, RestartedProcessDoesNotJoinAnotherVolume) {
  pause_process("supervisor-1");
  ASSERT_EQ(kill(get_process_id("node-1"), SIGKILL), 0);
  replace_volume();
  signal_process("supervisor-1", SIGCONT);
  expect_exit_for_another_volume();
}

}  // namespace
}  // namespace tandemfs
