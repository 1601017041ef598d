#include "fsck/inode_table.h"

#include <algorithm>

#include "fsck/extent_check.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

// The extent nodes and xattr pages of one chunk's inodes are read one at a time.
constexpr size_t kChunkConcurrency = 32;
constexpr uint64_t kMaxReadBytes = kMebibyte;
// Reading this much costs about as much as another request.
constexpr uint64_t kMaxReadGapBytes = 128 * kKibibyte;

}  // namespace

Task<Status> InodeTable::load() {
  std::vector<uint64_t> chunks;
  for (uint64_t chunk = 0; chunk < context_.superblock.chunk_count; ++chunk) {
    if (space_.may_hold_inodes(chunk)) {
      chunks.push_back(chunk);
    }
  }
  const auto load_next_chunk = [&](size_t index) {
    context_.on_progress("checking inodes", index, chunks.size());
    return load_chunk(chunks[index]);
  };
  CO_TRY(co_await run_concurrently(chunks.size(), kChunkConcurrency, load_next_chunk));
  std::ranges::sort(directories_, {}, &DirectoryState::address);
  co_return Status();
}

Task<Status> InodeTable::load_chunk(uint64_t chunk) {
  const std::vector<uint64_t> addresses = space_.list_unclaimed_inodes(chunk);
  for (std::span rest = addresses; !rest.empty();) {
    size_t count = 1;
    while (count < rest.size() && rest[count] - rest[count - 1] <= kMaxReadGapBytes &&
           rest[count] - rest.front() < kMaxReadBytes) {
      ++count;
    }
    CO_TRY(co_await load_inodes(rest.first(count), space_.get_default_kind(chunk)));
    rest = rest.subspan(count);
  }
  co_return Status();
}

Task<Status> InodeTable::load_inodes(std::span<const uint64_t> addresses, ChunkKind chunk_kind) {
  const uint64_t first_address = addresses.front();
  const uint64_t length = addresses.back() + kSectorBytes - first_address;
  const Bytes sectors = CO_TRY(co_await context_.device.read(first_address, length));
  for (const uint64_t address : addresses) {
    space_.claim_run({address, 1, ChunkKind::kInodes}, {"inode", address});
    const auto inode = space_.decode_unit<InodePage>(
        ByteSpan(sectors).subspan(address - first_address, kSectorBytes), address, "inode");
    if (!inode || !check_fields(address, *inode)) {
      continue;
    }
    add_inode(address,
              {.link_count = static_cast<uint16_t>(inode->link_count),
               .type = static_cast<uint8_t>(IFTODT(inode->mode)),
               .needs_truncation_entry =
                   inode->link_count > 0 && (inode->flags & kInodeFlagTruncating) != 0},
              chunk_kind);
    link_count_ += inode->link_count;
    if (S_ISDIR(inode->mode)) {
      directories_.push_back({address, inode->directory_root_address, inode->parent_address,
                              inode->generation, inode->get_name_hash_version()});
    }
    if (inode->has_slice_schedule()) {
      slice_schedules_[address] = inode->slice_schedule;
    }
    CO_TRY(co_await check_extent_tree(context_, space_, address, *inode));
  }
  co_return Status();
}

const SliceSchedule& InodeTable::get_slice_schedule(uint64_t directory_address) const {
  static const SliceSchedule kEmptySchedule;
  const auto found = slice_schedules_.find(directory_address);
  return found != slice_schedules_.end() ? found->second : kEmptySchedule;
}

bool InodeTable::check_fields(uint64_t address, const InodePage& inode) {
  const uint32_t max_link_count = S_ISDIR(inode.mode) ? 1 : kMaxLinkCount;
  if (!is_valid_mode(inode.mode)) {
    context_.add_error("inode {:#x} has invalid mode {:#o}", address, inode.mode);
  } else if (inode.link_count > max_link_count) {
    context_.add_error("inode {:#x} has link_count {}, expected at most {}", address,
                       inode.link_count, max_link_count);
  } else if (inode.size > kMaxFileBytes) {
    context_.add_error("inode {:#x} has size {}, above the limit", address, inode.size);
  } else if ((inode.flags & ~kKnownInodeFlags) != 0) {
    context_.add_error("inode {:#x} has unknown flags {:#x}", address, inode.flags);
  } else if (inode.has_slice_schedule() &&
             (context_.superblock.required_features & kFeatureTimeSlices) == 0) {
    context_.add_error("directory {:#x} has time slices, but the volume lacks that feature",
                       address);
  } else if (!inode.items.empty() && !S_ISREG(inode.mode) && !S_ISLNK(inode.mode)) {
    context_.add_error("inode {:#x} of mode {:#o} has extents", address, inode.mode);
  } else {
    return true;
  }
  return false;
}

Task<Status> InodeTable::mark_orphans(std::span<const Orphan> orphans) {
  for (const Orphan& orphan : orphans) {
    InodeState* inode = find_inode(orphan.address);
    std::optional<InodePage> page;
    if (inode != nullptr) {
      page = CO_TRY(co_await context_.read_page<InodePage>(orphan.address, "inode"));
    }
    if (orphan.is_truncation != 0) {
      if (page && page->generation == orphan.generation) {
        inode->needs_truncation_entry = false;
      }
    } else if (!page || page->generation != orphan.generation ||
               S_ISDIR(page->mode) != (orphan.is_directory != 0)) {
      context_.add_error("orphan entry {:#x} with generation {} matches no inode", orphan.address,
                         orphan.generation);
    } else if (inode->is_orphan) {
      context_.add_error("inode {:#x} has more than one orphan entry", orphan.address);
    } else {
      inode->is_orphan = true;
    }
  }
  co_return Status();
}

void InodeTable::check_link_counts() {
  visit_inodes(std::bind_front(&InodeTable::check_link_count, this));
}

void InodeTable::check_link_count(uint64_t address, const InodeState& inode) {
  const uint64_t link_count = inode.name_count + (context_.has_implicit_link(address) ? 1 : 0);
  if (inode.link_count != link_count) {
    context_.add_error("inode {:#x} has link_count {}, but {} links", address, inode.link_count,
                       link_count);
  }
  if (inode.is_orphan != (inode.link_count == 0)) {
    context_.add_error("inode {:#x} has link_count {} and is {} orphan table", address,
                       inode.link_count, inode.is_orphan ? "in an" : "in no");
  }
  if (inode.needs_truncation_entry) {
    context_.add_error(
        "inode {:#x} keeps the blocks of an unfinished truncation that is in no orphan table",
        address);
  }
  FsckReport& report = context_.report;
  if (inode.is_orphan) {
    ++report.orphan_count;
  } else {
    ++(inode.type == DT_DIR ? report.directory_count : report.file_count);
  }
}

}  // namespace tandemfs
