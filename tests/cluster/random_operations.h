#pragma once

// Seeded random system calls, for comparing two filesystems.

#include <random>

#include "cluster/file_helpers.h"

namespace tandemfs {

// Root, twice as likely, and users that are in different subsets of the groups that the operations
// name.
inline const std::vector<User> kRandomUsers = {
    {}, {}, {5001, 6001, {6000}}, {5002, 6002, {}}, {5003, 6001, {6000, 6002}}};

struct Outcome {
  int error = 0;
  std::string value;
};

struct Operation {
  std::string description;
  std::function<Outcome(const Path& root)> apply;
  // Errors that also apply, and that the kernel finds before it sends the FUSE request.
  std::vector<int> kernel_errors;
};

// Everything about `path` that must be equal on both filesystems.
std::string describe_file(const Path& path);

// Chooses operations that mostly apply to what exists below `reference`.
class OperationGenerator {
 public:
  OperationGenerator(uint64_t seed, Path reference)
      : random_(seed), reference_(std::move(reference)) {}

  uint64_t choose_below(uint64_t limit) { return random_() % limit; }

  template <typename T>
  T choose_from(std::initializer_list<T> values) {
    return values.begin()[choose_below(values.size())];
  }

  Operation generate_operation(const User& user);

 private:
  Path choose_name();
  Path choose_source();
  Path choose_target();
  Path choose_file();
  mode_t choose_mode();
  std::string choose_acl();
  bool is_device_or_socket(const Path& path) const;

  Operation generate_creation(const User& user);
  Operation generate_removal_or_rename();
  Operation generate_data_operation();
  Operation generate_space_operation();
  Operation generate_attribute_operation();
  Operation generate_xattr_operation();

  std::mt19937_64 random_;
  Path reference_;
  std::vector<Path> paths_;  // Everything below reference_.
};

}  // namespace tandemfs
