#include "simulation/workloads/recording_client.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/counter.h"
#include "fs/coherence/file_locks.h"
#include "simulation/checker/file_content.h"

namespace tandemfs {
namespace {

constexpr std::string_view kXattrName = "user.value";

Counter recorded_operations("simulation.operations");
Counter no_space_errors("simulation.enospc_errors");

void store_result(Operation& operation, const Attributes& result) { operation.attributes = result; }
void store_result(Operation& operation, const RenameResult& result) { operation.renamed = result; }
void store_result(Operation& operation, const std::vector<ListedName>& result) {
  operation.listed_names = result;
}
void store_result(Operation& operation, const WriteResult& result) {
  operation.byte_count = result.byte_count;
  operation.end_offset = result.end_offset;
}
void store_result(Operation& operation, const Bytes& result) {
  operation.byte_count = result.size();
  operation.checksum = compute_checksum(result, 0);
}
void store_result(Operation& operation, const std::string& result) {
  store_result(operation, Bytes(result.begin(), result.end()));
}

}  // namespace

OpenInode::OpenInode(FileSystem& owner, const Operation& open)
    : file_system(owner),
      id(open.attributes.id),
      tag(open.attributes.gid),
      reference_time(open.invoke_time),
      open_time(*open.return_time),
      open_file{.handle = owner.get_file_locks().create_handle()} {}

Operation RecordingClient::make_operation(OperationType type, const Handle& inode,
                                          const Path& path) {
  Operation operation{.type = type, .node = node_, .reference_time = cluster_.take_timestamp()};
  if (path.directory) {
    operation.directory = path.directory->tag;
    operation.name = history_.intern_name(path.name);
    operation.reference_time = path.directory->reference_time;
  }
  if (inode) {
    operation.file = inode->tag;
    operation.reference_time = std::min(operation.reference_time, inode->reference_time);
    operation.open_time = inode->open_time;
  }
  return operation;
}

size_t RecordingClient::record_invocation(Operation operation) {
  recorded_operations.add();
  operation.invoke_time = cluster_.take_timestamp();
  return history_.add_operation(std::move(operation));
}

template <typename T>
bool RecordingClient::record_return(size_t index, const Result<T>& result) {
  Operation& operation = history_.get_operation(index);
  operation.return_time = cluster_.take_timestamp();
  if (!result) {
    operation.error = result.error().code;
    no_space_errors.add(operation.error == ENOSPC ? 1 : 0);
  } else if constexpr (!std::is_void_v<T>) {
    store_result(operation, *result);
  }
  if (spdlog::should_log(spdlog::level::info)) {
    spdlog::info("{}: {}", history_.get_title(), history_.describe(operation));
  }
  if (result && (operation.is_mutation() || operation.type == OperationType::kClose) &&
      cluster_.on_change_returned) {
    cluster_.on_change_returned(node_);
  }
  return result.has_value();
}

Handle RecordingClient::record_opened_inode(size_t index, const Result<Attributes>& result) {
  if (!record_return(index, result)) {
    return nullptr;
  }
  return std::make_shared<OpenInode>(file_system_, history_.get_operation(index));
}

Task<Handle> RecordingClient::open_workload_directory(std::string name) {
  const Timestamp invoke_time = cluster_.take_timestamp();
  const auto directory = co_await file_system_.lookup(root_user_, file_system_.get_root(), name);
  CHECK(directory.has_value());
  co_return std::make_shared<OpenInode>(
      file_system_, Operation{.invoke_time = invoke_time,
                              .return_time = cluster_.take_timestamp(),
                              .attributes = {.id = directory->id, .gid = kRootTag}});
}

Task<Handle> RecordingClient::lookup(Path path) {
  const size_t index = record_invocation(make_operation(OperationType::kLookup, nullptr, path));
  Credentials caller = root_user_;
  caller.is_renaming = index % 2 == 0;  // Only a hint, so it may be wrong.
  auto call = cache_ ? cache_->lookup(path.directory->id, path.name)
                     : file_system_.lookup(caller, path.directory->id, path.name);
  co_return record_opened_inode(index, co_await call);
}

Task<Handle> RecordingClient::create(Path path, uint32_t type) {
  Operation operation = make_operation(OperationType::kCreate, nullptr, path);
  operation.file = history_.allocate_tag(type == S_IFDIR);
  operation.permissions = kInitialPermissions;
  const Credentials creator{.gid = operation.file};
  const size_t index = record_invocation(std::move(operation));
  // As the FUSE adapter does for O_EXCL.
  if (type == S_IFREG) {
    RecordId record;
    const Result<Attributes> file = co_await file_system_.begin_create(
        creator, path.directory->id, path.name, kInitialPermissions, record);
    if (!file || (co_await file_system_.wait_for_record(record)).value_or(false)) {
      co_return record_opened_inode(index, file);
    }
    file_system_.drop_references(file->id, 1);
  }
  co_return record_opened_inode(index,
                                co_await file_system_.create(creator, path.directory->id, path.name,
                                                             {.mode = type | kInitialPermissions}));
}

Task<Handle> RecordingClient::open_or_create(Path path, bool is_truncating) {
  Operation operation = make_operation(OperationType::kOpenOrCreate, nullptr, path);
  operation.file = history_.allocate_tag(false);
  operation.permissions = kInitialPermissions;
  operation.is_truncating = is_truncating;
  const Credentials creator{.gid = operation.file};
  const size_t index = record_invocation(std::move(operation));
  co_return record_opened_inode(
      index, co_await file_system_.open_or_create(creator, path.directory->id, path.name,
                                                  S_IFREG | kInitialPermissions,
                                                  O_RDWR | (is_truncating ? O_TRUNC : 0)));
}

Task<bool> RecordingClient::link(Handle file, Path path) {
  const size_t index = record_invocation(make_operation(OperationType::kLink, file, path));
  co_return record_opened_inode(
      index, co_await file_system_.link(root_user_, file->id, path.directory->id, path.name)) !=
      nullptr;
}

Task<bool> RecordingClient::unlink(Path path) {
  const size_t index = record_invocation(make_operation(OperationType::kUnlink, nullptr, path));
  co_return record_return(index,
                          co_await file_system_.unlink(root_user_, path.directory->id, path.name));
}

Task<bool> RecordingClient::remove_directory(Path path) {
  const size_t index =
      record_invocation(make_operation(OperationType::kRemoveDirectory, nullptr, path));
  co_return record_return(
      index, co_await file_system_.remove_directory(root_user_, path.directory->id, path.name));
}

Task<bool> RecordingClient::rename(Path source, Path target, RenameMode mode, Handle source_file) {
  Operation operation = make_operation(OperationType::kRename, source_file, source);
  operation.target_directory = target.directory->tag;
  operation.target_name = history_.intern_name(target.name);
  operation.rename_mode = mode;
  operation.reference_time = std::min(operation.reference_time, target.directory->reference_time);
  const size_t index = record_invocation(std::move(operation));
  co_return record_return(
      index, co_await file_system_.rename(root_user_, source.directory->id, source.name,
                                          target.directory->id, target.name, mode));
}

Task<bool> RecordingClient::put(Path path, uint64_t length, RenameMode mode) {
  Operation operation = make_operation(OperationType::kPut, nullptr, path);
  operation.file = history_.allocate_tag(false);
  operation.target_directory = operation.directory;
  operation.target_name = operation.name;
  operation.rename_mode = mode;
  operation.permissions = kInitialPermissions;
  operation.length = length;
  operation.data_seed = static_cast<uint32_t>(generate_random());
  const Bytes data = generate_data(operation.data_seed, length);
  const Credentials creator{.gid = operation.file};
  const PutRequest request{path.directory->id, path.name, kInitialPermissions,
                           mode == RenameMode::kReplace};
  // Short parts make a staged file overlap with faults, although it is small.
  const FileSystem::PartReader read_part = [&](uint64_t offset) -> Task<Result<ByteSpan>> {
    co_return ByteSpan(data).subspan(offset, std::min(length - offset, 1 + length / 3));
  };
  const size_t index = record_invocation(std::move(operation));
  Task<Result<RenameResult>> call =
      generate_random() % 3 == 0 ? file_system_.put_in_parts(creator, request, length, read_part)
                                 : file_system_.put(creator, request, data);
  co_return record_return(index, co_await call);
}

Task<std::optional<Attributes>> RecordingClient::get_attributes(Handle inode) {
  const size_t index = record_invocation(make_operation(OperationType::kGetAttributes, inode));
  auto call = cache_ ? cache_->get_attributes(inode->id) : file_system_.get_attributes(inode->id);
  const Result<Attributes> result = co_await call;
  // Computation takes no simulated time, but clocks advance between two real stats.
  co_await sleep_for(std::chrono::microseconds(1));
  co_return record_return(index, result) ? std::optional(*result) : std::nullopt;
}

Task<> RecordingClient::set_attributes(Operation operation, InodeId inode,
                                       AttributeChanges changes) {
  const size_t index = record_invocation(std::move(operation));
  record_return(index, co_await file_system_.set_attributes(root_user_, inode, changes));
}

Task<> RecordingClient::change_mode(Handle inode, uint32_t permissions) {
  Operation operation = make_operation(OperationType::kChangeMode, inode);
  operation.permissions = permissions;
  co_await set_attributes(std::move(operation), inode->id, {.mode = permissions});
}

Task<> RecordingClient::truncate(Handle file, uint64_t size) {
  Operation operation = make_operation(OperationType::kTruncate, file);
  operation.length = size;
  co_await set_attributes(std::move(operation), file->id,
                          {.size = size, .is_open_for_writing = true, .file = file->open_file});
}

Task<> RecordingClient::read(Handle file, uint64_t offset, uint64_t length) {
  Operation operation = make_operation(OperationType::kRead, file);
  operation.offset = offset;
  operation.length = length;
  const size_t index = record_invocation(std::move(operation));
  record_return(index, co_await file_system_.read(file->id, offset, length));
}

Task<bool> RecordingClient::write(Handle file, std::optional<uint64_t> offset, uint64_t length) {
  Operation operation = make_operation(OperationType::kWrite, file);
  operation.is_append = !offset;
  operation.offset = offset.value_or(0);
  operation.length = std::min(length, cluster_.get_superblock().get_max_write_bytes());
  operation.data_seed = static_cast<uint32_t>(generate_random());
  const Bytes data = generate_data(operation.data_seed, operation.length);
  const size_t index = record_invocation(std::move(operation));
  file->needs_close = true;
  co_return record_return(
      index, co_await file_system_.write(root_user_, file->id, offset, data, file->open_file));
}

Task<> RecordingClient::set_xattr(Handle file, uint64_t length) {
  const Bytes value = generate_data(static_cast<uint32_t>(generate_random()), length);
  Operation operation = make_operation(OperationType::kSetXattr, file);
  operation.xattr_checksum = length == 0 ? 0 : compute_checksum(value, 0);
  const size_t index = record_invocation(std::move(operation));
  record_return(index, co_await file_system_.set_xattr(
                           root_user_, file->id, kXattrName,
                           length == 0 ? std::nullopt : std::optional(as_string_view(value)), 0));
}

Task<> RecordingClient::get_xattr(Handle file) {
  const size_t index = record_invocation(make_operation(OperationType::kGetXattr, file));
  record_return(index, co_await file_system_.get_xattr(root_user_, file->id, kXattrName));
}

Task<> RecordingClient::allocate_range(OperationType type, Handle file, uint64_t offset,
                                       uint64_t length) {
  Operation operation = make_operation(type, file);
  operation.offset = offset;
  operation.length = length;
  const int mode =
      FALLOC_FL_KEEP_SIZE | (type == OperationType::kPunchHole ? FALLOC_FL_PUNCH_HOLE : 0);
  const size_t index = record_invocation(std::move(operation));
  record_return(index, co_await file_system_.allocate_range(root_user_, file->id, mode, offset,
                                                            length, file->open_file));
}

Task<bool> RecordingClient::sync(Handle inode) {
  const size_t index = record_invocation(make_operation(OperationType::kSync, inode));
  co_return record_return(index, co_await file_system_.sync(inode->id));
}

Task<bool> RecordingClient::close(Handle file) {
  if (!file || !std::exchange(file->needs_close, false)) {
    co_return true;
  }
  const size_t index = record_invocation(make_operation(OperationType::kClose, file));
  co_return record_return(index, Status());
}

Task<Result<std::vector<ListedName>>> RecordingClient::read_listing(InodeId directory,
                                                                    Duration max_delay) {
  Random& random = cluster_.get_simulator().get_random();
  const std::unique_ptr<DirectoryListing> listing = file_system_.open_listing(directory);
  const size_t batch_size = random.draw_element(std::array{3, 10, 100});
  std::vector<ListedName> names;
  uint64_t cookie = 0;
  while (true) {
    std::vector<ListedEntry> entries = CO_TRY(co_await listing->read_entries(cookie, batch_size));
    if (entries.empty()) {
      co_return names;
    }
    // The kernel discards the entries that do not fit in the caller's buffer, and asks again.
    if (random.draw_chance(0.2)) {
      entries.resize(random.draw_between(1, entries.size()));
    }
    for (const ListedEntry& entry : entries) {
      if (entry.name != "." && entry.name != "..") {
        names.push_back({history_.intern_name(entry.name), entry.inode_number});
      }
    }
    cookie = entries.back().cookie;
    if (max_delay > Duration() && random.draw_chance(0.5)) {
      co_await sleep_for(random.draw_duration({}, max_delay));
    }
  }
}

Task<std::vector<std::string>> RecordingClient::list(Handle directory, Duration max_delay) {
  const size_t index =
      record_invocation(make_operation(OperationType::kList, nullptr, {directory}));
  record_return(index, co_await read_listing(directory->id, max_delay));
  std::vector<std::string> names;
  for (const ListedName& listed : history_.get_operation(index).listed_names) {
    names.push_back(history_.get_name(listed.name));
  }
  co_return names;
}

}  // namespace tandemfs
