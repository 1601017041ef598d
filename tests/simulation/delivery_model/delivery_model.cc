#include "simulation/delivery_model/delivery_model.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cmath>

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPrefillTaskCount = 64;
constexpr size_t kMaxVerifiedBodyCount = 256;
constexpr Duration kStallDuration = 1700ms;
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
          .disk_latency = {10us, 50us, 0},
          .continuous_node_mask = options.has_continuous_clocks ? UINT64_MAX : 0};
}

Bytes make_body(uint64_t id) {
  Bytes body;
  append_struct(body, id);
  body.resize(4 * kKibibyte, 'm');
  return body;
}

Task<InodeId> create_directory(FileSystem& file_system, InodeId parent, std::string name) {
  const auto created = co_await file_system.create({}, parent, name, {S_IFDIR | 0755});
  co_return created.value().id;
}

// Mailbox 0 is the root directory.
Task<> create_mailbox(FileSystem& file_system, uint32_t mailbox, bool has_cur) {
  InodeId parent = file_system.get_root();
  if (mailbox != 0) {
    parent = co_await create_directory(file_system, parent, std::to_string(mailbox));
  }
  for (const char* name : {"tmp", "new"}) {
    co_await create_directory(file_system, parent, name);
  }
  if (has_cur) {
    co_await create_directory(file_system, parent, "cur");
  }
}

Task<InodeId> open_directory(FileSystem& file_system, std::string name, uint32_t mailbox = 0) {
  InodeId parent = file_system.get_root();
  if (mailbox != 0) {
    parent = co_await open_directory(file_system, std::to_string(mailbox));
  }
  const auto found = co_await file_system.lookup({}, parent, name);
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
      consumers_(size_t{options.node_count} * options.consumers_per_node),
      simulator_(options.seed),
      cluster_(simulator_, make_cluster_settings(options)) {
  SimulatedNetwork& network = simulator_.get_network();
  network.set_segment_time(kBlockServerHost.get_name(), options_.array_packet_us * 1us);
  network.set_byte_time(kBlockServerHost.get_name(), options_.array_byte_ns * 1ns);
  for (uint32_t index = 0; index < options_.lock_packet_us.size(); ++index) {
    network.set_segment_time(HostId{Role::kLockServer, index}.get_name(),
                             options_.lock_packet_us[index] * 1us);
  }
  mount_nodes();
  cluster_.find_process({Role::kNode, 0})
      ->run(create_mailbox(cluster_.get_file_system(0), 0, options_.moves_to_cur));
  for (uint32_t index = 1; index < options_.mailbox_count && index <= kPrefillTaskCount; ++index) {
    ++running_task_count_;
    cluster_.spawn_client(0, create_mailboxes(cluster_.get_file_system(0), index));
  }
  for (size_t index = 0; index < kPrefillTaskCount; ++index) {
    ++running_task_count_;
    cluster_.spawn_client(0, prefill_directory(cluster_.get_file_system(0)));
  }
  wait_for_tasks();
  spawn_threads();
}

void DeliveryModel::mount_nodes() {
  cluster_.start_all_processes();
  CHECK(simulator_.run_until([&] { return cluster_.are_all_nodes_mounted(); }));
}

void DeliveryModel::spawn_threads() {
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
  for (size_t index = 0; index < consumers_.size(); ++index) {
    const uint32_t node = index % options_.node_count;
    ++running_task_count_;
    cluster_.spawn_client(
        node, consume_messages(cluster_.get_file_system(node), mounts_[index % mounts_.size()],
                               consumers_[index]));
  }
  for (uint32_t index = 0; index < options_.lister_count; ++index) {
    const uint32_t node = index % options_.node_count;
    ++running_task_count_;
    cluster_.spawn_client(node, list_repeatedly(cluster_.get_file_system(node), mounts_[node]));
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
  consumption_latencies_.clear();
  simulator_.run_for(duration);
  std::ranges::sort(latencies_);
  std::ranges::sort(stat_latencies_);
  std::ranges::sort(consumption_latencies_);
  return latencies_;
}

std::vector<Duration> DeliveryModel::run_with_fault(Fault fault, Duration duration) {
  const HostId host{Role::kNode, options_.node_count - 1};
  faulty_node_ = &cluster_.get_file_system(host.index);
  if (fault == Fault::kKill) {
    cluster_.kill_process(host);
    return run_deliveries(duration);
  }
  SimulatedProcess* process = cluster_.find_process(host);
  for (Duration delay{}; delay + kStallDuration < duration; delay += kStallDuration + 2ms) {
    simulator_.schedule(delay, [=] { process->pause(); });
    simulator_.schedule(delay + kStallDuration, [=] { process->resume(); });
  }
  return run_deliveries(duration);
}

void DeliveryModel::suspend_deliveries(Duration duration, std::optional<Duration> listing_delay) {
  resume_time_ = simulator_.get_elapsed_time() + duration;
  spawn_listings(listing_delay);
  simulator_.run_for(duration);
}

void DeliveryModel::spawn_listings(std::optional<Duration> delay) {
  for (uint32_t node = 0; delay && node < options_.node_count; ++node) {
    cluster_.spawn_client(node, list_temporary_names(cluster_.get_file_system(node), *delay));
  }
}

void DeliveryModel::restart_nodes(Duration duration, std::optional<Duration> listing_delay) {
  is_stopping_ = true;
  wait_for_tasks();
  spawn_listings(listing_delay);
  simulator_.run_for(listing_delay.value_or(0s) + 3s);
  for (uint32_t node = 0; node < options_.node_count; ++node) {
    cluster_.request_unmount(node);
  }
  CHECK(simulator_.run_until([&] { return !cluster_.has_node_processes(); }));
  simulator_.run_for(duration);
  mount_nodes();
  is_stopping_ = false;
  ended_consumer_count_ = 0;
  spawn_threads();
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

Task<> DeliveryModel::create_mailboxes(FileSystem& file_system, uint32_t first_index) {
  for (uint32_t index = first_index; index < options_.mailbox_count; index += kPrefillTaskCount) {
    co_await create_mailbox(file_system, index, options_.moves_to_cur);
  }
  --running_task_count_;
}

std::string DeliveryModel::make_name(uint64_t id, size_t node) const {
  std::string host_number;
  if (options_.host_part == HostPart::kOfNode) {
    host_number = std::to_string(node);
  } else if (options_.host_part == HostPart::kOfAnyNode) {
    host_number = std::to_string(id % options_.node_count);
  } else if (options_.host_part == HostPart::kRandom) {
    host_number = std::to_string(id);
  }
  return fmt::format("1700000000{}R{:016x}{}.mx{}.mail.example",
                     options_.host_part == HostPart::kNone ? '_' : '.', id,
                     std::string(options_.name_padding_bytes, 'P'), host_number);
}

uint32_t DeliveryModel::choose_mailbox() {
  if (options_.mailbox_count == 1) {
    return 0;
  }
  const double exponent = static_cast<double>(simulator_.get_random().draw() >> 32) * 0x1p-32;
  return static_cast<uint32_t>(std::pow(options_.mailbox_count + 1, exponent)) - 1;
}

Task<> DeliveryModel::prefill_directory(FileSystem& file_system) {
  const InodeId delivered = co_await open_directory(file_system, "new");
  while (next_id_ < options_.prefill_count) {
    const uint64_t id = next_id_++;
    const std::string name = make_name(id, id % options_.node_count);
    const auto file = co_await file_system.create({}, delivered, name, {S_IFREG | 0644});
    file_system.drop_references(file.value().id, 1);
  }
  --running_task_count_;
}

// The time from the reply to one FUSE request until the next request.
Task<> DeliveryModel::wait_for_kernel(const FileSystem& file_system) {
  if (options_.request_us > 0) {
    Instant& idle_time = cpu_idle_times_[&file_system];
    idle_time = (options_.has_one_cpu ? std::max(idle_time, get_time()) : get_time()) +
                std::chrono::microseconds(options_.request_us);
    co_await sleep_until(idle_time);
  }
}

// The kernel checks the permissions of each directory in a path. `directory` stands for all.
Task<> DeliveryModel::walk_path(FileSystem& file_system, InodeId directory) {
  for (uint32_t index = 0; index < options_.path_depth; ++index) {
    co_await wait_for_kernel(file_system);
    (co_await file_system.get_cached_attributes(directory)).value();
  }
}

std::string DeliveryModel::choose_target_name(const std::string& temporary_name) {
  Random& random = simulator_.get_random();
  return options_.name_count > 0 && random.draw_below(100) < options_.race_percent
             ? fmt::format("name{}", random.draw_below(options_.name_count))
             : temporary_name + (options_.changes_name ? ",S=4096" : "");
}

Task<> DeliveryModel::deliver_messages(FileSystem& file_system, Mount& mount) {
  InodeId temporary = co_await open_directory(file_system, "tmp");
  InodeId delivered = co_await open_directory(file_system, "new");
  Instant start_time = get_time();
  Instant next_start_time = start_time;
  bool has_seen_fault = false;
  // The kernel keeps the dentry of a delivered file.
  std::optional<InodeId> previous_file;
  const Confirmation confirmation =
      options_.path_depth > 0 ? Confirmation::kInherited : Confirmation::kRequired;
  while (!is_stopping_) {
    if (const Duration delay = resume_time_ - simulator_.get_elapsed_time(); delay > Duration()) {
      co_await sleep_for(delay);
    }
    if (options_.rate != 0) {
      const Duration interval =
          Duration(1s) * std::ssize(mounts_) * options_.threads_per_mount / options_.rate;
      // A backlog from the first splits is no effect of the fault.
      if (faulty_node_ != nullptr && !std::exchange(has_seen_fault, true)) {
        next_start_time = std::max(next_start_time, start_time);
      }
      next_start_time += simulator_.get_random().draw_duration({}, 2 * interval);
      co_await sleep_until(next_start_time);
    }
    const uint32_t mailbox = choose_mailbox();
    Mutex& mutex = mount.mailbox_mutexes[mailbox];
    const uint64_t id = next_id_++;
    const std::string name = make_name(id, (&mount - mounts_.data()) % options_.node_count);
    const std::string target_name = choose_target_name(name);
    const Bytes body = make_body(id);
    start_time = get_time();
    if (options_.mailbox_count > 1) {
      temporary = co_await open_directory(file_system, "tmp", mailbox);
    }
    co_await walk_path(file_system, temporary);
    co_await mutex.lock();
    std::ignore = co_await file_system.lookup({}, temporary, name, confirmation);
    co_await wait_for_kernel(file_system);
    InodeId file;
    if (options_.path_depth > 0) {
      RecordId record;
      file = (co_await file_system.begin_create({}, temporary, name, 0644, record)).value().id;
      mutex.unlock();
      co_await wait_for_kernel(file_system);
      const bool is_created = (co_await file_system.wait_for_record(record)).value();
      CHECK(is_created);
    } else {
      file = (co_await file_system.create({}, temporary, name, {S_IFREG | 0644})).value().id;
      mutex.unlock();
    }
    co_await wait_for_kernel(file_system);
    (co_await file_system.write({}, file, 0, body)).value();
    co_await wait_for_kernel(file_system);
    const Status sync_status = co_await file_system.sync(file);
    CHECK(sync_status.has_value());
    if (options_.mailbox_count > 1) {
      delivered = co_await open_directory(file_system, "new", mailbox);
    }
    co_await walk_path(file_system, temporary);
    co_await walk_path(file_system, delivered);
    const bool needs_rename_mutex = !options_.uses_rename_ioctl && !options_.uses_link;
    if (!options_.uses_rename_ioctl) {
      co_await mutex.lock();
    }
    if (needs_rename_mutex) {
      co_await mount.rename_mutex.lock();
    }
    co_await wait_for_kernel(file_system);
    file_system.drop_references(
        (co_await file_system.lookup({}, temporary, name, confirmation)).value().id, 1);
    co_await wait_for_kernel(file_system);
    Result<Attributes> target = make_error(ENOENT);
    if (!options_.uses_rename_ioctl) {
      const Credentials renamer{.is_renaming = true};
      target = co_await file_system.lookup(renamer, delivered, target_name, confirmation);
      // The kernel's dentry has another inode, so it repeats the lookup.
      if (target) {
        file_system.drop_references(target->id, 1);
        co_await wait_for_kernel(file_system);
        target = co_await file_system.lookup(renamer, delivered, target_name, confirmation);
      }
    }
    if (previous_file) {
      file_system.drop_references(*previous_file, 1);
    }
    co_await wait_for_kernel(file_system);
    const uint64_t first_concurrent_index = rename_count_;
    if (options_.uses_link) {
      (co_await file_system.link({}, file, delivered, target_name)).value();
      file_system.drop_references(file, 1);
      co_await wait_for_kernel(file_system);
      const Status unlink_status = co_await file_system.unlink({}, temporary, name);
      CHECK(unlink_status.has_value());
    } else {
      (co_await file_system.rename({}, temporary, name, delivered, target_name,
                                   RenameMode::kReplace))
          .value();
    }
    record_delivery(mailbox, target_name, id, first_concurrent_index);
    if (needs_rename_mutex) {
      mount.rename_mutex.unlock();
    }
    if (!options_.uses_rename_ioctl) {
      mutex.unlock();
    }
    if (target) {
      file_system.drop_references(target->id, 1);
    }
    previous_file = file;
    if (&file_system != faulty_node_) {
      latencies_.push_back(get_time() - (has_seen_fault ? next_start_time : start_time));
    }
  }
  --running_task_count_;
}

Task<> DeliveryModel::consume_messages(FileSystem& file_system, Mount& mount, Consumer& consumer) {
  while (!is_stopping_ || running_task_count_ > consumers_.size() - ended_consumer_count_ ||
         !consumer.pending_mailboxes.empty()) {
    if (consumer.pending_mailboxes.empty()) {
      co_await sleep_for(kReadInterval);
      continue;
    }
    const uint32_t mailbox = consumer.pending_mailboxes.front();
    const InodeId delivered = co_await open_directory(file_system, "new", mailbox);
    co_await sleep_until(std::max(get_time(), file_system.get_next_listing_time(delivered)));
    co_await mount.mailbox_mutexes[mailbox].lock();
    consumer.pending_mailboxes.pop_front();
    auto messages = std::move(consumer.messages.extract(mailbox).mapped());
    const std::vector<std::string> names = co_await list_names(file_system, delivered);
    mount.mailbox_mutexes[mailbox].unlock();
    for (const std::string& name : names) {
      if (const auto message = messages.extract(name)) {
        co_await consume_message(file_system, mount, mailbox, name, message.mapped());
      }
    }
    CHECK(messages.empty());
  }
  ++ended_consumer_count_;
  --running_task_count_;
}

Task<> DeliveryModel::consume_message(FileSystem& file_system, Mount& mount, uint32_t mailbox,
                                      std::string name, Message message) {
  InodeId directory = co_await open_directory(file_system, "new", mailbox);
  Mutex& mutex = mount.mailbox_mutexes[mailbox];
  co_await mutex.lock();
  const InodeId file = (co_await file_system.lookup({}, directory, name)).value().id;
  co_await wait_for_kernel(file_system);
  if (options_.moves_to_cur) {
    const InodeId current = co_await open_directory(file_system, "cur", mailbox);
    co_await mount.rename_mutex.lock();
    (co_await file_system.rename({}, directory, name, current, name + ":2,", RenameMode::kReplace))
        .value();
    mount.rename_mutex.unlock();
    directory = current;
    name += ":2,";
  }
  mutex.unlock();
  const Bytes body = (co_await file_system.read(file, 0, kMebibyte)).value();
  CHECK(body == make_body(message.id));
  co_await wait_for_kernel(file_system);
  co_await mutex.lock();
  const Status status = co_await file_system.unlink({}, directory, name);
  CHECK(status.has_value());
  mutex.unlock();
  file_system.drop_references(file, 1);
  consumption_latencies_.push_back(simulator_.get_elapsed_time() - message.delivery_time);
}

Task<> DeliveryModel::read_raced_names(FileSystem& file_system) {
  const InodeId delivered = co_await open_directory(file_system, "new");
  while (!is_stopping_) {
    // Cached locks answer in no simulated time.
    co_await sleep_for(kReadInterval);
    const std::string name = choose_target_name(make_name(0, 0));
    if (const Result<Attributes> file = co_await file_system.lookup({}, delivered, name)) {
      const Bytes body = (co_await file_system.read(file->id, 0, kMebibyte)).value();
      CHECK(body.size() == file->size);
      file_system.drop_references(file->id, 1);
    }
  }
  --running_task_count_;
}

Task<> DeliveryModel::list_repeatedly(FileSystem& file_system, Mount& mount) {
  constexpr size_t kEntriesPerRead = 512;
  const InodeId delivered = co_await open_directory(file_system, "new");
  const auto listing = file_system.open_listing(delivered);
  for (uint64_t cookie = 0; !is_stopping_;) {
    co_await sleep_for(kReadInterval);
    co_await mount.mailbox_mutexes[0].lock();
    const std::vector<ListedEntry> entries =
        (co_await listing->read_entries(cookie, kEntriesPerRead)).value();
    mount.mailbox_mutexes[0].unlock();
    cookie = entries.empty() ? 0 : entries.back().cookie;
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

void DeliveryModel::record_delivery(uint32_t mailbox, const std::string& name, uint64_t id,
                                    uint64_t first_concurrent_index) {
  if (!consumers_.empty()) {
    Consumer& consumer = consumers_[simulator_.get_random().draw_below(consumers_.size())];
    if (!consumer.messages.contains(mailbox)) {
      consumer.pending_mailboxes.push_back(mailbox);
    }
    consumer.messages[mailbox][name] = {id, simulator_.get_elapsed_time()};
  } else if (mailbox == 0) {
    // A rename that returned before this one started can no longer hold the name.
    std::map<uint64_t, uint64_t>& ids = possible_ids_[name];
    ids.erase(ids.begin(), ids.lower_bound(first_concurrent_index));
    ids[rename_count_++] = id;
  }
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
