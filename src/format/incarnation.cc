#include "format/incarnation.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "format/directory_page.h"

namespace tandemfs {

Bytes encode_incarnation(const Superblock& superblock, uint64_t incarnation) {
  Bytes sector;
  append_struct(sector, incarnation);
  append_struct(sector, compute_checksum(get_struct_bytes(incarnation), superblock.volume_id));
  sector.resize(kSectorBytes);
  return sector;
}

uint64_t decode_incarnation(const Superblock& superblock, ByteSpan sector) {
  const uint64_t incarnation = ByteReader(sector).read_struct<uint64_t>().value_or(0);
  return std::ranges::equal(sector, encode_incarnation(superblock, incarnation)) ? incarnation : 0;
}

std::string make_public_volume_name(const Superblock& superblock, uint64_t incarnation) {
  // No directory entry has a name with a slash.
  const std::string name = incarnation == 0 ? "/" : fmt::format("/{}", incarnation);
  return fmt::format("{:016x}", hash_name(superblock, name));
}

}  // namespace tandemfs
