#pragma once

#include <sys/stat.h>

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "bench/posix.h"
#include "history/log_file.h"

namespace tandemfs::history {

struct DeliveryOptions {
  enum class Method { kRename, kLink, kPut, kLeaveInTemporary };

  Method method = Method::kRename;
  bool use_fsync = true;
  bool keep_open = false;
  // The delay between the file's two writes.
  std::chrono::microseconds write_gap{};
  // If not zero, the rename or link starts at a multiple of this wall time.
  Time publication_tick = 0;
  // The file's own id is used if this is kOwnGroup.
  static constexpr uint64_t kOwnGroup = UINT64_MAX;
  uint64_t group_key = kOwnGroup;
  uint8_t name = 0;
};

// Ends the recorded interval now, although its function makes further calls.
void set_response_time(Record& record);

Result<struct stat> get_attributes(const std::string& path);

// Sleeps until the wall time is a multiple of `tick`, so that the next calls of all nodes race.
void sleep_until_tick(Time tick);

// Makes POSIX calls under the working directory and logs each one. It judges no result.
// One instance serves one thread.
class Client {
 public:
  // Sets `has_mount_failed` when a call finds the mount's daemon dead.
  Client(LogWriter& log, std::atomic<bool>& has_mount_failed)
      : log_(log), has_mount_failed_(has_mount_failed) {}

  void deliver_file(const DeliveryOptions& options);
  // `kind` is kMove, kMoveNoReplace or kExchange.
  void move_name(uint64_t group_key, uint8_t source, uint8_t target, Kind kind = Kind::kMove);
  void unlink_name(uint64_t group_key, uint8_t name, bool sync_directory);
  // Holds the file open for `read_delay` before reading it.
  void read_name(uint64_t group_key, uint8_t name, std::chrono::microseconds read_delay = {});
  // Returns whether the name exists.
  bool stat_name(uint64_t group_key, uint8_t name);
  void stat_directory(uint64_t group_key);

  // Logs the listed names of `sampled_tokens` and of each token that did not have exactly one.
  // Returns the version of every token, or nothing if the listing failed.
  std::vector<uint64_t> list_tokens(const std::vector<uint64_t>& sampled_tokens);
  void rename_token(uint64_t token, uint64_t version);

  // Logs each entry that the path walk passed and the listing showed. Returns the children's paths,
  // or nullopt if the listing failed.
  std::optional<std::vector<uint64_t>> list_tree_directory(uint64_t tree_path);
  // Returns the tree paths below `tree_path`, and that path itself.
  std::vector<uint64_t> list_tree(uint64_t tree_path = 0);
  // With `descriptor_age`, opens both parents, waits that long, and passes bare names to renameat.
  void move_directory(uint64_t source_path, uint64_t target_parent_path,
                      std::optional<std::chrono::nanoseconds> descriptor_age = {});

  // Raises `versions` to those of the jobs that a listing of the queues shows.
  void list_jobs(std::span<uint64_t, kJobCount> versions);
  // Returns whether the job had `version`.
  bool move_job(uint64_t job, uint64_t version);
  // Opens the job's directory with `open_flags`.
  std::optional<bench::File> find_job(uint64_t job, uint64_t version, int open_flags);
  void stat_job_parent(uint64_t job, const bench::File& directory);

  // Holds the lock for `write_delay` between the read and the write.
  void increment_counter(uint64_t counter, std::chrono::microseconds write_delay);
  void append_entry(uint64_t append_log, bool use_fsync);
  void stat_append_log(uint64_t append_log);

  void set_register(uint64_t key, RegisterAccess access, uint8_t value);
  void get_register(uint64_t key, bool use_mapping = false);

  // Logs every name in tmp/, tree directory and appended entry. No other client may be running.
  void audit_directories();

 private:
  using Call = std::function<Status(Record& record)>;

  // Logs the invocation, makes the call, logs the response and returns it.
  Record record_call(Record record, const Call& call);
  Record record_call(uint64_t log_index, Record record, const Call& call);
  // Logs the inode number of half of the files, so that the others are used without a stat.
  void sample_inode_number(const bench::File& file, uint64_t file_id);
  Status audit_append_logs();
  Result<uint64_t> decode_file(const Result<ByteSpan>& content) const;

  LogWriter& log_;
  std::atomic<bool>& has_mount_failed_;
  Bytes buffer_;
};

}  // namespace tandemfs::history
