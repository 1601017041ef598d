#pragma once

// Decides whether the kernel has taken the link count of a node's latest reply.
//
// The kernel discards the attributes of a reply if the inode has had another reply, a write or an
// invalidation since the request (fuse_change_attributes). None of these can overlap a request if a
// single thread has used the node, and that thread has had a reply since the last RELEASE.

#include <sys/types.h>

#include <cstdint>

namespace tandemfs {

class LinkCountHistory {
 public:
  // Precedes the first reply with a node. A node of an earlier process has had unknown replies.
  void mark_new() { thread_id_ = kNoThread; }
  // For a change of the kernel's attributes that is no part of a caller's request.
  void record_asynchronous_change() { thread_id_ = kSeveralThreads; }

  void record_request(pid_t thread_id) {
    thread_id_ = thread_id_ == kNoThread || thread_id_ == thread_id ? thread_id : kSeveralThreads;
    link_count_ = 0;
  }

  void record_reply(pid_t thread_id, uint32_t link_count) {
    record_request(thread_id);
    link_count_ = is_release_confirmed_ ? link_count : 0;
    is_release_confirmed_ = true;
  }

  void record_release() {
    is_release_confirmed_ = false;
    link_count_ = 0;
  }

  // Whether the count stays positive if `thread_id` removes one name. Requires a closed file.
  bool survives_removal(pid_t thread_id) const {
    return thread_id_ == thread_id && link_count_ > 1;
  }

 private:
  static constexpr pid_t kNoThread = -1;
  static constexpr pid_t kSeveralThreads = -2;

  pid_t thread_id_ = kSeveralThreads;
  uint32_t link_count_ = 0;  // Of the latest reply, or 0 if a write may have overlapped that.
  bool is_release_confirmed_ = true;
};

}  // namespace tandemfs
