#pragma once

// The file locks that a node holds or has requested. The table moves from each admission to the
// next, with no request outstanding.
//
// Invariants:
// - The node's record of an owner is never stronger than the server's. It rises only when a grant
//   is accepted, and falls before the server is told.
// - A kRetain can undo a grant that is in flight, so each request that it overlaps is sent again
//   under a new id, and a reply to the old id is ignored.
// - The state changes whether or not a shard is attached. The next report supersedes whatever
//   could not be sent.
// - An expired owner is reported without ranges, and must request no lock, until a kReclaim has
//   succeeded.
// - At every instruction, the union of a RangeRecorder's ranges lies between the table before and
//   after the change in progress. The first invariant therefore holds for the node's next process.

#include <set>

#include "lock/range_set.h"
#include "runtime/wait.h"

namespace tandemfs {

struct FileLockRange {
  FileLockKey key;
  uint64_t owner = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  FileLockType type = FileLockType::kUnlocked;

  auto operator<=>(const FileLockRange&) const = default;
};

// A set of ranges that outlives the node's process. Each change is atomic.
class RangeRecorder {
 public:
  virtual ~RangeRecorder() = default;

  virtual void record_range(const FileLockRange& range) = 0;
  virtual void erase_range(const FileLockRange& range) = 0;
};

class NodeFileLocks {
 public:
  // Outstanding from construction to destruction, which undoes a grant that was not accepted.
  class Request {
   public:
    Request(NodeFileLocks& table, FileLockOperation operation, FileLockKey key, FileLock lock,
            Instant start_time);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    // A reply is withdrawn if the request has to be sent again, so test it after every suspension.
    const std::optional<FileLockMessage>& get_reply() const { return reply_; }
    Task<> wait_for_reply();
    // Requires kSuccess as the reply to kTry, kWait or kReclaim.
    void accept_grant();

   private:
    friend class NodeFileLocks;

    void send_with_new_id();

    NodeFileLocks& table_;
    FileLockMessage message_;
    Instant start_time_;
    std::optional<FileLockMessage> reply_;
    bool is_accepted_ = false;
    WaitQueue reply_waiters_;
  };

  const RangeSet& get_ranges(FileLockKey key, uint64_t owner) const;
  bool has_locks() const { return range_count_ > 0; }
  bool has_range_capacity() const { return range_count_ < kMaxFileLockCount; }
  bool has_request_capacity() const { return request_count_ < kMaxFileLockRequestCount; }

  // Lowers the owner's range to the type of `lock`. The server has applied that by the time it
  // answers a later request.
  void lower_lock(FileLockKey key, const FileLock& lock);

  // Raises the owner's range without a request, for a lock of the node's previous process.
  void restore_lock(FileLockKey key, const FileLock& lock, bool is_expired);
  // Replaces `recorded_ranges`, the content of `recorder`, with the table, and keeps them equal.
  void attach_recorder(RangeRecorder& recorder, std::span<const FileLockRange> recorded_ranges);

  // The node has been absent from a view, so other nodes may have been granted its locks.
  void expire_locks();
  bool is_expired(FileLockKey key, uint64_t owner) const;

  // Returns false if the shard is already attached to `stream` in `epoch`. Otherwise sends its
  // holds, which the shard's report and then repeat_requests must follow.
  bool attach_shard(uint32_t shard_index, Stream& stream, uint32_t epoch);
  void repeat_requests(uint32_t shard_index);
  void detach_shard(uint32_t shard_index) { shards_[shard_index].stream = nullptr; }
  void close();

  // Ignores a frame of another stream or epoch.
  Status handle_reply(const Stream& stream, const FileLockMessage& reply);

  // The handler of a kProbe must lead to a call of answer_probe.
  using ProbeHandler = std::function<void(const FileLockMessage&)>;
  void set_probe_handler(ProbeHandler handler) { handle_probe_ = std::move(handler); }
  void answer_probe(FileLockMessage probe);

  // Gets each request whose reply is kSuccess, before its sender does.
  using SuccessHandler = std::function<void(const FileLockMessage&)>;
  void set_success_handler(SuccessHandler handler) { handle_success_ = std::move(handler); }
  // The keys of the outstanding kTest requests that can conflict with a lock.
  const std::multiset<FileLockKey>& get_tested_keys() const { return tested_keys_; }

 private:
  using OwnerId = std::pair<FileLockKey, uint64_t>;

  struct Holder {
    RangeSet ranges;
    uint32_t process_id = 0;
    bool is_expired = false;
  };
  struct Shard {
    Stream* stream = nullptr;
    uint32_t epoch = 0;
    std::map<OwnerId, Holder> holders;                          // None is empty.
    std::map<std::pair<OwnerId, uint64_t>, Request*> requests;  // By owner and request id.
  };

  const Holder& get_holder(FileLockKey key, uint64_t owner) const;
  void change_ranges(FileLockKey key, const FileLock& lock,
                     void (RangeSet::*change)(ByteRange, FileLockType));
  // Appends the owner's whole segments that overlap or adjoin `range`, in ascending order.
  void append_ranges(FileLockKey key, uint64_t owner, ByteRange range,
                     std::vector<FileLockRange>& ranges) const;
  // `new_ranges` must be sorted.
  void replace_recorded_ranges(std::span<const FileLockRange> old_ranges,
                               std::span<const FileLockRange> new_ranges);
  // Makes the server's record of the owner's `range` equal to the node's.
  void publish_range(FileLockKey key, uint64_t owner, ByteRange range);
  void send_message(FileLockMessage message);

  std::array<Shard, kShardCount> shards_;
  RangeRecorder* recorder_ = nullptr;
  std::multiset<FileLockKey> tested_keys_;
  ProbeHandler handle_probe_ = [](const FileLockMessage& /*probe*/) {};
  SuccessHandler handle_success_ = [](const FileLockMessage& /*request*/) {};
  uint64_t last_request_id_ = 0;
  size_t range_count_ = 0;
  size_t request_count_ = 0;
};

}  // namespace tandemfs
