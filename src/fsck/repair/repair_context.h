#pragma once

#include <fmt/format.h>

#include "format/page.h"
#include "format/quarantine.h"
#include "format/superblock_copy.h"
#include "fsck/overlay_device.h"
#include "fsck/repair/repair.h"

namespace tandemfs {

// Messages name inodes by the number that stat reports.
constexpr uint64_t get_inode_number(uint64_t address) { return address / kSectorBytes; }

// What all passes of a repair share.
struct RepairContext {
  OverlayDevice& device;
  Superblock superblock;
  const RepairOptions& options;
  GrowthHistory history;
  // At least the version of every page that has been read or written.
  uint64_t highest_version = 0;
  // Set after a loss of durable writes, when any file may map blocks that hold another's data.
  bool should_verify_data = false;
  // By inode address, a text to report with each of the inode's paths.
  std::map<uint64_t, std::string> inode_notes;
  // The data blocks that an earlier attempt has found in several files.
  std::set<uint64_t> shared_addresses;
  // The blocks that look like pages, and that an earlier attempt has found to be a file's data.
  std::set<uint64_t> page_like_data_addresses;
  // The directory pages that the journals and the quarantine cannot rebuild, by ascending address.
  std::vector<QuarantinedPage> damaged_directory_pages;

  template <typename... Arguments>
  void report_change(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    options.on_change(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  std::optional<ByteSpan> extract_valid_image(ByteSpan page, uint64_t address) {
    const auto image = extract_image(page, address, superblock.volume_id);
    if (image) {
      highest_version = std::max(highest_version, get_page_header(*image).version);
    }
    return image;
  }

  // Returns nullopt if the page is corrupt.
  Task<Result<std::optional<Bytes>>> read_image(uint64_t address, uint64_t page_bytes) {
    const Bytes page = CO_TRY(co_await device.read(address, page_bytes));
    const auto image = extract_valid_image(page, address);
    co_return image ? std::optional(Bytes(image->begin(), image->end())) : std::nullopt;
  }

  // Returns nullopt if the page is corrupt or of another type.
  template <typename PageT>
  Task<Result<std::optional<PageT>>> read_page(uint64_t address) {
    const auto image = CO_TRY(co_await read_image(address, get_page_bytes(PageT::kType)));
    co_return image ? PageT::decode(*image) : std::nullopt;
  }

  // For a page that an earlier pass has found valid or has written.
  template <typename PageT>
  Task<Result<PageT>> read_valid_page(uint64_t address) {
    auto page = CO_TRY(co_await read_page<PageT>(address));
    if (!page) {
      co_return make_error(EIO, fmt::format("page {:#x} has changed during the repair", address));
    }
    co_return std::move(*page);
  }

  template <typename PageT>
  Task<Status> edit_page(uint64_t address, std::function<void(PageT&)> edit) {
    PageT page = CO_TRY(co_await read_valid_page<PageT>(address));
    edit(page);
    write_image(address, page.encode());
    co_return Status();
  }

  void write_image(uint64_t address, Bytes image) {
    seal_page(image, address, ++highest_version, superblock.volume_id);
    device.store_sectors(address, pad_image(image));
  }
};

}  // namespace tandemfs
