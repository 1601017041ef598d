#include "simulation/checker/delta_bases.h"

#include <fmt/format.h>

#include "base/counter.h"
#include "format/journal_format.h"
#include "format/page_delta.h"

namespace tandemfs {
namespace {

Counter checked_delta_count("simulation.checked_deltas");

// A home page that is torn, or older than the base, depends on other records and is not checked.
Status check_delta(const SimulatedDisk& disk, uint64_t volume_id, ByteSpan delta) {
  const PageHeader header = get_page_header(delta);
  Bytes page = disk.read_immediately(header.address, kBlockBytes);
  if (!extract_image(page, header.address, volume_id)) {
    return {};
  }
  const uint64_t home_version = get_page_header(page).version;
  const uint64_t base_version = get_base_version(delta);
  if (home_version < base_version || home_version >= header.version) {
    return {};
  }
  checked_delta_count.add();
  apply_delta(delta, std::span(page).first<kBlockBytes>());
  if (home_version != base_version || !extract_image(page, header.address, volume_id)) {
    return make_error(EIO, fmt::format("the delta from version {} to {} of the page at {:#x} does "
                                       "not apply to its version {} on the disk",
                                       base_version, header.version, header.address, home_version));
  }
  return {};
}

}  // namespace

Status check_delta_bases(const SimulatedDisk& disk, const Superblock& superblock, uint64_t offset) {
  if (offset < superblock.slots_offset || offset >= superblock.region_table_offset) {
    return {};
  }
  const Bytes sector = disk.read_immediately(offset, kSectorBytes);
  const auto header = decode_record_header(sector, find_journal_id(sector));
  if (!header || header->record_bytes > disk.get_size() - offset) {
    return {};
  }
  const Bytes record = disk.read_immediately(offset, header->record_bytes);
  if (!is_intact_record(*header, record)) {
    return {};  // It wraps.
  }
  Superblock grown_superblock = superblock;
  grown_superblock.chunk_count =
      (disk.get_size() - superblock.chunks_offset) / superblock.chunk_bytes;
  const auto body = decode_record_body(grown_superblock, *header, record);
  if (!body) {
    return make_error(EIO, fmt::format("the journal record at {:#x} is malformed", offset));
  }
  for (const ByteSpan image : body->images) {
    if (is_delta(image)) {
      TRY(check_delta(disk, superblock.volume_id, image));
    }
  }
  return {};
}

}  // namespace tandemfs
