// Applies seeded random operations to a local directory and, each through a random mount, to the
// cluster. Results, errno values and the final trees must be equal.

#include <fmt/format.h>
#include <sys/xattr.h>

#include <cstring>
#include <map>

#include "cluster/local_cluster.h"
#include "cluster/random_operations.h"

namespace tandemfs {
namespace {

constexpr size_t kNodeCount = 3;

std::map<Path, std::string> describe_tree(const Path& root) {
  std::map<Path, std::string> descriptions;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
    descriptions[entry.path().lexically_relative(root)] = describe_file(entry.path());
  }
  return descriptions;
}

// Where an operation lacks permission and also has a wrong file type, an unresolvable path or
// a missing privilege, POSIX allows either error. The kernel finds the latter before it sends the
// operation's FUSE request.
bool is_permitted_alternative(const Operation& operation, int expected_error, int actual_error) {
  return (expected_error == EACCES || expected_error == EPERM) && actual_error != 0 &&
         std::ranges::count(operation.kernel_errors, actual_error) > 0;
}

class DifferentialTest : public ClusterTest {
 protected:
  void compare_seed(uint64_t seed) {
    const std::string name = "seed" + std::to_string(seed);
    const Path reference = get_directory() / name;
    for (const Path& root : {reference, get_mount(0) / name}) {
      ASSERT_EQ(mkdir(root.c_str(), 0), 0);
      ASSERT_EQ(chmod(root.c_str(), 0777), 0);
    }
    OperationGenerator generator(seed, reference);
    constexpr int kStepCount = 1500;
    int success_count = 0;
    for (int step = 0; step < kStepCount; ++step) {
      const User& user = kRandomUsers[generator.choose_below(kRandomUsers.size())];
      const Path root = get_mount(generator.choose_below(kNodeCount)) / name;
      const Operation operation = generator.generate_operation(user);
      umask(generator.choose_from<mode_t>({0, 0, 0, 002, 027}));
      Outcome expected;
      Outcome actual;
      run_as_user(user, [&] {
        expected = operation.apply(reference);
        actual = operation.apply(root);
      });
      SCOPED_TRACE(fmt::format("seed {}, step {}, uid {}: {:?}", seed, step, user.uid,
                               operation.description));
      if (!is_permitted_alternative(operation, expected.error, actual.error)) {
        ASSERT_STREQ(strerrorname_np(actual.error), strerrorname_np(expected.error));
      }
      ASSERT_EQ(actual.value, expected.value);
      success_count += expected.error == 0 ? 1 : 0;
    }
    EXPECT_GT(success_count, kStepCount / 4);
    EXPECT_THAT(describe_tree(get_mount(1) / name), testing::ContainerEq(describe_tree(reference)));
  }
};

// The reference is the temporary directory, which must be on ext4 or XFS.
TEST_F(DifferentialTest, ResultsEqualThoseOfALocalFilesystem) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user ID requires root";
  }
  start_cluster({.node_count = kNodeCount});
  if (const FileDescriptor probe = open_file(get_directory() / "probe", O_CREAT | O_WRONLY);
      fsetxattr(probe.get(), "trusted.a", "", 0, 0) != 0 ||
      fallocate(probe.get(), FALLOC_FL_ZERO_RANGE, 0, 1) != 0) {
    GTEST_SKIP() << "the temporary directory lacks trusted attributes or FALLOC_FL_ZERO_RANGE";
  }
  const mode_t previous_mask = umask(0);
  for (uint64_t seed = 1; seed <= select_size(6, 300); ++seed) {
    compare_seed(seed);
  }
  umask(previous_mask);
}

}  // namespace
}  // namespace tandemfs
