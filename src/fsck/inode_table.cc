#include "fsck/inode_table.h"

#include <dirent.h>
#include <sys/stat.h>

#include <algorithm>

#include "format/page_address.h"
#include "fsck/extent_check.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

constexpr size_t kChunkConcurrency = 4;

bool is_known_file_type(uint32_t mode) {
  return S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISCHR(mode) || S_ISBLK(mode) ||
         S_ISFIFO(mode) || S_ISSOCK(mode);
}

}  // namespace

Task<Status> InodeTable::load() {
  std::vector<uint64_t> chunks;
  for (uint64_t chunk = 0; chunk < context_.superblock.chunk_count; ++chunk) {
    if (space_.get_chunk_kind(chunk) == ChunkKind::kInodes) {
      chunks.push_back(chunk);
    }
  }
  CO_TRY(co_await run_concurrently(chunks.size(), kChunkConcurrency,
                                   [&](size_t index) { return load_chunk(chunks[index]); }));
  std::ranges::sort(directories_, {}, &DirectoryState::address);
  co_return Status();
}

Task<Status> InodeTable::load_chunk(uint64_t chunk) {
  const std::vector<uint32_t> units = space_.get_unclaimed_units(chunk);
  if (units.empty()) {
    co_return Status();
  }
  const uint64_t first_address = space_.get_unit_address(chunk, units.front());
  const uint64_t length = (units.back() - units.front() + 1) * kSectorBytes;
  const Bytes sectors = CO_TRY(co_await context_.device.read(first_address, length));
  std::vector<InodeState> states(units.back() + 1);
  for (const uint32_t unit : units) {
    const uint64_t address = space_.get_unit_address(chunk, unit);
    space_.claim_run({address, 1, ChunkKind::kInodes}, {"inode", address});
    const auto inode = space_.decode_unit<InodePage>(
        ByteSpan(sectors).subspan(address - first_address, kSectorBytes), address, "inode");
    if (!inode || !check_fields(address, *inode)) {
      continue;
    }
    states[unit] = {.generation = inode->generation,
                    .link_count = static_cast<uint16_t>(inode->link_count),
                    .type = static_cast<uint8_t>(IFTODT(inode->mode))};
    if (S_ISDIR(inode->mode)) {
      directories_.push_back({address, inode->directory_root_address, inode->parent_address});
    }
    CO_TRY(co_await check_extent_tree(context_, space_, address, *inode));
  }
  chunks_[chunk] = std::move(states);
  co_return Status();
}

bool InodeTable::check_fields(uint64_t address, const InodePage& inode) {
  const uint32_t max_link_count = S_ISDIR(inode.mode) ? 1 : kMaxLinkCount;
  if (!is_known_file_type(inode.mode) || (inode.mode & ~uint32_t{S_IFMT | ALLPERMS}) != 0) {
    context_.add_error("inode {:#x} has invalid mode {:#o}", address, inode.mode);
  } else if (inode.link_count > max_link_count) {
    context_.add_error("inode {:#x} has link_count {}, expected at most {}", address,
                       inode.link_count, max_link_count);
  } else if (inode.size > kMaxFileBytes) {
    context_.add_error("inode {:#x} has size {}, above the limit", address, inode.size);
  } else if ((inode.flags & ~kKnownInodeFlags) != 0) {
    context_.add_error("inode {:#x} has unknown flags {:#x}", address, inode.flags);
  } else if (!inode.items.empty() && !S_ISREG(inode.mode) && !S_ISLNK(inode.mode)) {
    context_.add_error("inode {:#x} of mode {:#o} has extents", address, inode.mode);
  } else {
    return true;
  }
  return false;
}

InodeState* InodeTable::find_state(uint64_t address) {
  if (!is_unit_address(context_.superblock, ChunkKind::kInodes, address)) {
    return nullptr;
  }
  const uint64_t chunk = context_.superblock.get_chunk_index(address);
  const auto states = chunks_.find(chunk);
  if (states == chunks_.end()) {
    return nullptr;
  }
  const uint64_t unit = (address - space_.get_unit_address(chunk, 0)) / kSectorBytes;
  return unit < states->second.size() ? &states->second[unit] : nullptr;
}

InodeState* InodeTable::find_inode(uint64_t address) {
  InodeState* state = find_state(address);
  return state != nullptr && state->type != 0 ? state : nullptr;
}

void InodeTable::mark_orphans(std::span<const Orphan> orphans) {
  for (const Orphan& orphan : orphans) {
    InodeState* inode = find_inode(orphan.address);
    if (inode == nullptr || inode->generation != orphan.generation ||
        (inode->type == DT_DIR) != (orphan.is_directory != 0)) {
      context_.add_error("orphan entry {:#x} with generation {} matches no inode", orphan.address,
                         orphan.generation);
    } else if (std::exchange(inode->is_orphan, true)) {
      context_.add_error("inode {:#x} has more than one orphan entry", orphan.address);
    }
  }
}

void InodeTable::check_link_counts() {
  for (const auto& [chunk, states] : chunks_) {
    for (uint64_t unit = 0; unit < states.size(); ++unit) {
      if (states[unit].type != 0) {
        check_link_count(space_.get_unit_address(chunk, unit), states[unit]);
      }
    }
  }
}

void InodeTable::check_link_count(uint64_t address, const InodeState& inode) {
  // The superblock is the root directory's link.
  const uint64_t link_count =
      inode.name_count + (address == context_.superblock.root_inode_address ? 1 : 0);
  if (inode.link_count != link_count) {
    context_.add_error("inode {:#x} has link_count {}, but {} links", address, inode.link_count,
                       link_count);
  }
  if (inode.is_orphan != (inode.link_count == 0)) {
    context_.add_error("inode {:#x} has link_count {} and is {} orphan table", address,
                       inode.link_count, inode.is_orphan ? "in an" : "in no");
  }
  FsckReport& report = context_.report;
  if (inode.is_orphan) {
    ++report.orphan_count;
  } else {
    ++(inode.type == DT_DIR ? report.directory_count : report.file_count);
  }
}

}  // namespace tandemfs
