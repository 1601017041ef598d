#include <unistd.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using SerialSectionTest = ClusterTest;

TEST_F(SerialSectionTest, StatusNamesTheRemedyWhileRenamesLimitAMount) {
  // A slow flush makes the share independent of the machine's load.
  write_file(get_config_path(), "flush_latency = '200ms'\nclock_mode = 'continuous'\n");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  Path source = get_mount(0) / "directory" / "name";
  Path target = get_mount(0) / "name";
  std::filesystem::create_directory(source.parent_path());
  write_file(source, "data");
  EXPECT_EQ(query_status()["nodes"][0]["serial_section_percent"], 0);
  std::string hints;
  EXPECT_TRUE(wait_until([&] {
    for (int count = 0; count < 6; ++count) {
      EXPECT_EQ(try_rename(source, target), 0);
      std::swap(source, target);
    }
    hints = query_status()["hints"].dump();
    return hints.find("serial section") != std::string::npos;
  }));
  EXPECT_THAT(hints, testing::HasSubstr("libtandemfs-preload.so"));
  EXPECT_TRUE(wait_until([&] { return query_status()["hints"].empty(); }));
}

}  // namespace
}  // namespace tandemfs
