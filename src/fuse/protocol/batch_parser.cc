#include "fuse/protocol/batch_parser.h"

#include <linux/limits.h>

namespace tandemfs {
namespace {

template <typename T>
Result<T> require_value(std::optional<T> value) {
  return value ? Result<T>(*value) : make_error(EINVAL);
}

std::optional<uint32_t> decode_id(uint32_t id) {
  return id != BatchAttributes::kUnchangedId ? std::optional(id) : std::nullopt;
}

Result<InitialAttributes> parse_attributes(ByteSpan encoded) {
  ByteReader reader(encoded);
  const auto fields = TRY(require_value(reader.read_struct<BatchAttributes>()));
  InitialAttributes attributes{decode_id(fields.uid), decode_id(fields.gid), fields.access_time_ns,
                               fields.modification_time_ns};
  while (!reader.empty()) {
    const auto header = TRY(require_value(reader.read_struct<BatchXattrHeader>()));
    const std::string_view name =
        as_string_view(TRY(require_value(reader.read_bytes(header.name_bytes))));
    const ByteSpan value = TRY(require_value(reader.read_bytes(header.value_bytes)));
    // The kernel guarantees this much of a SETXATTR.
    if (name.empty() || name.size() > XATTR_NAME_MAX || name.find('\0') != std::string_view::npos) {
      return make_error(EINVAL);
    }
    attributes.xattrs.emplace_back(name, as_string_view(value));
  }
  return attributes;
}

bool is_valid_header(const BatchOperationHeader& header) {
  constexpr uint8_t kPutFlags =
      BatchOperationHeader::kNoReplace | BatchOperationHeader::kHasInlineBody;
  if (header.size > UINT64_MAX - header.address) {
    return false;
  }
  if (header.kind == BatchOperationKind::kPut) {
    return (header.flags & ~kPutFlags) == 0 && (header.mode & ~ALLPERMS) == 0 &&
           header.size <= kMaxPutBytes;
  }
  if (header.mode != 0 || header.attribute_bytes != 0) {
    return false;
  }
  return header.kind == BatchOperationKind::kGet
             ? (header.flags & ~BatchOperationHeader::kHasCopyLock) == 0
             : header.kind == BatchOperationKind::kRemove && header.flags == 0 && header.size == 0;
}

Status parse_operation(ByteReader& reader, BatchOperation& operation) {
  operation = {TRY(require_value(reader.read_struct<BatchOperationHeader>()))};
  if (!is_valid_header(operation)) {
    return make_error(EINVAL);
  }
  operation.name = as_string_view(TRY(require_value(reader.read_bytes(operation.name_bytes))));
  if ((operation.flags & BatchOperationHeader::kHasCopyLock) != 0) {
    operation.copy_lock = TRY(require_value(reader.read_struct<CopyLock>()));
  }
  if (operation.attribute_bytes != 0) {
    const ByteSpan encoded = TRY(require_value(reader.read_bytes(operation.attribute_bytes)));
    operation.attributes = TRY(parse_attributes(encoded));
  }
  if (operation.has_inline_body()) {
    operation.inline_body = TRY(require_value(reader.read_bytes(operation.size)));
  }
  return {};
}

}  // namespace

Result<BatchRequest> parse_batch_request(ByteSpan request) {
  ByteReader reader(request);
  const auto header = TRY(require_value(reader.read_struct<BatchHeader>()));
  if (header.operation_count == 0 || header.operation_count > kMaxBatchRequestOperationCount ||
      (header.umask & ~ACCESSPERMS) != 0) {
    return make_error(EINVAL);
  }
  BatchRequest batch{.umask = header.umask};
  batch.operations.resize(header.operation_count);
  for (BatchOperation& operation : batch.operations) {
    TRY(parse_operation(reader, operation));
  }
  if (!reader.empty()) {
    return make_error(EINVAL);
  }
  return batch;
}

}  // namespace tandemfs
