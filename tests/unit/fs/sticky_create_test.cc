#include <fcntl.h>

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

TEST_F(FileSystemTest, CreateOfAnExistingFileFollowsProtectedRegular) {
  static int level = 0;
  const auto try_open_as = [&](uint32_t uid, InodeId directory) {
    const Credentials user{.uid = uid, .read_protected_regular = [] { return level; }};
    return get_error(run(0, get_node(0).open_or_create(user, directory, "file", 0666, O_RDWR)));
  };
  for (const auto& [mode, min_denying_level] : {std::pair{01777, 1}, {01770, 2}, {0777, 3}}) {
    const InodeId directory = create_directory(0, root, std::to_string(mode), mode);
    for (level = 0; level <= 2; ++level) {
      ASSERT_EQ(try_open_as(5001, directory), 0);
      for (const uint32_t uid : {0, 5002}) {
        EXPECT_EQ(try_open_as(uid, directory), level >= min_denying_level ? EACCES : 0);
      }
    }
  }
}

}  // namespace
}  // namespace tandemfs
