#include "base/versions.h"

namespace tandemfs {
namespace {

constexpr Versions kVersions{.marker = {"build versions:"},
                             .lock_protocol = 12,
                             .block_extension = 3,
                             .restart_state = 2,
                             .program = {TANDEMFS_VERSION}};

}  // namespace

const Versions& get_versions() {
  // The compiler cannot copy the values into the code.
  static const Versions* const volatile address = &kVersions;
  return *address;
}

}  // namespace tandemfs
