#include "history/recorder/jobs.h"

#include "history/recorder/layout.h"

namespace tandemfs::history {

void Client::list_jobs(std::span<uint64_t, kJobCount> versions) {
  record_call({.kind = Kind::kListJobs}, [&](Record&) -> Status {
    for (uint64_t queue = 0; queue < kQueueCount; ++queue) {
      TRY(bench::list_directory(get_queue_path(queue), [&](std::string_view text) -> Status {
        const std::optional<TokenName> name = parse_job_name(text);
        if (!name) {
          return make_error(EBADMSG);
        }
        versions[name->token] = std::max(versions[name->token], name->version);
        return {};
      }));
    }
    return {};
  });
}

bool Client::move_job(uint64_t job, uint64_t version) {
  const auto move = [&](Record&) {
    return bench::rename_file(get_job_path({job, version}), get_job_path({job, version + 1}));
  };
  return record_call({.kind = Kind::kMoveJob, .key = job, .value = version}, move).error == 0;
}

std::optional<bench::File> Client::find_job(uint64_t job, uint64_t version, int open_flags) {
  std::optional<bench::File> directory;
  record_call({.kind = Kind::kFindJob, .key = job, .value = version}, [&](Record&) -> Status {
    directory.emplace(TRY(bench::File::open(get_job_path({job, version}), open_flags)));
    return {};
  });
  return directory;
}

void Client::stat_job_parent(uint64_t job, const bench::File& directory) {
  record_call({.kind = Kind::kStatJobParent, .key = job}, [&](Record& record) -> Status {
    struct stat parent{};
    TRY(bench::check_call(::fstatat(directory.get_descriptor(), "..", &parent, 0), "stat", ".."));
    set_response_time(record);
    for (record.value = 0; record.value < kQueueCount; ++record.value) {
      if (const struct stat queue = TRY(get_attributes(get_queue_path(record.value)));
          queue.st_ino == parent.st_ino) {
        break;
      }
    }
    return {};
  });
}

void JobWorker::move_job(Client& client, std::mt19937_64& random) {
  // In the pauses each job has exactly one right name and parent.
  if (get_wall_time() / (500 * kMillisecond) % 2 == 0) {
    return;
  }
  const uint64_t job = random() % kJobCount;
  if (client.move_job(job, versions_[job])) {
    ++versions_[job];
  } else {
    client.list_jobs(versions_);
  }
}

void JobWorker::read_job(Client& client, std::mt19937_64& random) {
  const uint64_t job = random() % kJobCount;
  if (directories_[job] && random() % 5 < 2) {
    client.stat_job_parent(job, *directories_[job]);
  } else if (auto directory =
                 client.find_job(job, versions_[job], random() % 3 == 0 ? O_PATH : O_RDONLY)) {
    if (!directories_[job]) {
      directories_[job].emplace(std::move(*directory));
    }
  } else if (random() % 4 == 0) {
    client.list_jobs(versions_);
  }
}

}  // namespace tandemfs::history
