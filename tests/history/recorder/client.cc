#include "history/recorder/client.h"

#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "bench/message.h"
#include "bench/posix.h"
#include "history/recorder/layout.h"
#include "library/tandemfs.h"

namespace tandemfs::history {
namespace {

using bench::File;

constexpr uint64_t kRunId = kLogMagic;

// Returns a record of something that `listing` showed.
Record make_observation(const Record& listing, Record observation) {
  observation.start = listing.start;
  observation.duration_us = listing.duration_us;
  return observation;
}

Status put_file(const std::string& path, ByteSpan body) {
  const size_t name_offset = path.rfind('/') + 1;
  const File directory = TRY(File::open(path.substr(0, name_offset), O_PATH));
  return bench::check_call(tandemfs_put(directory.get_descriptor(), &path[name_offset], body.data(),
                                        body.size(), 0644, 0),
                           "tandemfs_put", path);
}

}  // namespace

void set_response_time(Record& record) {
  const Time elapsed = std::max<Time>(get_wall_time() - record.start, 0);
  record.duration_us = std::min<Time>(elapsed / 1000 + 1, kNoResponse - 1);
}

Result<struct stat> get_attributes(const std::string& path) {
  struct stat attributes{};
  TRY(bench::check_call(::stat(path.c_str(), &attributes), "stat", path));
  return attributes;
}

void sleep_until_tick(Time tick) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(tick - get_wall_time() % tick));
}

Record Client::record_call(Record record, const Call& call) {
  return record_call(log_.reserve_index(), record, call);
}

Record Client::record_call(uint64_t log_index, Record record, const Call& call) {
  record.start = get_wall_time();
  log_.write_record(log_index, record);
  const Status status = call(record);
  if (record.duration_us == kNoResponse || !status) {
    set_response_time(record);
  }
  record.error = status ? 0 : std::min<int>(status.error().code, UINT8_MAX);
  log_.write_record(log_index, record);
  if (bench::is_mount_failure(record.error)) {
    has_mount_failed_ = true;
  }
  return record;
}

Result<uint64_t> Client::decode_file(const Result<ByteSpan>& content) const {
  if (!content) {
    // ENOENT is a legal result of the open only.
    return make_error(content.error().code == ENOENT ? ENODATA : content.error().code);
  }
  return bench::decode_message(kRunId, *content);
}

void Client::sample_inode_number(const File& file, uint64_t file_id) {
  if (bench::mix_bits(~file_id) % 2 != 0) {
    return;
  }
  record_call({.kind = Kind::kStatFile, .value = file_id}, [&](Record& record) {
    struct stat attributes{};
    const int return_value = ::fstat(file.get_descriptor(), &attributes);
    record.key = attributes.st_ino;
    return bench::check_call(return_value, "fstat", "a message");
  });
}

void Client::deliver_file(const DeliveryOptions& options) {
  using Method = DeliveryOptions::Method;
  const uint64_t log_index = log_.reserve_index();
  const uint64_t file_id = make_file_id(log_.get_node(), log_index);
  const std::string path = get_temporary_path(file_id);
  const ByteSpan body = bench::encode_message(kRunId, file_id, get_file_size(file_id), buffer_);
  const uint64_t key = options.group_key == options.kOwnGroup ? file_id : options.group_key;
  if (options.method == Method::kPut) {
    if (options.publication_tick != 0) {
      sleep_until_tick(options.publication_tick);
    }
    record_call(log_index,
                {.kind = Kind::kDeliver,
                 .source = kByPut,
                 .target = options.name,
                 .key = key,
                 .value = file_id},
                [&](Record&) { return put_file(get_name_path(key, options.name), body); });
    return;
  }
  std::optional<File> file;
  const auto write_file = [&](Record& record) -> Status {
    file.emplace(TRY(File::open(path, O_WRONLY | O_CREAT | O_EXCL)));
    record.source = kCreated;
    sample_inode_number(*file, file_id);
    TRY(file->write_all(body.first(body.size() / 2)));
    std::this_thread::sleep_for(options.write_gap);
    TRY(file->write_all(body.subspan(body.size() / 2)));
    if (options.use_fsync) {
      TRY(file->sync());
      record.source = kSynced;
    }
    sample_inode_number(*file, file_id);
    return {};
  };
  const auto close_file = [&] {
    return record_call({.kind = Kind::kClose, .value = file_id},
                       [&](Record&) { return file->close(); });
  };
  bool is_successful =
      record_call(log_index, {.kind = Kind::kWriteTemporary, .value = file_id}, write_file).error ==
      0;
  if (!file) {
    return;
  }
  if (!options.keep_open && close_file().error != 0) {
    is_successful = false;
  }
  if (is_successful && options.method != Method::kLeaveInTemporary) {
    const bool use_link = options.method == Method::kLink;
    const auto publish_file = use_link ? bench::link_file : bench::rename_file;
    if (options.publication_tick != 0) {
      sleep_until_tick(options.publication_tick);
    }
    is_successful =
        record_call({.kind = use_link ? Kind::kLink : Kind::kDeliver,
                     .target = options.name,
                     .key = key,
                     .value = file_id},
                    [&](Record&) { return publish_file(path, get_name_path(key, options.name)); })
            .error == 0;
  }
  if (options.keep_open) {
    close_file();
  }
  if ((!is_successful || options.method == Method::kLink) && !has_mount_failed_) {
    record_call({.kind = Kind::kRemoveTemporary, .value = file_id},
                [&](Record&) { return bench::unlink_file(path); });
  }
}

void Client::move_name(uint64_t group_key, uint8_t source, uint8_t target, Kind kind) {
  const std::string source_path = get_name_path(group_key, source);
  const std::string target_path = get_name_path(group_key, target);
  record_call({.kind = kind, .source = source, .target = target, .key = group_key}, [&](Record&) {
    if (kind == Kind::kMove) {
      return bench::rename_file(source_path, target_path);
    }
    return bench::check_call(
        ::renameat2(AT_FDCWD, source_path.c_str(), AT_FDCWD, target_path.c_str(),
                    kind == Kind::kExchange ? RENAME_EXCHANGE : RENAME_NOREPLACE),
        "renameat2", source_path);
  });
}

void Client::unlink_name(uint64_t group_key, uint8_t name, bool sync_directory) {
  const std::string path = get_name_path(group_key, name);
  record_call({.kind = Kind::kUnlink, .target = name, .key = group_key},
              [&](Record& record) -> Status {
                TRY(bench::unlink_file(path));
                if (sync_directory) {
                  TRY(bench::sync_directory(path.substr(0, path.rfind('/'))));
                  record.source = kSynced;
                }
                return {};
              });
}

void Client::read_name(uint64_t group_key, uint8_t name, std::chrono::microseconds read_delay) {
  record_call({.kind = Kind::kRead, .target = name, .key = group_key},
              [&](Record& record) -> Status {
                File file = TRY(File::open(get_name_path(group_key, name), O_RDONLY));
                // The open resolves the name, and files do not change once they have one.
                set_response_time(record);
                std::this_thread::sleep_for(read_delay);
                record.value = TRY(decode_file(file.read_all(buffer_)));
                sample_inode_number(file, record.value);
                return {};
              });
}

bool Client::stat_name(uint64_t group_key, uint8_t name) {
  const Record response = record_call(
      {.kind = Kind::kStat, .target = name, .key = group_key}, [&](Record& record) -> Status {
        record.value = TRY(get_attributes(get_name_path(group_key, name))).st_size;
        return {};
      });
  return response.error == 0;
}

void Client::stat_directory(uint64_t group_key) {
  record_call({.kind = Kind::kStatDirectory, .key = group_key}, [&](Record& record) -> Status {
    const timespec mtime = TRY(get_attributes(get_polled_directory(group_key))).st_mtim;
    record.value = mtime.tv_sec * kSecond + mtime.tv_nsec;
    return {};
  });
}

std::vector<uint64_t> Client::list_tokens(const std::vector<uint64_t>& sampled_tokens) {
  std::vector<uint64_t> versions(kTokenCount);
  std::vector<uint8_t> name_counts(kTokenCount);
  const Record listing = record_call({.kind = Kind::kListTokens}, [&](Record& record) -> Status {
    std::vector<uint32_t> padding_counts;
    TRY(bench::list_directory(kTokenDirectory, [&](std::string_view text) -> Status {
      if (const auto padding = parse_padding_name(text)) {
        padding_counts.resize(padding->count);
        ++padding_counts[padding->index];
        return {};
      }
      const auto name = parse_token_name(text);
      if (!name) {
        return make_error(EBADMSG);
      }
      versions[name->token] = name->version;
      ++name_counts[name->token];
      return {};
    }));
    record.value = padding_counts.size() - std::ranges::count(padding_counts, 1U);
    return {};
  });
  if (listing.error != 0) {
    return {};
  }
  for (uint64_t token = 0; token < kTokenCount; ++token) {
    if (name_counts[token] != 1 || std::ranges::count(sampled_tokens, token) > 0) {
      log_.append_record(make_observation(listing, {.kind = Kind::kSeeToken,
                                                    .source = name_counts[token],
                                                    .key = token,
                                                    .value = versions[token]}));
    }
  }
  return versions;
}

void Client::rename_token(uint64_t token, uint64_t version) {
  record_call({.kind = Kind::kRenameToken, .key = token, .value = version}, [&](Record&) {
    return bench::rename_file(get_token_path({token, version}),
                              get_token_path({token, version + 1}));
  });
}

std::optional<std::vector<uint64_t>> Client::list_tree_directory(uint64_t tree_path) {
  std::vector<uint64_t> child_paths;
  const Record listing = record_call({.kind = Kind::kListTree, .key = tree_path}, [&](Record&) {
    return bench::list_directory(format_tree_path(tree_path), [&](std::string_view name) -> Status {
      const auto directory = parse_tree_name(name);
      if (!directory) {
        return make_error(EBADMSG);
      }
      child_paths.push_back(tree_path << 4 | *directory);
      return {};
    });
  });
  for (const uint64_t child_path : child_paths) {
    log_.append_record(make_observation(listing, {.kind = Kind::kSeeDirectory, .key = child_path}));
  }
  if (listing.error != 0) {
    return std::nullopt;
  }
  for (uint64_t path = tree_path; path != 0; path = get_parent_path(path)) {
    log_.append_record(make_observation(listing, {.kind = Kind::kSeeDirectory, .key = path}));
  }
  return child_paths;
}

std::vector<uint64_t> Client::list_tree(uint64_t tree_path) {
  std::vector<uint64_t> paths = {tree_path};
  for (const uint64_t child_path :
       list_tree_directory(tree_path).value_or(std::vector<uint64_t>())) {
    // Only concurrent moves can lead a walk deeper than there are directories.
    if (child_path >> (4 * kTreeDirectoryCount) == 0) {
      std::ranges::copy(list_tree(child_path), std::back_inserter(paths));
    }
  }
  return paths;
}

void Client::move_directory(uint64_t source_path, uint64_t target_parent_path,
                            std::optional<std::chrono::nanoseconds> descriptor_age) {
  const std::string source = format_tree_path(source_path);
  const std::string target_parent = format_tree_path(target_parent_path);
  const std::string name = source.substr(source.rfind('/') + 1);
  record_call(
      {.kind = Kind::kMoveDirectory, .key = source_path, .value = target_parent_path},
      [&](Record&) -> Status {
        if (!descriptor_age) {
          return bench::rename_file(source, target_parent + "/" + name);
        }
        const File from = TRY(File::open(format_tree_path(get_parent_path(source_path)), O_RDONLY));
        const File to = TRY(File::open(target_parent, O_RDONLY));
        std::this_thread::sleep_for(*descriptor_age);
        return bench::check_call(
            ::renameat(from.get_descriptor(), name.c_str(), to.get_descriptor(), name.c_str()),
            "renameat", source);
      });
}

void Client::audit_directories() {
  record_call({.kind = Kind::kAudit}, [&](Record& audit) -> Status {
    TRY(audit_append_logs());
    for (const uint64_t path : list_tree()) {
      audit.value |= uint64_t{1} << get_last_component(path);
    }
    return bench::list_directory(kTemporaryDirectory, [&](std::string_view name) {
      if (const auto file_id = parse_temporary_name(name)) {
        record_call({.kind = Kind::kSeeTemporary, .value = *file_id}, [&](Record&) -> Status {
          const uint64_t content_id =
              TRY(decode_file(bench::read_file(get_temporary_path(*file_id), buffer_)));
          return content_id == *file_id ? Status{} : make_error(EBADMSG);
        });
      }
      return Status{};
    });
  });
}

}  // namespace tandemfs::history
