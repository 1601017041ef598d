#pragma once

// Checks the region pages and chunk headers, and that each allocated unit has exactly one owner.
// It needs two bits for each unit of a chunk in use, or for each sector if the chunk is mixed.

#include "format/region_page.h"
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
  // range, in blocks of another kind, not allocated or already owned.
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

  ChunkKind get_default_kind(uint64_t chunk) const { return chunks_[chunk].map.default_kind; }
  bool may_hold_inodes(uint64_t chunk) const {
    return get_default_kind(chunk) == ChunkKind::kInodes || chunks_[chunk].map.is_mixed();
  }
  // The ascending addresses of the chunk's inodes that are allocated and have no owner so far.
  std::vector<uint64_t> list_unclaimed_inodes(uint64_t chunk) const;

  void report_leaks();

 private:
  struct Chunk {
    ChunkMap map;
    UnitBitmap claimed;
    bool is_known = false;  // False if its region page or header is corrupt.
  };

  // Returns a region with no summaries if the page is corrupt.
  DecodedRegion load_region(uint64_t region, ByteSpan page);
  void load_chunk(uint64_t chunk, ChunkKind summary_kind, ByteSpan page);
  void check_summaries(uint64_t region, const DecodedRegion& decoded);
  Task<Status> check_converted_blocks(uint64_t chunk);
  template <typename... Arguments>
  void add_chunk_error(uint64_t chunk, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
    context_.report.inconsistent_chunks.insert(chunk);
    context_.add_error("chunk {:#x} {}", context_.superblock.get_chunk_address(chunk),
                       fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void check_page_version(ByteSpan page);
  // Returns what is wrong with a claim of `run`, or an empty string.
  std::string_view mark_claimed(const Run& run);

  CheckContext& context_;
  std::vector<Chunk> chunks_;
};

}  // namespace tandemfs
