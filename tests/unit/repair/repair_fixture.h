#pragma once

#include <fcntl.h>
#include <fmt/format.h>

#include "format/directory_page.h"
#include "format/page_address.h"
#include "format/xattr_page.h"
#include "fsck/repair/repair.h"
#include "journal/replay.h"
#include "unit/fs/file_system_fixture.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {

// What a user sees of an inode.
struct FileState {
  uint64_t address = 0;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint64_t size = 0;        // 0 for a directory.
  size_t content_hash = 0;  // 0 if a read fails.
  std::map<std::string, std::string> xattrs;

  bool operator==(const FileState&) const = default;
};

inline void PrintTo(const FileState& state, std::ostream* output) {  // NOLINT: GoogleTest names it.
  *output << fmt::format("inode {:#x}, mode {:o}, uid {}, size {}, content {:x}, {} xattrs",
                         state.address, state.mode, state.uid, state.size, state.content_hash,
                         state.xattrs.size());
}

using Tree = std::map<std::string, FileState>;  // By path; that of the root is empty.

struct StoredPage {
  uint64_t address = 0;
  PageType type{};
  uint64_t owner_address = 0;  // The inode itself, or the one that owns the page, or 0.
  bool holds_names = false;
};

// A volume that the real filesystem has written, with every kind of page:
//
//   /large/...            names in many buckets below index pages
//   /a/b/c/deep           nested directories
//   /a/linked, /link      one inode
//   /fragmented           two extent nodes
//   /preallocated         unwritten extents beyond the size
//   /attributed           two xattr pages and an ACL
//   /small-N, /symlink, /fifo, /empty/
class RepairTest : public FileSystemTest {
 protected:
  static constexpr uint64_t kVolumeBytes = 32 * kMebibyte;
  static constexpr uint32_t kOwnerUid = 1000;

  RepairTest();
  void SetUp() override;

  // Both record `tree` and `pages`, and leave no process running.
  void stop_cleanly();
  void stop_by_power_loss();

  // Expects a clean result, on which a second repair changes nothing.
  RepairReport run_repair(const RepairOptions& options = {});
  // Repairs, mounts, and returns the tree.
  Tree repair_and_read_tree();
  Tree read_tree();
  void record_intact_tree();
  // Uses every directory and file, removes all of them, and expects their space back.
  void expect_volume_is_usable();

  uint64_t get_address(const std::string& path) const { return tree.at(path).address; }
  std::string get_lost_path(const std::string& path) const {
    return fmt::format("/lost+found/#{}", get_address(path) / kSectorBytes);
  }
  std::vector<StoredPage> find_pages(const std::string& path, PageType type) const;
  // Returns `tree` with the subtree at `path` moved to lost+found.
  Tree move_to_lost_and_found(Tree expected, const std::string& path, const Tree& actual) const;

  void zero_page(const StoredPage& page) {
    disk.write_immediately(page.address, Bytes(get_page_bytes(page.type)));
  }
  void flip_bit(uint64_t address) {
    Bytes byte = disk.read_immediately(address, 1);
    byte[0] ^= 1;
    disk.write_immediately(address, byte);
  }
  // Changes a page behind a valid checksum.
  void edit_image(uint64_t address, PageType type, const std::function<void(Bytes&)>& edit);
  template <typename PageT>
  PageT edit_page(uint64_t address, const std::function<void(PageT&)>& edit = [](PageT&) {}) {
    PageT page;
    edit_image(address, PageT::kType, [&](Bytes& image) {
      page = PageT::decode(image).value();
      edit(page);
      image = page.encode();
    });
    return page;
  }
  // For a directory of one page.
  void edit_entries(const std::string& path,
                    const std::function<void(std::vector<DirectoryEntry>&)>& edit);
  void add_entry(const std::string& path, std::string_view name, const std::string& target);
  void remove_entry(const std::string& path, std::string_view name);

  SimulatedDisk& disk = cluster.get_disk();
  const Superblock& superblock = cluster.get_superblock();
  // If set before SetUp, /filler has a block in every chunk, so most metadata is in converted
  // blocks.
  bool has_mixed_chunks = false;
  Tree tree;
  std::vector<StoredPage> pages;
  std::string changes;  // The messages of the last repair.

 private:
  void occupy_every_chunk();
  void kill_all_processes();
  void read_subtree(InodeId inode, const std::string& path, Tree& output);
  void remove_entries(InodeId directory);
  void index_pages();
};

}  // namespace tandemfs
