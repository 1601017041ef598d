#pragma once

// Seeded changes of a directory tree, among few names, sizes and times, so that those recur.

#include <gtest/gtest.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/bytes.h"
#include "cluster/file_helpers.h"
#include "format/acl.h"

namespace tandemfs {

class RandomTreeChanges {
 public:
  // `scratch_path` is an unused name outside `root`, on the same filesystem.
  RandomTreeChanges(Path root, Path scratch_path, uint64_t seed)
      : root_(std::move(root)), scratch_path_(std::move(scratch_path)), random_(seed) {}

  // Whether the file has a content that apply_change can give it.
  static bool is_whole_file(const Path& path) {
    const std::string content = read_file(path);
    return std::ranges::count(kSizes, content.size()) == 1 &&
           content == make_content(content.size(), content.back());
  }

  // A change that the types of the entries do not permit has no effect. A reader sees only whole
  // files, unless `may_overwrite`.
  void apply_change(bool may_overwrite) {
    const Path path = generate_path();
    const Path other_path = generate_path();
    std::error_code ignored;
    const bool is_file = is_regular_file(symlink_status(path, ignored));
    const uint64_t kind = random_() % 22;
    if (kind < 4) {
      replace_file(path, generate_size(), generate_byte());
    } else if (kind < 9) {
      std::ignore = link(path.c_str(), scratch_path_.c_str());
      publish_scratch_file(other_path);
    } else if (kind < 11 && is_file) {  // Separates a link.
      replace_file(path, file_size(path), read_file(path).back());
    } else if (kind < 13 && is_file && may_overwrite) {
      write_content(path, file_size(path), generate_byte());
    } else if (kind == 13) {
      std::ignore = try_rename(path, other_path, random_() % 2 == 0 ? RENAME_EXCHANGE : 0);
    } else if (kind == 14) {
      remove_all(path, ignored);
    } else if (kind == 15 && !is_directory(symlink_status(path, ignored))) {
      std::ignore = unlink(path.c_str());
      create_directories(path, ignored);
    } else if (kind == 16) {
      std::ignore = random_() % 2 == 0 ? mkfifo(scratch_path_.c_str(), 0644)
                                       : symlink("absent", scratch_path_.c_str());
      publish_scratch_file(path);
    } else if (kind >= 20) {
      change_and_unlink_linked_file();
    } else if (exists(path, ignored)) {
      change_metadata(path);
    }
  }

 private:
  static constexpr std::array<size_t, 3> kSizes = {10, 5000, 4 * kMebibyte + 1};
  // Its file is a hole and one block, and so needs a temporary name.
  static constexpr size_t kSparseSize = kSizes[2];

  static std::string make_content(size_t size, char byte) {
    return size == kSparseSize ? std::string(size - 1, '\0') + byte : std::string(size, byte);
  }

  size_t generate_size() { return random_() % 10 == 0 ? kSparseSize : kSizes.at(random_() % 2); }
  char generate_byte() { return static_cast<char>('a' + random_() % 2); }

  Path generate_path() {
    Path path = root_;
    for (uint64_t depth = std::min<uint64_t>(random_() % 8, 2); depth > 0; --depth) {
      path /= std::to_string(random_() % 3);
      std::ignore = mkdir(path.c_str(), 0755);
    }
    return path / std::to_string(random_() % 6);
  }

  // All files have one modification time.
  static void write_content(const Path& path, size_t size, char byte) {
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
    const size_t offset = size == kSparseSize ? size - 1 : 0;
    write_range(file, offset, std::string(size - offset, byte));
    const timespec times[] = {{1'000'000'000, 0}, {1'000'000'000, 0}};
    ASSERT_EQ(futimens(file.get(), times), 0);
  }

  void replace_file(const Path& path, size_t size, char byte) const {
    write_content(scratch_path_, size, byte);
    publish_scratch_file(path);
  }

  void publish_scratch_file(const Path& path) const {
    std::error_code ignored;
    if (exists(symlink_status(scratch_path_, ignored)) &&
        try_rename(scratch_path_, path) == EISDIR) {
      remove_all(path);
      ASSERT_EQ(try_rename(scratch_path_, path), 0);
    }
    std::ignore = unlink(scratch_path_.c_str());
  }

  // The removal of the same name from a copy raises the change time of its other names.
  void change_and_unlink_linked_file() {
    std::vector<Path> paths;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(root_)) {
      if (is_regular_file(entry.symlink_status()) && entry.hard_link_count() > 1) {
        paths.push_back(entry.path());
      }
    }
    std::ranges::sort(paths);
    if (!paths.empty()) {
      const Path& path = paths[random_() % paths.size()];
      change_metadata(path);
      remove(path);
    }
  }

  // The ACL keeps the mode, so that only the attribute differs.
  void change_metadata(const Path& path) {
    const mode_t mode = get_status(path).st_mode & ALLPERMS;
    const std::string acl = random_() % 2 == 0 ? ""
                                               : encode_acl({{ACL_USER_OBJ, 7},
                                                             {ACL_USER, 6, 77},
                                                             {ACL_GROUP_OBJ, 5},
                                                             {ACL_MASK, 7},
                                                             {ACL_OTHER, 0}});
    const uint64_t kind = random_() % 5;
    if (kind < 2) {
      const char* const name = kind == 0 ? "system.posix_acl_access" : "system.posix_acl_default";
      std::ignore = lsetxattr(path.c_str(), name, acl.data(), acl.size(), 0);
      ASSERT_EQ(chmod(path.c_str(), mode), 0);
    } else if (kind == 2) {
      const char value = generate_byte();
      ASSERT_EQ(lsetxattr(path.c_str(), "trusted.key", &value, 1, 0), 0);
    } else {
      ASSERT_EQ(
          kind == 3 ? chmod(path.c_str(), mode ^ S_IROTH) : chown(path.c_str(), random_() % 2, 0),
          0);
    }
  }

  const Path root_;
  const Path scratch_path_;
  std::mt19937_64 random_;
};

}  // namespace tandemfs
