#include "cli/local/preparation.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <set>

namespace tandemfs {
namespace {

// No server listens between the preparations, as when clusters start together or a server is dead.
TEST(PreparationTest, ClustersThatHaveNotStartedGetDistinctEndpoints) {
  const std::filesystem::path path =
      testing::TempDir() + "tandemfs-preparation-" + std::to_string(getpid());
  const ClusterDirectory directory = ClusterDirectory::open(path).value();
  std::set<std::string> endpoints;
  for (int cluster = 0; cluster < 60; ++cluster) {
    const Settings settings =
        prepare_cluster(directory, {.lock_server_count = 16, .size_bytes = kGibibyte}).value();
    for (const Endpoint& endpoint : settings.cluster.lock_servers) {
      EXPECT_TRUE(endpoints.insert(endpoint.to_string()).second) << endpoint.to_string();
    }
  }
  std::filesystem::remove_all(path);
}

}  // namespace
}  // namespace tandemfs
