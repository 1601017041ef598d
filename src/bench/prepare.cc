#include "bench/prepare.h"

#include <fmt/format.h>

#include <charconv>
#include <filesystem>

#include "bench/message.h"
#include "bench/phase.h"
#include "bench/posix.h"

namespace tandemfs::bench {
namespace {

Status create_mailbox(const std::string& path, mode_t mode = 0755) {
  for (const char* suffix : {"", "/tmp", "/new", "/cur"}) {
    TRY(create_directory(path + suffix, mode));
  }
  return {};
}

// Also creates the directories of the domain and the user.
Status create_maildir(const std::filesystem::path& path) {
  TRY(create_directory(path.parent_path().parent_path().string()));
  TRY(create_directory(path.parent_path(), 0700));
  return create_mailbox(path, 0700);
}

// Creates this generator's share of items 0 to total_count - 1, except those that its marker file
// counts as created.
Status create_missing_items(
    RunState& state, const std::vector<size_t>& mount_indexes, std::string_view label,
    uint64_t total_count,
    const std::function<Status(size_t mount_index, uint64_t item)>& create_item) {
  const GroupOptions& group = state.options.group;
  const uint64_t item_count = group.get_share(total_count);
  const std::string marker_path =
      fmt::format("{}/{}/{}{}.count", state.options.mounts[0], state.options.workload.directory,
                  label, group.size == 1 ? "" : fmt::format("-{}-of-{}", group.index, group.size));
  uint64_t existing_count = 0;
  Bytes buffer;
  if (const auto content = read_file(marker_path, buffer)) {
    const std::string_view text = as_string_view(*content);
    std::from_chars(text.data(), text.data() + text.size(), existing_count);
  }
  if (existing_count >= item_count) {
    return {};
  }
  TRY(distribute_items(state, mount_indexes, label, item_count - existing_count,
                       [&](size_t mount_index, uint64_t item) {
                         return create_item(mount_index,
                                            (existing_count + item) * group.size + group.index);
                       }));
  File marker = TRY(File::open(marker_path, O_WRONLY | O_CREAT | O_TRUNC));
  TRY(marker.write_all(as_byte_span(fmt::format("{}\n", item_count))));
  return marker.sync();
}

}  // namespace

Status prepare_directory(RunState& state, const std::vector<size_t>& mount_indexes) {
  const BenchOptions& options = state.options;
  const Workload& workload = state.workload;
  const std::string& directory = options.workload.directory;
  TRY(create_mailbox(options.mounts[0] + "/" + directory));
  for (const std::string& mount : options.mounts) {
    if (const Status status = sync_directory(fmt::format("{}/{}", mount, directory)); !status) {
      return make_error(status.error().code,
                        status.error().message + "; all --mounts must show one filesystem");
    }
  }
  if (options.workload.has_many_mailboxes()) {
    return create_missing_items(state, mount_indexes, "mailboxes", workload.get_mailbox_count(),
                                [&](size_t, uint64_t mailbox) {
                                  const std::string path = workload.get_mailbox_path(mailbox);
                                  return options.workload.layout == Layout::kMaildirs
                                             ? create_maildir(path)
                                             : create_mailbox(path);
                                });
  }
  return create_missing_items(state, mount_indexes, "prefill", options.prefill_count,
                              [&](size_t mount_index, uint64_t item) -> Status {
                                const std::string path = fmt::format(
                                    "{}/new/1700000000.R{:016x}P{}.{}", directory, mix_bits(item),
                                    item, format_host_name(options.get_host(mount_index)));
                                return TRY(File::open(path, O_WRONLY | O_CREAT)).close();
                              });
}

Status remove_deliveries(RunState& state, const std::vector<size_t>& mount_indexes) {
  return distribute_items(
      state, mount_indexes, "cleanup", state.get_started_count(), [&](size_t, uint64_t id) {
        return state.workload.get_name_id(id) == id
                   ? ignore_error(unlink_file(state.workload.get_delivered_path(id)), ENOENT)
                   : Status{};
      });
}

}  // namespace tandemfs::bench
