#include "fs/node/file_system.h"

#include <linux/falloc.h>

#include <boost/scope_exit.hpp>

#include "fs/allocation/volume_statistics.h"
#include "fs/coherence/data_change.h"
#include "fs/coherence/directory_watch.h"
#include "fs/coherence/file_locks.h"
#include "fs/coherence/move_watcher.h"
#include "fs/coherence/page_cache.h"
#include "fs/coherence/permission_subscriber.h"
#include "fs/coherence/size_subscriber.h"
#include "fs/data/write_buffers.h"
#include "fs/directory/attribute_cache.h"
#include "fs/directory/directory_listing.h"
#include "fs/directory/directory_times.h"
#include "fs/inode/inode_loader.h"
#include "fs/node/session_supervisor.h"
#include "fs/operations/access.h"
#include "fs/operations/create.h"
#include "fs/operations/fallocate.h"
#include "fs/operations/get_attributes.h"
#include "fs/operations/link.h"
#include "fs/operations/lookup.h"
#include "fs/operations/put.h"
#include "fs/operations/read.h"
#include "fs/operations/rename.h"
#include "fs/operations/seek.h"
#include "fs/operations/set_attributes.h"
#include "fs/operations/sync.h"
#include "fs/operations/unlink.h"
#include "fs/operations/volume_inspector.h"
#include "fs/operations/write.h"
#include "fs/operations/xattr_operations.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

LatencyHistogram lookup_latency("fs.operation", "lookup");
LatencyHistogram get_attributes_latency("fs.operation", "get_attributes");
LatencyHistogram set_attributes_latency("fs.operation", "set_attributes");
LatencyHistogram create_latency("fs.operation", "create");
LatencyHistogram link_latency("fs.operation", "link");
LatencyHistogram unlink_latency("fs.operation", "unlink");
LatencyHistogram rename_latency("fs.operation", "rename");
LatencyHistogram put_latency("fs.operation", "put");
LatencyHistogram read_latency("fs.operation", "read");
LatencyHistogram write_latency("fs.operation", "write");
LatencyHistogram sync_latency("fs.operation", "sync");

struct WriterCheck {
  bool has_passed = false;
};

Task<Status> run_writer_check(LostFileLocks& lost_locks, Writer writer, WriterCheck& check) {
  CO_TRY(co_await lost_locks.check_call(writer));
  check.has_passed = true;
  co_return {};
}

// Precedes each run of a change's body. The last run has all its locks and commits without a wait,
// so no change follows a call that has seen the state after its own call had returned.
Status check_connection(const Credentials& caller) {
  return caller.has_connection_ended != nullptr && caller.has_connection_ended(caller.connection)
             ? make_error(ECONNABORTED)
             : Status();
}

// Fails with EIO for a former holder of a lost file lock. It precedes each change, in its session.
Status check_writer(Transaction& transaction, LostFileLocks& lost_locks, const Writer& writer) {
  if (!lost_locks.must_check_calls()) {
    return {};
  }
  auto& check = transaction.get_state<WriterCheck>();
  if (check.has_passed) {
    return {};
  }
  return transaction.restart_holding_locks(run_writer_check(lost_locks, writer, check));
}

template <typename Body>
struct DataChangeBody {
  BodyResult<Body> operator()(Transaction& transaction) {
    transaction.data_change = &change;
    transaction.report_change_to(caller);
    TRY(check_connection(caller));
    TRY(check_writer(transaction, sessions.get_node().lost_file_locks,
                     make_writer(caller, change.file)));
    return body(transaction);
  }
  Task<Status> finish_operation() const {
    return change.needs_finishing() ? finish_data_change(sessions, change) : Task<Status>();
  }

  SessionProvider& sessions;
  const Credentials& caller;
  Body body;
  DataChange change;
};

OperationKind get_query_kind(Confirmation confirmation) {
  return confirmation == Confirmation::kInherited ? OperationKind::kConfirmedQuery
                                                  : OperationKind::kQuery;
}

// Each operation is one transaction body, which the supervisor runs exactly once.
class ClusterFileSystem final : public FileSystem {
 public:
  ClusterFileSystem(Network& network, MountOptions options)
      : supervisor_(network, std::move(options)), node_(supervisor_.get_node()) {}

  Task<Status> start() { return supervisor_.start(); }
  Task<> unmount() override {
    co_await write_buffers_.finish_all_files();
    co_await supervisor_.stop();
  }
  Task<> suspend_membership() override { return supervisor_.suspend_membership(); }
  void resume_membership() override { supervisor_.resume_membership(); }

  Task<bool> suspend_write_buffering(Duration timeout) override {
    node_.options.buffers_writes = false;
    co_return (co_await run_with_timeout(write_buffers_.finish_all_files(), timeout)).has_value();
  }
  void resume_write_buffering() override { node_.options.buffers_writes = buffers_writes_; }

  InodeId get_root() const override {
    return {node_.superblock.root_inode_address / kSectorBytes,
            static_cast<uint32_t>(node_.superblock.root_inode_generation), true};
  }

  void drop_references(InodeId inode, uint64_t count) override {
    node_.references.drop_references(inode, count);
  }

  void add_reference(InodeId inode) override {
    ReferenceTable::Hold(node_.references, inode).pass_to_caller();
  }

  Task<Result<Attributes>> lookup(const Credentials& caller, InodeId directory,
                                  std::string_view name, Confirmation confirmation) override {
    return supervisor_.run_operation(
        [=, &caller](Transaction& transaction) {
          return look_up_name(transaction, caller, directory, name);
        },
        {.kind = get_query_kind(confirmation), .latency = &lookup_latency});
  }

  Task<Result<Attributes>> get_attributes(InodeId inode, Confirmation confirmation) override {
    return write_buffers_.has_buffer(inode)
               ? get_buffered_attributes(inode, confirmation)
               : read_attributes(inode, confirmation, InodeUse::kMetadata);
  }

  Task<Result<Attributes>> get_inode_fields(InodeId id) override {
    return supervisor_.run_operation([=](Transaction& transaction) -> Result<Attributes> {
      transaction.inode_use = InodeUse::kMetadata;
      const Inode inode = TRY(load_inode(transaction, id, LockMode::kShared));
      return inode.get_attributes();
    });
  }

  ReadyOrTask<Result<CachedAttributes>> get_cached_attributes(InodeId id,
                                                              Confirmation confirmation) override {
    if (const TransactionContext* const session = supervisor_.find_session();
        session != nullptr && session->can_finish_transactions() &&
        (confirmation == Confirmation::kInherited || session->is_lease_trusted())) {
      if (const CachedAttributes* const found = attribute_cache_.find_attributes(*session, id)) {
        return Result<CachedAttributes>(*found);
      }
    }
    return supervisor_.run_operation(
        [=, this](Transaction& transaction) {
          return attribute_cache_.read_attributes(transaction, id);
        },
        {.kind = get_query_kind(confirmation)});
  }

  Task<Result<Attributes>> set_attributes(const Credentials& caller, InodeId inode,
                                          AttributeChanges changes) override {
    return change_data(caller, changes.file,
                       [=, &caller](Transaction& transaction) {
                         return set_inode_attributes(transaction, caller, inode, changes);
                       },
                       {.latency = &set_attributes_latency});
  }

  Task<Status> check_access(const Credentials& caller, InodeId inode, int mask,
                            Confirmation confirmation) override {
    return supervisor_.run_operation(
        [=, &caller](Transaction& transaction) {
          return check_inode_access(transaction, caller, inode, mask);
        },
        {.kind = get_query_kind(confirmation)});
  }

  Task<Result<std::string>> get_xattr(const Credentials& caller, InodeId inode,
                                      std::string_view name, Confirmation confirmation) override {
    return supervisor_.run_operation(
        [=, &caller](Transaction& transaction) {
          transaction.inode_use = InodeUse::kMetadata;
          return get_inode_xattr(transaction, caller, inode, name);
        },
        {.kind = get_query_kind(confirmation)});
  }

  Task<Result<std::vector<std::string>>> list_xattrs(const Credentials& caller,
                                                     InodeId inode) override {
    return supervisor_.run_operation([=, &caller](Transaction& transaction) {
      transaction.inode_use = InodeUse::kMetadata;
      return list_inode_xattrs(transaction, caller, inode);
    });
  }

  Task<Status> set_xattr(const Credentials& caller, InodeId inode, std::string_view name,
                         std::optional<std::string_view> value, int flags) override {
    return change_data(caller, {}, [=, &caller](Transaction& transaction) {
      return set_inode_xattr(transaction, caller, inode, name, value, flags);
    });
  }

  Task<Result<Attributes>> create(const Credentials& caller, InodeId directory,
                                  std::string_view name, NewInode inode) override {
    return run_change(caller,
                      [=, &caller, inode = std::move(inode)](Transaction& transaction) {
                        return create_inode(transaction, caller, directory, name, inode,
                                            std::nullopt);
                      },
                      {.latency = &create_latency});
  }

  Task<Result<Attributes>> begin_create(const Credentials& caller, InodeId directory,
                                        std::string_view name, uint32_t mode,
                                        RecordId& record) override {
    return run_change(
        caller,
        [=, &caller, inode = NewInode{S_IFREG | (mode & 07777)}](Transaction& transaction) {
          return create_inode(transaction, caller, directory, name, inode, std::nullopt);
        },
        {.latency = &create_latency, .unawaited_record = &record});
  }

  Task<Result<bool>> wait_for_record(RecordId record) override {
    return supervisor_.wait_for_record(record);
  }

  Task<Result<Attributes>> open_or_create(const Credentials& caller, InodeId directory,
                                          std::string_view name, uint32_t mode,
                                          int open_flags) override {
    return change_data(
        caller, {},
        [=, &caller, inode = NewInode{S_IFREG | (mode & 07777)}](Transaction& transaction) {
          return create_inode(transaction, caller, directory, name, inode, open_flags);
        },
        {.latency = &create_latency});
  }

  Task<Result<Attributes>> link(const Credentials& caller, InodeId inode, InodeId directory,
                                std::string_view name) override {
    return run_change(caller,
                      [=, &caller](Transaction& transaction) {
                        return link_inode(transaction, caller, inode, directory, name);
                      },
                      {.latency = &link_latency});
  }

  Task<Status> unlink(const Credentials& caller, InodeId directory,
                      std::string_view name) override {
    return run_change(caller,
                      [=, &caller](Transaction& transaction) {
                        return remove_name(transaction, caller, directory, name, false);
                      },
                      {.latency = &unlink_latency});
  }

  Task<Status> remove_directory(const Credentials& caller, InodeId directory, std::string_view name,
                                std::optional<InodeId> expected_inode) override {
    return run_change(caller,
                      [=, &caller](Transaction& transaction) {
                        return remove_name(transaction, caller, directory, name, true,
                                           expected_inode);
                      },
                      {.latency = &unlink_latency});
  }

  Task<Result<RenameResult>> rename(const Credentials& caller, InodeId source_directory,
                                    std::string_view source_name, InodeId target_directory,
                                    std::string_view target_name, RenameMode mode,
                                    std::optional<InodeId> expected_target) override {
    const RenameRequest request{source_directory, source_name, target_directory,
                                target_name,      mode,        expected_target};
    return run_change(caller,
                      [request, &caller](Transaction& transaction) {
                        return rename_entry(transaction, caller, request);
                      },
                      {.latency = &rename_latency});
  }

  Task<Result<RenameResult>> put(const Credentials& caller, const PutRequest& request,
                                 ByteSpan content) override {
    static_assert(kMaxSinglePutBytes <= kMaxAtomicWriteBytes);
    CHECK(content.size() <= kMaxSinglePutBytes);
    return change_data(caller, {},
                       [&caller, &request, content](Transaction& transaction) {
                         return put_file(transaction, caller, request, content, std::nullopt);
                       },
                       {.latency = &put_latency});
  }

  Task<Result<RenameResult>> put_in_parts(const Credentials& caller, const PutRequest& request,
                                          uint64_t size, const PartReader& read_part) override {
    while (true) {
      Result<RenameResult> result = co_await stage_and_put(caller, request, size, read_part);
      if (result || result.error().code != kStagedFileLost) {
        co_return result;
      }
    }
  }

  Task<Result<bool>> is_ancestor(InodeId ancestor, InodeId directory) override {
    return supervisor_.run_operation([=](Transaction& transaction) {
      return is_ancestor_directory(transaction, ancestor, directory);
    });
  }

  Task<Result<Bytes>> read(InodeId inode, uint64_t offset, uint64_t length) override {
    return supervisor_.run_operation(
        [=](Transaction& transaction) { return read_inode(transaction, inode, offset, length); },
        {.latency = &read_latency});
  }

  Task<Result<WriteResult>> write(const Credentials& caller, InodeId inode,
                                  std::optional<uint64_t> offset, ByteSpan data,
                                  OpenFile file) override {
    return write_buffers_.has_buffer(inode) ? write_to_buffer(caller, inode, offset, data, file)
                                            : write_durably(caller, inode, offset, data, file);
  }

  // A range is allocated before it is zeroed, so that ENOSPC leaves the content and the size.
  Task<Status> allocate_range(const Credentials& caller, InodeId inode, int mode, uint64_t offset,
                              uint64_t length, OpenFile file) override {
    const int action = mode & ~FALLOC_FL_KEEP_SIZE;
    if (action != 0 && action != FALLOC_FL_PUNCH_HOLE && action != FALLOC_FL_ZERO_RANGE) {
      co_return make_error(EOPNOTSUPP);
    }
    if (offset > kMaxFileBytes || length > kMaxFileBytes - offset) {
      co_return make_error(EFBIG);
    }
    const uint64_t end_offset = offset + length;
    for (uint64_t next = offset; action != FALLOC_FL_PUNCH_HOLE && next < end_offset;) {
      next = CO_TRY(
          co_await change_data(caller, file, [&](Transaction& transaction) -> Result<uint64_t> {
            const uint64_t reached =
                TRY(allocate_inode_range(transaction, caller, inode, next, end_offset,
                                         /*keeps_size=*/mode != 0));
            transaction.written_byte_count = action == 0 ? reached - next : 0;
            return reached;
          }));
    }
    for (uint64_t next = offset; action != 0 && next < end_offset;) {
      next = CO_TRY(
          co_await change_data(caller, file, [&](Transaction& transaction) -> Result<uint64_t> {
            const uint64_t reached =
                TRY(punch_inode_range(transaction, caller, inode, next, end_offset,
                                      /*keeps_blocks=*/action == FALLOC_FL_ZERO_RANGE,
                                      /*keeps_size=*/mode != FALLOC_FL_ZERO_RANGE));
            transaction.written_byte_count = reached - next;
            return reached;
          }));
    }
    co_return {};
  }

  Task<Result<uint64_t>> seek(InodeId inode, uint64_t offset, SeekTarget target) override {
    return supervisor_.run_operation([=](Transaction& transaction) {
      return seek_in_inode(transaction, inode, offset, target);
    });
  }

  Task<Status> sync(InodeId inode) override {
    if (write_buffers_.has_buffer(inode)) {
      return write_buffers_.finish_file(inode);
    }
    return supervisor_.run_operation(
        [=](Transaction& transaction) { return sync_inode(transaction, inode); },
        {.latency = &sync_latency});
  }

  WriteBuffers& get_write_buffers() override { return write_buffers_; }
  FileLocks& get_file_locks() override { return file_locks_; }
  MoveWatcher& get_move_watcher() override { return move_watcher_; }
  VolumeInspector& get_inspector() override { return inspector_; }

  std::unique_ptr<PermissionSubscriber> create_permission_subscriber(
      KernelPermissionCache& kernel) override {
    return std::make_unique<PermissionSubscriber>(supervisor_, kernel);
  }

  std::unique_ptr<SizeSubscriber> create_size_subscriber(InodeId inode, KernelFile& kernel,
                                                         uint64_t kernel_inode_id) override {
    return std::make_unique<SizeSubscriber>(supervisor_, inode, kernel, kernel_inode_id);
  }

  std::unique_ptr<PageCache> create_page_cache(InodeId inode, KernelInode& kernel,
                                               uint64_t kernel_inode_id) override {
    return std::make_unique<PageCache>(supervisor_, inode, kernel, kernel_inode_id);
  }

  std::unique_ptr<DirectoryWatch> watch_directory(InodeId directory) override {
    return std::make_unique<DirectoryWatch>(supervisor_, directory);
  }

  std::unique_ptr<DirectoryListing> open_listing(InodeId directory) override {
    return listings_.open_listing(directory);
  }

  Instant get_next_listing_time(InodeId directory) const override {
    return listings_.get_pacer().get_next_start_time(directory);
  }

  Task<Result<VolumeStatistics>> get_statistics() override {
    return supervisor_.run_in_session(compute_volume_statistics);
  }

  void record_serial_section(size_t mount_index, Instant start_time) override {
    node_.membership->record_serial_section(mount_index, start_time);
  }

  void report_oldest_call_age(Duration age) override {
    node_.membership->report_oldest_call_age(age);
  }

  bool is_stalled() const override {
    return supervisor_.find_session() == nullptr || !node_.membership->has_lease();
  }

  bool is_lease_trusted() const override {
    const CoherenceContext* const session = supervisor_.find_session();
    return session != nullptr && session->is_lease_trusted();
  }

  Task<> wait_for_end_of_stall() override {
    std::ignore =
        co_await supervisor_.run_in_session([](CoherenceContext& session) -> Task<Status> {
          co_await session.node.membership->wait_for_lease();
          co_return {};
        });
  }

 private:
  Task<Result<RenameResult>> stage_and_put(const Credentials& caller, const PutRequest& request,
                                           uint64_t size, const PartReader& read_part) {
    Credentials writer = caller;
    writer.on_change_journaled = nullptr;  // Only the last change has an effect.
    const InodeId file = CO_TRY(co_await run_change(writer, [&](Transaction& transaction) {
      return create_staged_file(transaction, writer, request);
    }));
    BOOST_SCOPE_EXIT_ALL(&) {
      if (CoherenceContext* const session = supervisor_.find_session()) {
        session->slot_allocator->abandon_staged_orphan(file);
      }
    };
    const uint64_t max_write_bytes = node_.superblock.get_max_write_bytes();
    for (uint64_t offset = 0; offset < size;) {
      for (ByteSpan part = CO_TRY(co_await read_part(offset)); !part.empty();) {
        const WriteResult written =
            CO_TRY(co_await change_data(writer, {}, [&](Transaction& transaction) {
              return append_to_staged_file(transaction, writer, file,
                                           part.first(std::min(part.size(), max_write_bytes)));
            }));
        part = part.subspan(written.byte_count);
        offset = written.end_offset;
      }
    }
    co_return co_await change_data(caller, {}, [&](Transaction& transaction) {
      return put_file(transaction, caller, request, {}, file);
    });
  }

  // Runs an operation that changes no file data.
  template <typename Body>
  Task<BodyResult<Body>> run_change(const Credentials& caller, Body body,
                                    OperationOptions options = {}) {
    options.kind = options.unawaited_record != nullptr ? OperationKind::kUnawaitedChange
                                                       : OperationKind::kChange;
    return supervisor_.run_operation(
        [this, &caller, body = std::move(body)](Transaction& transaction) -> BodyResult<Body> {
          transaction.report_change_to(caller);
          TRY(check_connection(caller));
          TRY(check_writer(transaction, node_.lost_file_locks, make_writer(caller)));
          return body(transaction);
        },
        options);
  }

  // Runs an operation that may change what kernels cache of an inode.
  template <typename Body>
  Task<BodyResult<Body>> change_data(const Credentials& caller, OpenFile file, Body body,
                                     OperationOptions options = {}) {
    options.kind = OperationKind::kChange;
    return supervisor_.emplace_operation(
        [&] {
          return DataChangeBody<Body>{
              supervisor_, caller, std::move(body), {file, caller.thread_id}};
        },
        options);
  }

  Task<Result<Attributes>> read_attributes(InodeId inode, Confirmation confirmation, InodeUse use) {
    return supervisor_.run_operation(
        [=](Transaction& transaction) {
          transaction.inode_use = use;
          return get_inode_attributes(transaction, inode);
        },
        {.kind = get_query_kind(confirmation), .latency = &get_attributes_latency});
  }

  // The caller is the creator, because a lookup would have ended the buffering.
  Task<Result<Attributes>> get_buffered_attributes(InodeId inode, Confirmation confirmation) {
    co_await write_buffers_.flush_data(inode);
    co_return co_await read_attributes(inode, confirmation, InodeUse::kUnchecked);
  }

  Task<Result<WriteResult>> write_to_buffer(const Credentials& caller, InodeId inode,
                                            std::optional<uint64_t> offset, ByteSpan data,
                                            OpenFile file) {
    const std::optional<uint64_t> size =
        CO_TRY(co_await write_buffers_.append_data(caller, inode, offset, data, file));
    if (size) {
      co_return WriteResult{data.size(), *size};
    }
    co_return co_await write_durably(caller, inode, offset, data, file);
  }

  Task<Result<WriteResult>> write_durably(const Credentials& caller, InodeId inode,
                                          std::optional<uint64_t> offset, ByteSpan data,
                                          OpenFile file) {
    return data.empty() || data.size() > kMaxAtomicWriteBytes
               ? write_in_parts(caller, inode, offset, data, file)
               : write_part(caller, inode, offset, data, file);
  }

  Task<Result<WriteResult>> write_part(const Credentials& caller, InodeId inode,
                                       std::optional<uint64_t> offset, ByteSpan data,
                                       OpenFile file) {
    return change_data(caller, file,
                       [=, &caller](Transaction& transaction) {
                         Result<WriteResult> result =
                             write_inode(transaction, caller, inode, offset, data);
                         transaction.written_byte_count = result ? result->byte_count : 0;
                         return result;
                       },
                       {.latency = &write_latency});
  }

  Task<Result<WriteResult>> write_in_parts(const Credentials& caller, InodeId inode,
                                           std::optional<uint64_t> offset, ByteSpan data,
                                           OpenFile file) {
    WriteResult total{.end_offset = offset.value_or(0)};
    const uint64_t max_part_bytes = node_.superblock.get_max_write_bytes();
    while (total.byte_count < data.size()) {
      const ByteSpan part =
          data.subspan(total.byte_count, std::min(data.size() - total.byte_count, max_part_bytes));
      const auto position = offset ? std::optional(total.end_offset) : std::nullopt;
      const Result<WriteResult> written = co_await write_part(caller, inode, position, part, file);
      if (!written) {
        co_return total.byte_count > 0 ? total : written;
      }
      total = {total.byte_count + written->byte_count, written->end_offset};
    }
    co_return total;
  }

  AttributeCache attribute_cache_;
  SessionSupervisor supervisor_;
  LocalNode& node_;
  DirectoryListings listings_{supervisor_};
  const bool buffers_writes_ = node_.options.buffers_writes;
  WriteBuffers write_buffers_{supervisor_};
  FileLocks file_locks_{supervisor_};
  MoveWatcher move_watcher_{supervisor_};
  VolumeInspector inspector_{supervisor_};
};

}  // namespace

Task<Result<std::unique_ptr<FileSystem>>> FileSystem::mount(Network& network,
                                                            MountOptions options) {
  auto file_system = std::make_unique<ClusterFileSystem>(network, std::move(options));
  CO_TRY(co_await file_system->start());
  co_return std::move(file_system);
}

}  // namespace tandemfs
