#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "history/record.h"

namespace tandemfs::history {

// One recorder's log: an array of Record that starts with kHeader. Every record is in the page
// cache before its call starts, so the log survives kill -9 of the recorder. Threads and forked
// children may share it.
class LogWriter {
 public:
  // Appends to the log if it exists.
  static Result<std::unique_ptr<LogWriter>> open(const std::string& path, uint32_t node,
                                                 uint32_t node_count);
  ~LogWriter();

  uint32_t get_node() const { return node_; }
  bool has_operations() const { return *next_index_ > 1; }
  uint64_t reserve_index() { return (*next_index_)++; }
  // Exits the process on failure: an incomplete log would yield false violations.
  void write_record(uint64_t index, const Record& record) const;
  void append_record(const Record& record) { write_record(reserve_index(), record); }

 private:
  LogWriter(int descriptor, uint32_t node) : descriptor_(descriptor), node_(node) {}

  const int descriptor_;
  const uint32_t node_;
  std::atomic<uint64_t>* next_index_ = nullptr;  // In a shared mapping.
};

struct Log {
  uint32_t node = 0;
  uint32_t node_count = 0;
  std::vector<Record> records;
};

Result<Log> read_log(const std::string& path);

// Returns up to `count` records from the end of a log that may be in use.
std::vector<Record> read_log_tail(const std::string& path, size_t count);

}  // namespace tandemfs::history
