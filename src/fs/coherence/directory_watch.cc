#include "fs/coherence/directory_watch.h"

#include "fs/coherence/session_provider.h"
#include "fs/directory/name_event_subscriber.h"

namespace tandemfs {

DirectoryWatch::DirectoryWatch(SessionProvider& sessions, InodeId directory) {
  scope_.spawn(run_in_each_session(sessions, directory));
}

Task<> DirectoryWatch::run_in_each_session(SessionProvider& sessions, InodeId directory) {
  std::ignore = co_await sessions.run_in_session([&](CoherenceContext& session) -> Task<Status> {
    co_await session.name_event_subscriber.run_watch(directory, queue_);
    co_return {};
  });
  has_failed_ = true;
  queue_.add_rescan();  // Wakes the reader.
}

}  // namespace tandemfs
