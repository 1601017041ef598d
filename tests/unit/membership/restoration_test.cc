// After a restart of the block server, no node is admitted until the connected nodes have verified
// their journals.

#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class RestorationTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.start_all(2));
    cluster.get_array().kill();
  }

  TestCluster cluster{1};
};

TEST_F(RestorationTest, ReadErrorsDelayEveryAdmission) {
  cluster.get_node(0).restoration_error_code = EIO;
  cluster.start_array();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_node(1).admission_count, 1);
  cluster.get_node(0).restoration_error_code = 0;
  EXPECT_TRUE(cluster.run_until_stable(10s));
}

TEST_F(RestorationTest, RefusalContinuesAcrossARestartOfTheRefusingProcess) {
  cluster.get_node(0).restoration_error_code = EUCLEAN;
  cluster.start_array();
  cluster.run_for(30s);
  cluster.get_node(0).process->kill();
  cluster.run_for(3s);
  cluster.start_node(0).restoration_error_code = EUCLEAN;
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_node(1).admission_count, 1);
  cluster.get_node(0).process->kill();
  EXPECT_TRUE(cluster.run_until_stable(10s));
}

TEST_F(RestorationTest, SecondProcessOfANodeIdDoesNotAnswerForTheFirst) {
  cluster.get_node(0).restoration_error_code = EUCLEAN;
  cluster.start_node(0, "second host");
  cluster.start_array();
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_node(1).admission_count, 1);
}

}  // namespace
}  // namespace tandemfs
