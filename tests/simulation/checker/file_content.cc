#include "simulation/checker/file_content.h"

#include <algorithm>

#include "base/checksum.h"

namespace tandemfs {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);

}  // namespace

Bytes generate_data(uint32_t seed, uint64_t length) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  Bytes data(round_up(length, kWordBytes));
  for (uint64_t offset = 0; offset < length; offset += kWordBytes) {
    const uint64_t word = ((uint64_t{seed} << 32) + offset + 1) * kOddMultiplier + seed;
    std::memcpy(&data[offset], &word, kWordBytes);
  }
  data.resize(length);
  return data;
}

ContentTable::Content ContentTable::copy_without_range(ContentId id, uint64_t start,
                                                       uint64_t end) const {
  Content content{.size = get_size(id)};
  for (const Run& run : contents_[id]->runs) {
    if (run.start < start) {
      content.runs.push_back({run.start, std::min(run.end, start), run.write_offset, run.seed});
    }
    if (run.end > end) {
      content.runs.push_back({std::max(run.start, end), run.end, run.write_offset, run.seed});
    }
  }
  return content;
}

ContentId ContentTable::intern(Content content) {
  const auto [entry, is_new] = ids_.try_emplace(std::move(content), contents_.size());
  if (is_new) {
    contents_.push_back(&entry->first);
  }
  return entry->second;
}

ContentId ContentTable::write(ContentId id, uint64_t offset, uint64_t length, uint32_t seed) {
  Content content = copy_without_range(id, offset, offset + length);
  const Run run{offset, offset + length, offset, seed};
  content.runs.insert(std::ranges::lower_bound(content.runs, run), run);
  content.size = std::max(content.size, run.end);
  return intern(std::move(content));
}

ContentId ContentTable::truncate(ContentId id, uint64_t size) {
  Content content = copy_without_range(id, size, UINT64_MAX);
  content.size = size;
  return intern(std::move(content));
}

uint64_t ContentTable::get_checksum(ContentId id, uint64_t offset, uint64_t length) {
  const auto [entry, is_new] = checksums_.try_emplace({id, offset, length});
  if (is_new) {
    entry->second = compute_checksum(read(id, offset, length), 0);
  }
  return entry->second;
}

Bytes ContentTable::read(ContentId id, uint64_t offset, uint64_t length) const {
  const uint64_t end = offset + length;
  Bytes data(length);
  for (const Run& run : contents_[id]->runs) {
    const uint64_t copy_start = std::max(run.start, offset);
    const uint64_t copy_end = std::min(run.end, end);
    if (copy_start < copy_end) {
      const Bytes written = generate_data(run.seed, copy_end - run.write_offset);
      std::memcpy(&data[copy_start - offset], &written[copy_start - run.write_offset],
                  copy_end - copy_start);
    }
  }
  return data;
}

}  // namespace tandemfs
