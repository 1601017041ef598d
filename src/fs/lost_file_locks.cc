#include "fs/lost_file_locks.h"

#include <fcntl.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

// An unrelated thread becomes a former holder only if it receives the descriptor over a socket, or
// if its ID is reused.
constexpr Duration kRelationLifetime = std::chrono::seconds(1);

Counter refused_change_count("fs.writes_refused_after_lock_loss");

}  // namespace

void LostFileLocks::add_lock(const FileLockOwner& owner, const std::set<uint64_t>& handles,
                             uint32_t uid) {
  locks_[owner] = {handles, uid};
  handles_.insert(handles.begin(), handles.end());
  owner_ids_.insert(owner.id);
  uids_.insert(uid);
  ++loss_count_;
}

void LostFileLocks::remove_lock(const FileLockOwner& owner) {
  if (const auto lock = locks_.extract(owner)) {
    for (const uint64_t handle : lock.mapped().handles) {
      handles_.extract(handle);
    }
    owner_ids_.extract(owner.id);
    uids_.extract(lock.mapped().uid);
  }
}

void LostFileLocks::record_open(InodeId inode, const Writer& writer, int open_flags) {
  if ((open_flags & O_ACCMODE) == O_RDWR) {
    page_users_[{inode, writer.file.handle}].read_write_opener = writer;
  }
}

void LostFileLocks::record_page_read(InodeId inode, const Writer& writer) {
  page_users_[{inode, writer.file.handle}].last_reader = writer;
}

// A process of root may have changed its user ID since it set the lock.
bool LostFileLocks::may_be_former_holder(uint32_t uid) const {
  return uids_.contains(uid) || uids_.contains(0);
}

LostFileLocks::Relation LostFileLocks::classify_process(const ProcessSnapshot& process,
                                                        uint32_t uid) const {
  if (process.has_unknown_handle && may_be_former_holder(uid)) {
    return Relation::kFormerHolder;
  }
  for (const auto& [owner, lock] : locks_) {
    for (const uint64_t handle : lock.handles) {
      // A mapping keeps the description, and its locks, without a descriptor.
      const auto users = page_users_.find({owner.inode, handle});
      if (process.handles.contains(handle) ||
          (users != page_users_.end() && users->second.last_reader &&
           process.thread_ids.contains(users->second.last_reader->thread_id))) {
        return Relation::kFormerHolder;
      }
    }
  }
  // The kernel removes a descriptor from its table before it reports the close.
  for (const auto& [thread_id, handle] : closing_descriptors) {
    if (process.thread_ids.contains(thread_id) && handles_.contains(handle)) {
      return Relation::kFormerHolder;
    }
  }
  return process.has_descriptors ? Relation::kUnrelated : Relation::kWithoutDescriptors;
}

Task<LostFileLocks::Relation> LostFileLocks::classify_writer(Writer writer) {
  if (empty()) {
    co_return Relation::kUnrelated;
  }
  if (handles_.contains(writer.file.handle) || owner_ids_.contains(writer.file.lock_owner)) {
    co_return Relation::kFormerHolder;
  }
  if (writer.thread_id == 0 || !inspector_) {
    co_return Relation::kUnknown;
  }
  CachedRelation& cached = cached_relations_[writer.thread_id % cached_relations_.size()];
  if (cached.thread_id == writer.thread_id && cached.loss_count == loss_count_ &&
      get_time() < cached.expiry) {
    co_return cached.relation;
  }
  std::set<uint64_t> inode_numbers;
  for (const auto& [owner, lock] : locks_) {
    inode_numbers.insert(owner.inode.number);
  }
  const uint64_t loss_count = loss_count_;
  const auto process = co_await inspector_(writer.thread_id, std::move(inode_numbers));
  const Relation relation = process ? classify_process(*process, writer.uid) : Relation::kUnknown;
  if (relation != Relation::kFormerHolder) {
    cached = {writer.thread_id, relation, loss_count, get_time() + kRelationLifetime};
  }
  co_return relation;
}

Task<bool> LostFileLocks::is_call_by_former_holder(Writer writer) {
  const Relation relation = co_await classify_writer(writer);
  co_return relation == Relation::kFormerHolder ||
      (relation == Relation::kUnknown && may_be_former_holder(writer.uid));
}

Task<bool> LostFileLocks::is_write_by_former_holder(Writer writer) {
  const Relation relation = co_await classify_writer(writer);
  co_return relation == Relation::kFormerHolder ||
      (relation != Relation::kUnrelated && may_be_former_holder(writer.uid));
}

Task<Status> LostFileLocks::check_change(Writer writer, InodeId inode) {
  Task<bool> is_refused = writer.file.is_write_back ? is_mapped_by_former_holder(inode)
                                                    : is_call_by_former_holder(writer);
  if (co_await is_refused) {
    refused_change_count.add();
    co_return make_error(EIO);
  }
  co_return {};
}

Task<bool> LostFileLocks::is_mapped_by_former_holder(InodeId inode) {
  // The table may change during an inspection.
  for (uint64_t handle = 0;;) {
    const auto entry = page_users_.upper_bound({inode, handle});
    if (entry == page_users_.end() || entry->first.first != inode) {
      co_return false;
    }
    handle = entry->first.second;
    if (const auto [opener, reader] = entry->second; opener) {
      std::set<Relation> relations;
      for (const Writer& user : {*opener, reader.value_or(*opener)}) {
        relations.insert(co_await classify_writer(user));
      }
      if (relations.contains(Relation::kFormerHolder) ||
          (!relations.contains(Relation::kUnrelated) && may_be_former_holder(opener->uid))) {
        co_return true;
      }
    }
  }
}

}  // namespace tandemfs
