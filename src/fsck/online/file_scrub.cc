#include "fsck/online/file_scrub.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "format/xattr_page.h"
#include "fsck/data_reader.h"

namespace tandemfs {
namespace {

enum class Outcome : uint8_t { kIntact, kDamaged, kChanged };

// The current state of a page that refers to others: the inode, an extent node or an xattr page.
struct Referrer {
  InodePage inode;
  ExtentList extents;
  uint64_t depth = 0;
  uint64_t xattr_address = 0;
  Bytes target;  // The content of the block in question.
};

class FileScrub {
 public:
  FileScrub(LiveVolume& volume, uint64_t address, InodePage inode, uint64_t& next_block)
      : volume_(volume), address_(address), inode_(std::move(inode)), next_block_(next_block) {}

  Task<Result<FileScrubResult>> verify_until_stable() {
    // This read makes a node that still has the buffer store it.
    if ((inode_.flags & kInodeFlagBuffered) != 0) {
      std::optional<Referrer> current = CO_TRY(read_under_lock(address_, 0));
      if (!current) {
        co_return std::move(result_);
      }
      inode_ = std::move(current->inode);
    }
    while (inode_.link_count > 0) {
      if (CO_TRY(co_await verify_file()) != Outcome::kChanged) {
        break;
      }
      std::optional<Referrer> current = CO_TRY(read_under_lock(address_, 0));
      if (!current) {
        break;
      }
      inode_ = std::move(current->inode);
    }
    co_return std::move(result_);
  }

 private:
  Outcome report_damage(std::string description) {
    result_.damage = std::move(description);
    return Outcome::kDamaged;
  }

  // Returns nullopt if the inode or the page at `referrer_address` has been freed.
  Result<std::optional<Referrer>> read_under_lock(uint64_t referrer_address,
                                                  uint64_t target_address) {
    const ResourceId lock = make_resource(
        S_ISDIR(inode_.mode) ? ResourceClass::kDirectory : ResourceClass::kFile, address_);
    std::vector<LockedRange> ranges = {{lock, address_, kSectorBytes}};
    if (referrer_address != address_) {
      ranges.push_back({lock, referrer_address, kBlockBytes});
    }
    if (target_address != 0) {
      ranges.push_back({lock, target_address, kBlockBytes});
    }
    const std::vector<Bytes> pages = TRY(volume_.read_under_locks(std::move(ranges)));
    const auto inode = volume_.decode_page<InodePage>(pages[0], address_);
    if (!inode || inode->generation != inode_.generation || inode->link_count == 0) {
      return std::nullopt;
    }
    if (referrer_address == address_) {
      return Referrer{*inode, inode->items, inode->extent_depth, inode->xattr_address,
                      pages.back()};
    }
    if (const auto node = decode_own_page<ExtentNodePage>(pages[1], referrer_address)) {
      return Referrer{*inode, node->items, node->depth, 0, pages.back()};
    }
    if (const auto page = decode_own_page<XattrPage>(pages[1], referrer_address)) {
      return Referrer{*inode, {}, 0, page->next_address, pages.back()};
    }
    return std::nullopt;
  }

  template <typename PageT>
  std::optional<PageT> decode_own_page(ByteSpan content, uint64_t address) const {
    auto page = volume_.decode_page<PageT>(content, address);
    return page && page->inode_address == address_ ? std::move(page) : std::nullopt;
  }

  Task<Result<Outcome>> verify_file() {
    if (const char* const description = describe_lost_data(inode_)) {
      co_return report_damage(description);
    }
    if (inode_.xattr_address != 0) {
      if (const Outcome outcome = CO_TRY(co_await verify_xattrs()); outcome != Outcome::kIntact) {
        co_return outcome;
      }
    }
    legacy_check_ = {};
    const uint64_t first_block = next_block_;
    const Outcome outcome =
        CO_TRY(co_await verify_entries(address_, inode_.items, inode_.extent_depth));
    if (outcome != Outcome::kIntact) {
      co_return outcome;
    }
    legacy_check_.compare_legacy_checksum(inode_.get_legacy_checksum());
    result_.has_unverified_blocks = legacy_check_.has_unverified_blocks();
    if (!legacy_check_.is_damaged()) {
      co_return Outcome::kIntact;
    }
    // No program changes a block under a legacy checksum and keeps that valid.
    const auto current = CO_TRY(read_under_lock(address_, 0));
    if (!current || current->inode.data_change_count != inode_.data_change_count) {
      co_return Outcome::kChanged;
    }
    next_block_ = first_block;
    co_return report_damage("its data is damaged or unreadable");
  }

  Task<Result<Outcome>> verify_xattrs() {
    uint64_t referrer_address = address_;
    uint64_t address = inode_.xattr_address;
    for (size_t count = 0; address != 0 && count < kMaxXattrPageCount; ++count) {
      const Bytes content = CO_TRY(co_await volume_.get_device().read(address, kBlockBytes));
      auto page = decode_own_page<XattrPage>(content, address);
      if (!page) {
        const auto current = CO_TRY(read_under_lock(referrer_address, address));
        if (!current || current->xattr_address != address) {
          co_return Outcome::kChanged;
        }
        page = decode_own_page<XattrPage>(current->target, address);
      }
      if (!page) {
        co_return report_damage(fmt::format("xattr page {:#x} is corrupt", address));
      }
      referrer_address = std::exchange(address, page->next_address);
    }
    co_return Outcome::kIntact;
  }

  // `entries` are those of the page at `address`.
  Task<Result<Outcome>> verify_entries(uint64_t address, const ExtentList& entries,
                                       uint64_t depth) {
    for (size_t index = 0; index < entries.size(); ++index) {
      // A legacy checksum covers the whole file, so no subtree can be skipped.
      if (depth > 0 && index + 1 < entries.size() && entries[index + 1].file_block <= next_block_ &&
          !inode_.get_legacy_checksum()) {
        continue;
      }
      Task<Result<Outcome>> check = depth == 0
                                        ? verify_extent(address, entries[index])
                                        : verify_node(address, entries[index].address, depth - 1);
      if (const Outcome outcome = CO_TRY(co_await check); outcome != Outcome::kIntact) {
        co_return outcome;
      }
    }
    co_return Outcome::kIntact;
  }

  Task<Result<Outcome>> verify_node(uint64_t referrer_address, uint64_t address, uint64_t depth) {
    const Bytes content = CO_TRY(co_await volume_.get_device().read(address, kBlockBytes));
    auto node = decode_own_page<ExtentNodePage>(content, address);
    if (!node || node->depth != depth) {
      const auto current = CO_TRY(read_under_lock(referrer_address, address));
      if (!current || current->depth != depth + 1 ||
          std::ranges::count(current->extents, address, &Extent::address) == 0) {
        co_return Outcome::kChanged;
      }
      node = decode_own_page<ExtentNodePage>(current->target, address);
    }
    if (!node || node->depth != depth) {
      co_return report_damage(fmt::format("extent node {:#x} is corrupt", address));
    }
    co_return co_await verify_entries(address, node->items, depth);
  }

  Task<Result<Outcome>> verify_extent(uint64_t leaf_address, const Extent& extent) {
    if (extent.lacks_checksums()) {
      co_await verify_extents(volume_.get_device(), volume_.get_superblock(), inode_, {&extent, 1},
                              legacy_check_);
      co_return Outcome::kIntact;
    }
    // Replay does not restore the blocks that a truncation has left.
    const Extent part =
        clip_extent(extent, next_block_, divide_rounding_up(inode_.size, kBlockBytes));
    if (!part.has_checksums() || part.block_count == 0) {
      co_return Outcome::kIntact;
    }
    const Bytes content =
        CO_TRY(co_await volume_.get_device().read(part.address, part.block_count * kBlockBytes));
    DataCheck check;
    check.add_extent(part, content);
    if (!check.is_damaged()) {
      next_block_ = part.get_end_block();
      co_return Outcome::kIntact;
    }
    next_block_ = check.get_first_damaged_offset() / kBlockBytes;
    co_return verify_block_under_lock(leaf_address,
                                      clip_extent(part, next_block_, next_block_ + 1));
  }

  Result<Outcome> verify_block_under_lock(uint64_t leaf_address, const Extent& block) {
    const auto current = TRY(read_under_lock(leaf_address, block.address));
    if (!current || current->depth != 0 || block.file_block * kBlockBytes >= current->inode.size) {
      return Outcome::kChanged;
    }
    ExtentList extents = current->extents;
    clip_extents(extents, block.file_block, block.get_end_block());
    if (extents.empty() || extents[0].address != block.address || !extents[0].has_checksums()) {
      return Outcome::kChanged;
    }
    DataCheck check;
    check.add_extent(extents[0], current->target);
    if (check.is_damaged()) {
      return report_damage(fmt::format("its data is damaged or unreadable, first at offset {}",
                                       check.get_first_damaged_offset()));
    }
    ++next_block_;
    return Outcome::kChanged;
  }

  LiveVolume& volume_;
  const uint64_t address_;
  InodePage inode_;
  uint64_t& next_block_;
  DataCheck legacy_check_;
  FileScrubResult result_;
};

}  // namespace

Task<Result<FileScrubResult>> scrub_file(LiveVolume& volume, uint64_t address, InodePage inode,
                                         uint64_t& next_block) {
  FileScrub scrub(volume, address, std::move(inode), next_block);
  co_return co_await scrub.verify_until_stable();
}

}  // namespace tandemfs
