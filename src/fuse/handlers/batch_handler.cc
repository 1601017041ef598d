#include "fuse/handlers/batch_handler.h"

#include <linux/capability.h>

#include <map>

#include "base/counter.h"
#include "base/shared_budget.h"
#include "fuse/handlers/control_caller.h"
#include "fuse/process/caller_memory.h"
#include "fuse/process/thread_files.h"
#include "fuse/protocol/batch_parser.h"
#include "fuse/restart/kernel_mount.h"

namespace tandemfs {
namespace {

// Of a file that takes several transfers.
constexpr uint64_t kPartBytes = kMebibyte;
constexpr Duration kStoppingTransferTimeout = std::chrono::seconds(5);

Counter operation_count("fuse.batch_operations");
Counter declined_operation_count("fuse.declined_batch_operations");
Counter deferred_operation_count("fuse.deferred_batch_operations");
Counter interrupted_batch_count("fuse.batches_found_committed_after_restart");

// The operations in progress of all mounts, each of which takes about 7 kB. The library sends the
// excess again, so it waits in the caller's memory, and holds no lock, claim or restart record.
constinit SharedBudget operation_budget(/*capacity=*/4096, /*guaranteed_amount=*/4);

Status decline_operation() {
  declined_operation_count.add();
  return make_error(BatchResult::kNeedsSystemCalls);
}

// The caller decides how long a page fault lasts, and must not keep the node from leaving.
Task<> close_after_stop(MountContext& context, TaskScope& transfer_scope) {
  const auto wait_indefinitely = []() -> Task<> { co_await sleep_until(Instant::max()); };
  co_await context.unbounded_waits.run(wait_indefinitely());
  co_await sleep_for(kStoppingTransferTimeout);
  transfer_scope.close();
}

// `deferred_count` operations follow those of `results`.
Bytes encode_reply(const auto& results, size_t deferred_count = 0) {
  Bytes reply;
  reply.reserve(sizeof(fuse_ioctl_out) + (results.size() + deferred_count) * sizeof(BatchResult));
  append_struct(reply, fuse_ioctl_out{});
  for (const BatchResult& result : results) {
    append_struct(reply, result);
  }
  for (size_t index = 0; index < deferred_count; ++index) {
    append_struct(reply, BatchResult{.error = BatchResult::kNeedsRepetition});
  }
  return reply;
}

// An operation in progress. The base is its result.
struct Item : BatchResult {
  bool is_finished() const { return error != kNeedsRepetition; }
  template <typename T>
  void finish(const Result<T>& result) {
    error = result ? 0 : result.error().code;
  }
  bool is_get() const { return operation->kind == BatchOperationKind::kGet; }
  // The bytes to copy from or to the caller's memory.
  uint64_t get_transfer_bytes() const {
    return is_finished() || operation->has_inline_body() ? 0
           : is_get()                                    ? file_size
                                                         : operation->size;
  }
  // To the buffer of a get, from `offset`.
  MemoryTransfer make_write_transfer(uint64_t offset, Bytes data = {}) const {
    MemoryTransfer transfer{
        .is_write = true, .address = operation->address + offset, .data = std::move(data)};
    if (const std::optional<CopyLock> lock = operation->copy_lock) {
      transfer.copy_lock = MemoryTransfer::LockFile{lock->descriptor, lock->inode_number};
    }
    return transfer;
  }
  bool needs_parts() const { return get_transfer_bytes() > kMaxSinglePutBytes; }

  const BatchOperation* operation = nullptr;
  RequestRecord* record = nullptr;  // Of a change.
  std::optional<InodeId> inode;     // Of a get, with a reference.
};

class Batch : boost::noncopyable {
 public:
  Batch(MountContext& context, Request& request, InodeId directory, const BatchRequest& batch)
      : context_(context),
        request_(request),
        directory_(directory),
        umask_(batch.umask),
        caller_(context, request) {
    for (const BatchOperation& operation : batch.operations) {
      if (!budget_share_.try_acquire(1)) {
        break;
      }
      items_.push_back({{.error = BatchResult::kNeedsRepetition}, &operation});
    }
    deferred_count_ = batch.operations.size() - items_.size();
  }

  // The restart records last until after the reply.
  ~Batch() {
    for (const Item& item : items_) {
      if (item.record != nullptr) {
        context_.connection.erase_request(*item.record);
      }
      if (item.inode) {
        context_.file_system.drop_references(*item.inode, 1);
      }
    }
  }

  Task<Status> run_operations(uint64_t max_file_bytes) {
    operation_count.add(items_.size());
    deferred_operation_count.add(deferred_count_);
    admit_operations(max_file_bytes);
    if (std::ranges::any_of(items_, &Item::is_get)) {
      co_await open_files();
    }
    uint64_t transfer_bytes = 0;
    for (const Item& item : items_) {
      transfer_bytes += std::min(item.get_transfer_bytes(), kPartBytes);
    }
    if (transfer_bytes != 0) {
      memory_ = co_await CallerMemory::acquire(request_.get_thread_id(), transfer_bytes);
    }
    if (transfer_bytes == 0 && items_.size() == 1 && !items_[0].is_finished()) {
      co_await run_item(items_[0], nullptr);
    } else {
      co_await run_items();
    }
    co_return request_.reply(encode_reply(items_, deferred_count_));
  }

 private:
  // The kernel converts the IDs of another user namespace, and validates file capabilities.
  bool may_set_attributes() const {
    return is_in_own_user_namespace(request_.get_thread_id()) &&
           caller_.has_assumed_capabilities({CAP_CHOWN});
  }
  bool may_set_xattr(std::string_view name) const {
    return name.starts_with("user.") || name == kAccessAclName ||
           (name != "security.capability" && caller_.has_assumed_capabilities({CAP_SYS_ADMIN}));
  }

  // Whether a set-ID bit stays depends on groups and capabilities that the node may not know, and
  // an unknown one would clear the bit without an error.
  bool may_set_mode(uint32_t mode) const {
    return (mode & (S_ISUID | S_ISGID)) == 0 || caller_.get_credentials().uid == 0;
  }

  void admit_operations(uint64_t max_file_bytes) {
    const bool is_permitted =
        caller_.has_assumed_capabilities({CAP_FOWNER, CAP_FSETID}) &&
        (std::ranges::none_of(
             items_, [](const Item& item) { return item.operation->attributes.has_value(); }) ||
         may_set_attributes());
    for (uint32_t index = 0; index < items_.size(); ++index) {
      Item& item = items_[index];
      const BatchOperation& operation = *item.operation;
      if (!item.is_get()) {
        item.record = context_.connection.add_request_part(request_.get_header(), index);
      }
      if (!is_permitted || !may_set_mode(operation.mode) ||
          (!item.is_get() && item.record == nullptr) ||
          (operation.kind == BatchOperationKind::kPut && operation.size > max_file_bytes) ||
          (operation.attributes &&
           !std::ranges::all_of(operation.attributes->xattrs, [this](const auto& xattr) {
             return may_set_xattr(xattr.first);
           }))) {
        item.finish(decline_operation());
      }
    }
  }

  Task<> open_files() {
    const auto open_item = [this](Item& item) -> Task<> {
      if (const Status status = co_await open_file(item); !status) {
        item.finish(status);
      }
    };
    TaskScope scope;
    for (Item& item : items_) {
      if (item.is_get() && !item.is_finished()) {
        scope.spawn(open_item(item));
      }
    }
    co_await scope.join();
  }

  Task<Status> open_file(Item& item) {
    const Credentials& caller = caller_.get_credentials();
    const Attributes file =
        CO_TRY(co_await context_.file_system.lookup(caller, directory_, item.operation->name));
    item.inode = file.id;
    if (!S_ISREG(file.mode) || caller.may_be_mount_point(file.id)) {
      co_return decline_operation();
    }
    CO_TRY(co_await context_.file_system.check_access(caller, file.id, R_OK));
    item.file_size = file.size;
    co_return file.size <= item.operation->size ? Status() : make_error(ERANGE);
  }

  // Runs as many operations together as the memory permits. Large files follow one by one.
  Task<> run_items() {
    std::vector<Item*> group;
    uint64_t group_bytes = 0;
    for (Item& item : items_) {
      if (item.get_transfer_bytes() != 0 && !memory_) {
        item.finish(decline_operation());
      }
      if (item.is_finished() || item.needs_parts()) {
        continue;
      }
      if (memory_ && group_bytes + item.get_transfer_bytes() > memory_->get_capacity()) {
        co_await run_group(std::exchange(group, {}));
        group_bytes = 0;
      }
      group.push_back(&item);
      group_bytes += item.get_transfer_bytes();
    }
    co_await run_group(std::move(group));
    for (Item& item : items_) {
      if (item.needs_parts()) {
        item.finish(co_await (item.is_get() ? get_in_parts(item) : put_in_parts(item)));
      }
    }
  }

  Task<> run_group(std::vector<Item*> group) {
    std::vector<MemoryTransfer> bodies;
    std::vector<MemoryTransfer> contents;
    for (const Item* const item : group) {
      if (!item->is_get() && item->get_transfer_bytes() != 0) {
        bodies.push_back(
            {.address = item->operation->address, .data = Bytes(item->operation->size)});
      }
    }
    if (!bodies.empty()) {
      bodies = co_await run_transfers(std::move(bodies));
    }
    std::vector<Item*> gets;
    contents.reserve(group.size());
    TaskScope scope;
    auto next_body = bodies.begin();
    for (Item* const item : group) {
      MemoryTransfer* transfer = nullptr;
      if (item->get_transfer_bytes() != 0 && item->is_get()) {
        gets.push_back(item);
        transfer = &contents.emplace_back(item->make_write_transfer(0));
      } else if (item->get_transfer_bytes() != 0) {
        transfer = &*next_body++;
      }
      scope.spawn(run_item(*item, transfer));
    }
    co_await scope.join();
    if (!contents.empty()) {
      contents = co_await run_transfers(std::move(contents));
    }
    for (size_t index = 0; index < gets.size(); ++index) {
      if (!contents[index].has_succeeded) {
        gets[index]->finish(decline_operation());
      }
    }
  }

  // `transfer` has the body of a put or receives the content of a get, if that needs one.
  Task<> run_item(Item& item, MemoryTransfer* transfer) {
    const BatchOperation& operation = *item.operation;
    if (item.is_get()) {
      item.finish(transfer != nullptr ? co_await read_content(item, *transfer) : Status());
      co_return;
    }
    const Credentials caller = make_credentials(item);
    if (operation.kind == BatchOperationKind::kRemove) {
      item.finish(co_await context_.file_system.unlink(caller, directory_, operation.name));
    } else if (transfer != nullptr && !transfer->has_succeeded) {
      item.finish(decline_operation());
    } else {
      const PutRequest put = make_put_request(operation);
      item.finish(co_await context_.file_system.put(
          caller, put, transfer != nullptr ? transfer->data : operation.inline_body));
    }
  }

  // Item::file_size is that of the lookup. The read that reaches it must also find the end of the
  // file, or the content could be a prefix of one write.
  Task<Result<Bytes>> read_part(Item& item, uint64_t offset) const {
    const uint64_t remaining_bytes = item.file_size - offset;
    const uint64_t length = remaining_bytes <= kPartBytes ? remaining_bytes + 1 : kPartBytes;
    Bytes part = CO_TRY(co_await context_.file_system.read(*item.inode, offset, length));
    if (part.size() > remaining_bytes) {
      CO_TRY(decline_operation());
    }
    if (part.size() < length) {
      item.file_size = offset + part.size();
    }
    co_return part;
  }

  Task<Status> read_content(Item& item, MemoryTransfer& transfer) const {
    transfer.data = CO_TRY(co_await read_part(item, 0));
    co_return {};
  }

  // After an abort of the connection, the call has returned and its memory has another use. A put
  // of such memory fails at its commit.
  Task<std::vector<MemoryTransfer>> run_transfers(std::vector<MemoryTransfer> transfers) const {
    if (has_connection_ended(request_.get_device())) {
      co_return transfers;
    }
    std::vector<MemoryTransfer> failed_transfers(transfers.size());
    TaskScope transfer_scope;
    TaskScope timer_scope;
    timer_scope.spawn(close_after_stop(context_, transfer_scope));
    auto result = co_await transfer_scope.run(memory_->run_transfers(std::move(transfers)));
    co_return result ? std::move(*result) : std::move(failed_transfers);
  }

  // Returns the data. The system calls report a bad address, and can reach any memory.
  Task<Result<Bytes>> transfer_part(MemoryTransfer transfer) const {
    std::vector<MemoryTransfer> transfers;
    transfers.push_back(std::move(transfer));
    transfers = co_await run_transfers(std::move(transfers));
    if (!transfers[0].has_succeeded) {
      CO_TRY(decline_operation());
    }
    co_return std::move(transfers[0].data);
  }

  Task<Status> get_in_parts(Item& item) const {
    for (uint64_t offset = 0; offset < item.file_size;) {
      Bytes part = CO_TRY(co_await read_part(item, offset));
      const uint64_t part_offset = std::exchange(offset, offset + part.size());
      CO_TRY(co_await transfer_part(item.make_write_transfer(part_offset, std::move(part))));
    }
    co_return {};
  }

  Task<Status> put_in_parts(const Item& item) const {
    const BatchOperation& operation = *item.operation;
    Bytes part;
    const FileSystem::PartReader read_body_part = [&](uint64_t offset) -> Task<Result<ByteSpan>> {
      part.resize(std::min(kPartBytes, operation.size - offset));
      part = CO_TRY(
          co_await transfer_part({.address = operation.address + offset, .data = std::move(part)}));
      co_return part;
    };
    const Credentials caller = make_credentials(item);
    const PutRequest put = make_put_request(operation);
    CO_TRY(co_await context_.file_system.put_in_parts(caller, put, operation.size, read_body_part));
    co_return {};
  }

  Credentials make_credentials(const Item& item) const {
    Credentials caller = caller_.get_credentials();
    caller.umask = umask_;
    caller.on_change_journaled = [record = item.record](const JournaledChange& change) {
      record->record_change(change);
    };
    return caller;
  }

  PutRequest make_put_request(const BatchOperation& operation) const {
    return {.directory = directory_,
            .name = operation.name,
            .mode = operation.mode,
            .may_replace = (operation.flags & BatchOperationHeader::kNoReplace) == 0,
            .attributes = operation.attributes ? &*operation.attributes : nullptr};
  }

  MountContext& context_;
  Request& request_;
  const InodeId directory_;
  const uint32_t umask_;
  ControlCaller caller_;
  SharedBudget::Share budget_share_{operation_budget};
  boost::container::small_vector<Item, 1> items_;
  size_t deferred_count_ = 0;
  std::unique_ptr<CallerMemory> memory_;
};

}  // namespace

Task<Status> serve_batch(MountContext& context, FileSizeLimits& size_limits, Request& request,
                         InodeId directory) {
  const BatchRequest parsed = CO_TRY(parse_batch_request(request.get_payload<fuse_ioctl_in>()));
  Batch batch(context, request, directory, parsed);
  co_return co_await batch.run_operations(size_limits.get_limit(request.get_thread_id()));
}

void answer_interrupted_batches(ConnectionState& connection, int device) {
  const std::vector<RequestRecord*> records = connection.list_requests();
  std::map<uint64_t, std::vector<const RequestRecord*>> effective_parts;  // By request ID.
  for (const RequestRecord* const record : records) {
    if (record->part_index && record->outcome != RequestRecord::Outcome::kNoEffect) {
      effective_parts[record->header.unique].push_back(record);
    }
  }
  std::vector<RequestRecord*> erased_records;
  for (RequestRecord* const record : records) {
    const auto parts = effective_parts.find(record->header.unique);
    if (!record->part_index && parts != effective_parts.end()) {
      interrupted_batch_count.add();
      ByteReader reader(ByteSpan(record->body_prefix).subspan(sizeof(fuse_ioctl_in)));
      std::vector<BatchResult> results(reader.read_struct<BatchHeader>()->operation_count,
                                       {.error = BatchResult::kNeedsRepetition});
      for (const RequestRecord* const part : parts->second) {
        results.at(*part->part_index).error =
            part->outcome == RequestRecord::Outcome::kCommitted ? 0 : EIO;
      }
      connection.write_reply(device, record->header.unique, record, 0, encode_reply(results));
    }
    if (record->part_index || parts != effective_parts.end()) {
      erased_records.push_back(record);
    }
  }
  for (RequestRecord* const record : erased_records) {
    connection.erase_request(*record);
  }
}

}  // namespace tandemfs
