#include "import/tree_walk.h"

#include <fmt/format.h>

#include <condition_variable>
#include <thread>

#include "base/checksum.h"
#include "import/comparison.h"
#include "import/directory_stream.h"
#include "import/link_store.h"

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
  // The hash of the path at which the walk entered the filesystem of `source`. The device number
  // differs among the machines that mount one source.
  uint64_t filesystem_id = 0;
  bool is_own_share = false;
  bool is_new = false;  // This run has created the target.
};

struct Job {
  std::shared_ptr<Directory> directory;
  std::string subdirectory_name;  // Empty for the next names of `directory` itself.
};

class TreeWalk {
 public:
  TreeWalk(const ImportOptions& options, Progress& progress, const Entry& destination)
      : options_(options), progress_(progress), link_store_(destination) {}

  Status run_jobs(Entry source, Entry destination) {
    jobs_.push_back({TRY(open_directory(nullptr, ".", std::move(source), std::move(destination),
                                        /*is_new=*/false))});
    std::vector<std::jthread> threads;
    while (threads.size() < options_.thread_count) {
      threads.emplace_back(&TreeWalk::run_worker, this);
    }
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
    const uint64_t path_hash = compute_checksum(as_byte_span(path.native()), 0);
    const uint64_t filesystem_id =
        parent && parent->source.get_status().st_dev == source.get_status().st_dev
            ? parent->filesystem_id
            : path_hash;
    const bool is_own_share = path_hash % options_.share_count == options_.share_index;
    const bool has_default_acl =
        is_own_share && TRY(target.read_xattrs()).contains(kDefaultAclName);
    TargetDirectory target_directory =
        TRY(TargetDirectory::open(std::move(target), has_default_acl));
    const auto finish_and_delete = [this](Directory* directory) {
      progress_.report_status(directory->path, finish_directory(*directory));
      delete directory;
    };
    return std::shared_ptr<Directory>(
        new Directory{std::move(parent), path, std::move(source), std::move(target_directory),
                      std::move(stream), filesystem_id, is_own_share, is_new},
        finish_and_delete);
  }

  Status finish_directory(const Directory& directory) const {
    if (!directory.is_own_share) {
      return {};
    }
    if (!directory.parent && !options_.is_verification && options_.share_count == 1) {
      TRY(link_store_.remove_directory());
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
    if (!directory->parent && name == LinkStore::kDirectoryName) {
      return make_error(EEXIST, "the name is reserved");
    }
    if (listed.type != DT_DIR && listed.type != DT_UNKNOWN && !directory->is_own_share) {
      return {};
    }
    const Entry source = TRY(Entry::open(directory->source.get_descriptor(), name, O_PATH));
    if (source.get_type() == S_IFDIR) {
      add_job({directory, name});
      return {};
    }
    if (!directory->is_own_share) {
      return {};
    }
    if (!options_.is_verification) {
      return import_file(*directory, source, name, batch);
    }
    TRY(compare_entries(
        source, TRY(Entry::open(directory->target.get_entry().get_descriptor(), name, O_PATH))));
    ++progress_.unchanged_count;
    return {};
  }

  Status import_file(const Directory& directory, const Entry& source, const std::string& name,
                     std::vector<LoadedFile>& batch) {
    const struct stat& status = source.get_status();
    if (status.st_nlink > 1) {
      const bool is_changed =
          TRY(link_store_.import_name(source, directory.filesystem_id, directory.target, name));
      ++(is_changed ? progress_.copied_count : progress_.unchanged_count);
      return {};
    }
    if (!directory.is_new) {
      if (const auto existing = TRY(directory.target.find_status(name));
          existing && is_current_copy(status, *existing)) {
        ++progress_.unchanged_count;
        return {};
      }
    }
    if (std::optional<LoadedFile> file = TRY(load_file(source, name))) {
      batch.push_back(std::move(*file));
      return {};
    }
    TRY(directory.target.copy_entry(source, name, /*may_replace=*/true));
    record_copy(status);
    return {};
  }

  void put_batch(const Directory& directory, std::vector<LoadedFile> batch) {
    const std::vector<Status> results = directory.target.put_files(batch, /*may_replace=*/true);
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
  LinkStore link_store_;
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
