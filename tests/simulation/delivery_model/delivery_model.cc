#include "simulation/delivery_model/delivery_model.h"

#include <fmt/format.h>
#include <sys/stat.h>

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPrefillTaskCount = 64;
constexpr size_t kMaxVerifiedBodyCount = 256;
constexpr Duration kReadInterval = 500us;

ClusterSettings make_cluster_settings(const DeliveryModel::Options& options) {
  const Duration one_way = std::chrono::microseconds(options.round_trip_us) / 2;
  return {.node_count = options.node_count,
          .lock_server_count = 3,
          .disk_bytes = 256 * kGibibyte,
          .format = {},
          .optimizations = options.optimizations,
          .flush_latency = std::chrono::microseconds(options.flush_us),
          .network_latency = {one_way * 9 / 10, one_way * 11 / 10, 0},
          .disk_latency = {10us, 50us, 0}};
}

std::string make_name(uint64_t id) {
  return fmt::format("1700000000.R{:016x}.mx.mail.example", id);
}

Bytes make_body(uint64_t id) {
  Bytes body;
  append_struct(body, id);
  body.resize(4 * kKibibyte, 'm');
  return body;
}

Task<> create_directory(FileSystem& file_system, std::string name) {
  (co_await file_system.create({}, file_system.get_root(), name, {S_IFDIR | 0755})).value();
}

Task<InodeId> open_directory(FileSystem& file_system, std::string name) {
  const auto found = co_await file_system.lookup({}, file_system.get_root(), name);
  co_return found.value().id;
}

Task<std::vector<std::string>> list_names(FileSystem& file_system, InodeId directory) {
  const auto listing = file_system.open_listing(directory);
  std::vector<std::string> names;
  for (uint64_t cookie = 0;;) {
    const std::vector<ListedEntry> entries = (co_await listing->read_entries(cookie, 4096)).value();
    if (entries.empty()) {
      std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
      co_return names;
    }
    for (const ListedEntry& entry : entries) {
      names.push_back(entry.name);
    }
    cookie = entries.back().cookie;
  }
}

Task<> list_temporary_names(FileSystem& file_system, Duration delay) {
  co_await sleep_for(delay);
  const InodeId temporary = co_await open_directory(file_system, "tmp");
  co_await list_names(file_system, temporary);
}

}  // namespace

DeliveryModel::DeliveryModel(const Options& options)
    : options_(options),
      mounts_(size_t{options.node_count} * options.mounts_per_node),
      simulator_(options.seed),
      cluster_(simulator_, make_cluster_settings(options)) {
  cluster_.start_all_processes();
  CHECK(simulator_.run_until([&] { return cluster_.are_all_nodes_mounted(); }));
  for (const char* name : {"tmp", "new"}) {
    cluster_.find_process({Role::kNode, 0})
        ->run(create_directory(cluster_.get_file_system(0), name));
  }
  for (size_t index = 0; index < kPrefillTaskCount; ++index) {
    ++running_task_count_;
    cluster_.spawn_client(0, prefill_directory(cluster_.get_file_system(0)));
  }
  wait_for_tasks();
  for (size_t index = 0; index < mounts_.size() * options_.threads_per_mount; ++index) {
    const size_t mount_index = index % mounts_.size();
    const uint32_t node = mount_index % options_.node_count;
    ++running_task_count_;
    cluster_.spawn_client(node,
                          deliver_messages(cluster_.get_file_system(node), mounts_[mount_index]));
  }
  for (uint32_t index = 0; index < options_.node_count * options_.readers_per_node; ++index) {
    const uint32_t node = index % options_.node_count;
    ++running_task_count_;
    cluster_.spawn_client(node, read_raced_names(cluster_.get_file_system(node)));
  }
  for (uint32_t index = 0; index < options_.poller_count; ++index) {
    const uint32_t node = index % options_.node_count;
    ++running_task_count_;
    cluster_.spawn_client(node, poll_modification_time(cluster_.get_file_system(node)));
  }
}

std::vector<Duration> DeliveryModel::run_deliveries(Duration duration) {
  latencies_.clear();
  stat_latencies_.clear();
  simulator_.run_for(duration);
  std::ranges::sort(latencies_);
  std::ranges::sort(stat_latencies_);
  return latencies_;
}

void DeliveryModel::suspend_deliveries(Duration duration, std::optional<Duration> listing_delay) {
  resume_time_ = simulator_.get_elapsed_time() + duration;
  for (uint32_t node = 0; listing_delay && node < options_.node_count; ++node) {
    cluster_.spawn_client(node,
                          list_temporary_names(cluster_.get_file_system(node), *listing_delay));
  }
  simulator_.run_for(duration);
}

void DeliveryModel::stop_and_verify() {
  is_stopping_ = true;
  wait_for_tasks();
  const uint32_t reader = options_.node_count - 1;
  cluster_.find_process({Role::kNode, reader})
      ->run(verify_deliveries(cluster_.get_file_system(reader)));
}

void DeliveryModel::wait_for_tasks() {
  CHECK(simulator_.run_until([&] { return running_task_count_ == 0; }));
}

Task<> DeliveryModel::prefill_directory(FileSystem& file_system) {
  const InodeId delivered = co_await open_directory(file_system, "new");
  while (next_id_ < options_.prefill_count) {
    const std::string name = make_name(next_id_++);
    const auto file = co_await file_system.create({}, delivered, name, {S_IFREG | 0644});
    file_system.drop_references(file.value().id, 1);
  }
  --running_task_count_;
}

// The time from the reply to one FUSE request until the next request.
Task<> DeliveryModel::wait_for_kernel() const {
  if (options_.request_us > 0) {
    co_await sleep_for(std::chrono::microseconds(options_.request_us));
  }
}

std::string DeliveryModel::choose_target_name(uint64_t id) {
  Random& random = simulator_.get_random();
  return options_.name_count > 0 && random.draw_below(100) < options_.race_percent
             ? fmt::format("name{}", random.draw_below(options_.name_count))
             : make_name(id);
}

Task<> DeliveryModel::deliver_messages(FileSystem& file_system, Mount& mount) {
  const InodeId temporary = co_await open_directory(file_system, "tmp");
  const InodeId delivered = co_await open_directory(file_system, "new");
  // The kernel keeps the dentry of a delivered file.
  std::optional<InodeId> previous_file;
  while (!is_stopping_) {
    if (const Duration delay = resume_time_ - simulator_.get_elapsed_time(); delay > Duration()) {
      co_await sleep_for(delay);
    }
    const uint64_t id = next_id_++;
    const std::string name = make_name(id);
    const std::string target_name = choose_target_name(id);
    const Bytes body = make_body(id);
    const Instant start_time = get_time();
    co_await mount.lock();
    std::ignore = co_await file_system.lookup({}, temporary, name);
    co_await wait_for_kernel();
    const InodeId file =
        (co_await file_system.create({}, temporary, name, {S_IFREG | 0644})).value().id;
    mount.unlock();
    co_await wait_for_kernel();
    (co_await file_system.write({}, file, 0, body)).value();
    co_await wait_for_kernel();
    const Status sync_status = co_await file_system.sync(file);
    CHECK(sync_status.has_value());
    if (!options_.uses_rename_ioctl) {
      co_await mount.lock();
    }
    co_await wait_for_kernel();
    file_system.drop_references((co_await file_system.lookup({}, temporary, name)).value().id, 1);
    co_await wait_for_kernel();
    Result<Attributes> target = make_error(ENOENT);
    if (!options_.uses_rename_ioctl) {
      target = co_await file_system.lookup({}, delivered, target_name);
    }
    if (previous_file) {
      file_system.drop_references(*previous_file, 1);
    }
    co_await wait_for_kernel();
    const uint64_t first_concurrent_index = rename_count_;
    (co_await file_system.rename({}, temporary, name, delivered, target_name, RenameMode::kReplace))
        .value();
    record_rename(target_name, id, first_concurrent_index);
    if (!options_.uses_rename_ioctl) {
      mount.unlock();
    }
    if (target) {
      file_system.drop_references(target->id, 1);
    }
    previous_file = file;
    latencies_.push_back(get_time() - start_time);
  }
  --running_task_count_;
}

Task<> DeliveryModel::read_raced_names(FileSystem& file_system) {
  const InodeId delivered = co_await open_directory(file_system, "new");
  while (!is_stopping_) {
    // Cached locks answer in no simulated time.
    co_await sleep_for(kReadInterval);
    const std::string name = choose_target_name(0);
    if (const Result<Attributes> file = co_await file_system.lookup({}, delivered, name)) {
      const Bytes body = (co_await file_system.read(file->id, 0, kMebibyte)).value();
      CHECK(body.size() == file->size);
      file_system.drop_references(file->id, 1);
    }
  }
  --running_task_count_;
}

// Aborts if the time goes back.
Task<> DeliveryModel::poll_modification_time(FileSystem& file_system) {
  const InodeId delivered = co_await open_directory(file_system, "new");
  for (int64_t previous_time_ns = 0; !is_stopping_;) {
    co_await sleep_for(kReadInterval);
    const Instant start_time = get_time();
    const Attributes attributes = (co_await file_system.get_attributes(delivered)).value();
    stat_latencies_.push_back(get_time() - start_time);
    CHECK(attributes.modification_time_ns >= previous_time_ns);
    previous_time_ns = attributes.modification_time_ns;
  }
  --running_task_count_;
}

// A rename that returned before this one started can no longer hold the name.
void DeliveryModel::record_rename(const std::string& name, uint64_t id,
                                  uint64_t first_concurrent_index) {
  std::map<uint64_t, uint64_t>& ids = possible_ids_[name];
  ids.erase(ids.begin(), ids.lower_bound(first_concurrent_index));
  ids[rename_count_++] = id;
}

Task<> DeliveryModel::verify_deliveries(FileSystem& file_system) {
  const InodeId temporary = co_await open_directory(file_system, "tmp");
  const InodeId delivered = co_await open_directory(file_system, "new");
  const std::vector<std::string> temporary_names = co_await list_names(file_system, temporary);
  CHECK(temporary_names.empty());
  const std::vector<std::string> names = co_await list_names(file_system, delivered);
  CHECK(names.size() == options_.prefill_count + possible_ids_.size());
  size_t found_count = 0;
  for (const std::string& name : names) {
    const auto ids = possible_ids_.find(name);
    if (ids != possible_ids_.end() && ++found_count <= kMaxVerifiedBodyCount) {
      const InodeId file = (co_await file_system.lookup({}, delivered, name)).value().id;
      const Bytes body = (co_await file_system.read(file, 0, kMebibyte)).value();
      CHECK(std::ranges::any_of(ids->second,
                                [&](const auto& item) { return body == make_body(item.second); }));
    }
  }
  CHECK(found_count == possible_ids_.size());
}

}  // namespace tandemfs
