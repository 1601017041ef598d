// Feeds the parser of libtandemfs's ioctl. A request that it accepts is within every limit, and its
// parts account for each of its bytes.

#include <linux/limits.h>

#include "base/check.h"
#include "fuse/protocol/batch_parser.h"

namespace tandemfs {
namespace {

size_t count_attribute_bytes(const InitialAttributes& attributes) {
  size_t byte_count = sizeof(BatchAttributes);
  for (const auto& [name, value] : attributes.xattrs) {
    CHECK(!name.empty() && name.size() <= XATTR_NAME_MAX &&
          name.find('\0') == std::string_view::npos);
    byte_count += sizeof(BatchXattrHeader) + name.size() + std::string(value).size();
  }
  return byte_count;
}

void check_request(ByteSpan input) {
  const Result<BatchRequest> batch = parse_batch_request(input);
  if (!batch) {
    CHECK(batch.error().code == EINVAL);
    return;
  }
  CHECK(!batch->operations.empty() && batch->operations.size() <= kMaxBatchRequestOperationCount);
  size_t byte_count = sizeof(BatchHeader);
  for (const BatchOperation& operation : batch->operations) {
    const bool is_put = operation.kind == BatchOperationKind::kPut;
    CHECK(is_put || (!operation.attributes && !operation.has_inline_body()));
    CHECK(is_put ? operation.size <= kMaxPutBytes
                 : operation.kind == BatchOperationKind::kGet ||
                       operation.kind == BatchOperationKind::kRemove);
    CHECK((operation.mode & S_IFMT) == 0 &&
          operation.address + operation.size >= operation.address);
    CHECK(operation.inline_body.size() == (operation.has_inline_body() ? operation.size : 0));
    // The copies show the sanitizer a view that exceeds the input.
    byte_count += sizeof(BatchOperationHeader) + std::string(operation.name).size() +
                  std::string(as_string_view(operation.inline_body)).size() +
                  (operation.copy_lock ? sizeof(CopyLock) : 0) +
                  (operation.attributes ? count_attribute_bytes(*operation.attributes) : 0);
  }
  CHECK(byte_count == input.size());
  CHECK(batch->operations.size() * sizeof(BatchResult) <= input.size());
}

}  // namespace
}  // namespace tandemfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tandemfs::check_request({data, size});
  return 0;
}
