#include "history/log_file.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>

#include "bench/posix.h"

namespace tandemfs::history {

Result<std::unique_ptr<LogWriter>> LogWriter::open(const std::string& path, uint32_t node,
                                                   uint32_t node_count) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644);
  TRY(bench::check_call(descriptor, "open", path));
  std::unique_ptr<LogWriter> writer(new LogWriter(descriptor, node));
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    return make_error(EBUSY, fmt::format("{:?} is in use by a running recorder", path));
  }
  void* memory = ::mmap(nullptr, sizeof(*next_index_), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TRY(bench::check_call(memory == MAP_FAILED ? -1 : 0, "mmap", "the log index"));
  writer->next_index_ = new (memory) std::atomic<uint64_t>(0);
  const off_t size = ::lseek(descriptor, 0, SEEK_END);
  if (size == 0) {
    writer->append_record(
        {.kind = Kind::kHeader, .key = uint64_t{node_count} << 32 | node, .value = kLogMagic});
    return writer;
  }
  const Log log = TRY(read_log(path));
  if (log.node != node || log.node_count != node_count) {
    return make_error(EINVAL, fmt::format("{:?} is the log of recorder {} of {}", path, log.node,
                                          log.node_count));
  }
  *writer->next_index_ = log.records.size();
  return writer;
}

LogWriter::~LogWriter() {
  if (next_index_ != nullptr) {
    ::munmap(next_index_, sizeof(*next_index_));
  }
  ::close(descriptor_);
}

void LogWriter::write_record(uint64_t index, const Record& record) const {
  if (::pwrite(descriptor_, &record, sizeof(record), static_cast<off_t>(index * sizeof(record))) !=
      sizeof(record)) {
    std::perror("cannot write the log");
    ::_exit(1);
  }
}

std::vector<Record> read_log_tail(const std::string& path, size_t count) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  const size_t total_count = file ? static_cast<size_t>(file.tellg()) / sizeof(Record) : 0;
  std::vector<Record> records(std::min(count, total_count));
  file.seekg(static_cast<std::streamoff>((total_count - records.size()) * sizeof(Record)));
  file.read(reinterpret_cast<char*>(records.data()),
            static_cast<std::streamsize>(records.size() * sizeof(Record)));
  return records;
}

Result<Log> read_log(const std::string& path) {
  std::vector<Record> records = read_log_tail(path, SIZE_MAX);
  const auto is_malformed = [](const Record& record) {
    if (record.kind >= Kind::kSetRegister) {
      return record.kind >= Kind::kCount || record.source > kMapping;
    }
    return record.target >= kNamesPerGroup ||
           (is_move(record.kind) && record.source >= kNamesPerGroup);
  };
  if (records.empty() || records[0].kind != Kind::kHeader || records[0].value != kLogMagic ||
      std::ranges::any_of(records, is_malformed)) {
    return make_error(EINVAL, fmt::format("{:?} is missing or is not a recorder log", path));
  }
  const uint64_t key = records[0].key;
  return Log{static_cast<uint32_t>(key), static_cast<uint32_t>(key >> 32), std::move(records)};
}

}  // namespace tandemfs::history
