// The members of Directory that keep its times. See journal/directory-times.md.

#include "base/counter.h"
#include "fs/directory.h"

namespace tandemfs {
namespace {

Counter window_open_count("fs.write_windows_opened");
Counter window_close_count("fs.write_windows_closed");

constexpr int64_t kWindowNs = 1'000'000'000;
// A writer this soon after the end of a window extends it, and a later one closes it.
constexpr int64_t kWindowExtensionNs = kWindowNs / 10;
// Forgetting a reported time matters only if the wall clock is then set back.
constexpr size_t kMaxPolledDirectoryCount = 4096;
constexpr uint16_t kWindowContentionLevel = 3 * kContentionStep;
// After this many consecutive changes, a node keeps the directory's locks.
constexpr uint32_t kSoleWriterChangeCount = 8;

// A node whose clock is further behind the opener's treats the window as ended. Otherwise one fast
// clock would keep a quiet directory's time advancing for as long as it is ahead.
constexpr int64_t kMaxClockLagNs = kWindowNs / 4;

// The time since the window was opened by this node's clock, or past its end if implausible.
// The reported times run from change_time_ns, which may be ahead of every clock, at this rate.
int64_t get_window_age_ns(const DirectoryNode& root) {
  const int64_t age_ns = get_wall_time_ns() - (root.write_window_end_ns - kWindowNs);
  return age_ns < -kMaxClockLagNs ? 2 * kWindowNs : std::max<int64_t>(age_ns, 0);
}

// Nodes renew a window at different times, so that usually only one asks for the exclusive lock.
bool is_window_current(const Session& session, const DirectoryNode& root) {
  const int64_t margin_ns = kWindowNs / 4 - session.node.options.node_id % 64 * (kWindowNs / 256);
  return get_window_age_ns(root) < kWindowNs - margin_ns;
}

bool has_other_last_writer(const Session& session, const DirectoryNode& root) {
  return root.last_writer != 0 && root.last_writer != session.node.options.node_id + 1;
}

void record_writer(const Session& session, DirectoryNode& root) {
  if (has_other_last_writer(session, root)) {
    root.migration_count = kSoleWriterChangeCount;
  } else if (root.migration_count > 0) {
    --root.migration_count;
  }
  root.last_writer = session.node.options.node_id + 1;
}

void advance_times(DirectoryNode& root) {
  root.change_time_ns = std::max(get_wall_time_ns(), root.change_time_ns + 1);
  root.modification_time_ns = root.change_time_ns;
}

// Sets the times to the end of the window, which is later than any time reported within it.
void close_write_window(DirectoryNode& root) {
  if (std::exchange(root.write_window_end_ns, 0) != 0) {
    window_close_count.add();
    root.change_time_ns += kWindowNs;
    root.modification_time_ns = root.change_time_ns;
  }
}

// Starts or extends the window. Only a change of an entry does so, because it advances the times.
void open_write_window(DirectoryNode& root) {
  window_open_count.add();
  if (root.write_window_end_ns != 0) {
    root.change_time_ns += std::min(get_window_age_ns(root), kWindowNs);
  }
  advance_times(root);
  root.write_window_end_ns = get_wall_time_ns() + kWindowNs;
}

}  // namespace

bool is_written_by_several_nodes(const Session& session, const DirectoryNode& root) {
  return root.migration_count > 0 || has_other_last_writer(session, root);
}

Task<Status> Directory::prepare_change() const {
  const Session& session = transaction_->get_session();
  if (session.hints.is_shared(inode.directory_root_address) ||
      session.locks->get_cached_mode(get_root_resource()) == LockMode::kShared) {
    const DirectoryNode root = CO_TRY(co_await read_root(LockMode::kShared));
    if (is_window_current(session, root)) {
      co_return {};
    }
  }
  co_return co_await transaction_->lock(get_root_resource(), LockMode::kExclusive);
}

Task<Status> Directory::record_change(int subdirectory_count_change) const {
  // A window stays valid until it is closed, even after its end, so the shared lock suffices.
  if (subdirectory_count_change == 0 &&
      transaction_->get_guard(get_root_resource()).get_mode() == LockMode::kShared) {
    co_return {};
  }
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kExclusive));
  root.subdirectory_count += subdirectory_count_change;
  const bool is_in_window = get_window_age_ns(root) < kWindowNs + kWindowExtensionNs;
  if (is_window_current(transaction_->get_session(), root)) {
    if (subdirectory_count_change == 0) {
      co_return {};
    }
  } else if (root.has_children != 0 &&
             (is_in_window || (update_contention(*transaction_, root) >= kWindowContentionLevel &&
                               is_written_by_several_nodes(transaction_->get_session(), root)))) {
    open_write_window(root);
  } else {
    close_write_window(root);
    advance_times(root);
  }
  record_writer(transaction_->get_session(), root);
  root.store(*transaction_);
  co_return {};
}

Task<Status> Directory::set_modification_time(int64_t time_ns) const {
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kExclusive));
  close_write_window(root);
  root.modification_time_ns = time_ns;
  root.store(*transaction_);
  co_return {};
}

Task<Result<Attributes>> Directory::get_attributes() const {
  DirectoryNode root = CO_TRY(co_await read_root(LockMode::kShared));
  if (root.write_window_end_ns != 0) {
    LocalNode& node = transaction_->get_session().node;
    if (node.last_window_times_ns.size() > kMaxPolledDirectoryCount) {
      node.last_window_times_ns.clear();
    }
    int64_t& last_time_ns = node.last_window_times_ns[root.get_address()];
    // The low bits are the node id, so that two nodes never report the same time.
    const int64_t earliest_ns =
        std::max(root.change_time_ns + get_window_age_ns(root), last_time_ns);
    const int64_t time_ns =
        (earliest_ns / kMaxNodeCount + 1) * kMaxNodeCount + node.options.node_id;
    if (time_ns < root.change_time_ns + kWindowNs) {
      root.modification_time_ns = root.change_time_ns = last_time_ns = time_ns;
    } else {
      // From now on, every change must update the times.
      CO_TRY(co_await transaction_->lock(root.resource, LockMode::kExclusive));
      close_write_window(root);
      root.store(*transaction_);
    }
  }
  Attributes attributes = inode.get_attributes();
  attributes.link_count =
      inode.link_count == 0
          ? 0
          : static_cast<uint32_t>(std::min<uint64_t>(2 + root.subdirectory_count, UINT32_MAX));
  attributes.size = attributes.allocated_bytes = kBlockBytes;
  attributes.modification_time_ns = root.modification_time_ns;
  attributes.change_time_ns = std::max(attributes.change_time_ns, root.change_time_ns);
  co_return attributes;
}

}  // namespace tandemfs
