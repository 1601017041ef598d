#include "fsck/online/usage.h"

#include <sys/stat.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "fsck/online/tree_walk.h"

namespace tandemfs {
namespace {

void add_to_usage(Usage& usage, const InodeFields& inode) {
  if (S_ISDIR(inode.mode)) {
    ++usage.directory_count;
    return;
  }
  ++usage.file_count;
  usage.bytes += inode.size;
  usage.allocated_bytes += (inode.block_count - inode.unreported_node_count) * kBlockBytes;
}

class UsageVisitor final : public TreeVisitor {
 public:
  bool visit_name(uint32_t /*directory_index*/, const DirectoryEntry& /*entry*/) override {
    return true;
  }

  void visit_inode(uint32_t directory_index, uint64_t address, const InodeFields& inode) override {
    if (S_ISDIR(inode.mode)) {
      const WalkedDirectory& directory = directories[directory_index];
      groups_.push_back(directory.parent_index != 0
                            ? groups_[directory.parent_index]
                            : &report.by_subdirectory[directory_index == 0 ? "." : directory.name]);
    } else if (inode.link_count == 0 || std::exchange(last_address_, address) == address ||
               (inode.link_count > 1 && !linked_addresses_.insert(address).second)) {
      return;
    }
    add_to_usage(report.total, inode);
    add_to_usage(*groups_[directory_index], inode);
    add_to_usage(report.by_owner[inode.uid], inode);
  }

  void report_damage(std::string path, std::string description) override {
    report.damaged_paths.emplace(std::move(path), std::move(description));
  }
  bool verifies_removals() const override { return false; }

  UsageReport report;

 private:
  std::vector<Usage*> groups_;  // Parallel to `directories`.
  boost::unordered_flat_set<uint64_t> linked_addresses_;
  uint64_t last_address_ = 0;  // The walk can find a renamed file under both names.
};

}  // namespace

Task<Result<UsageReport>> compute_usage(LiveVolume& volume, InodeId top) {
  UsageVisitor visitor;
  CO_TRY(co_await walk_tree(volume, top, visitor));
  co_return std::move(visitor.report);
}

}  // namespace tandemfs
