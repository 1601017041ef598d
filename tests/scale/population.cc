#include "scale/population.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/counter.h"

namespace tandemfs::scale {
namespace {

// A body for every file would take eight times the space of the inodes.
constexpr uint64_t kFilesPerBody = 100;

Task<Result<InodeId>> open_directory(FileSystem& file_system, InodeId parent, std::string name) {
  const Credentials root;
  Result<Attributes> directory =
      co_await file_system.create(root, parent, name, {.mode = S_IFDIR | 0755});
  if (!directory && directory.error().code == EEXIST) {
    directory = co_await file_system.lookup(root, parent, name);
  }
  co_return directory.map(&Attributes::id);
}

}  // namespace

std::string format_file_name(char kind, uint64_t batch, uint64_t index) {
  return fmt::format("{}{:012}.{:08}.host.test", kind, batch, index);
}

Task<Result<Directories>> open_directories(FileSystem& file_system) {
  const InodeId parent =
      CO_TRY(co_await open_directory(file_system, file_system.get_root(), "hot"));
  Directories directories;
  directories.temporary = CO_TRY(co_await open_directory(file_system, parent, "tmp"));
  directories.hot = CO_TRY(co_await open_directory(file_system, parent, "new"));
  directories.mail = CO_TRY(co_await open_directory(file_system, file_system.get_root(), "mail"));
  co_return directories;
}

Task<Status> create_file(FileSystem& file_system, InodeId directory, std::string name,
                         ByteSpan content) {
  const Credentials root;
  const Attributes file =
      CO_TRY(co_await file_system.create(root, directory, name, {.mode = S_IFREG | 0644}));
  if (!content.empty()) {
    CO_TRY(co_await file_system.write(root, file.id, 0, content));
  }
  file_system.drop_references(file.id, 1);
  co_return Status();
}

Task<Status> create_batch(FileSystem& file_system, Directories directories, uint64_t batch) {
  const Bytes body(kBlockBytes, 'x');
  const InodeId mailbox =
      CO_TRY(co_await open_directory(file_system, directories.mail, std::to_string(batch)));
  for (uint64_t index = 0; index < kFilesPerBatch; ++index) {
    CO_TRY(co_await create_file(file_system, index < kMailboxFileCount ? mailbox : directories.hot,
                                format_file_name(kPopulationKind, batch, index),
                                index % kFilesPerBody == 0 ? body : ByteSpan()));
  }
  file_system.drop_references(mailbox, 1);
  co_return Status();
}

Costs get_process_costs() {
  const auto values = Counter::get_all_values();
  Costs costs;
  std::ranges::transform(kCostCounterNames, costs.begin(),
                         [&](const char* name) { return values.at(name); });
  return costs;
}

}  // namespace tandemfs::scale
