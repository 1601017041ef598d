#include <fcntl.h>

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

// The adapter restarts the call on EEXIST, and the kernel then applies fs.protected_regular.
TEST_F(FileSystemTest, CreateOpensNoForeignFileInAStickyDirectory) {
  const InodeId directory = create_directory(0, root, "tmp", 01777);
  const auto try_open_as = [&](uint32_t uid) {
    const Credentials user{.uid = uid};
    return get_error(run(0, get_node(0).open_or_create(user, directory, "file", 0666, O_RDWR)));
  };
  ASSERT_EQ(try_open_as(5001), 0);
  EXPECT_EQ(try_open_as(5001), 0);
  EXPECT_EQ(try_open_as(5002), EEXIST);
  EXPECT_EQ(try_open_as(0), EEXIST);
}

}  // namespace
}  // namespace tandemfs
