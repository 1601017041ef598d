#pragma once

#include "block/block_device.h"
#include "net/network.h"
#include "runtime/scheduler.h"

namespace tandemfs {

enum class ServedFile : uint8_t { kImage, kLog };

inline constexpr uint32_t kRegistrationSlotCount = 512;
// The first slots are those of the nodes. Only their writes change files.
inline constexpr uint32_t kNodeSlotCount = 256;

// The right to write. It is valid until its slot is fenced or the block server restarts.
struct Registration {
  uint64_t boot_id = 0;
  uint32_t slot = 0;
  uint32_t generation = 0;

  bool operator==(const Registration&) const = default;
};

// One authenticated NBD connection to the block server. It never reconnects: a write of a lost
// connection may still be in flight, so the caller needs a new generation anyway.
//
// The client fails permanently when the connection is lost, the server answers nothing (pings
// included) for the timeout, the registration is fenced, or a write or flush fails. Pending and
// later calls then return ENOTCONN. A failed read returns EIO. It leaves the client usable, as does
// a failed discard.
//
// The server admits writes in the order of the calls. Once one has returned success, every earlier
// one, answered or not, takes effect before a fence of the slot returns and before a clean stop of
// the server ends, even if the connection closes. Only a failure of the server or its disk prevents
// that. A kVolatile write does not wait for the sync of an earlier write, even an overlapping one.
class BlockClient : public BlockDevice {
 public:
  // Fails with EACCES for a wrong key and EPROTO if the peer is not a tandemfs block server.
  static Task<Result<std::unique_ptr<BlockClient>>> connect(Network& network, Endpoint endpoint,
                                                            Duration timeout);
  // Connects to whichever of `endpoints` owns the volume. If that server falls silent, the client
  // fails as soon as another of them has replaced it, without waiting for `timeout`. Fails
  // with ENOLINK if one host refuses the connection, as a standby does, and the other is
  // unreachable.
  static Task<Result<std::unique_ptr<BlockClient>>> connect_to_owner(
      Network& network, std::vector<Endpoint> endpoints, Duration timeout);

  virtual const Endpoint& get_endpoint() const = 0;
  virtual std::string get_server_version() const = 0;

  // Identifies this run of the block server. A later run has a greater value.
  virtual uint64_t get_boot_id() const = 0;

  // Of a recent request or ping, or the age of one that is unanswered. It sends nothing.
  virtual Duration get_round_trip() const = 0;

  // Enables writes on this connection. Fails with ESTALE unless `registration` is current.
  virtual Task<Status> register_writer(Registration registration) = 0;

  // Succeeds only if the registration was current at some time after the start of the call.
  // Concurrent calls share a ping. Fails only if the client has failed.
  virtual Task<Status> confirm_registration() = 0;

  // Persistently invalidates every registration of `slot`, waits until their writes have
  // drained, and returns the slot's next registration. Needs no registration itself.
  virtual Task<Result<Registration>> fence(uint32_t slot) = 0;

  // Counts the open connections that have registered in the node slot `slot`, fenced ones included.
  // The server closes a fenced connection once its host stops acknowledging.
  virtual Task<Result<uint64_t>> count_connections(uint32_t slot) = 0;

  Task<Result<bool>> compare_and_write(uint64_t offset, ByteSpan expected, ByteSpan replacement,
                                       Durability durability) override = 0;

  // Returns once the image and its log have stopped changing, for at most `timeout`; see WriteHold.
  virtual Task<Status> hold_writes(Duration timeout) = 0;
  // Returns false if the hold had expired.
  virtual Task<Result<bool>> release_writes() = 0;
  // Returns the regions of `file` that have changed since the previous call; see ChangeTracker.
  virtual Task<Result<std::vector<uint64_t>>> take_changed_regions(ServedFile file) = 0;

  // Waits until the client has failed and returns the cause.
  virtual Task<Error> wait_for_failure() = 0;

  // Fails the client immediately. Nothing more is sent, except that an idle client disconnects.
  virtual void close() = 0;
};

}  // namespace tandemfs
