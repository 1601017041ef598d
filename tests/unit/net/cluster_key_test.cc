#include "net/cluster_key.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/text_file.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class ClusterKeyTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  Result<ClusterKey> read_key_from(const std::string& text, mode_t mode = 0600) {
    EXPECT_TRUE(write_text_file(path_, text, mode, IfExists::kReplace));
    return read_cluster_key(path_);
  }

  const std::string path_ = testing::TempDir() + "tandemfs-key-" + std::to_string(getpid());
  const std::string line_ = "tandemfs:" + std::string(32, 'A');
};

TEST_F(ClusterKeyTest, RoundTripsAndNeverOverwrites) {
  const ClusterKey key = generate_cluster_key();
  ASSERT_TRUE(write_cluster_key(path_, key));
  EXPECT_EQ(write_cluster_key(path_, generate_cluster_key()).error().code, EEXIST);
  EXPECT_EQ(read_cluster_key(path_), key);
}

TEST_F(ClusterKeyTest, AcceptsByteOrderMarkCrlfAndOtherIdentities) {
  for (const std::string& text :
       {line_, "\xEF\xBB\xBF" + line_ + "\r\n", "other:00\n\n " + line_ + " \n"}) {
    EXPECT_EQ(read_key_from(text), ClusterKey{Bytes(16, 0xAA)}) << text;
  }
}

TEST_F(ClusterKeyTest, RefusesFileThatOthersCanRead) {
  EXPECT_THAT(read_key_from(line_, 0640).error().message, HasSubstr("chmod 600"));
  EXPECT_THAT(read_key_from(line_, 0604).error().message, HasSubstr("0604"));
}

TEST_F(ClusterKeyTest, RefusesMalformedKey) {
  EXPECT_THAT(read_key_from("").error().message, HasSubstr("has no line tandemfs:HEX"));
  for (const std::string& line : {line_ + "A", line_ + "zz", std::string("tandemfs:AA")}) {
    EXPECT_THAT(read_key_from("\n" + line).error().message, HasSubstr(":2: expected a key"));
  }
}

}  // namespace
}  // namespace tandemfs
