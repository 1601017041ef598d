#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "format/page.h"
#include "format/superblock.h"
#include "fsck/fsck.h"

namespace tandemfs {

// What all passes of a check share.
struct CheckContext {
  BlockDevice& device;
  Superblock superblock;
  ProgressCallback on_progress;
  std::span<const uint64_t> unnamed_addresses;  // See check_volume.
  bool verifies_data = false;
  FsckReport report;

  // The superblock is the root directory's link.
  bool has_implicit_link(uint64_t address) const {
    return address == superblock.root_inode_address ||
           std::ranges::binary_search(unnamed_addresses, address);
  }

  template <typename... Arguments>
  void add_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (report.error_count++ < FsckReport::kMaxMessageCount) {
      report.errors.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  // Returns the image in a page as read from `address`, or reports the page under `description`.
  std::optional<ByteSpan> extract_valid_image(ByteSpan page, uint64_t address,
                                              std::string_view description) {
    const auto image = extract_image(page, address, superblock.volume_id);
    if (!image) {
      add_error("{} {:#x} is corrupt: invalid checksum, address or padding", description, address);
    }
    return image;
  }

  // Decodes a page as read from `address`, or reports it under `description` and returns nullopt.
  template <typename PageT>
  std::optional<PageT> decode_page(ByteSpan page, uint64_t address, std::string_view description) {
    const auto image = extract_valid_image(page, address, description);
    if (!image) {
      return std::nullopt;
    }
    auto decoded = PageT::decode(*image);
    if (!decoded) {
      add_error("{} {:#x} has an unexpected type ({}) or length ({})", description, address,
                static_cast<int>(get_page_header(*image).type), image->size());
    }
    return decoded;
  }

  template <typename PageT>
  Task<Result<std::optional<PageT>>> read_page(uint64_t address, std::string_view description) {
    const Bytes page = CO_TRY(co_await device.read(address, get_page_bytes(PageT::kType)));
    co_return decode_page<PageT>(page, address, description);
  }
};

}  // namespace tandemfs
