#include "fsck/repair/data_verifier.h"

#include <sys/stat.h>

#include "fsck/data_reader.h"

namespace tandemfs {
namespace {

// Bounds the memory for a volume of an earlier release, in which no file has a checksum.
constexpr uint64_t kMaxListedFileCount = 1'000'000;

}  // namespace

Task<bool> DataVerifier::verify_file(uint64_t address, InodePage& inode,
                                     std::span<const Extent> extents) {
  DataCheck check;
  co_await verify_extents(context_.device, context_.superblock, inode, extents, check);
  check.compare_legacy_checksum(inode.get_legacy_checksum());
  if (!check.is_damaged()) {
    if (check.has_unverified_blocks() && ++unverified_file_count_ <= kMaxListedFileCount) {
      context_.inode_notes[address] = "unverified; it has no checksum";
    }
    co_return true;
  }
  context_.inode_notes[address] =
      "damaged; it may hold another file's data; " + restrict_access(inode);
  co_return false;
}

Task<Status> DataVerifier::restrict_root_if_unverified() {
  if (unverified_file_count_ == 0) {
    co_return Status();
  }
  co_return co_await context_.edit_page<InodePage>(
      context_.superblock.root_inode_address, [this](InodePage& inode) {
        context_.report_change("\"/\": {} unverified files may hold other files' data; {}",
                               unverified_file_count_, restrict_access(inode));
      });
}

// No mode protects the target of a symbolic link, so that becomes a regular file.
std::string DataVerifier::restrict_access(InodePage& inode) const {
  std::string description =
      fmt::format("made private, from owner {} and mode {:04o}", inode.uid, inode.mode & ALLPERMS);
  inode.uid = context_.options.owner_uid;
  inode.mode = S_ISDIR(inode.mode) ? S_IFDIR | 0700 : S_IFREG | 0600;
  return description;
}

}  // namespace tandemfs
