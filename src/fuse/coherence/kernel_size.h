#pragma once

// The size in the kernel inode of an open file. See journal/kernel-size.md.
//
// A WRITE does not say whether its offset is the caller's or that size. The kernel reads the size
// under i_rwsem, at some time after the last request that held it. This class therefore keeps every
// size that the kernel may have had since that request.
//
// A reply that changes the kernel's size makes it zero cached bytes around the end of the file, at
// an unknown later time. Only a store therefore raises the size, and only while the kernel is not
// processing a reply that could lower it again. Only a reply under i_rwsem may lower it, because
// the next request under i_rwsem proves that the kernel has finished with that reply.

#include <atomic>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

#include "fs/coherence/size_subscriber.h"
#include "fs/node/file_system.h"
#include "fuse/coherence/size_channel.h"
#include "fuse/nodes/notifier.h"
#include "runtime/ready_or_task.h"

namespace tandemfs {

class ConnectionState;
class PageCache;

class KernelSize final : public KernelFile {
 public:
  KernelSize(FileSystem& file_system, Notifier& notifier, SizeChannel& channel,
             const KernelNode& node, ConnectionState& connection);

  // An earlier process has recorded only `append_offsets` of the size. update_restored_size must
  // follow. A request that depends on the size does not wait for that, and starts its own update.
  void restore_append_offsets(SizeBounds append_offsets);
  // Raises the kernel's size if the file has outgrown those offsets, for which no request need be
  // served. Starts an update if it may have shrunk.
  Task<> correct_restored_size();
  // The object may be destroyed meanwhile.
  Task<> update_restored_size();
  bool awaits_restored_update() const { return awaits_restored_update_; }
  Task<> update_size_if_stale();

  Task<> update_size() override;
  // Leaves a restored size to update_restored_size.
  Task<> verify_size() override;
  Task<> wait_for_write_call() override;
  void record_announcing_change() override;
  Task<std::optional<uint64_t>> read_call_byte_count(uint32_t thread_id) override;

  // Precedes a reply that shows data up to `size`, which a mapping must then be able to reach.
  // The object may be destroyed meanwhile.
  Task<> raise_size(uint64_t size);
  // The same for a GETATTR of `thread_id`, which may be a permission check under i_rwsem.
  ReadyOrTask<> prepare_attribute_reply(pid_t thread_id, uint64_t size);
  // Precedes the reply to a fill that ends early, at `end_offset`. The kernel may ignore that end,
  // and would then serve zeros up to its own size. Returns false if that size may still be larger.
  Task<bool> prepare_short_fill(uint64_t end_offset, const PageCache& cache);
  // Returns the attributes for the reply to SETATTR, whose size the kernel has at least, or nullopt
  // if the object is destroyed meanwhile.
  Task<std::optional<Result<Attributes>>> prepare_attribute_change_reply();
  // Returns the attributes for the GETATTR of lseek, whose size the kernel then has. The kernel may
  // ignore that reply, and its caller's i_rwsem blocks an update, so a helper thread's GETATTR
  // lowers the size first.
  Task<Result<Attributes>> prepare_seek_reply();
  bool is_seek_helper(pid_t thread_id) const {
    return seek_helper_id_ && *seek_helper_id_ == thread_id;
  }
  Task<Result<Attributes>> prepare_seek_helper_reply();
  // Precedes any other reply, which would make the kernel ignore the helper's. The object may be
  // destroyed meanwhile.
  Task<> wait_for_seek_helper();
  bool is_delaying_replies() const { return is_delaying_replies_; }
  // Precedes the grant of a file lock, whose last holder may have changed the size unannounced.
  Task<> prepare_lock_reply();
  // Precedes the reply to a FALLOCATE after which the file has at least `min_size` bytes.
  Task<> prepare_allocation_reply(uint64_t min_size);
  // Precedes a reply with `size` to a request that may not hold i_rwsem. Makes the kernel ignore
  // the reply if it could change the size.
  void record_unlocked_reply(uint64_t size);

  // SizeChannel::call_with_file, during which no read of the size makes the kernel ignore replies.
  // Evaluates to nullopt if the object is destroyed meanwhile.
  Task<std::optional<Result<uint64_t>>> call_with_file(SizeChannel::FileFunction function);
  // Causes the SETATTR of SizeChannel. Returns the value of finished_update_count_ after it.
  uint64_t request_update();
  // Whether the kernel may be raising its size from `kernel_size` at this moment.
  bool is_growing(uint64_t kernel_size) const {
    return is_storing_ || kernel_size < std::max(node_.kernel_size.min, stored_size_);
  }
  bool is_changing() const { return is_changing_; }

  // The kernel takes `size`, under no lock, at some time before the first use of `handle`.
  void record_opening_size(uint64_t handle, uint64_t size);
  void record_release(uint64_t handle) { opening_sizes_.erase(handle); }

  // Starts any request that holds i_rwsem.
  void confirm_last_reply();
  // Starts WRITE, SETATTR or FALLOCATE, which hold i_rwsem and may wait for other nodes.
  void begin_change(bool may_announce = true);
  // Precedes begin_change for a WRITE.
  void record_write_request(pid_t thread_id);
  // Replaces begin_change for a FALLOCATE. Until record_announcing_change, it waits for no other
  // kernel, so another node's truncation waits for it without a timeout.
  void begin_allocation();
  // Starts the SETATTR of SizeChannel.
  void begin_own_request();
  // One of these precedes the reply. The size is nullopt if the request has failed.
  void end_write(uint64_t handle, uint64_t offset, const Result<WriteResult>& result);
  void end_attribute_change(std::optional<uint64_t> size, bool is_size_in_reply);
  void end_allocation(std::optional<uint64_t> min_size);

  // Whether the offset of the current WRITE may be the kernel's size.
  bool may_be_append_offset(uint64_t offset) const;
  // The same, with fewer false positives, at the cost of a system call.
  Task<bool> confirm_append_offset(uint64_t offset);
  // Whether the kernel learns the size before a repetition of the current call.
  bool can_update() const { return !has_update_failed_; }
  // Whether the current SETATTR may be the kernel's own, which undoes a failed asynchronous write.
  // Its request equals that of an ftruncate to the kernel's size, and may follow no WRITE.
  bool may_be_rollback(const AttributeChanges& changes) const;
  // Decides that by procfs. Fails if it cannot be decided.
  Task<Result<bool>> is_rollback(pid_t thread_id, uint64_t size);

 private:
  struct PendingStore {
    bool is_applied = false;    // The kernel raises its size before it waits for the store's page.
    bool needs_update = false;  // False if it completes within a request that holds i_rwsem.
  };

  bool has_unapplied_store_above(uint64_t size) const;
  Task<bool> has_current_size(Instant deadline);
  Task<Result<Attributes>> store_current_size();
  Task<> store_size(uint64_t size, bool needs_update,
                    Instant confirmation_deadline = Instant::max());
  Task<> run_store_for_getattr(pid_t thread_id, uint64_t size);
  Task<> store_size_for_getattr(pid_t thread_id, uint64_t size);
  // Returns null if the kernel has at least `size`.
  std::shared_ptr<PendingStore> start_store(uint64_t size, bool needs_update);
  // `confirmation_deadline` ends only a wait for has_unconfirmed_reply_.
  Task<> wait_for_store(std::shared_ptr<PendingStore> store, Instant confirmation_deadline);
  Task<> run_store(uint64_t size, std::shared_ptr<PendingStore> store);
  // The kernel may take `size` from a reply.
  void record_reply(uint64_t size);
  Task<bool> wait_for_change_end(Instant deadline);
  Task<Result<uint64_t>> read_kernel_size(Instant deadline);
  Task<Result<uint64_t>> run_exclusive_read(Task<Result<uint64_t>> read);
  void limit_stored_size(uint64_t size);
  void end_change();
  void end_seek(uint64_t size);
  Task<> run_seek_helper();
  void record_extension(uint64_t min_size);
  bool is_recent_size(uint64_t size) const;
  void add_recent_size(uint64_t size);
  void add_possible_size(uint64_t size);
  void reset_recent_sizes();
  void set_append_offsets(SizeBounds offsets);
  Task<> run_updates();
  Task<> lower_size_by_getattr();

  FileSystem& file_system_;
  Notifier& notifier_;
  SizeChannel& channel_;
  const KernelNode& node_;
  ConnectionState& connection_;

  boost::container::small_flat_set<uint64_t, 2> recent_sizes_;
  bool has_unrecorded_sizes_ = false;
  SizeBounds append_offsets_;  // Of all recent sizes, including the unrecorded ones.
  boost::container::small_flat_map<uint64_t, uint64_t, 1> opening_sizes_;  // By handle.

  bool is_changing_ = false;
  bool may_be_announcing_ = false;  // That change may wait for the kernels of other nodes.
  bool is_allocating_ = false;      // That change is an allocation, and waits for none.
  bool is_reading_inode_ = false;   // For a request under i_rwsem that changes nothing.
  bool is_reading_size_ = false;
  bool is_storing_ = false;
  pid_t last_writer_id_ = 0;  // The thread of the latest WRITE.
  Instant last_fill_wait_time_ = Instant::min();
  // No request under i_rwsem has arrived since the last reply that could lower the size.
  bool has_unconfirmed_reply_ = false;
  bool is_last_request_own_ = false;  // The last one under i_rwsem is the SETATTR of SizeChannel.
  uint64_t max_added_size_ = 0;       // Since store_current_size began to read the inode.
  boost::container::flat_map<uint64_t, std::shared_ptr<PendingStore>>
      unapplied_stores_;  // By size.
  // The largest size that a store has set since the last reply that could lower it.
  uint64_t stored_size_ = 0;
  uint64_t reply_count_ = 0;  // Of such replies.
  uint64_t requested_update_count_ = 0;
  uint64_t started_update_count_ = 0;
  uint64_t finished_update_count_ = 0;
  uint64_t own_request_count_ = 0;
  uint64_t write_request_count_ = 0;
  bool has_update_failed_ = false;
  bool awaits_restored_update_ = false;
  uint64_t verified_view_change_count_ = 0;
  std::shared_ptr<std::atomic<pid_t>> seek_helper_id_;
  bool is_delaying_replies_ = false;  // For that helper.
  WaitQueue state_changed_;
  TaskScope tasks_;
  std::unique_ptr<SizeSubscriber> subscriber_;
};

}  // namespace tandemfs
