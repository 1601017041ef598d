#pragma once

// Copies or verifies a tree with several threads. See docs/migration.md and journal/import.md.
//
// A job is the next batch of names of one directory, so that threads share a large directory too.
// Jobs form a stack, which bounds the memory and the descriptors by the depth of the tree. A
// directory gets its metadata when the last job below it has ended.

#include <filesystem>

#include "import/progress.h"

namespace tandemfs::tree_import {

struct ImportOptions {
  std::filesystem::path source;
  std::filesystem::path destination;
  uint32_t thread_count = 64;
  // Each of `share_count` processes walks the whole tree, and takes the files of some directories
  // and some of the files that have several names.
  uint32_t share_count = 1;
  uint32_t share_index = 0;
  bool is_verification = false;
};

// Fails only if it cannot start. `progress` gets the errors of single files.
Status run_import(const ImportOptions& options, Progress& progress);

}  // namespace tandemfs::tree_import
