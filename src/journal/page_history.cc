#include "journal/page_history.h"

#include <array>

#include "base/counter.h"
#include "base/planted_bug.h"

namespace tandemfs {
namespace {

using Change = PageHistory::Change;

Counter gap_count("replay.delta_gaps");

// The result has no bytes unless its checksum is that of the last delta.
Change apply_deltas(ByteSpan base, std::span<const Change> deltas, uint64_t volume_id) {
  std::array<uint8_t, kBlockBytes> page{};
  std::ranges::copy(base, page.begin());
  for (const Change& delta : deltas) {
    apply_delta(*delta.bytes, page);
  }
  const auto image = extract_image(page, get_page_header(page).address, volume_id);
  return image ? Change{share_bytes({image->begin(), image->end()}), deltas.back().record}
               : Change();
}

}  // namespace

void PageHistory::add_change(RecordId record, ByteSpan bytes) {
  const uint64_t version = get_page_header(bytes).version;
  if (version <= image_.get_version()) {
    return;
  }
  Change change{share_bytes({bytes.begin(), bytes.end()}), record};
  const auto next = std::ranges::upper_bound(deltas_, version, {}, &Change::get_version);
  if (is_delta(bytes)) {
    deltas_.insert(next, std::move(change));
  } else {
    image_ = std::move(change);
    deltas_.erase(deltas_.begin(), next);
  }
}

const Change& PageHistory::find_first_change_after(uint64_t version) const {
  return image_.get_version() > version
             ? image_
             : *std::ranges::upper_bound(deltas_, version, {}, &Change::get_version);
}

std::span<const Change> PageHistory::get_last_deltas() const {
  size_t first_index = deltas_.size() - 1;
  while (first_index > 0 &&
         (get_base_version(*deltas_[first_index].bytes) == deltas_[first_index - 1].get_version() ||
          is_bug_planted(PlantedBug::kApplyDeltasAcrossGap))) {
    --first_index;
  }
  return std::span(deltas_).subspan(first_index);
}

Change PageHistory::rebuild_last_image(ByteSpan disk_page, uint64_t volume_id) const {
  if (deltas_.empty()) {
    return image_;
  }
  const std::span<const Change> deltas = get_last_deltas();
  gap_count.add(deltas.size() < deltas_.size() ? 1 : 0);
  const bool follows_image =
      image_.bytes && get_base_version(*deltas.front().bytes) == image_.get_version();
  return apply_deltas(follows_image ? ByteSpan(*image_.bytes) : disk_page, deltas, volume_id);
}

Change PageHistory::salvage_image(ByteSpan disk_image, uint64_t volume_id) const {
  const uint64_t disk_version = disk_image.empty() ? 0 : get_page_header(disk_image).version;
  Change latest = image_.get_version() > disk_version ? image_ : Change();
  for (const Change& delta : deltas_) {
    const ByteSpan base = latest.bytes ? ByteSpan(*latest.bytes) : disk_image;
    if (!base.empty() && get_base_version(*delta.bytes) == get_page_header(base).version) {
      if (Change next = apply_deltas(base, {&delta, 1}, volume_id); next.bytes) {
        latest = std::move(next);
      }
    }
  }
  return latest;
}

Bytes PageHistory::merge_last_deltas(uint64_t volume_id) const {
  std::vector<ByteSpan> deltas;
  for (const Change& delta : get_last_deltas()) {
    deltas.emplace_back(*delta.bytes);
  }
  const Bytes merged = merge_deltas(deltas, volume_id);
  // Deltas that assign a whole block need no base, so only malformed ones are that long.
  return merged.size() <= kBlockBytes ? merged : Bytes(deltas.back().begin(), deltas.back().end());
}

void PageHistory::visit_states(ByteSpan disk_page,
                               const std::function<void(ByteSpan block)>& visit) const {
  std::array<uint8_t, kBlockBytes> block{};
  std::ranges::copy(image_.bytes ? ByteSpan(*image_.bytes) : disk_page, block.begin());
  if (image_.bytes) {
    visit(block);
  }
  for (const Change& delta : deltas_) {
    apply_delta(*delta.bytes, block);
    visit(block);
  }
}

}  // namespace tandemfs
