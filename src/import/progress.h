#pragma once

// The counts of an import, and its messages. All methods are thread-safe.

#include <atomic>
#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <stop_token>

#include "base/result.h"

namespace tandemfs::tree_import {

class Progress {
 public:
  // Prints and counts the error of `status`, if it has one. `path` is relative to the source.
  // Returns whether it is a success.
  bool report_status(const std::filesystem::path& path, const Status& status);
  // Walks `source` for the estimate of the time left.
  void count_entries(const std::stop_token& stop, const std::filesystem::path& source);
  void count_omitted_xattr(const std::string& name);
  void print_omitted_xattrs();
  std::string format_progress() const;
  std::string format_summary(bool is_verification) const;

  std::atomic<uint64_t> visited_count;  // Includes the directories, and the files of other shares.
  std::atomic<uint64_t> copied_count;
  std::atomic<uint64_t> copied_bytes;
  std::atomic<uint64_t> unchanged_count;
  std::atomic<uint64_t> error_count;

 private:
  double get_elapsed_seconds() const;

  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::atomic<uint64_t> total_count_;
  std::atomic<bool> is_total_final_;
  std::mutex omission_mutex_;
  std::map<std::string, uint64_t> omission_counts_;  // By the attribute's name.
};

}  // namespace tandemfs::tree_import
