#include "import/tree_walk.h"

#include <fmt/format.h>

#include <condition_variable>
#include <thread>

#include "base/checksum.h"
#include "import/comparison.h"
#include "import/directory_stream.h"
#include "import/foreign_xattrs.h"
#include "import/link_table.h"

namespace tandemfs::tree_import {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBatchNameCount = 128;
// A thread holds up to this much, and one more file.
constexpr uint64_t kMaxBatchBytes = 2 * kMebibyte;

struct Directory {
  std::shared_ptr<Directory> parent;
  fs::path path;  // Relative to the source.
  Entry source;
  TargetDirectory target;
  std::unique_ptr<DirectoryStream> stream;
  bool is_own_share = false;
  bool is_new = false;                         // This run has created the target.
  std::atomic<bool> has_changed_link = false;  // By this process, which may be another share's.
};

struct Job {
  std::shared_ptr<Directory> directory;
  std::string subdirectory_name;  // Empty for the next names of `directory` itself.
};

class TreeWalk {
 public:
  TreeWalk(const ImportOptions& options, Progress& progress, const Entry& destination)
      : options_(options), progress_(progress), links_(destination) {}

  Status run_jobs(Entry source, Entry destination) {
    jobs_.push_back({TRY(open_directory(nullptr, ".", std::move(source), std::move(destination),
                                        /*is_new=*/false))});
    std::vector<std::jthread> threads;
    while (threads.size() < options_.thread_count) {
      threads.emplace_back(&TreeWalk::run_worker, this);
    }
    threads.clear();
    links_.check_changed_copies(options_.thread_count, progress_);
    return {};
  }

 private:
  void run_worker() {
    std::unique_lock lock(mutex_);
    while (true) {
      job_available_.wait(lock, [this] { return !jobs_.empty() || active_count_ == 0; });
      if (jobs_.empty()) {
        job_available_.notify_all();
        return;
      }
      Job job = std::move(jobs_.back());
      jobs_.pop_back();
      ++active_count_;
      lock.unlock();
      run_job(std::move(job));
      lock.lock();
      --active_count_;
    }
  }

  void add_job(Job job) {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    job_available_.notify_one();
  }

  void run_job(Job job) {
    if (!job.subdirectory_name.empty()) {
      auto directory = open_subdirectory(job.directory, job.subdirectory_name);
      if (!directory) {
        progress_.report_status(job.directory->path / job.subdirectory_name,
                                tl::unexpected(directory.error()));
        return;
      }
      job.directory = std::move(*directory);
    }
    progress_.report_status(job.directory->path, process_next_names(job.directory));
  }

  Result<std::shared_ptr<Directory>> open_subdirectory(const std::shared_ptr<Directory>& parent,
                                                       const std::string& name) {
    Entry source = TRY(Entry::open(parent->source.get_descriptor(), name, O_PATH | O_DIRECTORY));
    const int target_parent = parent->target.get_entry().get_descriptor();
    bool is_new = false;
    if (!options_.is_verification) {
      is_new = mkdirat(target_parent, name.c_str(), S_IRWXU) == 0;
      TRY(check_call(is_new || errno == EEXIST ? 0 : -1, "mkdir"));
    }
    Entry target = TRY(Entry::open(target_parent, name, O_PATH | O_DIRECTORY));
    return open_directory(parent, parent->path / name, std::move(source), std::move(target),
                          is_new);
  }

  Result<std::shared_ptr<Directory>> open_directory(std::shared_ptr<Directory> parent,
                                                    const fs::path& path, Entry source,
                                                    Entry target, bool is_new) {
    auto stream = TRY(DirectoryStream::open(source));
    const bool is_own_share = is_in_own_share(compute_checksum(as_byte_span(path.native()), 0));
    // Another process can give the target the source's default ACL at any time.
    const bool may_have_default_acl = TRY(source.read_xattrs()).contains(kDefaultAclName) ||
                                      TRY(target.read_xattrs()).contains(kDefaultAclName);
    TargetDirectory target_directory =
        TRY(TargetDirectory::open(std::move(target), may_have_default_acl));
    if (is_own_share) {
      progress_.report_status(path, report_foreign_xattrs(source, progress_));
    }
    if (is_own_share && !is_new && !options_.is_verification) {
      progress_.report_status(path, target_directory.remove_temporary_files(source));
    }
    const auto finish_and_delete = [this](Directory* directory) {
      progress_.report_status(directory->path, finish_directory(*directory));
      delete directory;
    };
    return std::shared_ptr<Directory>(
        new Directory{std::move(parent), path, std::move(source), std::move(target_directory),
                      std::move(stream), is_own_share, is_new},
        finish_and_delete);
  }

  bool is_in_own_share(uint64_t hash) const {
    return hash % options_.share_count == options_.share_index;
  }

  // Each process that has changed the directory restores its time, so the last one does.
  Status finish_directory(const Directory& directory) const {
    if (!directory.is_own_share && !directory.has_changed_link) {
      return {};
    }
    const Entry target = TRY(directory.target.get_entry().reopen(O_PATH));
    Status comparison =
        directory.is_new ? make_error(EBADMSG) : compare_entries(directory.source, target);
    return comparison || options_.is_verification ? comparison
                                                  : target.copy_metadata(directory.source);
  }

  Status process_next_names(const std::shared_ptr<Directory>& directory) {
    const std::vector<ListedName> names = TRY(directory->stream->read_names(kBatchNameCount));
    if (names.size() == kBatchNameCount) {
      add_job({directory});
    }
    std::vector<LoadedFile> batch;
    uint64_t batch_bytes = 0;
    for (const ListedName& listed : names) {
      const size_t file_count = batch.size();
      progress_.report_status(directory->path / listed.name,
                              process_name(directory, listed, batch));
      batch_bytes += batch.size() > file_count ? batch.back().content.size() : 0;
      if (batch_bytes >= kMaxBatchBytes) {
        put_batch(*directory, std::exchange(batch, {}));
        batch_bytes = 0;
      }
    }
    put_batch(*directory, std::move(batch));
    progress_.visited_count += names.size();
    return {};
  }

  Status process_name(const std::shared_ptr<Directory>& directory, const ListedName& listed,
                      std::vector<LoadedFile>& batch) {
    const std::string& name = listed.name;
    const Entry source = TRY(Entry::open(directory->source.get_descriptor(), name, O_PATH));
    if (source.get_type() == S_IFDIR) {
      add_job({directory, name});
      return {};
    }
    const bool has_links = source.get_status().st_nlink > 1;
    if (!(has_links ? is_in_own_share(hash_linked_file(source.get_status()))
                    : directory->is_own_share)) {
      return {};
    }
    TRY(has_links ? process_linked_file(*directory, source, name)
                  : process_file(*directory, source, name, batch));
    return report_foreign_xattrs(source, progress_);
  }

  Status process_linked_file(Directory& directory, const Entry& source, const std::string& name) {
    const fs::path path = directory.path / name;
    if (options_.is_verification) {
      TRY(links_.verify_name(source, directory.target, path));
      ++progress_.unchanged_count;
      return {};
    }
    const Result<bool> is_changed = links_.import_name(source, directory.target, path);
    if (is_changed.value_or(true)) {
      directory.has_changed_link = true;
    }
    ++(TRY(is_changed) ? progress_.copied_count : progress_.unchanged_count);
    return {};
  }

  static Status compare_file(const Directory& directory, const Entry& source,
                             const std::string& name) {
    const Entry copy = TRY(directory.target.open_entry(name));
    TRY(require_equal(S_ISDIR(copy.get_type()) || copy.get_status().st_nlink == 1,
                      kForeignLinkProperty));
    return compare_entries(source, copy);
  }

  // For a `source` with one name.
  Status process_file(const Directory& directory, const Entry& source, const std::string& name,
                      std::vector<LoadedFile>& batch) {
    Status comparison =
        directory.is_new ? make_error(ENOENT) : compare_file(directory, source, name);
    if (comparison || options_.is_verification) {
      progress_.unchanged_count += comparison ? 1 : 0;
      return comparison;
    }
    if (std::optional<LoadedFile> file = TRY(load_file(source, name))) {
      batch.push_back(std::move(*file));
      return {};
    }
    TRY(directory.target.copy_entry(source, name));
    record_copy(source.get_status());
    return {};
  }

  void put_batch(const Directory& directory, std::vector<LoadedFile> batch) {
    const std::vector<Status> results = directory.target.put_files(batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (progress_.report_status(directory.path / batch[index].name, results[index])) {
        record_copy(batch[index].status);
      }
    }
  }

  void record_copy(const struct stat& status) {
    ++progress_.copied_count;
    progress_.copied_bytes += status.st_size;
  }

  const ImportOptions& options_;
  Progress& progress_;
  LinkTable links_;
  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable job_available_;
  std::vector<Job> jobs_;
  size_t active_count_ = 0;
};

Result<fs::path> resolve_directory(const fs::path& path) {
  std::error_code error;
  fs::path resolved = fs::weakly_canonical(fs::absolute(path), error);
  return error ? make_system_error(error.value(), fmt::format("{:?}", path.native()))
               : Result<fs::path>(resolved.has_filename() ? resolved : resolved.parent_path());
}

Result<Entry> open_root(const fs::path& path) {
  return Entry::open(AT_FDCWD, path, O_PATH | O_DIRECTORY).map_error([&](const Error& error) {
    return make_system_error(error.code, fmt::format("{:?}", path.native())).value();
  });
}

}  // namespace

Status run_import(const ImportOptions& options, Progress& progress) {
  const fs::path source_path = TRY(resolve_directory(options.source));
  const fs::path destination_path = TRY(resolve_directory(options.destination));
  const auto [source_rest, destination_rest] = std::ranges::mismatch(source_path, destination_path);
  if (source_rest == source_path.end() || destination_rest == destination_path.end()) {
    return make_error(EINVAL, "one of SOURCE and DESTINATION contains the other");
  }
  if (options.share_index >= options.share_count) {
    return make_error(EINVAL, "--share-index must be less than --shares");
  }
  Entry source = TRY(open_root(source_path));
  if (!options.is_verification && mkdir(destination_path.c_str(), S_IRWXU) != 0 &&
      errno != EEXIST) {
    return make_system_error(errno, fmt::format("cannot create {:?}", destination_path.native()));
  }
  const Entry destination = TRY(open_root(destination_path));
  return TreeWalk(options, progress, destination)
      .run_jobs(std::move(source), TRY(destination.reopen(O_PATH)));
}

}  // namespace tandemfs::tree_import
