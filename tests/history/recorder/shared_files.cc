// The members of Client that write files which all nodes share.

#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "bench/message.h"
#include "bench/posix.h"
#include "history/recorder/client.h"
#include "history/recorder/layout.h"

namespace tandemfs::history {
namespace {

using bench::check_call;
using bench::File;

// Not a divisor of the block size, so that entries span blocks.
constexpr size_t kAppendBytes = 1000;

// Even counters use flock. Odd ones use a byte-range lock that belongs to the open file, because
// the threads of a recorder would share a process's lock.
Status set_lock(const File& file, uint64_t counter, bool is_locked) {
  struct flock range{.l_type = static_cast<int16_t>(is_locked ? F_WRLCK : F_UNLCK),
                     .l_len = sizeof(uint64_t)};
  return check_call(counter % 2 == 0 ? ::flock(file.get_descriptor(), is_locked ? LOCK_EX : LOCK_UN)
                                     : ::fcntl(file.get_descriptor(), F_OFD_SETLKW, &range),
                    "lock", get_counter_path(counter));
}

}  // namespace

void Client::increment_counter(uint64_t counter, std::chrono::microseconds write_delay) {
  const std::string path = get_counter_path(counter);
  record_call({.kind = Kind::kIncrement, .key = counter}, [&](Record& record) -> Status {
    const File file = TRY(File::open(path, O_RDWR));
    TRY(set_lock(file, counter, true));
    TRY(check_call(::pread(file.get_descriptor(), &record.value, sizeof(uint64_t), 0), "read",
                   path));
    std::this_thread::sleep_for(write_delay);
    const uint64_t next_value = record.value + 1;
    TRY(check_call(::pwrite(file.get_descriptor(), &next_value, sizeof(uint64_t), 0), "write",
                   path));
    // No fsync: the release of an exclusive lock must make the write durable.
    return set_lock(file, counter, false);
  });
}

void Client::append_entry(uint64_t append_log, bool use_fsync) {
  const uint64_t log_index = log_.reserve_index();
  const uint64_t id = make_file_id(log_.get_node(), log_index);
  record_call(log_index, {.kind = Kind::kAppend, .key = append_log, .value = id},
              [&](Record& record) -> Status {
                File file = TRY(File::open(get_append_log_path(append_log), O_WRONLY | O_APPEND));
                TRY(file.write_all(bench::encode_message(kLogMagic, id, kAppendBytes, buffer_)));
                if (use_fsync) {
                  TRY(file.sync());
                  record.source = kSynced;
                  return {};
                }
                return file.close();
              });
}

void Client::stat_append_log(uint64_t append_log) {
  record_call({.kind = Kind::kStatAppendLog, .key = append_log}, [&](Record& record) -> Status {
    record.value = TRY(get_attributes(get_append_log_path(append_log))).st_size / kAppendBytes;
    return {};
  });
}

Status Client::audit_append_logs() {
  for (uint64_t append_log = 0; append_log < kAppendLogCount; ++append_log) {
    ByteSpan content = TRY(bench::read_file(get_append_log_path(append_log), buffer_));
    for (uint64_t key = append_log; !content.empty(); key += kAppendLogCount) {
      const ByteSpan entry = content.first(std::min(content.size(), kAppendBytes));
      content = content.subspan(entry.size());
      record_call({.kind = Kind::kSeeAppend, .key = key}, [&](Record& record) -> Status {
        record.value = TRY(bench::decode_message(kLogMagic, entry));
        return {};
      });
    }
  }
  return {};
}

}  // namespace tandemfs::history
