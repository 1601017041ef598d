#include "fs/coherence/directory_watch.h"

#include "fs/coherence/session_provider.h"
#include "fs/directory/name_event_subscriber.h"

namespace tandemfs {

DirectoryWatch::DirectoryWatch(SessionProvider& sessions, InodeId directory) {
  scope_.spawn(run_in_each_session(sessions, directory));
}

Task<> DirectoryWatch::run_in_each_session(SessionProvider& sessions, InodeId directory) {
  const Status status = co_await sessions.run_in_session([&](CoherenceContext& session) {
    return session.name_event_subscriber.run_watch(directory, queue_);
  });
  error_ = status.error().code == ENOENT ? ENOENT : EIO;
  queue_.add_rescan();  // Wakes the reader.
}

}  // namespace tandemfs
