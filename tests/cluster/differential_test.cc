// Applies seeded random operations to a local directory and, each through a random mount, to the
// cluster. Results, errno values and the final trees must be equal.

#include <fmt/format.h>

#include <cstring>
#include <map>
#include <random>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

constexpr size_t kNodeCount = 3;
constexpr gid_t kSharedGroupId = 6000;

struct Outcome {
  int error = 0;
  std::string value;
};

struct Operation {
  std::string description;
  std::function<Outcome(const Path& root)> apply;
  std::vector<int> path_errors;  // Of resolving each of its paths as root.
};

Outcome convert_result(int64_t result) { return {get_errno(result)}; }

std::string describe_status(const struct stat& status) {
  return fmt::format("mode {:o} owner {}:{} links {} size {}", status.st_mode, status.st_uid,
                     status.st_gid, status.st_nlink, S_ISDIR(status.st_mode) ? 0 : status.st_size);
}

std::string describe_data(const std::string& data) {
  return fmt::format("{} bytes, hash {:x}", data.size(), std::hash<std::string>()(data));
}

std::map<Path, std::string> describe_tree(const Path& root) {
  std::map<Path, std::string> descriptions;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(root)) {
    const struct stat status = get_status(entry.path());
    std::string& text = descriptions[entry.path().lexically_relative(root)];
    text = describe_status(status);
    if (S_ISREG(status.st_mode)) {
      text += ", " + describe_data(read_file(entry.path()));
    } else if (S_ISLNK(status.st_mode)) {
      text += ", target " + std::filesystem::read_symlink(entry.path()).string();
    }
  }
  return descriptions;
}

// Where an operation lacks permission and also has a wrong file type or an unresolvable path,
// POSIX allows either error. The kernel finds the latter two before it sends the operation's FUSE
// request.
bool is_permitted_alternative(const Operation& operation, int expected_error, int actual_error) {
  return (expected_error == EACCES || expected_error == EPERM) &&
         (actual_error == EISDIR || actual_error == ENOTDIR ||
          (actual_error != 0 && std::ranges::count(operation.path_errors, actual_error) > 0));
}

class OperationGenerator {
 public:
  OperationGenerator(uint64_t seed, Path reference)
      : random_(seed), reference_(std::move(reference)) {}

  uint64_t choose_below(uint64_t limit) { return random_() % limit; }

  Operation generate_operation(const User& user) {
    paths_.clear();
    for (const auto& entry : std::filesystem::recursive_directory_iterator(reference_)) {
      paths_.push_back(entry.path().lexically_relative(reference_));
    }
    std::ranges::sort(paths_);
    switch (choose_below(4)) {
      case 0:
        return generate_creation(user);
      case 1:
        return generate_removal_or_rename();
      case 2:
        return generate_data_operation();
      default:
        return generate_attribute_operation();
    }
  }

 private:
  template <typename T>
  T choose_from(std::initializer_list<T> values) {
    return values.begin()[choose_below(values.size())];
  }

  Path choose_name() { return choose_from({"a", "b", "c", "d", "e"}); }

  // Usually an existing path.
  Path choose_source() {
    return paths_.empty() || choose_below(8) == 0 ? choose_target()
                                                  : paths_[choose_below(paths_.size())];
  }

  // Usually a path whose parent is a directory.
  Path choose_target() {
    Path parent = paths_.empty() || choose_below(4) == 0 ? "" : paths_[choose_below(paths_.size())];
    if (!S_ISDIR(get_status(reference_ / parent).st_mode) && choose_below(8) != 0) {
      parent = parent.parent_path();
    }
    return parent / choose_name();
  }

  // No mode is both sticky and writable by others, for which the fs.protected_ sysctls apply to
  // the reference only.
  mode_t choose_mode() {
    return choose_from<mode_t>(
        {0777, 0777, 0777, 0755, 0770, 0750, 0700, 0666, 0555, 02777, 04777});
  }

  Operation generate_creation(const User& user) {
    const Path path = choose_target();
    const mode_t mode = choose_mode();
    const uint64_t kind = choose_below(6);
    if (kind < 2) {
      return {fmt::format("mkdir {} {:o}", path.string(), mode),
              [=](const Path& root) { return convert_result(mkdir((root / path).c_str(), mode)); }};
    }
    if (kind == 2) {
      const Path target = choose_name();
      return {fmt::format("symlink {} {}", target.string(), path.string()), [=](const Path& root) {
                return convert_result(symlink(target.c_str(), (root / path).c_str()));
              }};
    }
    // fs.protected_hardlinks applies to the reference only, and exempts the owner.
    const Path source = choose_source();
    struct stat status{};
    if (kind == 3 && lstat((reference_ / source).c_str(), &status) == 0 &&
        (user.uid == 0 || (status.st_uid == user.uid && !S_ISDIR(status.st_mode)))) {
      return {fmt::format("link {} {}", source.string(), path.string()), [=](const Path& root) {
                return convert_result(link((root / source).c_str(), (root / path).c_str()));
              }};
    }
    const int flags = O_CREAT | choose_from({O_RDONLY, O_WRONLY | O_EXCL, O_RDWR | O_TRUNC});
    return {fmt::format("open {} flags {:o} mode {:o}", path.string(), flags, mode),
            [=](const Path& root) { return Outcome{try_open(root / path, flags, mode)}; }};
  }

  Operation generate_removal_or_rename() {
    const Path path = choose_source();
    const uint64_t kind = choose_below(5);
    if (kind < 2) {
      const int flags = kind == 0 ? 0 : AT_REMOVEDIR;
      return {fmt::format("unlinkat {} flags {:x}", path.string(), flags), [=](const Path& root) {
                return convert_result(unlinkat(AT_FDCWD, (root / path).c_str(), flags));
              }};
    }
    const Path target = choose_below(2) == 0 ? choose_source() : choose_target();
    const auto flags = choose_from<unsigned>({0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE});
    return {
        fmt::format("rename {} {} flags {}", path.string(), target.string(), flags),
        [=](const Path& root) { return Outcome{try_rename(root / path, root / target, flags)}; },
        {try_open(reference_ / path, O_PATH | O_NOFOLLOW),
         flags == RENAME_EXCHANGE ? try_open(reference_ / target, O_PATH | O_NOFOLLOW)
                                  : try_open((reference_ / target).parent_path(), O_PATH)}};
  }

  Operation generate_data_operation() {
    const Path path = choose_source();
    const auto offset = static_cast<off_t>(choose_below(choose_from({10, 10'000, 1'000'000})));
    const size_t length = 1 + choose_below(choose_from({10, 10'000, 300'000}));
    const uint64_t kind = choose_below(4);
    if (kind == 0) {
      return {fmt::format("truncate {} {}", path.string(), offset), [=](const Path& root) {
                return convert_result(truncate((root / path).c_str(), offset));
              }};
    }
    const int flags = kind == 1 ? O_RDONLY : choose_from({O_WRONLY, O_RDWR, O_WRONLY | O_APPEND});
    const uint64_t data_seed = random_();
    return {fmt::format("transfer {} flags {:o} offset {} length {}", path.string(), flags, offset,
                        length),
            [=](const Path& root) -> Outcome {
              const FileDescriptor file(open((root / path).c_str(), flags | O_CLOEXEC));
              if (!file) {
                return {errno};
              }
              if (S_ISDIR(get_status(file).st_mode)) {
                return {0, fmt::to_string(fmt::join(list_names(root / path), " "))};
              }
              if (flags == O_RDONLY) {
                return {0, describe_data(read_range(file, offset, length))};
              }
              write_range(file, offset, generate_data(length, data_seed));
              return {0, describe_status(get_status(file))};
            }};
  }

  Operation generate_attribute_operation() {
    const Path path = choose_source();
    switch (choose_below(5)) {
      case 0:
        return {"lstat " + path.string(), [=](const Path& root) -> Outcome {
                  struct stat status{};
                  const int error = get_errno(lstat((root / path).c_str(), &status));
                  return {error, describe_status(status)};
                }};
      case 1: {
        const mode_t mode = choose_mode();
        return {fmt::format("chmod {} {:o}", path.string(), mode), [=](const Path& root) {
                  return convert_result(chmod((root / path).c_str(), mode));
                }};
      }
      case 2: {
        const auto uid = choose_from<uid_t>({~0U, 5001, 5002});
        const auto gid = choose_from<gid_t>({kSharedGroupId, 6001, 6002});
        return {fmt::format("lchown {} {}:{}", path.string(), uid, gid), [=](const Path& root) {
                  return convert_result(lchown((root / path).c_str(), uid, gid));
                }};
      }
      case 3: {
        const int mask = static_cast<int>(choose_below(8));
        return {fmt::format("access {} {}", path.string(), mask), [=](const Path& root) {
                  return convert_result(access((root / path).c_str(), mask));
                }};
      }
      default: {
        const timespec time{1'000'000, choose_from<int64_t>({UTIME_NOW, 123})};
        return {fmt::format("utimensat {} {}", path.string(), time.tv_nsec), [=](const Path& root) {
                  const timespec times[] = {time, time};
                  return convert_result(utimensat(AT_FDCWD, (root / path).c_str(), times, 0));
                }};
      }
    }
  }

  std::mt19937_64 random_;
  Path reference_;
  std::vector<Path> paths_;  // Everything below reference_.
};

class DifferentialTest : public ClusterTest {
 protected:
  void compare_seed(uint64_t seed) {
    const std::string name = "seed" + std::to_string(seed);
    const Path reference = get_directory() / name;
    for (const Path& root : {reference, get_mount(0) / name}) {
      ASSERT_EQ(mkdir(root.c_str(), 0777), 0);
    }
    const User users[] = {{}, {5001, 6001, {kSharedGroupId}}, {5002, 6002, {}}};
    OperationGenerator generator(seed, reference);
    constexpr int kStepCount = 1500;
    int success_count = 0;
    for (int step = 0; step < kStepCount; ++step) {
      const User& user = users[generator.choose_below(std::size(users))];
      const Path root = get_mount(generator.choose_below(kNodeCount)) / name;
      const Operation operation = generator.generate_operation(user);
      Outcome expected;
      Outcome actual;
      run_as_user(user, [&] {
        expected = operation.apply(reference);
        actual = operation.apply(root);
      });
      SCOPED_TRACE(
          fmt::format("seed {}, step {}, uid {}: {}", seed, step, user.uid, operation.description));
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

// The temporary directory must count subdirectories in st_nlink, as ext4, XFS and tmpfs do.
TEST_F(DifferentialTest, ResultsEqualThoseOfALocalFilesystem) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user ID requires root";
  }
  start_cluster({.node_count = kNodeCount});
  const mode_t previous_mask = umask(0);
  for (uint64_t seed = 1; seed <= select_size(6, 100); ++seed) {
    compare_seed(seed);
  }
  umask(previous_mask);
}

}  // namespace
}  // namespace tandemfs
