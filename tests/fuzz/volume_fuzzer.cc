// Corrupts the superblock, pages and a journal record of a populated volume, with valid checksums.
// fsck must terminate and write nothing, and a volume that it accepts must replay and stay clean.
// A repair must fail with a message or leave no error, and gives no damaged block a checksum.

#include "format/journal_format.h"
#include "fsck/repair/repair.h"
#include "fuzz/fuzz_input.h"
#include "unit/fsck/sample_volume.h"

namespace tandemfs {
namespace {

constexpr uint32_t kJournalSlot = 2;
constexpr uint64_t kJournalId = 5;

Bytes mutate_page(const SampleVolume& volume, FuzzInput& input, uint64_t version) {
  const std::array addresses = {
      volume.root,        volume.root_page,    volume.index_page, volume.low_bucket,
      volume.high_bucket, volume.file,         volume.sparse,     volume.extent_node,
      volume.outer,       volume.outer_page,   volume.orphan,     volume.reservation,
      volume.free_queue,  volume.orphan_table, volume.region,     volume.data_header};
  const uint64_t address = input.select_element(addresses);
  Bytes image = volume.disk.read_immediately(address, kBlockBytes);
  image.resize(
      std::clamp<size_t>(get_page_header(image).image_bytes, sizeof(PageHeader), image.size()));
  image = input.mutate_bytes(std::move(image), sizeof(PageHeader));
  seal_page(image, address, version, volume.superblock.volume_id);
  return image;
}

void write_journal(SampleVolume& volume, FuzzInput& input) {
  const Superblock& superblock = volume.superblock;
  const Bytes first_image = mutate_page(volume, input, 4);
  const Bytes second_image = mutate_page(volume, input, 5);
  const Bytes content(kBlockBytes);
  const Bytes descriptor =
      input.mutate_bytes(concatenate_structs(BlockDescriptor{volume.file_blocks, volume.file, 1}),
                         sizeof(BlockDescriptor));
  const RecordBody body{{first_image, second_image},
                        {{*ByteReader(descriptor).read_struct<BlockDescriptor>(), content}}};
  const Bytes record = encode_record(kJournalId, 1, 0, body, /*has_parity=*/input.ConsumeBool());
  for (const uint64_t position : {uint64_t{0}, superblock.journal_bytes / 2}) {
    volume.disk.write_immediately(superblock.get_journal_ring_offset(kJournalSlot) + position,
                                  input.mutate_bytes(record));
  }
  const Bytes header = input.mutate_bytes(
      concatenate_structs(
          JournalHeader{.journal_id = kJournalId, .state = JournalState::kOpen, .has_mirrors = 1}),
      sizeof(JournalHeader));
  volume.disk.write_immediately(
      superblock.get_journal_header_address(kJournalSlot),
      encode_journal_header(superblock, kJournalSlot,
                            *ByteReader(header).read_struct<JournalHeader>()));
}

// Fails with fsck's first error.
Status check_without_writes(SampleVolume& volume) {
  const uint64_t write_count = volume.disk.get_statistics().write_count;
  const Result<FsckReport> report = volume.simulator.run(check_volume_and_data(volume.disk));
  CHECK(volume.disk.get_statistics().write_count == write_count);
  return TRY(report).errors.empty() ? Status() : make_error(EIO, report->errors.front());
}

Bytes read_inode_sector(const SampleVolume& volume) {
  return volume.disk.read_immediately(volume.file, kSectorBytes);
}

// Whether the inode of /file still maps its first block, and a read would return that.
bool accepts_first_block(const SampleVolume& volume) {
  const Bytes sector = read_inode_sector(volume);
  const auto inode = InodePage::decode(
      ByteSpan(sector).first(std::min<size_t>(get_page_header(sector).image_bytes, sector.size())));
  if (!inode || inode->items.empty() || inode->items[0].address != volume.file_blocks) {
    return false;
  }
  DataCheck check;
  check.add_extent(clip_extent(inode->items[0], 0, 1),
                   volume.disk.read_immediately(volume.file_blocks, kBlockBytes));
  return !check.is_damaged();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  SampleVolume volume;
  const uint64_t inode_version = get_page_header(read_inode_sector(volume)).version;
  const bool has_damaged_data = input.ConsumeBool();
  if (has_damaged_data) {
    volume.disk.write_immediately(volume.file_blocks, Bytes(kBlockBytes, 1));
  }
  if (input.ConsumeBool()) {
    write_journal(volume, input);
  }
  while (input.ConsumeBool()) {
    const Bytes image = mutate_page(volume, input, 3);
    volume.disk.write_immediately(get_page_header(image).address, image);
  }
  if (input.ConsumeIntegralInRange(0, 3) == 3) {
    const Bytes fields =
        input.mutate_bytes(concatenate_structs(volume.superblock), sizeof(Superblock));
    volume.disk.write_immediately(0,
                                  encode_superblock(*ByteReader(fields).read_struct<Superblock>()));
  }

  const bool was_clean = check_without_writes(volume).has_value();
  const Status status =
      volume.replay(std::nullopt).and_then([&] { return check_without_writes(volume); });
  if (was_clean && !status) {
    spdlog::critical("fsck accepted the volume before replay: {}", status.error().to_string());
    std::abort();
  }
  const bool is_damage_detectable =
      has_damaged_data && get_page_header(read_inode_sector(volume)).version == inode_version &&
      volume.disk.read_immediately(volume.file_blocks, 1)[0] == 1;
  const auto repair = volume.simulator.run(repair_volume(volume.disk, {}));
  if (const Status repaired = check_without_writes(volume); repair && !repaired) {
    spdlog::critical("the repair left an error: {}", repaired.error().to_string());
    std::abort();
  }
  if (repair && is_damage_detectable && accepts_first_block(volume)) {
    spdlog::critical("the repair has hidden damaged data");
    std::abort();
  }
  return 0;
}

}  // namespace tandemfs
