#include "fsck/repair/inode_repair.h"

#include "runtime/scheduler.h"

namespace tandemfs {
namespace {

// The former owner and mode are unknown, so only the user who repairs may access it.
InodePage make_private_inode(const RepairOptions& options, uint32_t file_type,
                             uint64_t generation) {
  const int64_t time_ns = get_wall_time_ns();
  return {{.generation = static_cast<uint32_t>(generation),
           .mode = file_type | (S_ISDIR(file_type) ? 0700 : 0600),
           .uid = options.owner_uid,
           .gid = options.owner_gid,
           .link_count = 1,
           .flags = S_ISDIR(file_type) ? kInodeFlagHostGroups : uint16_t{0},
           .access_time_ns = time_ns,
           .modification_time_ns = time_ns,
           .change_time_ns = time_ns,
           .birth_time_ns = time_ns}};
}

// Returns the size and extents of what looks like a regular file, although its checksum is wrong.
std::optional<InodePage> parse_corrupt_inode(const RepairOptions& options, ByteSpan sector,
                                             uint64_t address) {
  const PageHeader header = get_page_header(sector);
  if (header.address != address || header.image_bytes > kSectorBytes) {
    return std::nullopt;
  }
  const auto stored = InodePage::decode(sector.first(header.image_bytes));
  if (!stored || !S_ISREG(stored->mode) || stored->link_count == 0) {
    return std::nullopt;
  }
  InodePage inode = make_private_inode(options, S_IFREG, generate_random());
  inode.size = stored->size <= kMaxFileBytes ? stored->size : 0;
  inode.extent_depth = stored->extent_depth;
  inode.items = stored->items;
  return inode;
}

}  // namespace

Task<Status> InodeRepairer::claim_inodes() {
  std::map<uint64_t, InodePage> corrupt_inodes;
  const auto visit_inode = [&](uint64_t address, ByteSpan sector,
                               std::optional<ByteSpan> image) -> Task<Status> {
    auto inode = image ? InodePage::decode(*image) : std::nullopt;
    if (inode && has_newer_directory(address, *inode, get_page_header(*image).version)) {
      co_return Status();
    }
    if (inode && is_valid_mode(inode->mode) &&
        (address != context_.superblock.root_inode_address || S_ISDIR(inode->mode))) {
      co_return co_await add_valid_inode(address, std::move(*inode),
                                         get_page_header(*image).version);
    }
    if (auto parsed = parse_corrupt_inode(context_.options, sector, address)) {
      corrupt_inodes[address] = std::move(*parsed);
    }
    co_return Status();
  };
  CO_TRY(co_await space_.scan_units(ChunkKind::kInodes, "scanning inodes", visit_inode));

  // Verified inodes have had the first claim to every block.
  const uint64_t root_address = context_.superblock.root_inode_address;
  CO_TRY(co_await add_unverified_inode(
      root_address,
      make_private_inode(context_.options, S_IFDIR, context_.superblock.root_inode_generation)));
  for (const PageSummary& page : pages_.get_all_pages()) {
    if (inodes_.find_inode(page.owner_address) == nullptr &&
        (page.type == PageType::kDirectory ||
         (page.is_leaf && !corrupt_inodes.contains(page.owner_address)))) {
      CO_TRY(co_await recreate_owner(page));
    }
  }
  for (auto& [address, inode] : corrupt_inodes) {
    CO_TRY(co_await add_unverified_inode(address, std::move(inode)));
  }
  std::ranges::sort(directories_, {}, &DirectoryRecord::address);
  co_return Status();
}

bool InodeRepairer::has_newer_directory(uint64_t address, const InodePage& inode,
                                        uint64_t version) const {
  bool has_newer_page = false;
  for (const PageSummary& page : pages_.get_owned_pages(address)) {
    if (page.type != PageType::kDirectory) {
      continue;
    }
    if (S_ISDIR(inode.mode) && page.owner_generation == inode.generation) {
      return false;
    }
    has_newer_page |=
        page.role == DirectoryRole::kRoot && page.version > version && page.is_detached;
  }
  return has_newer_page;
}

Task<Status> InodeRepairer::add_valid_inode(uint64_t address, InodePage inode, uint64_t version) {
  const InodeFields stated = inode;
  if (address == context_.superblock.root_inode_address) {
    inode.generation = static_cast<uint32_t>(context_.superblock.root_inode_generation);
  }
  inode.flags &= kKnownInodeFlags;
  inode.size = inode.size <= kMaxFileBytes ? inode.size : 0;
  inode.link_count = std::min(inode.link_count, kMaxLinkCount);
  const bool has_changed =
      std::memcmp(&stated, static_cast<InodeFields*>(&inode), sizeof(stated)) != 0;
  space_.claim_run({address, 1, ChunkKind::kInodes});
  return add_inode(address, std::move(inode), version, has_changed);
}

// Does nothing if the address is taken.
Task<Status> InodeRepairer::add_unverified_inode(uint64_t address, InodePage inode) {
  if (space_.claim_run({address, 1, ChunkKind::kInodes}) != ClaimResult::kClaimed) {
    co_return Status();
  }
  CO_TRY(co_await add_inode(address, std::move(inode), /*version=*/UINT64_MAX, true));
  damaged_files_.back().shared_extents.clear();
  inodes_.find_inode(address)->is_unverified = true;
  co_return Status();
}

Task<Status> InodeRepairer::add_inode(uint64_t address, InodePage inode, uint64_t version,
                                      bool needs_rewrite) {
  InodeState state{.link_count = static_cast<uint16_t>(inode.link_count),
                   .type = static_cast<uint8_t>(IFTODT(inode.mode))};
  if (S_ISDIR(inode.mode)) {
    directories_.push_back({address, inode.generation, inode.directory_root_address,
                            inode.parent_address, inode.get_name_hash_version(),
                            inode.slice_schedule});
    context_.superblock.required_features |= inode.has_slice_schedule() ? kFeatureTimeSlices : 0;
  }
  if (auto file =
          CO_TRY(co_await files_.claim_blocks(address, std::move(inode), version, needs_rewrite))) {
    state.type = static_cast<uint8_t>(IFTODT(file->inode.mode));
    state.has_lost_data = file->has_lost_data;
    damaged_files_.push_back(std::move(*file));
  }
  inodes_.add_inode(address, state, space_.get_default_kind(address));
  co_return Status();
}

Task<Status> InodeRepairer::recreate_owner(const PageSummary& page) {
  if (!is_unit_address(context_.superblock, ChunkKind::kInodes, page.owner_address)) {
    co_return Status();
  }
  const Bytes sector = CO_TRY(co_await context_.device.read(page.owner_address, kSectorBytes));
  const auto image = context_.extract_valid_image(sector, page.owner_address);
  if (image && get_page_header(*image).type == PageType::kFreedInode &&
      get_page_header(*image).version > page.version) {
    co_return Status();
  }
  if (page.type == PageType::kDirectory) {
    co_return co_await add_unverified_inode(
        page.owner_address, make_private_inode(context_.options, S_IFDIR, page.owner_generation));
  }
  InodePage inode = make_private_inode(context_.options, S_IFREG, generate_random());
  inode.extent_depth = 1;  // An empty index is damage, so the leaves are collected.
  co_return co_await add_unverified_inode(page.owner_address, std::move(inode));
}

Task<Status> InodeRepairer::rewrite_damaged_inodes() {
  for (DamagedFile& file : damaged_files_) {
    context_.report_change("inode {}: rewritten", get_inode_number(file.address));
    CO_TRY(co_await files_.rewrite_file(file));
  }
  damaged_files_.clear();
  co_return co_await verifier_.restrict_root_if_unverified();
}

Result<DirectoryRecord> InodeRepairer::create_directory() {
  const uint64_t address = TRY(space_.allocate_unit(ChunkKind::kInodes));
  const InodePage inode = make_private_inode(context_.options, S_IFDIR, generate_random());
  context_.write_image(address, inode.encode());
  inodes_.add_inode(address, {.link_count = 1, .type = DT_DIR}, space_.get_default_kind(address));
  return DirectoryRecord{address, inode.generation};
}

}  // namespace tandemfs
