#pragma once

// Decodes the request of batch_ioctl_protocol.h, which any user can forge.

#include <boost/container/small_vector.hpp>

#include "base/bytes.h"
#include "base/result.h"
#include "fs/types.h"
#include "fuse/protocol/batch_ioctl_protocol.h"

namespace tandemfs {

// Its views point into the request.
struct BatchOperation : BatchOperationHeader {
  bool has_inline_body() const { return (flags & kHasInlineBody) != 0; }

  std::string_view name;  // The filesystem validates it.
  std::optional<InitialAttributes> attributes;
  ByteSpan inline_body;
  std::optional<CopyLock> copy_lock;
};

struct BatchRequest {
  uint32_t umask = 0;
  boost::container::small_vector<BatchOperation, 1> operations;
};

// Fails with EINVAL unless all of `request` is well-formed and within the limits.
Result<BatchRequest> parse_batch_request(ByteSpan request);

}  // namespace tandemfs
