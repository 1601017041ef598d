#pragma once

#include <functional>
#include <optional>

#include "fs/directory/entry_spool.h"
#include "fs/directory/listing.h"

namespace tandemfs {

// A listing whose passes can have cookies below 2^31, for a reader with a 32-bit off_t or long.
//
// Such a cookie is the low 30 bits of the name's hash, so that a later pass gives a name the same
// position. The high bits do not suffice, because all Maildir names of a host share 16 of them. The
// pass is therefore sorted again. Names that collide get the next unused cookies of their pass.
class NarrowCookieListing final : public DirectoryListing {
 public:
  // Is evaluated once for each pass. If it is false, the pass is that of `source`, unchanged.
  using Predicate = std::function<Task<bool>()>;

  NarrowCookieListing(std::unique_ptr<DirectoryListing> source, Predicate needs_narrow_cookies)
      : source_(std::move(source)), needs_narrow_cookies_(std::move(needs_narrow_cookies)) {}

  Task<Result<Bytes>> read_packed_entries(uint64_t cookie) override;

 private:
  std::unique_ptr<DirectoryListing> source_;
  Predicate needs_narrow_cookies_;
  bool has_pass_ = false;
  std::optional<Result<EntrySpool>> narrow_pass_;
};

}  // namespace tandemfs
