#include "history/recorder/layout.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <charconv>

#include "bench/posix.h"
#include "history/record.h"

namespace tandemfs::history {
namespace {

// Returns the hexadecimal number after the first occurrence of `marker`.
std::optional<uint64_t> parse_field(std::string_view name, std::string_view marker) {
  const size_t offset = name.find(marker);
  uint64_t value = 0;
  if (offset == std::string_view::npos ||
      std::from_chars(name.begin() + offset + marker.size(), name.end(), value, 16).ec !=
          std::errc()) {
    return std::nullopt;
  }
  return value;
}

std::string get_file_name(uint64_t file_id) {
  return fmt::format("file-{:x}.mx.mail.example", file_id);
}

std::optional<TokenName> parse_versioned_name(std::string_view name, std::string_view marker,
                                              uint64_t token_count) {
  const auto token = parse_field(name, marker);
  const auto version = parse_field(name, "version-");
  if (!token || !version || *token >= token_count) {
    return std::nullopt;
  }
  return TokenName{*token, *version};
}

Status create_durable_file(const std::string& path) {
  return TRY(bench::File::open(path, O_WRONLY | O_CREAT)).sync();
}

Status create_durable_directory(const std::string& path) {
  TRY(bench::create_directory(path));
  return bench::sync_directory(path);
}

Status create_register(uint64_t key) {
  const RegisterType type = get_register_type(key);
  if (type == RegisterType::kLockFile || type == RegisterType::kLockDirectory) {
    return {};
  }
  const std::string path = get_register_path(key);
  bench::File file = TRY(bench::File::open(path, O_WRONLY | O_CREAT));
  TRY(bench::check_call(::fchmod(file.get_descriptor(), 0600), "fchmod", path));
  if (type >= RegisterType::kByte) {
    TRY(file.write_all(Bytes(kRegisterFileBytes, 0)));
  }
  return file.sync();
}

}  // namespace

std::string get_temporary_path(uint64_t file_id) {
  return fmt::format("{}/{}", kTemporaryDirectory, get_file_name(file_id));
}

std::string get_polled_directory(uint64_t group_key) {
  return fmt::format("{}/polled/{}", kRootDirectory, group_key - kPolledKeyBase);
}

std::string get_name_path(uint64_t group_key, uint8_t name) {
  if (is_polled_key(group_key)) {
    return get_polled_directory(group_key) + "/message";
  }
  // Keeping the temporary name, as mail software does, lets a node predict the target.
  if (is_file_id(group_key)) {
    return fmt::format("{}/new/{}", kRootDirectory, get_file_name(group_key));
  }
  return fmt::format("{}/{}/group-{:x}-{}.mx.mail.example", kRootDirectory,
                     name < kNamesPerGroup / 2 ? "new" : "cur", group_key, name);
}

std::string get_token_path(TokenName name) {
  // The length makes one listing span several FUSE requests and several directory pages.
  return fmt::format("{}/token-{:x}.mx.mail.example,S=4096,W=4183:2,version-{:x}", kTokenDirectory,
                     name.token, name.version);
}

std::string get_counter_path(uint64_t counter) {
  return fmt::format("{}/counter-{}", kRootDirectory, counter);
}

std::string get_append_log_path(uint64_t append_log) {
  return fmt::format("{}/append-{}", kRootDirectory, append_log);
}

std::string get_register_path(uint64_t key) {
  const uint64_t file_key = get_register_type(key) == RegisterType::kAdjacentByte ? key - 1 : key;
  return fmt::format("{}/registers/{}-{}", kRootDirectory, get_register_type_name(file_key),
                     file_key);
}

int64_t get_register_offset(uint64_t key) {
  return get_register_type(key) == RegisterType::kAdjacentByte ? 3072 : 1024;
}

std::string get_queue_path(uint64_t queue) {
  return fmt::format("{}/queue-{}", kRootDirectory, queue);
}

std::string get_job_path(TokenName name) {
  return fmt::format("{}/job-{:x}-version-{:x}", get_queue_path(get_job_queue(name.version)),
                     name.token, name.version);
}

std::string format_tree_path(uint64_t tree_path) {
  return tree_path == 0 ? fmt::format("{}/tree", kRootDirectory)
                        : fmt::format("{}/branch-{}", format_tree_path(get_parent_path(tree_path)),
                                      get_last_component(tree_path));
}

std::optional<uint64_t> parse_temporary_name(std::string_view name) {
  return parse_field(name, "file-");
}

std::optional<TokenName> parse_token_name(std::string_view name) {
  return parse_versioned_name(name, "token-", kTokenCount);
}

std::optional<TokenName> parse_job_name(std::string_view name) {
  return parse_versioned_name(name, "job-", kJobCount);
}

std::optional<PaddingName> parse_padding_name(std::string_view name) {
  const auto index = parse_field(name, "padding-");
  const auto count = parse_field(name, "-of-");
  return index && index < count ? std::optional(PaddingName{*index, count.value_or(0)})
                                : std::nullopt;
}

std::optional<uint64_t> parse_tree_name(std::string_view name) {
  const auto directory = parse_field(name, "branch-");
  return directory >= 1U && directory <= kTreeDirectoryCount ? directory : std::nullopt;
}

Status create_layout(uint64_t padding_count) {
  if (::access(kReadyPath, F_OK) == 0) {
    return make_error(EEXIST, fmt::format("{} exists: remove {}/, which an earlier recording used",
                                          kReadyPath, kRootDirectory));
  }
  for (const char* suffix :
       {"", "/tmp", "/new", "/cur", "/tokens", "/polled", "/tree", "/registers"}) {
    TRY(create_durable_directory(fmt::format("{}{}", kRootDirectory, suffix)));
  }
  for (uint64_t index = 0; index < kPolledDirectoryCount; ++index) {
    TRY(create_durable_directory(get_polled_directory(kPolledKeyBase + index)));
  }
  for (uint64_t directory = 1; directory <= kTreeDirectoryCount; ++directory) {
    TRY(create_durable_directory(format_tree_path(directory)));
  }
  for (uint64_t queue = 0; queue < kQueueCount; ++queue) {
    TRY(create_durable_directory(get_queue_path(queue)));
  }
  for (uint64_t job = 0; job < kJobCount; ++job) {
    TRY(create_durable_directory(get_job_path({job, 0})));
  }
  for (uint64_t index = 0; index < padding_count; ++index) {
    TRY(bench::File::open(
        fmt::format("{}/padding-{:x}-of-{:x}", kTokenDirectory, index, padding_count),
        O_WRONLY | O_CREAT));
  }
  for (uint64_t token = 0; token < kTokenCount; ++token) {
    TRY(create_durable_file(get_token_path({token, 0})));
  }
  for (uint64_t counter = 0; counter < kCounterCount; ++counter) {
    TRY(create_durable_file(get_counter_path(counter)));
  }
  for (uint64_t append_log = 0; append_log < kAppendLogCount; ++append_log) {
    TRY(create_durable_file(get_append_log_path(append_log)));
  }
  for (uint64_t key = 0; key < kRegisterCount; ++key) {
    TRY(create_register(key));
  }
  return create_durable_file(kReadyPath);
}

}  // namespace tandemfs::history
