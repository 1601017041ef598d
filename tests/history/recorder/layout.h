#pragma once

// The recorder's paths, relative to the mount.

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tandemfs::history {

// It has the tmp/, new/ and cur/ of `tandemfs bench`, which can therefore prefill it.
inline constexpr std::string_view kRootDirectory = "history";
inline constexpr const char* kTemporaryDirectory = "history/tmp";
inline constexpr const char* kTokenDirectory = "history/tokens";
// Exists once the layout is complete and durable.
inline constexpr const char* kReadyPath = "history/ready";

inline constexpr size_t kRegisterFileBytes = 4096;

struct TokenName {
  uint64_t token = 0;
  uint64_t version = 0;
};

std::string get_temporary_path(uint64_t file_id);
std::string get_name_path(uint64_t group_key, uint8_t name);
std::string get_polled_directory(uint64_t group_key);
std::string get_token_path(TokenName name);
std::string get_counter_path(uint64_t counter);
std::string get_append_log_path(uint64_t append_log);
std::string get_register_path(uint64_t key);
// The position of a byte register in its file.
int64_t get_register_offset(uint64_t key);
std::string get_queue_path(uint64_t queue);
std::string get_job_path(TokenName name);
std::string format_tree_path(uint64_t tree_path);

std::optional<uint64_t> parse_temporary_name(std::string_view name);
std::optional<TokenName> parse_token_name(std::string_view name);
std::optional<TokenName> parse_job_name(std::string_view name);
// The name of each padding file states how many there are.
struct PaddingName {
  uint64_t index;
  uint64_t count;
};
std::optional<PaddingName> parse_padding_name(std::string_view name);
std::optional<uint64_t> parse_tree_name(std::string_view name);

// Creates the directories and version 0 of each token under the working directory.
// Fails with EEXIST if an earlier recording has used it.
Status create_layout(uint64_t padding_count);

}  // namespace tandemfs::history
