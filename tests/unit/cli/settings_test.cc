#include "cli/settings.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/text_file.h"
#include "cli/units.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class SettingsTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  Result<Settings> load_from(const std::string& text,
                             std::map<std::string_view, std::string> flags = {}) {
    EXPECT_TRUE(write_text_file(path_, text, 0644, IfExists::kReplace));
    return load_settings({path_, std::move(flags)});
  }

  const std::filesystem::path path_ =
      testing::TempDir() + "tandemfs-config-" + std::to_string(getpid());
};

TEST_F(SettingsTest, ReadsFileWithByteOrderMarkAndCrlf) {
  const Settings settings = load_from(
                                "\xEF\xBB\xBFkey_file = 'a.key'\r\nblock_server = 'array:1'\r\n"
                                "lock_servers = ['a:2', '[::1]:3']\r\nlease = '1.5s'\r\n")
                                .value();
  EXPECT_EQ(settings.key_file, path_.parent_path() / "a.key");
  EXPECT_EQ(settings.cluster.block_server, (Endpoint{"array", 1}));
  EXPECT_THAT(settings.cluster.lock_servers, ElementsAre(Endpoint{"a", 2}, Endpoint{"::1", 3}));
  EXPECT_EQ(settings.cluster.lease, 1500ms);
}

TEST_F(SettingsTest, FlagsOverrideFile) {
  const Settings settings =
      load_from("lease = '1s'\nlock_servers = ['a:1']", {{"lock_servers", "b:1,c:2"}}).value();
  EXPECT_EQ(settings.cluster.lease, 1s);
  EXPECT_THAT(settings.cluster.lock_servers, ElementsAre(Endpoint{"b", 1}, Endpoint{"c", 2}));
}

TEST_F(SettingsTest, ResolvesPathsRelativeToFile) {
  const Settings settings =
      load_from("image = 'a.img'\nstate_directory = '/b'\nmount_points = ['/c d', '/e']").value();
  EXPECT_EQ(settings.image, path_.parent_path() / "a.img");
  EXPECT_EQ(settings.state_directory, "/b");
  EXPECT_THAT(settings.mount_points, ElementsAre("/c d", "/e"));
}

TEST_F(SettingsTest, DefaultFileIsOptionalAndUnusedWithKeyFileFlag) {
  EXPECT_EQ(load_settings({.default_config_file = path_})->cluster.lease, 2s);
  ASSERT_TRUE(load_from("lease = '1s'"));
  EXPECT_EQ(load_settings({.default_config_file = path_})->cluster.lease, 1s);
  EXPECT_EQ(
      load_settings({.flags = {{"key_file", "a"}}, .default_config_file = path_})->cluster.lease,
      2s);
}

TEST_F(SettingsTest, ErrorNamesLineAndCause) {
  const std::map<std::string, std::string> causes = {
      {"leese = '2s'", "leese: unknown key"},
      {"[cluster]", "cluster: unknown key"},
      {"lease = 2", "expected a number and a unit"},
      {"lease = '1ms'", "outside the range"},
      {"lease = true", "expected a quoted string"},
      {"lease = 2s", ""},
      {"block_server = 'array'", "expected HOST:PORT"},
      {"block_server = 'array:0'", "must not be 0"},
      {"lock_servers = []", "1 to 16 addresses"},
      {"lock_servers = ['a:1', 'a:1']", "listed twice"},
      {"mount_points = ['mail']", "absolute paths"},
      {"mount_points = ['/a,/b']", "contains a comma"},
      {"durability_mode = 'fast'", "expected intent_log"},
      {"log_size = '1M'", "below 16 MiB"},
      {"cache_size = '1M'", "below 16 MiB"},
      {"log_size = 'large'", "invalid size"},
      {"shared_mappings = 'unsafe'", "delete it if CHANGELOG.md lists it as removed"},
      {"enable = ['one_way_fifos']", "delete it if CHANGELOG.md lists it as removed"},
      {"disable = ['write_behind']", "delete it or use one of"},
      {"discard_delay = 'no'", "invalid duration"},
      {"metrics_address = '9100'", "expected HOST:PORT"},
      {"metrics_address = '[::1]:9100'", "only over IPv4"},
      {"lease = \u201C2s\u201D", "straight quotes"},
      {"nodes = 257", "from 1 to 256"}};
  for (const auto& [line, cause] : causes) {
    const Result<Settings> settings = load_from("# comment\n\n" + line + "\n");
    ASSERT_FALSE(settings) << line;
    EXPECT_THAT(settings.error().message, HasSubstr(path_.string() + ":3: "));
    EXPECT_THAT(settings.error().message, HasSubstr(cause));
  }
}

TEST_F(SettingsTest, ErrorNamesUtf16) {
  using namespace std::string_literals;
  EXPECT_THAT(load_from("\xFF\xFE#\0\n\0"s).error().message, HasSubstr("not UTF-16"));
}

TEST_F(SettingsTest, KeywordsIgnoreCase) {
  const Settings settings =
      load_from("metrics_address = 'Off'\ndiscard_delay = 'OFF'\nclock_mode = 'Continuous'")
          .value();
  EXPECT_FALSE(settings.serves_metrics);
  EXPECT_EQ(settings.discard_delay, std::nullopt);
  EXPECT_EQ(settings.cluster.clock_mode, ClockMode::kContinuous);
}

TEST_F(SettingsTest, ErrorNamesFlag) {
  EXPECT_THAT(load_settings({"", {{"flush_latency", "1"}}}).error().message,
              HasSubstr("--flush-latency: "));
  EXPECT_THAT(load_cluster_key({}).error().message, HasSubstr("--key-file"));
}

TEST_F(SettingsTest, FormattedFileRoundTrips) {
  const Settings original{.cluster = {{"a", 1}, {{"b", 2}}, 700ms},
                          .key_file = "/a \"quoted\" name",
                          .flush_latency = 250us,
                          .node_count = 64};
  const Settings loaded = load_from(format_config_file(original)).value();
  EXPECT_EQ(loaded.key_file, original.key_file);
  EXPECT_EQ(loaded.cluster.block_server, original.cluster.block_server);
  EXPECT_EQ(loaded.cluster.lock_servers, original.cluster.lock_servers);
  EXPECT_EQ(loaded.cluster.lease, 700ms);
  EXPECT_EQ(loaded.flush_latency, 250us);
  EXPECT_EQ(loaded.node_count, 64);
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("0"), 0ns);
  EXPECT_EQ(parse_duration("0.1ms"), 100us);
  EXPECT_EQ(parse_duration("2 s"), 2s);
  for (const char* text : {"", "1", "ms", "-1ms", "1m", "nans", "infs", "1e30s", "1,5ms"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

}  // namespace
}  // namespace tandemfs
