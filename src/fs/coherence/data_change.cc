#include "fs/coherence/data_change.h"

#include "base/check.h"
#include "fs/coherence/page_cache.h"
#include "fs/coherence/session_provider.h"
#include "fs/coherence/size_subscriber.h"
#include "fs/inode/inode.h"

namespace tandemfs {

Status prepare_data_change(Transaction& transaction, Inode& inode, ByteRange range,
                           uint64_t new_size) {
  // No kernel has the target of a new symbolic link.
  if (!S_ISREG(inode.mode)) {
    return {};
  }
  CHECK(transaction.data_change != nullptr);
  DataChange& change = *transaction.data_change;
  if (change.file.requires_end_of_file && range.start != inode.size) {
    return make_error(kNotAtEndOfFile);
  }
  change.inode = inode.id;
  // An allocation changes nothing that a kernel caches. It must not wait for one, because a
  // truncation may be waiting for it (KernelSize::begin_allocation).
  if (range.start >= range.end && new_size == inode.size) {
    change.must_announce_size = false;
    return {};
  }
  const bool is_append = range.start == inode.size && range.end == new_size && new_size > 0;
  TRY(SizeSubscriber::prepare_change(transaction, inode, new_size, is_append));
  // A read would have ended the buffering, so no kernel has pages.
  if ((inode.flags & kInodeFlagBuffered) != 0) {
    return {};
  }
  if (!transaction.get_guard(inode.get_resource()).is_sole_holder() ||
      transaction.get_session<CoherenceContext>().node.page_caches.contains(inode.id)) {
    TRY(PageCache::prepare_change(transaction, inode, range));
  }
  return {};
}

void prepare_owner_change(Transaction& transaction, InodeId inode) {
  CHECK(transaction.data_change != nullptr);
  transaction.data_change->inode = inode;
  transaction.data_change->must_announce_owner = true;
}

Task<Status> finish_data_change(SessionProvider& sessions, const DataChange& change) {
  co_return co_await sessions.run_in_session([&](CoherenceContext& session) -> Task<Status> {
    const uint64_t origin_id = change.file.kernel_inode_id;
    if (change.must_announce_size) {
      co_await SizeSubscriber::announce_size(session, change.inode, origin_id);
    }
    if (change.must_announce_owner) {
      co_await PermissionSubscriber::announce_change(session, change.inode, origin_id);
    }
    co_return {};
  });
}

}  // namespace tandemfs
