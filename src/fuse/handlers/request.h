#pragma once

// A request of the kernel that needs a reply. See journal/fuse-dispatch.md.
//
// A handler starts as soon as its request has been read, and replies if and only if it succeeds.
// Otherwise its error is the reply. The request, its restart record and all views of its message
// last until the handler has returned. The kernel is trusted to send well-formed messages.

#include <boost/noncopyable.hpp>

#include "fuse/restart/connection_state.h"
#include "runtime/ready_or_task.h"
#include "runtime/task_scope.h"

namespace tandemfs {

using HandlerResult = ReadyOrTask<Status>;

class RequestTable;

class Request : public ListHook,
                public boost::intrusive::set_base_hook<AutoUnlink>,
                boost::noncopyable {
 public:
  // Takes over `received.record`.
  Request(RequestTable& table, const ReceivedRequest& received);
  // A request whose handler is cancelled at shutdown fails with ENOTCONN.
  ~Request();

  const fuse_in_header& get_header() const { return header_; }
  uint32_t get_opcode() const { return header_.opcode; }
  NodeId get_node_id() const { return header_.nodeid; }
  // Can be 0 only for the requests that CallerFilter serves for any caller.
  pid_t get_thread_id() const { return static_cast<pid_t>(header_.pid); }

  ByteSpan get_message() const { return stored_message_.empty() ? private_copy_ : stored_message_; }
  // The structure that follows the header.
  template <typename Argument>
  const Argument& get_argument() const {
    return *reinterpret_cast<const Argument*>(get_payload().data());
  }
  // These three return what follows the header and the structure `Argument`, if there is one.
  template <typename... Argument>
  ByteSpan get_payload() const {
    return get_message().subspan((sizeof(fuse_in_header) + ... + sizeof(Argument)));
  }
  template <typename... Argument>
  std::string_view get_name() const {
    return reinterpret_cast<const char*>(get_payload<Argument...>().data());
  }
  template <typename... Argument>
  std::string_view get_second_name() const {
    return std::to_address(get_name<Argument...>().end()) + 1;
  }

  // Returns whether the kernel has accepted the reply.
  bool try_reply(ByteSpan body) { return send_reply(0, body); }
  // These two are for the last statement of a handler.
  Status reply(ByteSpan body = {}) {
    try_reply(body);
    return {};
  }
  template <PackedStruct Body>
  Status reply_with_struct(const Body& body) {
    return reply(get_struct_bytes(body));
  }
  // A WRITE with an inherited byte count returns that count instead.
  void reply_with_error(int error);

  // Precedes the journal write of each change that the request makes.
  void record_change(const JournaledChange& change) const;
  int get_device() const;
  // The bytes of a WRITE that an earlier process has stored.
  uint32_t get_inherited_byte_count() const { return inherited_byte_count_; }
  // Frees this process's copy of a message that the restart state can provide again. No view of
  // the message may be used until reload_message has succeeded.
  void unload_message();
  Status reload_message();
  bool has_record() const { return record_ != nullptr; }
  // Follows the reply. The caller must pass the record to ConnectionState::erase_request.
  RequestRecord& release_record() { return *std::exchange(record_, nullptr); }

  bool is_committed = false;  // The node's previous process has made its change durable.
  bool is_interrupted = false;
  TaskScope* interruption = nullptr;  // If set, INTERRUPT closes this scope.
  // Of the first RequestTable::measure_oldest_request_age since its last interruptible wait.
  Instant first_sample_time = Instant::max();

 private:
  bool send_reply(int error, ByteSpan body);

  RequestTable& table_;
  RequestRecord* record_;
  fuse_in_header header_;
  ByteSpan stored_message_;
  Bytes private_copy_;  // Of a message that is not in the shared memory.
  uint32_t inherited_byte_count_ = 0;
  bool has_replied_ = false;
};

// The requests of a mount whose handlers have not returned.
class RequestTable : boost::noncopyable {
 public:
  explicit RequestTable(ConnectionState& connection) : connection_(connection) {}

  void attach_to_device(int device) { device_ = device; }
  // Handles INTERRUPT, which can follow the reply.
  void interrupt_request(uint64_t request_id);
  // Call it periodically: an age counts from the first call that finds the request. Omits the
  // interruptible requests, which wait for other programs.
  Duration measure_oldest_request_age();

 private:
  friend class Request;

  struct RequestId {
    using type = uint64_t;
    uint64_t operator()(const Request& request) const { return request.get_header().unique; }
  };

  ConnectionState& connection_;
  int device_ = -1;
  IntrusiveList<Request> unindexed_requests_;  // Only an INTERRUPT moves them to the index.
  boost::intrusive::multiset<Request, boost::intrusive::key_of_value<RequestId>,
                             boost::intrusive::constant_time_size<false>>
      indexed_requests_;
};

}  // namespace tandemfs
