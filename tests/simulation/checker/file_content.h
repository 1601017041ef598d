#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"

namespace tandemfs {

// The data of a write. Every 8 bytes depend on `seed` and on their position.
Bytes generate_data(uint32_t seed, uint64_t length);

// Identifies an immutable file content. Equal contents have equal ids; 0 is the empty file.
using ContentId = uint32_t;

// The file contents of the reference model, as runs of generated data and holes.
class ContentTable {
 public:
  ContentTable() { intern({}); }

  uint64_t get_size(ContentId id) const { return contents_[id]->size; }
  ContentId write(ContentId id, uint64_t offset, uint64_t length, uint32_t seed);
  ContentId punch_hole(ContentId id, uint64_t offset, uint64_t length) {
    return intern(copy_without_range(id, offset, offset + length));
  }
  ContentId truncate(ContentId id, uint64_t size);
  // The range must lie within the file.
  uint64_t get_checksum(ContentId id, uint64_t offset, uint64_t length);

 private:
  struct Run {
    uint64_t start;
    uint64_t end;
    uint64_t write_offset;
    uint32_t seed;

    auto operator<=>(const Run&) const = default;
  };
  struct Content {
    uint64_t size = 0;
    std::vector<Run> runs;

    auto operator<=>(const Content&) const = default;
  };

  Content copy_without_range(ContentId id, uint64_t start, uint64_t end) const;
  Bytes read(ContentId id, uint64_t offset, uint64_t length) const;
  ContentId intern(Content content);

  std::map<Content, ContentId> ids_;
  std::vector<const Content*> contents_;
  std::map<std::tuple<ContentId, uint64_t, uint64_t>, uint64_t> checksums_;
};

}  // namespace tandemfs
