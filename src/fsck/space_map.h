#pragma once

// Checks the region pages and chunk headers, and that each allocated unit has exactly one owner.
// It needs two bits for each unit of a chunk in use.

#include "format/space_pages.h"
#include "fsck/check_context.h"

namespace tandemfs {

// For messages: a description such as "inode", and the address.
struct UnitOwner {
  std::string_view description;
  uint64_t address = 0;
};

class SpaceMap {
 public:
  explicit SpaceMap(CheckContext& context) : context_(context) {}

  // Reads the allocation state, and sets the report's free_bytes and used_bytes from it.
  Task<Status> load();

  // Records `owner` as the owner of `run`. Reports an error and returns false if the run is out of
  // range, in a chunk of another kind, not allocated or already owned.
  bool claim_run(const Run& run, UnitOwner owner);

  // Like CheckContext::decode_page, for a page in a chunk. Also checks that replay would not take
  // it for a page of an earlier use of the chunk.
  template <typename PageT>
  std::optional<PageT> decode_unit(ByteSpan page, uint64_t address, std::string_view description) {
    auto decoded = context_.decode_page<PageT>(page, address, description);
    if (decoded) {
      check_page_version(page);
    }
    return decoded;
  }

  ChunkKind get_chunk_kind(uint64_t chunk) const { return chunks_[chunk].kind; }
  // The ascending indexes of the chunk's units that are allocated and have no owner so far.
  std::vector<uint32_t> get_unclaimed_units(uint64_t chunk) const;
  uint64_t get_unit_address(uint64_t chunk, uint64_t unit) const;

  void report_leaks();

 private:
  struct BitmapWord {
    uint64_t allocated = 0;
    uint64_t claimed = 0;
  };

  struct Chunk {
    ChunkKind kind = ChunkKind::kFree;
    uint64_t version_floor = 0;
    bool is_known = false;  // False if its region page or header is corrupt.
    std::vector<BitmapWord> words;
  };

  void load_region(uint64_t region, ByteSpan page, std::vector<ChunkSummary>& summaries);
  void load_chunk(uint64_t chunk, ChunkSummary summary, ByteSpan page);
  void check_page_version(ByteSpan page);
  // Returns what is wrong with a claim of `run`, or an empty string.
  std::string_view mark_claimed(const Run& run);

  CheckContext& context_;
  std::vector<Chunk> chunks_;
};

}  // namespace tandemfs
