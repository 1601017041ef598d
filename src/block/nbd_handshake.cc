#include "block/nbd_handshake.h"

#include <fmt/format.h>

#include <array>

#include "block/nbd_protocol.h"

namespace tandemfs::nbd {
namespace {

// A standard client cannot register, so for it the export is read-only.
constexpr uint16_t kExportFlags = kExportHasFlags | kExportReadOnly | kExportSendFlush |
                                  kExportSendFua | kExportSendTrim | kExportMultiConnection;
constexpr int kMaxOptionCount = 64;

class ServerHandshake {
 public:
  ServerHandshake(Stream& stream, Export served_export) : stream_(stream), export_(served_export) {}

  ClientFeatures get_features() const { return features_; }

  Task<Result<bool>> negotiate() {
    stream_.send(get_struct_bytes(Greeting()));
    client_flags_ = CO_TRY(co_await receive_struct<Big32>(stream_));
    if ((client_flags_ & ~uint32_t{kHandshakeNoZeroes}) != kHandshakeFixedNewstyle) {
      co_return make_error(EPROTO, fmt::format("unsupported client flags {:#x}", client_flags_));
    }
    for (int count = 0; count < kMaxOptionCount; ++count) {
      const OptionHeader header = CO_TRY(co_await receive_struct<OptionHeader>(stream_));
      if (header.magic != kOptionMagic || header.length > kMaxOptionBytes) {
        co_return make_error(EPROTO, fmt::format("malformed option: magic {:#x}, length {}",
                                                 header.magic.value(), header.length.value()));
      }
      const Bytes payload = CO_TRY(co_await receive_payload(stream_, header.length));
      option_ = header.option;
      if (option_ == kOptionAbort) {
        send_reply(kReplyAck);
        co_await stream_.wait_for_send_buffer(0);
        co_return false;
      }
      if (!has_tls_) {
        CO_TRY(co_await handle_plain_text_option(payload));
      } else if (option_ == kOptionExportName) {
        co_return handle_export_name(payload);
      } else if (handle_option(payload)) {
        co_return true;
      }
    }
    co_return make_error(EPROTO, fmt::format("more than {} options", kMaxOptionCount));
  }

 private:
  void send_reply(OptionReplyType type, ByteSpan payload = {}) {
    stream_.send(get_struct_bytes(OptionReplyHeader{
        .option = option_, .type = type, .length = static_cast<uint32_t>(payload.size())}));
    stream_.send(payload);
  }

  ExportDescription get_description() const { return {export_.size, kExportFlags}; }

  Task<Status> handle_plain_text_option(ByteSpan payload) {
    if (option_ == kOptionExportName) {  // This option has no error reply.
      co_return make_error(EACCES, "the client selected the export without TLS");
    }
    if (option_ != kOptionStartTls) {
      send_reply(kReplyErrorTlsRequired, as_byte_span("TLS with the cluster key is required"));
    } else if (!payload.empty()) {
      send_reply(kReplyErrorInvalid);
    } else {
      send_reply(kReplyAck);
      CO_TRY(co_await stream_.start_tls());
      has_tls_ = true;
    }
    co_return Status();
  }

  Result<bool> handle_export_name(ByteSpan name) {
    if (!name.empty()) {
      return make_error(ENOENT, "the export name must be empty");
    }
    stream_.send(get_struct_bytes(get_description()));
    if ((client_flags_ & kHandshakeNoZeroes) == 0) {
      stream_.send(std::array<uint8_t, 124>{});
    }
    return true;
  }

  // Returns whether the transmission phase begins.
  bool handle_option(ByteSpan payload) {
    if (option_ == kOptionGo || option_ == kOptionInfo) {
      return send_export_info(payload) && option_ == kOptionGo;
    }
    if (option_ == kOptionList && payload.empty()) {
      send_reply(kReplyServer, get_struct_bytes(Big32(0)));
      send_reply(kReplyAck);
    } else if (option_ == kOptionIdentify && payload.empty()) {
      send_reply(kReplyIdentity, get_struct_bytes(Identity{.boot_id = export_.boot_id}));
      send_reply(kReplyIdentity, get_struct_bytes(get_program_version()));
      send_reply(kReplyAck);
    } else if (option_ == kOptionStructuredReply && payload.empty()) {
      features_.has_structured_replies = true;
      send_reply(kReplyAck);
    } else if (option_ == kOptionListMetaContext || option_ == kOptionSetMetaContext) {
      send_reply(send_meta_contexts(payload));
    } else if (option_ == kOptionList || option_ == kOptionIdentify || option_ == kOptionStartTls ||
               option_ == kOptionStructuredReply) {
      send_reply(kReplyErrorInvalid);
    } else {
      send_reply(kReplyErrorUnsupported);
    }
    return false;
  }

  static std::optional<ByteSpan> read_string(ByteReader& reader) {
    const auto length = reader.read_struct<Big32>();
    return length ? reader.read_bytes(*length) : std::nullopt;
  }

  // Returns the final reply.
  OptionReplyType send_meta_contexts(ByteSpan payload) {
    const bool is_selection = option_ == kOptionSetMetaContext;
    features_.has_allocation_context &= !is_selection;  // Even if the option fails.
    ByteReader reader(payload);
    const auto name = read_string(reader);
    const auto query_count = name ? reader.read_struct<Big32>() : std::nullopt;
    if (!query_count || (is_selection && !features_.has_structured_replies)) {
      return kReplyErrorInvalid;
    }
    bool is_matched = !is_selection && *query_count == 0;
    for (uint32_t index = 0; index < *query_count; ++index) {
      const auto query = read_string(reader);
      if (!query) {
        return kReplyErrorInvalid;
      }
      is_matched |= as_string_view(*query) == kAllocationContextName ||
                    (!is_selection && as_string_view(*query) == "base:");
    }
    if (!reader.get_remaining().empty()) {
      return kReplyErrorInvalid;
    }
    if (!name->empty()) {
      return kReplyErrorUnknownExport;
    }
    if (is_matched) {
      Bytes context;
      append_struct(context, Big32(is_selection ? kAllocationContextId : 0));
      append_bytes(context, as_byte_span(kAllocationContextName));
      send_reply(kReplyMetaContext, context);
      features_.has_allocation_context |= is_selection;
    }
    return kReplyAck;
  }

  // Returns whether `payload` validly selects the export.
  bool send_export_info(ByteSpan payload) {
    ByteReader reader(payload);
    const auto name = read_string(reader);
    const auto request_count = name ? reader.read_struct<Big16>() : std::nullopt;
    if (!request_count || reader.get_remaining().size() != *request_count * sizeof(Big16)) {
      send_reply(kReplyErrorInvalid);
      return false;
    }
    if (!name->empty()) {
      send_reply(kReplyErrorUnknownExport, as_byte_span("the export name must be empty"));
      return false;
    }
    while (const auto info_type = reader.read_struct<Big16>()) {
      features_.accepts_keepalives |= *info_type == kInfoKeepalive;
    }
    send_reply(kReplyInfo, get_struct_bytes(ExportInfo{.description = get_description()}));
    send_reply(kReplyInfo, get_struct_bytes(BlockSizeInfo()));
    send_reply(kReplyAck);
    return true;
  }

  Stream& stream_;
  Export export_;
  ClientFeatures features_;
  uint32_t client_flags_ = 0;
  uint32_t option_ = 0;  // The option being answered.
  bool has_tls_ = false;
};

tl::unexpected<Error> make_foreign_peer_error(const Stream& stream, std::string_view detail) {
  return make_error(
      EPROTO, fmt::format("{} is not a tandemfs block server: {}", stream.get_peer_name(), detail));
}

// Sends an option and returns the payloads of the replies that precede its acknowledgement.
Task<Result<std::vector<Bytes>>> request_option(Stream& stream, Option option, ByteSpan payload) {
  stream.send(get_struct_bytes(
      OptionHeader{.option = option, .length = static_cast<uint32_t>(payload.size())}));
  stream.send(payload);
  std::vector<Bytes> replies;
  while (replies.size() < kMaxOptionCount) {
    const OptionReplyHeader header = CO_TRY(co_await receive_struct<OptionReplyHeader>(stream));
    if (header.magic != kOptionReplyMagic || header.option != option ||
        header.length > kMaxOptionBytes || header.type >= kReplyErrorUnsupported) {
      co_return make_foreign_peer_error(
          stream, fmt::format("option {:#x} got reply type {:#x}", static_cast<uint32_t>(option),
                              header.type.value()));
    }
    Bytes reply = CO_TRY(co_await receive_payload(stream, header.length));
    if (header.type == kReplyAck) {
      co_return std::move(replies);
    }
    replies.push_back(std::move(reply));
  }
  co_return make_foreign_peer_error(stream, "too many option replies");
}

}  // namespace

Task<Result<std::optional<ClientFeatures>>> negotiate_as_server(Stream& stream,
                                                                Export served_export) {
  ServerHandshake handshake(stream, served_export);
  const bool is_transmitting = CO_TRY(co_await handshake.negotiate());
  co_return is_transmitting ? std::optional(handshake.get_features()) : std::nullopt;
}

Task<Result<Export>> negotiate_as_client(Stream& stream) {
  const Greeting greeting = CO_TRY(co_await receive_struct<Greeting>(stream));
  if (greeting.magic != kGreetingMagic || greeting.option_magic != kOptionMagic ||
      (greeting.flags & kHandshakeFixedNewstyle) == 0) {
    co_return make_foreign_peer_error(stream, "no NBD fixed newstyle greeting");
  }
  stream.send(get_struct_bytes(Big32(kHandshakeFixedNewstyle)));
  CO_TRY(co_await request_option(stream, kOptionStartTls, {}));
  CO_TRY(co_await stream.start_tls());

  auto replies = CO_TRY(co_await request_option(stream, kOptionIdentify, {}));
  replies.resize(2);
  // The version is the first field in every version.
  if (const auto version = ByteReader(replies[0]).read_struct<Big32>();
      version && *version != Identity().version) {
    co_return make_error(
        EPROTONOSUPPORT,
        fmt::format("{} uses block protocol version {}, expected {}; upgrade the older side",
                    stream.get_peer_name(), version->value(), Identity().version.value()));
  }
  const auto identity = decode_struct<Identity>(replies[0]);
  if (!identity) {
    co_return make_foreign_peer_error(stream, "no identity");
  }
  const auto program_version = decode_struct<ProgramVersion>(replies[1]).value_or(ProgramVersion());

  Bytes selection;
  append_struct(selection, Big32(0));  // The length of the export's name.
  append_struct(selection, Big16(1));  // The count of information requests.
  append_struct(selection, Big16(kInfoKeepalive));
  replies = CO_TRY(co_await request_option(stream, kOptionGo, selection));
  for (const Bytes& reply : replies) {
    if (const auto info = decode_struct<ExportInfo>(reply); info && info->type == kInfoExport) {
      co_return Export{.size = info->description.size,
                       .boot_id = identity->boot_id,
                       .program_version = program_version};
    }
  }
  co_return make_foreign_peer_error(stream, "no export size");
}

}  // namespace tandemfs::nbd
