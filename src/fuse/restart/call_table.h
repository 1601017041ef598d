#pragma once

// The CallState of each thread, as of the last reply that the kernel has accepted for it. A request
// that the next process repeats therefore starts from the same state as the first time.

#include <functional>

#include "fuse/nodes/call_state.h"
#include "fuse/process/thread_map.h"
#include "fuse/restart/shared_pool.h"

namespace tandemfs {

class CallTable : boost::noncopyable {
 public:
  struct Record {
    pid_t thread_id = 0;
    // The requests whose replies have made the record valid, and obsolete. The second can be 0.
    uint64_t first_request_id = 0;
    uint64_t end_request_id = 0;
    CallState state;
  };

  explicit CallTable(SharedMemory& memory);
  // Shares the capacity with `sibling`.
  explicit CallTable(const CallTable* sibling) : pool_(sibling->pool_.create_sibling()) {}
  ~CallTable();

  // If set, returns the thread's current state, or null if it has none.
  std::function<const CallState*(pid_t)> find_state;

  bool has_overflowed() const { return pool_.has_overflowed(); }
  // Called once by each node process. `unsent_reply_id` is the request whose reply the previous
  // process had begun and not sent, or 0.
  void recover_state(uint64_t unsent_reply_id);
  std::vector<Record*> list_records() const { return pool_.list_records(); }

  // These two enclose each reply.
  void begin_reply(pid_t thread_id, uint64_t request_id);
  void end_reply() { obsolete_record_.reset(); }

 private:
  struct RecordRemover {
    SharedPool<Record>* pool;

    void operator()(Record* record) const { pool->remove_record(*record); }
  };
  using RecordPointer = std::unique_ptr<Record, RecordRemover>;

  SharedPool<Record> pool_;
  ThreadMap<RecordPointer> records_;
  RecordPointer obsolete_record_;
};

}  // namespace tandemfs
