#pragma once

#include <vector>

#include "lock/lock_protocol.h"

namespace tandemfs {

// The latest version that a node has seen of each value block, also of locks that it has returned.
// The table is direct-mapped, so a resource is forgotten when another takes its index.
class ValueVersions {
 public:
  // Returns false, and records nothing, if a later version of `resource` has been recorded.
  bool record_version(ResourceId resource, uint64_t version) {
    Element& element = elements_[hash_resource(resource) % kElementCount];
    if (element.resource == resource && element.version > version) {
      return false;
    }
    element = {resource, version};
    return true;
  }

 private:
  struct Element {
    ResourceId resource = 0;
    uint64_t version = 0;
  };

  static constexpr size_t kElementCount = 32768;  // 512 KiB.

  std::vector<Element> elements_{kElementCount};
};

}  // namespace tandemfs
