#include "format/unit_bitmap.h"

#include <array>
#include <bit>
#include <boost/iterator/function_output_iterator.hpp>

namespace tandemfs {

UnitBitmap::UnitBitmap(uint64_t chunk_address, uint64_t chunk_bytes, ChunkKind kind)
    : start_address_(chunk_address + kBlockBytes),
      unit_shift_(std::countr_zero(get_unit_bytes(kind))),
      bits_(get_units_per_chunk(kind, chunk_bytes)) {}

bool UnitBitmap::load_words(std::span<const uint64_t> words) {
  const uint64_t last_word_bits = bits_.size() % kBitmapWordBits;
  if (words.size() != bits_.num_blocks() ||
      (last_word_bits != 0 && words.back() >> last_word_bits != 0)) {
    return false;
  }
  boost::from_block_range(words.begin(), words.end(), bits_);
  return true;
}

void UnitBitmap::append_words(std::vector<uint64_t>& words) const {
  boost::to_block_range(bits_, std::back_inserter(words));
}

uint64_t UnitBitmap::count_blocks() const {
  if (!has_sector_bits()) {
    return bits_.count();
  }
  static_assert(kInodesPerBlock == CHAR_BIT);
  uint64_t block_count = 0;
  boost::to_block_range(bits_, boost::make_function_output_iterator([&](uint64_t word) {
                          const auto block_masks =
                              std::bit_cast<std::array<uint8_t, sizeof(word)>>(word);
                          block_count += block_masks.size() - std::ranges::count(block_masks, 0);
                        }));
  return block_count;
}

std::vector<uint64_t> UnitBitmap::list_difference(const UnitBitmap& other) const {
  const auto difference = bits_ - other.bits_;
  std::vector<uint64_t> addresses;
  for (size_t index = difference.find_first(); index < difference.size();
       index = difference.find_next(index)) {
    addresses.push_back(get_address(index));
  }
  return addresses;
}

void UnitBitmap::divide_into_sectors() {
  if (has_sector_bits()) {
    return;
  }
  boost::dynamic_bitset<uint64_t> sectors(bits_.size() * kInodesPerBlock);
  for (size_t block = 0; block < bits_.size(); ++block) {
    sectors.set(block * kInodesPerBlock, kInodesPerBlock, bits_[block]);
  }
  bits_ = std::move(sectors);
  unit_shift_ = std::countr_zero(kSectorBytes);
}

void UnitBitmap::assign_bits(const Run& run, bool value) {
  if (run.kind == ChunkKind::kInodes) {
    divide_into_sectors();
  }
  bits_.set(get_index(run.address), (run.get_end() - run.address) >> unit_shift_, value);
}

}  // namespace tandemfs
