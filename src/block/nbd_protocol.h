#pragma once

// The NBD wire format and its tandemfs extensions. See docs/block-protocol.md.

#include <boost/endian/arithmetic.hpp>

#include "base/versions.h"
#include "block/block_device.h"
#include "net/network.h"

namespace tandemfs::nbd {

using Big16 = boost::endian::big_uint16_t;
using Big32 = boost::endian::big_uint32_t;
using Big64 = boost::endian::big_uint64_t;

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x0003e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr uint32_t kMaxOptionBytes = 8 * kKibibyte;  // An export name has at most 4 KiB.
// The server stops reading a connection at these limits. BlockClient stays within them, so that
// its pings are answered while the disk stalls.
inline constexpr uint32_t kMaxRequestsInFlight = 1024;
inline constexpr uint64_t kMaxBytesInFlight = 2 * BlockDevice::kMaxTransferBytes;
// The server also stops reading while its buffers are short. It then sends keepalives: replies with
// this cookie, each of which means what the reply to a ping does.
inline constexpr uint64_t kKeepaliveCookie = UINT64_MAX;

inline constexpr uint16_t kHandshakeFixedNewstyle = 1 << 0;
inline constexpr uint16_t kHandshakeNoZeroes = 1 << 1;

inline constexpr uint16_t kExportHasFlags = 1 << 0;
inline constexpr uint16_t kExportReadOnly = 1 << 1;
inline constexpr uint16_t kExportSendFlush = 1 << 2;
inline constexpr uint16_t kExportSendFua = 1 << 3;
inline constexpr uint16_t kExportSendTrim = 1 << 5;
inline constexpr uint16_t kExportMultiConnection = 1 << 8;

inline constexpr uint16_t kRequestFua = 1 << 0;
inline constexpr uint16_t kRequestOneExtent = 1 << 3;
inline constexpr uint16_t kRequestUncached = 1 << 13;   // An extension: BlockDevice::read_uncached.
inline constexpr uint16_t kRequestStreamed = 1 << 15;   // An extension: Durability::kStreamed.
inline constexpr uint16_t kRequestLazyReply = 1 << 14;  // An extension: BatchMode::kLazy.

// The enumerations are unscoped because peers may send any value.
enum Option : uint32_t {
  kOptionExportName = 1,
  kOptionAbort = 2,
  kOptionList = 3,
  kOptionStartTls = 5,
  kOptionInfo = 6,
  kOptionGo = 7,
  kOptionStructuredReply = 8,
  kOptionListMetaContext = 9,
  kOptionSetMetaContext = 10,
  kOptionIdentify = 0x74660001,
};

enum OptionReplyType : uint32_t {
  kReplyAck = 1,
  kReplyServer = 2,
  kReplyInfo = 3,
  kReplyMetaContext = 4,
  kReplyIdentity = 0x74660001,
  kReplyErrorUnsupported = 0x80000001,
  kReplyErrorInvalid = 0x80000003,
  kReplyErrorTlsRequired = 0x80000005,
  kReplyErrorUnknownExport = 0x80000006,
};

enum InfoType : uint16_t {
  kInfoExport = 0,
  kInfoBlockSize = 3,
  kInfoKeepalive = 0x7401,  // Extension: a client that requests it accepts keepalives.
};

enum Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kBlockStatus = 7,
  kPing = 0x7401,
  kRegister = 0x7402,
  kFence = 0x7403,
  kCompareAndWrite = 0x7404,
  kWriteBatch = 0x7405,  // The offset field is the segment count.
  kExtend = 0x7410,
  kAllocate = 0x7411,
  kHoldWrites = 0x7412,
  kReleaseWrites = 0x7413,
  kCountConnections = 0x7414,  // The offset field is the slot.
  kTakeChanges = 0x7415,       // The offset field is a ServedFile.
};

// The reply to kTakeChanges has this many region indexes. The unused ones are last, and kNoRegion.
inline constexpr size_t kChangeReplyCount = 512;
inline constexpr uint64_t kNoRegion = UINT64_MAX;

// Each value equals the Linux errno of the same meaning.
enum ErrorCode : uint32_t {
  kSuccess = 0,
  kErrorNotPermitted = 1,
  kErrorIo = 5,
  kErrorInvalid = 22,
  kErrorNoSpace = 28,
  kErrorMismatch = 84,  // Extension: compare-and-write found other bytes, or a hold expired.
  kErrorStale = 116,    // Extension: the registration is not current.
};

struct Greeting {
  Big64 magic = kGreetingMagic;
  Big64 option_magic = kOptionMagic;
  Big16 flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes;
};

struct OptionHeader {
  Big64 magic = kOptionMagic;
  Big32 option = 0;
  Big32 length = 0;
};

struct OptionReplyHeader {
  Big64 magic = kOptionReplyMagic;
  Big32 option = 0;
  Big32 type = 0;
  Big32 length = 0;
};

struct ExportDescription {
  Big64 size = 0;
  Big16 flags = 0;
};

struct ExportInfo {
  Big16 type = kInfoExport;
  ExportDescription description;
};

struct BlockSizeInfo {
  Big16 type = kInfoBlockSize;
  Big32 minimum = kSectorBytes;
  Big32 preferred = kBlockBytes;
  Big32 maximum = BlockDevice::kMaxTransferBytes;
};

struct Identity {
  Big32 version = get_versions().block_extension;
  Big64 boot_id = 0;
};

struct RegistrationPayload {
  Big64 boot_id = 0;
  Big32 slot = 0;
  Big32 generation = 0;
};

struct Request {
  Big32 magic = kRequestMagic;
  Big16 flags = 0;
  Big16 command = 0;
  Big64 cookie = 0;
  Big64 offset = 0;
  Big32 length = 0;

  bool is_write() const { return command == kWrite || command == kWriteBatch; }
  bool has_payload() const {
    return is_write() || command == kRegister || command == kCompareAndWrite;
  }
  // The size of the reply's payload if the request succeeds.
  uint32_t get_reply_bytes() const {
    if (command == kFence) {
      return sizeof(RegistrationPayload);
    }
    if (command == kExtend || command == kCountConnections) {
      return sizeof(Big64);
    }
    if (command == kTakeChanges) {
      return kChangeReplyCount * sizeof(Big64);
    }
    return command == kRead ? length.value() : 0;
  }
  // What the request counts against kMaxBytesInFlight.
  uint32_t get_transfer_bytes() const { return has_payload() ? length.value() : get_reply_bytes(); }
};

struct Reply {
  Big32 magic = kReplyMagic;
  Big32 error = 0;
  Big64 cookie = 0;
};

// What a client has asked for in the handshake.
struct ClientFeatures {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  bool accepts_keepalives = false;
};

inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr uint32_t kStateHoleAndZero = 3;

enum ChunkType : uint16_t { kChunkOffsetData = 1, kChunkBlockStatus = 5, kChunkError = 0x8001 };

// The only chunk of a structured reply.
struct StructuredReply {
  Big32 magic = kStructuredReplyMagic;
  Big16 flags = 1;  // NBD_REPLY_FLAG_DONE.
  Big16 type = 0;
  Big64 cookie = 0;
  Big32 length = 0;
};

struct ErrorChunk {
  Big32 error = 0;
  Big16 message_bytes = 0;
};

struct StatusDescriptor {
  Big32 length = 0;
  Big32 state = 0;
};

// Decodes a structure that occupies exactly `bytes`.
template <PackedStruct T>
std::optional<T> decode_struct(ByteSpan bytes) {
  return bytes.size() == sizeof(T) ? ByteReader(bytes).read_struct<T>() : std::nullopt;
}

template <PackedStruct T>
Task<Result<T>> receive_struct(Stream& stream) {
  co_await stream.wait_for_input(sizeof(T));
  const ByteSpan bytes = CO_TRY(stream.take_input(sizeof(T)));
  co_return *decode_struct<T>(bytes);
}

// Receives in parts, so that the stream's buffer stays small. Sets `*has_progressed`, unless it
// is null, after each part.
inline Task<Result<Bytes>> receive_payload(Stream& stream, size_t length,
                                           bool* has_progressed = nullptr) {
  constexpr size_t kPartBytes = 128 * kKibibyte;
  Bytes payload;
  payload.reserve(length);
  while (payload.size() < length) {
    const size_t part_bytes = std::min(kPartBytes, length - payload.size());
    co_await stream.wait_for_input(part_bytes);
    const ByteSpan part = CO_TRY(stream.take_input(part_bytes));
    append_bytes(payload, part);
    if (has_progressed != nullptr) {
      *has_progressed = true;
    }
  }
  co_return std::move(payload);
}

}  // namespace tandemfs::nbd
