#include "cli/image.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/text_file.h"
#include "block/image_file.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class ImageTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  const std::string path_ = testing::TempDir() + "tandemfs-image-" + std::to_string(getpid());
};

TEST_F(ImageTest, OverwritesVolumeOnlyWhenForcedAndNotInUse) {
  const uint64_t volume_id = format_image({path_, 64 * kMebibyte}).value().volume_id;
  EXPECT_THAT(format_image({path_}).error().message, HasSubstr("already holds a tandemfs volume"));
  EXPECT_THAT(format_image({path_, kGibibyte, {}, true}).error().message, HasSubstr("omit --size"));
  {
    const auto device = open_image_file(path_, ImageAccess::kExclusive).value();
    EXPECT_EQ(format_image({.image_path = path_, .should_overwrite = true}).error().code, EBUSY);
  }
  EXPECT_EQ(read_image_superblock(path_).value().volume_id, volume_id);
  EXPECT_NE(format_image({.image_path = path_, .should_overwrite = true}).value().volume_id,
            volume_id);
}

TEST_F(ImageTest, LeavesForeignDataUnchanged) {
  const std::string content = std::string(kBlockBytes, '\0') + std::string(kBlockBytes, 'x');
  ASSERT_TRUE(write_text_file(path_, content, 0600, IfExists::kFail));
  EXPECT_THAT(format_image({path_}).error().message, HasSubstr("already holds other data"));
  EXPECT_THAT(read_image_superblock(path_).error().message, HasSubstr("not a tandemfs volume"));
  EXPECT_EQ(read_text_file(path_), content);
}

TEST_F(ImageTest, FailureLeavesNoNewImage) {
  EXPECT_THAT(format_image({path_}).error().message, HasSubstr("give --size"));
  EXPECT_THAT(format_image({path_, kMebibyte}).error().message, HasSubstr("too small"));
  EXPECT_FALSE(std::filesystem::exists(path_));
}

}  // namespace
}  // namespace tandemfs
