#pragma once

#include <boost/dynamic_bitset.hpp>

#include "format/space_pages.h"

namespace tandemfs {

// A set of units of one chunk. It has one bit for each block until it has to tell sectors apart.
// Every run that is passed to it must lie within the chunk.
class UnitBitmap {
 public:
  UnitBitmap() = default;
  // An empty set with one bit for each unit of `kind`.
  UnitBitmap(uint64_t chunk_address, uint64_t chunk_bytes, ChunkKind kind);

  // Returns false unless `words` has the bitmap's length, with zero padding.
  bool load_words(std::span<const uint64_t> words);
  void append_words(std::vector<uint64_t>& words) const;

  uint64_t get_start_address() const { return start_address_; }
  uint64_t get_end_address() const { return get_address(bits_.size()); }
  uint64_t get_bit_count() const { return bits_.size(); }

  bool contains_any(const Run& run) const { return has_bit_value(run, true); }
  bool contains_all(const Run& run) const { return !has_bit_value(run, false); }
  bool intersects_block(uint64_t address) const {
    return contains_any({address, 1, ChunkKind::kData});
  }
  uint64_t count_bytes() const { return bits_.count() << unit_shift_; }
  // The blocks of which the set has at least a sector.
  uint64_t count_blocks() const;
  // The ascending addresses of the bits that are set here and not in `other`, which must have the
  // same number of bits.
  std::vector<uint64_t> list_difference(const UnitBitmap& other) const;
  // Calls `visit(start_address, end_address)` for each maximal range outside the set, in ascending
  // order, until it returns false.
  template <typename Visitor>
  void visit_gaps(Visitor visit) const {
    const auto absent = ~bits_;
    for (size_t start = absent.find_first(); start < absent.size();) {
      const size_t end = std::min(bits_.find_next(start), bits_.size());
      if (!visit(get_address(start), get_address(end))) {
        return;
      }
      start = absent.find_next(end);
    }
  }

  void insert(const Run& run) { assign_bits(run, true); }
  void erase(const Run& run) { assign_bits(run, false); }
  void clear() { bits_.reset(); }
  // Changes to one bit for each sector.
  void divide_into_sectors();

 private:
  uint64_t get_address(size_t index) const { return start_address_ + (index << unit_shift_); }
  size_t get_index(uint64_t address) const { return (address - start_address_) >> unit_shift_; }
  bool has_sector_bits() const { return uint64_t{1} << unit_shift_ == kSectorBytes; }
  void assign_bits(const Run& run, bool value);

  bool has_bit_value(const Run& run, bool value) const {
    const size_t last_index = get_index(run.get_end() - 1);
    for (size_t index = get_index(run.address); index <= last_index; ++index) {
      if (bits_[index] == value) {
        return true;
      }
    }
    return false;
  }

  uint64_t start_address_ = 0;
  int unit_shift_ = 0;
  boost::dynamic_bitset<uint64_t> bits_;
};

}  // namespace tandemfs
