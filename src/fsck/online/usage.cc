// Collects the addresses of all files first, and then reads their inodes in one ascending pass. The
// files of a directory are scattered over an aged volume, so the reads for a part of the names
// would not merge. See journal/scrub.md.

#include "fsck/online/usage.h"

#include <sys/stat.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "fsck/online/tree_walk.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

constexpr size_t kRangesPerRead = size_t{1} << 19;

using AddressSet = boost::unordered_flat_set<uint64_t>;

void add_to_usage(Usage& usage, const InodeFields& inode) {
  if (S_ISDIR(inode.mode)) {
    ++usage.directory_count;
    return;
  }
  ++usage.file_count;
  usage.bytes += inode.size;
  usage.allocated_bytes += (inode.block_count - inode.unreported_node_count) * kBlockBytes;
}

// Sums inodes by the subdirectory of the top that holds them.
class UsageVisitor : public TreeVisitor {
 public:
  explicit UsageVisitor(UsageReport& report) : report_(report) {}

  void report_damage(std::string path, std::string description) override {
    report_.damaged_paths.emplace(std::move(path), std::move(description));
  }
  bool verifies_removals() const override { return false; }

 protected:
  void add_directory(uint32_t directory_index) {
    const WalkedDirectory& directory = directories[directory_index];
    groups_.push_back(directory.parent_index != 0
                          ? groups_[directory.parent_index]
                          : &report_.by_subdirectory[directory_index == 0 ? "." : directory.name]);
  }

  void count_inode(uint32_t directory_index, const InodeFields& inode) {
    if (S_ISDIR(inode.mode) || inode.link_count != 0) {
      add_to_usage(report_.total, inode);
      add_to_usage(*groups_[directory_index], inode);
      add_to_usage(report_.by_owner[inode.uid], inode);
    }
  }

 private:
  UsageReport& report_;
  std::vector<Usage*> groups_;  // Parallel to `directories`.
};

// Counts the directories during the walk, and the files afterwards.
class FileCollector final : public UsageVisitor {
 public:
  using UsageVisitor::UsageVisitor;

  bool visit_name(uint32_t directory_index, const DirectoryEntry& entry) override {
    auto& segment = segments_[round_down(entry.inode_address, kSegmentBytes)];
    if (!segment) {
      segment = std::make_unique<Segment>();
      segment->fill(kNoDirectory);
    }
    uint32_t& stored_index = (*segment)[entry.inode_address % kSegmentBytes / kSectorBytes];
    stored_index = std::min(stored_index, directory_index);
    return false;
  }

  void visit_inode(uint32_t directory_index, uint64_t /*address*/,
                   const InodeFields& inode) override {
    add_directory(directory_index);
    count_inode(directory_index, inode);
  }

  // Returns the addresses at which it has found no valid page.
  Task<Result<AddressSet>> count_files(LiveVolume& volume) {
    std::vector<uint64_t> segment_addresses;
    segment_addresses.reserve(segments_.size());
    for (const auto& [address, segment] : segments_) {
      segment_addresses.push_back(address);
    }
    std::ranges::sort(segment_addresses);
    AddressSet invalid_addresses;
    std::vector<DiskRange> ranges;
    std::vector<uint32_t> directory_indexes;  // Parallel to `ranges`.
    const auto visit = [&](size_t index, ByteSpan content) {
      const auto image = volume.find_image(content, ranges[index].address);
      if (!image) {
        invalid_addresses.insert(ranges[index].address);
      } else if (const auto inode = InodePage::decode(*image); inode && !S_ISDIR(inode->mode)) {
        count_inode(directory_indexes[index], *inode);
      }
    };
    for (const uint64_t address : segment_addresses) {
      const Segment& segment = *segments_.at(address);
      for (size_t sector = 0; sector < segment.size(); ++sector) {
        if (segment[sector] != kNoDirectory) {
          ranges.push_back({address + sector * kSectorBytes, kSectorBytes});
          directory_indexes.push_back(segment[sector]);
        }
      }
      if (ranges.size() >= kRangesPerRead || address == segment_addresses.back()) {
        CO_TRY(co_await read_ranges(volume.get_device(), ranges, visit));
        ranges.clear();
        directory_indexes.clear();
      }
    }
    co_return invalid_addresses;
  }

 private:
  static constexpr uint64_t kSegmentBytes = 32 * kKibibyte;
  static constexpr uint32_t kNoDirectory = UINT32_MAX;
  // For each sector, the lowest index of a directory that names it.
  using Segment = std::array<uint32_t, kSegmentBytes / kSectorBytes>;

  boost::unordered_flat_map<uint64_t, std::unique_ptr<Segment>> segments_;  // By address.
};

// Finds the names of inodes that FileCollector could not read: new, freed or corrupt ones. The walk
// decides under locks.
class InvalidInodeResolver final : public UsageVisitor {
 public:
  InvalidInodeResolver(UsageReport& report, AddressSet addresses)
      : UsageVisitor(report), addresses_(std::move(addresses)) {}

  bool visit_name(uint32_t /*directory_index*/, const DirectoryEntry& entry) override {
    return addresses_.contains(entry.inode_address);
  }

  void visit_inode(uint32_t directory_index, uint64_t address, const InodeFields& inode) override {
    if (S_ISDIR(inode.mode)) {
      add_directory(directory_index);
    } else if (addresses_.erase(address) != 0) {
      count_inode(directory_index, inode);
    }
  }

 private:
  AddressSet addresses_;
};

Task<Result<AddressSet>> count_valid_inodes(LiveVolume& volume, InodeId top, UsageReport& report) {
  FileCollector collector(report);
  CO_TRY(co_await walk_tree(volume, top, collector));
  co_return co_await collector.count_files(volume);
}

}  // namespace

Task<Result<UsageReport>> compute_usage(LiveVolume& volume, InodeId top) {
  UsageReport report;
  AddressSet invalid_addresses = CO_TRY(co_await count_valid_inodes(volume, top, report));
  if (!invalid_addresses.empty()) {
    report.damaged_paths.clear();  // The second walk reports them again.
    InvalidInodeResolver resolver(report, std::move(invalid_addresses));
    CO_TRY(co_await walk_tree(volume, top, resolver));
    std::erase_if(report.by_subdirectory, [](const auto& entry) {
      return entry.second.file_count + entry.second.directory_count == 0;
    });
  }
  co_return report;
}

}  // namespace tandemfs
