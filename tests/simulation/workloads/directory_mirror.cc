#include "simulation/workloads/directory_mirror.h"

#include <fmt/ranges.h>

#include <boost/scope_exit.hpp>
#include <set>

#include "fs/coherence/directory_watch.h"

namespace tandemfs {
namespace {

using Names = std::set<std::string>;

constexpr Duration kQuietTime = std::chrono::milliseconds(200);

Task<Result<Names>> list_names(FileSystem& file_system, InodeId directory) {
  const std::unique_ptr<DirectoryListing> listing = file_system.open_listing(directory);
  Names names;
  for (uint64_t cookie = 0;;) {
    const std::vector<ListedEntry> entries = CO_TRY(co_await listing->read_entries(cookie, 100));
    if (entries.empty()) {
      co_return names;
    }
    std::ranges::transform(entries, std::inserter(names, names.end()), &ListedEntry::name);
    cookie = entries.back().cookie;
  }
}

Task<Status> follow_events(FileSystem& file_system, InodeId directory,
                           const std::function<bool()>& should_stop) {
  const std::unique_ptr<DirectoryWatch> watch = file_system.watch_directory(directory);
  NameEventQueue& queue = watch->get_queue();
  std::optional<Names> names;
  for (bool is_last_wait = false; !is_last_wait;) {
    is_last_wait = should_stop();
    while (co_await queue.wait_for_event(get_time() + kQuietTime)) {
      const NameEvent event = queue.take_event();
      if (event.kind == NameEvent::Kind::kRescan) {
        names = CO_TRY(co_await list_names(file_system, directory));
      } else if (event.kind == NameEvent::Kind::kAdded) {
        names.value().insert(event.name);
      } else {
        names.value().erase(event.name);
      }
    }
  }
  if (!names) {
    co_return make_error(EPROTO, "a watch has had no event");
  }
  const Names expected = CO_TRY(co_await list_names(file_system, directory));
  std::vector<std::string> wrong_names;
  std::ranges::set_symmetric_difference(*names, expected, std::back_inserter(wrong_names));
  co_return wrong_names.empty()
      ? Status()
      : make_error(EPROTO, fmt::format("the events of a watch are wrong about {}", wrong_names));
}

}  // namespace

Task<Status> mirror_directory(FileSystem& file_system, const Workload& workload,
                              std::function<bool()> should_stop) {
  const Credentials root_user;
  const Attributes parent = CO_TRY(
      co_await file_system.lookup(root_user, file_system.get_root(), workload.directory_name));
  const Result<Attributes> directory =
      co_await file_system.lookup(root_user, parent.id, workload.type.subdirectories.back());
  file_system.drop_references(parent.id, 1);
  const InodeId id = CO_TRY(directory).id;
  BOOST_SCOPE_EXIT_ALL(&) { file_system.drop_references(id, 1); };
  co_return co_await follow_events(file_system, id, should_stop);
}

}  // namespace tandemfs
