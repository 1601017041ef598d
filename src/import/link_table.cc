#include "import/link_table.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "base/checksum.h"
#include "import/comparison.h"

namespace tandemfs::tree_import {
namespace {

namespace fs = std::filesystem;

Status require_own_copy(bool is_own) {
  return is_own ? Status() : make_error(EAGAIN, "another process has changed the file or its copy");
}

}  // namespace

uint64_t hash_linked_file(const struct stat& status) {
  const std::array<int64_t, 3> fields = {status.st_size, status.st_mtim.tv_sec,
                                         status.st_mtim.tv_nsec};
  return compute_checksum(get_struct_bytes(fields), 0);
}

Status LinkTable::verify_name(const Entry& source, const TargetDirectory& directory,
                              const fs::path& path) {
  Shard& shard = select_shard(source);
  const std::lock_guard lock(shard.mutex);
  return compare_name(shard, source, directory, path);
}

Result<bool> LinkTable::import_name(const Entry& source, const TargetDirectory& directory,
                                    const fs::path& path) {
  Shard& shard = select_shard(source);
  std::unique_lock lock(shard.mutex);
  if (compare_name(shard, source, directory, path)) {
    return false;
  }
  const auto found = shard.copies.find(make_key(source));
  if (found == shard.copies.end()) {
    TRY(create_copy(shard, source, directory, path));
    return true;
  }
  Copy& copy = found->second;  // It never moves, and keeps its ID and path.
  lock.unlock();
  const Entry entry = TRY(open_copy(copy));
  TRY(require_own_copy(has_equal_status(source.get_status(), entry.get_status())));
  TRY(directory.link_entry(entry, path.filename()));
  lock.lock();
  ++copy.name_count;
  copy.is_changed = true;
  return true;
}

void LinkTable::check_changed_copies(uint32_t thread_count, Progress& progress) const {
  const auto check_shards = [&](size_t first_index) {
    for (size_t index = first_index; index < shards_.size(); index += thread_count) {
      for (const auto& [key, copy] : shards_.at(index).copies) {
        if (copy.is_changed) {
          progress.report_status(copy.path, check_name_count(copy));
        }
      }
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < thread_count) {
    threads.emplace_back(check_shards, threads.size());
  }
}

LinkTable::FileId LinkTable::get_file_id(const Entry& entry) {
  return {entry.get_status().st_dev, entry.get_status().st_ino};
}

LinkTable::SourceKey LinkTable::make_key(const Entry& source) {
  const timespec change_time = source.get_status().st_ctim;
  return {get_file_id(source), change_time.tv_sec, change_time.tv_nsec};
}

LinkTable::Shard& LinkTable::select_shard(const Entry& source) {
  return shards_.at(boost::hash_value(get_file_id(source)) % shards_.size());
}

bool LinkTable::claim_copy(const Entry& copy) {
  const std::lock_guard lock(claim_mutex_);
  return claimed_ids_.insert(get_file_id(copy)).second;
}

// The first name with an equal and unclaimed copy decides the copy of all names.
Status LinkTable::compare_name(Shard& shard, const Entry& source, const TargetDirectory& directory,
                               const fs::path& path) {
  const Entry copy = TRY(directory.open_entry(path.filename()));
  if (const auto found = shard.copies.find(make_key(source)); found != shard.copies.end()) {
    TRY(require_equal(get_file_id(copy) == found->second.id,
                      fmt::format("another inode than its link {:?}", found->second.path)));
    ++found->second.name_count;
    return {};
  }
  TRY(compare_entries(source, copy));
  TRY(require_equal(claim_copy(copy), kForeignLinkProperty));
  shard.copies[make_key(source)] = {get_file_id(copy), path};
  return {};
}

Status LinkTable::create_copy(Shard& shard, const Entry& source, const TargetDirectory& directory,
                              const fs::path& path) {
  const std::string name = path.filename();
  std::optional<LoadedFile> file = TRY(load_file(source, name));
  TRY(file ? directory.put_files({&*file, 1}).front() : directory.copy_entry(source, name));
  const Entry copy = TRY(directory.open_entry(name));
  TRY(require_own_copy(has_equal_status(source.get_status(), copy.get_status())));
  claim_copy(copy);  // An earlier claim of this number was of a freed inode.
  shard.copies[make_key(source)] = {.id = get_file_id(copy), .path = path, .is_changed = true};
  return {};
}

Result<Entry> LinkTable::open_copy(const Copy& copy) const {
  Entry entry = TRY(destination_.reopen(O_PATH));
  for (const fs::path& component : fs::path(copy.path)) {
    entry = TRY(Entry::open(entry.get_descriptor(), component, O_PATH));
  }
  TRY(require_own_copy(get_file_id(entry) == copy.id));
  return entry;
}

Status LinkTable::check_name_count(const Copy& copy) const {
  const Entry entry = TRY(open_copy(copy));
  return require_own_copy(entry.get_status().st_nlink >= copy.name_count);
}

}  // namespace tandemfs::tree_import
