#include "journal/quarantine.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/counter.h"
#include "journal/batch_io.h"
#include "journal/superblock_io.h"

namespace tandemfs {
namespace {

constexpr size_t kInvalidationConcurrency = 64;

Counter quarantined_page_count("replay.pages_quarantined");

// The reservation serializes concurrent replays. It precedes the check of the device's size, and
// grow extends the device before it reads the capacity, so one of the two sees the other.
Task<Status> append_entry(BlockDevice& device, ByteSpan entry) {
  Superblock previous;
  const auto reserve = [&](Superblock& superblock) {
    previous = superblock;
    return reserve_quarantine_entry(superblock, entry.size(), device.get_size());
  };
  const Superblock superblock = CO_TRY(co_await update_superblock(device, reserve));
  CO_TRY(co_await device.extend(0));
  CO_TRY(reserve_quarantine_entry(previous, entry.size(), device.get_size()));
  co_return co_await write_quarantine_entry(device, superblock, entry);
}

// A node that got the page with its lock may replace it at any time, and the block may get another
// use. The comparison keeps either from being overwritten.
Task<Status> invalidate_home_page(BlockDevice& device, uint64_t volume_id,
                                  const QuarantinedPage& page) {
  const uint64_t page_bytes = get_page_bytes(get_page_header(page.changes.back()).type);
  for (bool is_written = false; !is_written;) {
    const Bytes home = CO_TRY(co_await device.read(page.address, page_bytes));
    const auto image = extract_image(home, page.address, volume_id);
    if (!image || get_page_header(*image).version >= page.version) {
      break;
    }
    Bytes replacement = home;
    invert_page_checksum(replacement);
    is_written = CO_TRY(
        co_await device.compare_and_write(page.address, home, replacement, Durability::kVolatile));
  }
  co_return Status();
}

}  // namespace

Task<Result<std::vector<QuarantinedPage>>> read_quarantine(BlockDevice& device,
                                                           Superblock superblock) {
  Bytes area;
  for (uint64_t address = get_quarantine_address(superblock); address < superblock.chunks_offset;
       address += kBulkBurstBytes) {
    const Bytes part = CO_TRY(co_await device.read(
        address, std::min(kBulkBurstBytes, superblock.chunks_offset - address)));
    append_bytes(area, part);
  }
  co_return decode_quarantine(superblock, area);
}

Task<Status> write_quarantine_entry(BlockDevice& device, Superblock superblock, ByteSpan entry) {
  for (uint64_t offset = 0; offset < entry.size(); offset += kBulkBurstBytes) {
    const ByteSpan part = entry.subspan(offset, std::min(kBulkBurstBytes, entry.size() - offset));
    CO_TRY(co_await device.write(get_quarantine_address(superblock) + offset, part,
                                 Durability::kDurable));
  }
  co_return Status();
}

void remove_stored_pages(std::vector<QuarantinedPage>& pages,
                         std::span<const QuarantinedPage> stored_pages) {
  std::set<std::pair<uint64_t, uint64_t>> keys;
  for (const QuarantinedPage& page : stored_pages) {
    keys.emplace(page.address, page.version);
  }
  std::erase_if(pages, [&](const QuarantinedPage& page) {
    return keys.contains({page.address, page.version});
  });
}

Task<Status> quarantine_pages(BlockDevice& device, std::vector<QuarantinedPage> pages) {
  const Superblock superblock = CO_TRY(co_await read_superblock(device));
  const auto stored_pages = CO_TRY(co_await read_quarantine(device, superblock));
  std::vector<QuarantinedPage> new_pages = pages;
  remove_stored_pages(new_pages, stored_pages);
  if (!new_pages.empty()) {
    const Bytes entry = encode_quarantine_entry(superblock, new_pages);
    const Status status = co_await append_entry(device, entry);
    if (!status && status.error().code == ENOSPC) {
      co_return make_error(
          EIO,
          fmt::format("{} pages cannot be replayed, the first at {:#x}, and {}", new_pages.size(),
                      new_pages.front().address, status.error().to_string()));
    }
    CO_TRY(status);
    quarantined_page_count.add(new_pages.size());
    spdlog::error("{}; run tandemfs fsck --repair", describe_quarantine(new_pages));
  }
  CO_TRY(
      co_await device.flush());  // The entry of another replay can be visible and not yet durable.
  co_return co_await invalidate_home_pages(device, superblock.volume_id, pages);
}

Task<Status> invalidate_home_pages(BlockDevice& device, uint64_t volume_id,
                                   std::span<const QuarantinedPage> pages) {
  const auto invalidate = [&](size_t index) {
    return invalidate_home_page(device, volume_id, pages[index]);
  };
  CO_TRY(co_await run_concurrently(pages.size(), kInvalidationConcurrency, invalidate));
  co_return co_await device.flush();
}

std::string describe_quarantine(std::span<const QuarantinedPage> pages) {
  std::set<uint64_t> addresses;
  for (const QuarantinedPage& page : pages) {
    addresses.insert(page.address);
  }
  if (addresses.empty()) {
    return "the quarantine has no intact entry";
  }
  return fmt::format("the quarantine holds {} pages that cannot be replayed, the first at {:#x}",
                     addresses.size(), *addresses.begin());
}

}  // namespace tandemfs
