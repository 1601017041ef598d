#pragma once

// The log format that the recorder writes and the checker reads.

#include <chrono>
#include <cstdint>
#include <string>

namespace tandemfs::history {

// Nanoseconds of the wall clock.
using Time = int64_t;
inline constexpr Time kMillisecond = 1'000'000;
inline constexpr Time kSecond = 1000 * kMillisecond;
inline constexpr Time kEndOfTime = INT64_MAX / 2;

inline Time get_wall_time() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}
inline double convert_to_seconds(Time time) { return static_cast<double>(time) / kSecond; }
inline Time convert_from_seconds(double seconds) { return static_cast<Time>(seconds * kSecond); }
// Formats the UTC time of day with microseconds.
std::string format_time(Time time);

// File names form groups, and no operation involves two groups. A group's key is one of:
//   below kPolledKeyBase   kNamesPerGroup names that all nodes use, two in new/ and two in cur/
//   kPolledKeyBase + d     the only name in directory polled/d
//   a file id              a name in new/ to which only that file is delivered
inline constexpr uint8_t kNamesPerGroup = 4;
inline constexpr uint64_t kPolledKeyBase = uint64_t{1} << 32;
inline constexpr uint64_t kPolledDirectoryCount = 16;
inline constexpr uint64_t kTokenCount = 300;
inline constexpr uint64_t kCounterCount = 4;
inline constexpr uint64_t kAppendLogCount = 16;

// A file id is unique in a history: the recorder id and the log index of its first record.
inline constexpr int kLogIndexBits = 40;
constexpr uint64_t make_file_id(uint32_t node, uint64_t log_index) {
  return (uint64_t{node} + 1) << kLogIndexBits | log_index;
}
constexpr bool is_file_id(uint64_t key) { return key >> kLogIndexBits != 0; }
constexpr bool is_polled_key(uint64_t key) { return key >= kPolledKeyBase && !is_file_id(key); }
size_t get_file_size(uint64_t file_id);

// The movable directories are numbered from 1; 0 is their common root. A tree path has one
// hexadecimal digit for each component, and the last component is the lowest digit.
inline constexpr uint64_t kTreeDirectoryCount = 5;
constexpr uint64_t get_last_component(uint64_t tree_path) { return tree_path & 0xf; }
constexpr uint64_t get_parent_path(uint64_t tree_path) { return tree_path >> 4; }

// A job is a directory whose name has a version. Each move raises the version by one, and takes the
// job to the next queue.
inline constexpr uint64_t kJobCount = 8;
inline constexpr uint64_t kQueueCount = 3;
constexpr uint64_t get_job_queue(uint64_t version) { return version % kQueueCount; }

// A register is a small value that one kind of call sets without making it durable. Its key modulo
// kCount is its type. Every register starts as 0.
enum class RegisterType : uint8_t {
  kMode,           // The group's and others' permission bits of a file.
  kXattr,          // The one byte of an extended attribute; 0 if that is absent.
  kSize,           // The size of a file, in units of kRegisterSizeUnitBytes.
  kLockFile,       // 1 if a file exists.
  kLockDirectory,  // 1 if a directory exists.
  kByte,           // A byte of a file that is never mapped.
  kMappedByte,     // A byte of a file that is also mapped.
  kAdjacentByte,   // Another byte in the page of the preceding kMappedByte.
  kCount,
};
inline constexpr uint64_t kRegisterCount = 4 * static_cast<uint64_t>(RegisterType::kCount);
inline constexpr uint8_t kMaxRegisterValue = 077;
inline constexpr int64_t kRegisterSizeUnitBytes = 1000;
constexpr RegisterType get_register_type(uint64_t key) {
  return static_cast<RegisterType>(key % static_cast<uint64_t>(RegisterType::kCount));
}

// How a call accesses a register.
enum RegisterAccess : uint8_t {
  kByPath,      // chmod, setxattr, truncate, open with O_CREAT, stat or getxattr.
  kExclusive,   // O_EXCL or mkdir: sets 1, or fails with EEXIST.
  kRemove,      // unlink, rmdir or removexattr: sets 0, or fails with ENOENT.
  kAllocate,    // fallocate: raises the size to at least the value.
  kPunchHole,   // fallocate: sets 0.
  kDescriptor,  // pwrite or pread.
  kMapping,     // A load from a private mapping.
};

enum class Kind : uint8_t {
  kNone,             // A gap that a killed recorder left in its log.
  kHeader,           // key: recorder count << 32 | recorder id. value: kLogMagic.
  kSession,          // The recorder found its mount alive, at its start or after a mount failure.
  kWriteTemporary,   // Create, write and perhaps fsync file `value` in tmp/. source: WriteProgress.
  kClose,            // Close file `value`.
  kRemoveTemporary,  // Unlink the temporary name of file `value`.
  kDeliver,          // Rename file `value` from tmp/ to name `target` of group `key`. Or kByPut.
  kLink,             // As kDeliver, by link.
  kMove,             // Rename name `source` of group `key` to name `target`.
  kUnlink,           // Unlink name `target` of group `key`. source kSynced: and fsync its parent.
  kRead,             // Open name `target` and find file `value`. EBADMSG: not one whole file.
  kStat,             // Stat name `target` and find size `value`.
  kListTokens,       // List tokens/. `value` padding files were missing or repeated.
  kSeeToken,         // That listing had `source` names of token `key`, the last of version `value`.
  kRenameToken,      // Rename token `key` from version `value` to the next.
  kStatDirectory,    // Stat the directory of polled group `key` and find mtime `value`.
  kListTree,         // List tree path `key`.
  kSeeDirectory,     // That listing showed, or walked through, the end of tree path `key`.
  kMoveDirectory,    // Rename tree path `key` into tree path `value`.
  kSeeTemporary,     // The audit found file `value` in tmp/. EBADMSG: not whole.
  kAudit,            // The audit ended, having reached the tree directories in bit mask `value`.
  kIncrement,        // Lock counter `key`, read `value`, write the next value and unlock.
  kAppend,           // Append entry `value` to log `key` and close it. source kSynced: with fsync.
  kSeeAppend,        // The audit found entry `value` at `key`: index * kAppendLogCount + log.
  kStatFile,         // Stat a descriptor of file `value` and find inode number `key`.
  kMoveNoReplace,    // As kMove, with RENAME_NOREPLACE.
  kExchange,         // As kMove, with RENAME_EXCHANGE.
  kStatAppendLog,    // Stat log `key` and find the size of `value` entries.
  kSetRegister,    // Set register `key` to `target` by RegisterAccess `source`. `value` is unique.
  kCloseRegister,  // Close the descriptor of the buffered kSetRegister `value`.
  kGetRegister,    // Find `value` in register `key` by RegisterAccess `source`.
  kSeeHolderKill,  // The recorder found that SIGKILL has ended its process for kIncrement.
  kListJobs,       // List the queues, to learn the versions of the jobs.
  kMoveJob,        // Move job `key` from version `value` to the next.
  kFindJob,        // Resolve the name of version `value` of job `key`.
  kStatJobParent,  // Stat ".." of a descriptor of job `key`, and find queue `value`.
  kCount,
};

constexpr bool is_move(Kind kind) {
  return kind == Kind::kMove || kind == Kind::kMoveNoReplace || kind == Kind::kExchange;
}

enum WriteProgress : uint8_t { kNotCreated, kCreated, kSynced };

// The `source` of a kDeliver by libtandemfs, whose file has no temporary name and no other record.
inline constexpr uint8_t kByPut = 1;

inline constexpr uint64_t kLogMagic = 0x31'74'73'69'68'73'66'74;
inline constexpr uint32_t kNoResponse = UINT32_MAX;

// Written before the call with duration_us = kNoResponse, and again after it.
struct Record {
  Time start = 0;
  uint32_t duration_us = kNoResponse;  // Rounded up.
  Kind kind = Kind::kNone;
  uint8_t source = 0;
  uint8_t target = 0;
  uint8_t error = 0;  // An errno value; 255 for any greater one.
  uint64_t key = 0;
  uint64_t value = 0;
};
static_assert(sizeof(Record) == 32);

const char* get_kind_name(Kind kind);
const char* get_register_type_name(uint64_t key);

}  // namespace tandemfs::history
