#pragma once

// The files of the scale benchmark. They are created in numbered batches: batch N adds
// kHotFilesPerBatch names to /hot/new, and the directory /mail/N with kMailboxFileCount names.

#include <array>

#include "fs/node/file_system.h"

namespace tandemfs::scale {

inline constexpr uint64_t kHotFilesPerBatch = 60;
inline constexpr uint64_t kMailboxFileCount = 540;
inline constexpr uint64_t kFilesPerBatch = kHotFilesPerBatch + kMailboxFileCount;

struct Directories {
  InodeId temporary;  // /hot/tmp
  InodeId hot;        // /hot/new
  InodeId mail;
};

// A name of 32 bytes. `kind` distinguishes the names of the population and of each probe.
std::string format_file_name(char kind, uint64_t batch, uint64_t index);
inline constexpr char kPopulationKind = 'f';

// Creates the directories that are absent.
Task<Result<Directories>> open_directories(FileSystem& file_system);

// Creates an empty file, or one with `content`, and keeps no reference to it.
Task<Status> create_file(FileSystem& file_system, InodeId directory, std::string name,
                         ByteSpan content = {});

Task<Status> create_batch(FileSystem& file_system, Directories directories, uint64_t batch);

// The work that this process has done, in the order of kCostCounterNames.
inline constexpr std::array kCostCounterNames = {"fs.page_reads", "journal.records",
                                                 "journal.home_pages", "block.client.requests",
                                                 "lock.client.requests"};
using Costs = std::array<uint64_t, kCostCounterNames.size()>;
Costs get_process_costs();

}  // namespace tandemfs::scale
