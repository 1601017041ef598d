#include <gmock/gmock.h>

#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "format/journal_format.h"
#include "format/page_address.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

constexpr uint64_t kDeviceBytes = 4 * kMebibyte;
constexpr Superblock kSuperblock{.slot_count = 2,
                                 .volume_id = 42,
                                 .slots_offset = 64 * kKibibyte,
                                 .orphan_table_bytes = kBlockBytes,
                                 .journal_bytes = 128 * kKibibyte,
                                 .region_table_offset = 512 * kKibibyte,
                                 .region_table_capacity = 16,
                                 .chunks_offset = kMebibyte,
                                 .chunk_bytes = 64 * kKibibyte,
                                 .chunk_count = 48,
                                 .root_inode_address = kMebibyte + kBlockBytes};

std::string get_decode_error(const Bytes& sector, uint64_t device_bytes = kDeviceBytes) {
  const auto result = decode_superblock(sector, device_bytes);
  return result ? "" : result.error().message;
}

// Changing any of these makes existing volumes unreadable.
TEST(FormatTest, LayoutMatchesTheDocumentation) {
  EXPECT_EQ(sizeof(Superblock), 136);
  EXPECT_EQ(sizeof(PageHeader), 32);
  EXPECT_EQ(sizeof(JournalHeader), 344);
  EXPECT_EQ(sizeof(RecordHeader), 56);
  EXPECT_EQ(InodePage::kCapacityBytes / Extent::kHeaderBytes, 13);
  EXPECT_EQ(ExtentNodePage::kCapacityBytes / Extent::kHeaderBytes, 168);
  EXPECT_EQ(DirectoryPage::kCapacity, 3976);
  EXPECT_EQ(kMaxDirectoryChildCount, 248);
  EXPECT_EQ(ReservationPage::kCapacity, 253);
  EXPECT_EQ(OrphanPage::kCapacity, 29);
  EXPECT_GE(RegionPage::kCapacity, kChunksPerRegion);
  EXPECT_GE(ChunkHeaderPage::kCapacity * 64,
            get_units_per_chunk(ChunkKind::kInodes, kMaxChunkBytes));
}

TEST(SuperblockTest, DistinguishesTheCausesOfFailure) {
  const Bytes sector = encode_superblock(kSuperblock);
  EXPECT_EQ(encode_superblock(decode_superblock(sector, kDeviceBytes).value()), sector);
  EXPECT_THAT(get_decode_error(Bytes(kSectorBytes)), HasSubstr("not a tandemfs volume"));
  EXPECT_THAT(get_decode_error(sector, kDeviceBytes - 1), HasSubstr("smaller than the volume"));
  for (size_t index = kSuperblockMagic.size(); index < sector.size(); ++index) {
    Bytes damaged = sector;
    damaged[index] ^= 1;
    EXPECT_THAT(get_decode_error(damaged), HasSubstr("checksum mismatch"));
  }
  Superblock newer = kSuperblock;
  ++newer.format_version;
  EXPECT_THAT(get_decode_error(encode_superblock(newer)), HasSubstr("unsupported format"));
  newer = kSuperblock;
  newer.required_features = 0x10000;
  EXPECT_THAT(get_decode_error(encode_superblock(newer)), HasSubstr("required_features 0x10000"));
}

TEST(SuperblockTest, RejectsExtremeValuesOfEveryGeometryField) {
  for (const auto field :
       {&Superblock::slots_offset, &Superblock::orphan_table_bytes, &Superblock::journal_bytes,
        &Superblock::region_table_offset, &Superblock::region_table_capacity,
        &Superblock::chunks_offset, &Superblock::chunk_bytes, &Superblock::chunk_count,
        &Superblock::root_inode_address}) {
    for (const uint64_t value : {uint64_t{0}, kGibibyte, uint64_t{1} << 63, -kBlockBytes}) {
      Superblock superblock = kSuperblock;
      superblock.*field = value;
      EXPECT_THAT(get_decode_error(encode_superblock(superblock)), HasSubstr("corrupt superblock"));
    }
  }
}

TEST(PageAddressTest, EachTypeIsConfinedToItsArea) {
  const std::pair<PageType, uint64_t> pages[] = {
      {PageType::kRegion, kSuperblock.get_region_address(0)},
      {PageType::kChunkHeader, kSuperblock.get_chunk_address(47)},
      {PageType::kReservation, kSuperblock.get_reservation_address(1)},
      {PageType::kFreeQueue, kSuperblock.get_free_queue_address(1)},
      {PageType::kOrphans, kSuperblock.get_orphan_page_address(1, 7)},
      {PageType::kInode, kDeviceBytes - kSectorBytes}};
  for (const auto& [type, expected_address] : pages) {
    for (const auto& [other_type, address] : pages) {
      EXPECT_EQ(is_page_address(kSuperblock, type, address), address == expected_address);
    }
    for (const uint64_t address : {uint64_t{0}, kSuperblock.get_journal_header_address(1),
                                   kSuperblock.get_journal_ring_offset(1), kDeviceBytes}) {
      EXPECT_FALSE(is_page_address(kSuperblock, type, address));
    }
  }
}

TEST(JournalFormatTest, HeaderIsValidOnlyInItsSlot) {
  const Bytes sector = encode_journal_header(kSuperblock, 0, {.journal_id = 9});
  EXPECT_EQ(decode_journal_header(kSuperblock, 0, sector).value().journal_id, 9);
  EXPECT_FALSE(decode_journal_header(kSuperblock, 1, sector));
}

TEST(JournalFormatTest, RecordThatRepeatsAnAddressIsInvalid) {
  Bytes image = InodePage().encode();
  seal_page(image, kSuperblock.root_inode_address, 2, kSuperblock.volume_id);
  const Bytes content(kBlockBytes);
  const RecordBlock block{{kDeviceBytes - kBlockBytes, kSuperblock.root_inode_address, 7}, content};
  for (const RecordBody& body : {RecordBody{{image, image}}, RecordBody{{image}, {block, block}}}) {
    const Bytes record = encode_record(9, 4, 3, body);
    EXPECT_FALSE(decode_record_body(kSuperblock, decode_record_header(record, 9).value(), record));
  }
}

TEST(JournalFormatTest, EveryByteOfARecordIsCovered) {
  const uint64_t inode_address = kSuperblock.root_inode_address;
  Bytes image = InodePage().encode();
  seal_page(image, inode_address, 2, kSuperblock.volume_id);
  const Bytes block(kBlockBytes, 5);
  const Bytes record =
      encode_record(9, 4, 3, {{image}, {{{kDeviceBytes - kBlockBytes, inode_address, 7}, block}}});
  const RecordBody body =
      decode_record_body(kSuperblock, decode_record_header(record, 9).value(), record).value();
  EXPECT_TRUE(std::ranges::equal(body.images.at(0), image));
  EXPECT_TRUE(std::ranges::equal(body.blocks.at(0).content, block));
  EXPECT_EQ(body.blocks.at(0).data_epoch, 7);
  EXPECT_FALSE(decode_record_header(record, 10));
  for (size_t index = 0; index <= record.size(); ++index) {
    Bytes copy = record;
    if (index < copy.size()) {
      copy[index] ^= 3;  // One wrong bit of a header is corrected.
    }
    const auto header = decode_record_header(copy, 9);
    EXPECT_EQ(header && is_intact_record(*header, copy), copy == record) << "byte " << index;
  }
}

}  // namespace
}  // namespace tandemfs
