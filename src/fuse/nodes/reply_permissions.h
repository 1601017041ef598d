#pragma once

#include <sys/stat.h>

#include <array>
#include <memory>
#include <set>
#include <utility>

#include "format/acl.h"
#include "fs/types.h"

namespace tandemfs {

// The mode, user and group that were last read for a reply about one kernel inode, and whether the
// kernel has them, together with a raised link count if it needs one. See kernel_permissions.h.
class ReplyPermissions {
 public:
  using Values = std::array<uint32_t, 3>;

  // What a thread's permission check in the kernel can have used.
  struct CheckInputs {
    pid_t thread_id = 0;
    std::set<Values> values;  // All that have been read since begin_check.
    Acl acl;                  // Of the reply to that thread's GETXATTR.
  };

  bool is_stale() const { return state_ == State::kStale; }
  bool is_current() const { return state_ == State::kCurrent; }
  bool is_fifo() const { return S_ISFIFO(values_.front()); }
  // See NodeTable::get_kernel_link_count.
  bool has_raised_link_count() const { return has_raised_link_count_; }
  // Changes with the values, and with each reply to SETATTR.
  uint32_t get_version() const { return version_; }
  uint32_t get_read_count() const { return read_count_; }
  // The thread that may have yet to process a reply to SETATTR, or 0.
  pid_t get_setattr_thread_id() const { return setattr_thread_id_; }

  // Whether `attributes`, whose read began at `read_count`, may be older than the recorded values.
  bool may_supersede(const Attributes& attributes, uint32_t read_count) const {
    return read_count_ != read_count && values_ != get_values(attributes);
  }

  void record_read(const Attributes& attributes) {
    ++read_count_;
    if (check_ && check_->values.insert(get_values(attributes)).second &&
        check_->values.size() > kMaxCheckValueCount) {
      end_check();
    }
    if (std::exchange(values_, get_values(attributes)) != get_values(attributes)) {
      ++version_;
      state_ = state_ == State::kNew ? State::kCurrent : State::kStale;
    }
  }

  // SETATTR holds i_rwsem, so the kernel has processed the previous reply. It never discards one.
  void record_setattr_reply(pid_t thread_id, const Attributes& attributes) {
    confirm_setattr_reply();
    record_read(attributes);
    ++version_;
    setattr_thread_id_ = thread_id;
    state_ = is_current() ? State::kCurrent : State::kUnconfirmed;
  }

  void confirm_setattr_reply() {
    setattr_thread_id_ = 0;
    state_ = state_ == State::kUnconfirmed ? State::kCurrent : state_;
  }

  void raise_link_count() {
    if (!std::exchange(has_raised_link_count_, true)) {
      ++version_;
      state_ = State::kStale;
    }
  }

  // Precedes the read for the GETATTR of the check. Ends the record of any other.
  void begin_check(pid_t thread_id) { check_ = std::make_shared<CheckInputs>(thread_id); }
  // Returns null unless that thread's check is being recorded.
  CheckInputs* find_check(pid_t thread_id) {
    return check_ && check_->thread_id == thread_id ? check_.get() : nullptr;
  }
  void end_check() { check_.reset(); }

  void mark_new() { state_ = State::kNew; }
  void mark_current() { state_ = State::kCurrent; }

  static Values get_values(const Attributes& attributes) {
    return {attributes.mode, attributes.uid, attributes.gid};
  }

 private:
  // A call can end without a request, and then without end_check.
  static constexpr size_t kMaxCheckValueCount = 256;

  enum class State : uint8_t {
    kNew,          // The kernel has had no reply, and takes the values from the first.
    kStale,        // The kernel may have other values, or take them from a reply.
    kUnconfirmed,  // The kernel has them once it has processed the last reply to SETATTR.
    kCurrent,
  };

  std::shared_ptr<CheckInputs> check_;
  Values values_{};
  uint32_t version_ = 0;
  uint32_t read_count_ = 0;
  pid_t setattr_thread_id_ = 0;
  State state_ = State::kStale;
  bool has_raised_link_count_ = false;
};

}  // namespace tandemfs
