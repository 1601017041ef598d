#include "cli/power_fence_command.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "cli/settings.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class PowerFenceCommandTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  // In `script`, $0 is path_.
  Task<Status> run_script(const std::string& script) {
    return run_power_fence_command(loop_, {"/bin/sh", "-c", script, path_, "$HOME; *"}, "7",
                                   std::chrono::hours(1));
  }

  EventLoop loop_{generate_cluster_key()};
  const std::string path_ = testing::TempDir() + "tandemfs-fence-" + std::to_string(getpid());
};

Task<> wait_until(std::function<bool()> condition) {
  while (!condition()) {
    co_await sleep_for(1ms);
  }
}

TEST_F(PowerFenceCommandTest, PassesArgumentsUnexpandedAndAppendsTheNodeId) {
  ASSERT_TRUE(loop_.run(run_script(R"(printf '[%s]' "$@" >"$0")")));
  EXPECT_EQ(read_text_file(path_).value(), "[$HOME; *][7]");
}

TEST_F(PowerFenceCommandTest, ErrorNamesTheCause) {
  EXPECT_EQ(loop_.run(run_script("exit 3")).error().message, R"("/bin/sh" exited with status 3)");
  EXPECT_THAT(loop_.run(run_script("kill -KILL $$")).error().message, HasSubstr("signal 9"));
  EXPECT_EQ(
      loop_.run(run_power_fence_command(loop_, {path_}, "0", std::chrono::hours(1))).error().code,
      ENOENT);
}

TEST_F(PowerFenceCommandTest, EmptyProgramFails) {
  ASSERT_TRUE(write_text_file(path_, "", 0755, IfExists::kReplace));
  EXPECT_FALSE(loop_.run(run_power_fence_command(loop_, {path_}, "0", std::chrono::hours(1))));
}

TEST_F(PowerFenceCommandTest, LoopRunsMeanwhileAndCancellationKillsTheProcessGroup) {
  const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  const auto run_until_cancelled = [&]() -> Task<> {
    std::ignore = co_await run_script(R"(flock "$0" sh -c 'echo >"$0"; sleep 600' "$0" & wait)");
    ADD_FAILURE() << "the command has exited";
  };
  const auto cancel_command = [&]() -> Task<> {
    TaskScope scope;
    scope.spawn(run_until_cancelled());
    co_await wait_until([&] { return !std::filesystem::is_empty(path_); });
    scope.close();
    co_await wait_until([&] { return flock(file.get(), LOCK_EX | LOCK_NB) == 0; });
  };
  EXPECT_TRUE(loop_.run(run_with_timeout(cancel_command(), 60s)));
}

TEST_F(PowerFenceCommandTest, ProgramMustBeAnExecutableFile) {
  EXPECT_TRUE(validate_power_fence_command({"/bin/sh"}));
  EXPECT_FALSE(validate_power_fence_command({"/bin"}));
  EXPECT_FALSE(validate_power_fence_command({path_}));
  ASSERT_TRUE(write_text_file(path_, "", 0644, IfExists::kReplace));
  EXPECT_THAT(validate_power_fence_command({path_}).error().message, HasSubstr(path_));
}

TEST_F(PowerFenceCommandTest, SettingsRoundTripAndRejectInvalidValues) {
  Settings original =
      load_settings({.flags = {{"power_fence_command", "/a b,-c"}, {"power_fence_timeout", "7s"}}})
          .value();
  original.cluster.block_server = {"a", 1};
  original.cluster.lock_servers = {{"b", 2}};
  ASSERT_TRUE(write_text_file(path_, format_config_file(original), 0644, IfExists::kReplace));
  const Settings loaded = load_settings({.config_file = path_}).value();
  EXPECT_THAT(loaded.power_fence_command, testing::ElementsAre("/a b", "-c"));
  EXPECT_EQ(loaded.cluster.power_fence.timeout, 7s);

  EXPECT_THAT(load_settings({.flags = {{"power_fence_command", "fence"}}}).error().message,
              HasSubstr("absolute path"));
  EXPECT_THAT(load_settings({.flags = {{"power_fence_timeout", "0"}}}).error().message,
              HasSubstr("must not be 0"));
}

}  // namespace
}  // namespace tandemfs
