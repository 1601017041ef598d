#pragma once

// Decides which page images and data blocks of the journals are written home. It holds the
// history of each page, and only a summary of each block. The rules and the argument for them are
// in journal/recovery.md, journal/block-conversion.md and journal/page-deltas.md.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "block/block_device.h"
#include "format/chunk_map.h"
#include "format/quarantine.h"
#include "journal/batch_io.h"
#include "journal/page_history.h"

namespace tandemfs {

struct SelectedWrites {
  std::vector<DiskWrite> blocks;
  std::vector<DiskWrite> pages;
};

// An update that replay omits only because of a chunk header.
struct ExcludedUpdate {
  RecordId record;
  uint64_t address = 0;
  PageHeader page;  // The address, version and type of the page itself, or of a block's inode.
  bool has_home_image = false;  // The disk holds a valid image of that page.
};

class ReplayPlan {
 public:
  // For each record, the sorted home addresses of what is written from it.
  using Selection = std::map<RecordId, std::vector<uint64_t>>;

  // `is_live`: other nodes are running, and no volatile write has been lost.
  ReplayPlan(const Superblock& superblock, bool is_live)
      : superblock_(superblock), is_live_(is_live) {}

  // The records of one journal are added in sequence order.
  Status add_record(RecordId record, const RecordBody& body);

  // For a repair, which adds the quarantine as records. Only directory pages are then unreplayable:
  // select_writes excludes the pages of a chunk with a corrupt header, and the deltas of other
  // pages that follow a lost one.
  void tolerate_damage() { tolerates_damage_ = true; }

  // Compares the added records with the disk.
  Task<Result<Selection>> select_writes(BlockDevice& device);
  // Adds the writes of the sorted `addresses`, which have been selected from the record `body`.
  void collect_writes(const RecordBody& body, std::span<const uint64_t> addresses,
                      SelectedWrites& writes) const;
  // These two follow select_writes, and precede the writes. The first selects the blocks of
  // unreplayable inodes that the disk lacks, and the second takes their writes.
  Task<Result<Selection>> select_unreplayable_blocks(BlockDevice& device) const;
  Task<Result<std::vector<QuarantinedPage>>> collect_unreplayable_pages(
      BlockDevice& device, std::span<const DiskWrite> blocks) const;
  // For a repair, which does not trust the headers. Call it after select_writes. The blocks of one
  // inode are in journal order.
  std::vector<ExcludedUpdate> list_excluded_updates() const;

  // Selects what the disk lacks, whether or not replay would write it. Unlike select_writes, it
  // omits nothing that other journals could make necessary.
  Task<Result<Selection>> select_missing_updates(BlockDevice& device);

 private:
  // What replay needs to know about an image. Version 0 stands for no valid image.
  struct ImageSummary {
    uint64_t version = 0;
    PageType type{};
    uint64_t data_epoch = 0;  // Of an inode.
  };

  struct PageState {
    ImageSummary journal;  // The highest version in any journal.
    ImageSummary disk;
    PageHistory history;
    PageHistory::Change rebuilt;  // The image of `journal`, if it is newer and can be rebuilt.
    uint64_t quarantined_version = 0;
    bool is_unreplayable = false;  // Neither it nor its data is written.

    const ImageSummary& get_final() const {
      return journal.version > disk.version ? journal : disk;
    }
  };

  struct BlockState : BlockDescriptor {
    uint64_t inode_version = 0;  // In the block's record.
    RecordId record;
    uint64_t content_checksum = 0;
  };

  static ImageSummary summarize_image(ByteSpan image);
  // Call it with the final image of each address.
  void record_layout(ByteSpan image);
  void compare_with_disk(uint64_t address, ByteSpan disk_page);
  uint64_t get_header_address(uint64_t unit_address) const;
  Task<Status> read_disk_pages(BlockDevice& device, std::vector<uint64_t> addresses);
  // Whether the writes for `page` cannot be decided without the header of its chunk.
  bool needs_chunk_header(const PageState& page) const;
  // Whether the final image of `page` belongs to the current use of its block.
  bool is_in_current_use(uint64_t address, const PageState& page) const;
  bool is_unreplayable(uint64_t address, const PageState& page) const;
  bool is_page_needed(uint64_t address, const PageState& page) const;
  bool is_block_needed(const BlockState& block) const;
  bool is_block_unreplayable(const BlockState& block) const;
  bool has_current_epoch(const BlockState& block) const;
  // Adds the last block of each address among those for which `is_candidate` holds, except those
  // that the disk has if `compares_content`.
  Task<Status> select_blocks(BlockDevice& device,
                             bool (ReplayPlan::*is_candidate)(const BlockState&) const,
                             bool compares_content, Selection& selection) const;
  // Returns the blocks at home of the unreplayable pages, and of all directory pages if one is.
  Task<Result<std::map<uint64_t, Bytes>>> read_quarantine_sources(BlockDevice& device) const;
  std::vector<Bytes> summarize_changes(uint64_t address, ByteSpan disk_page) const;

  const Superblock& superblock_;
  bool is_live_;
  bool tolerates_damage_ = false;
  boost::unordered_flat_map<uint64_t, PageState> pages_;
  // By address, the final chunk headers that are well-formed.
  boost::unordered_flat_map<uint64_t, ChunkLayout> layouts_;
  std::vector<BlockState> blocks_;
};

}  // namespace tandemfs
