#include "journal/recorded_names.h"

#include <set>

namespace tandemfs {
namespace {

using NameKey = std::pair<std::string, uint64_t>;  // With the inode's address.

DirectoryFields get_directory_fields(ByteSpan block) {
  return *ByteReader(block.subspan(sizeof(PageHeader))).read_struct<DirectoryFields>();
}

}  // namespace

DirectoryFields infer_directory_fields(const PageHistory& history, ByteSpan disk_page) {
  DirectoryFields fields;
  history.visit_states(disk_page, [&](ByteSpan block) { fields = get_directory_fields(block); });
  return fields;
}

void collect_recorded_names(const Superblock& superblock, const DirectoryFields& target,
                            const PageHistory& history, ByteSpan disk_page,
                            std::vector<RecordedName>& names) {
  const uint64_t address = get_page_header(*history.get_last_change().bytes).address;
  // A repair examines a corrupt block itself, and only if a directory refers to it.
  bool is_trusted = extract_image(disk_page, address, superblock.volume_id).has_value();
  std::set<NameKey> previous_keys;
  const auto visit = [&](ByteSpan block) {
    const DirectoryFields fields = get_directory_fields(block);
    is_trusted &= fields.inode_address == target.inode_address &&
                  fields.inode_generation == target.inode_generation;
    std::set<NameKey> keys;
    for (const DirectoryEntry& entry : find_verified_entries(superblock, block)) {
      const auto key = keys.emplace(entry.name, entry.inode_address).first;
      if (is_trusted && target.covers_hash(entry.hash) && !previous_keys.contains(*key)) {
        names.push_back(
            {get_page_header(block).version, entry.inode_address, entry.type, key->first});
      }
    }
    previous_keys = std::move(keys);
    is_trusted = true;
  };
  visit(disk_page);
  history.visit_states(disk_page, visit);
}

void sort_recorded_names(std::vector<RecordedName>& names) {
  std::ranges::sort(names, std::greater(), &RecordedName::version);
  std::set<NameKey> keys;
  std::erase_if(names, [&](const RecordedName& name) {
    return !keys.emplace(name.name, name.inode_address).second;
  });
}

}  // namespace tandemfs
