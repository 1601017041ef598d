// Standard NBD clients see the holes of the image.

#include <fmt/format.h>

#include <regex>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using SparseExportTest = ClusterTest;

TEST_F(SparseExportTest, CopyReadsOnlyWhatIsAllocatedAndHasTheCachedWrites) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "64G"});
  const std::string config = read_file(get_config_path());
  std::smatch address;
  ASSERT_TRUE(std::regex_search(config, address, std::regex(R"(block_server = ["']([^"']+))")));
  const std::string uri = fmt::format("nbds://tandemfs@{}/?tls-psk-file={}", address.str(1),
                                      (get_directory() / "cluster.key").string());
  for (size_t index = 0; index < 100; ++index) {
    write_file(get_mount(0) / std::to_string(index), generate_data(index * 3000, index));
  }
  signal_process("node-0", SIGTERM);
  wait_for_process_exit("node-0");

  const auto totals = nlohmann::json::parse(
      run_checked_command({"nbdinfo", "--map", "--totals", "--json", uri}).output);
  ASSERT_EQ(totals.size(), 2U) << totals;
  EXPECT_EQ(totals[0]["description"], "data");
  EXPECT_LT(totals[0]["size"].get<uint64_t>(), 256 * kMebibyte);
  EXPECT_EQ(totals[1]["description"], "hole,zero");

  const Path copy = get_directory() / "copy.img";
  run_checked_command({"nbdcopy", uri, copy});
  EXPECT_THAT(run_checked_command(make_tandemfs_command({"fsck", "--verify-data", copy})).output,
              testing::HasSubstr("100 files"));
}

}  // namespace
}  // namespace tandemfs
