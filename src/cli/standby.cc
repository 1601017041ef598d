#include "cli/standby.h"

#include <fcntl.h>
#include <ifaddrs.h>
#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/file_descriptor.h"
#include "block/storage/log_location.h"
#include "block/storage/persistent_reservation.h"
#include "block/storage/volume_ownership.h"
#include "block/storage/write_probe.h"
#include "cli/daemon.h"
#include "cli/power_fence_command.h"
#include "format/incarnation.h"
#include "membership/standby_monitor.h"
#include "net/tcp.h"

namespace tandemfs {
namespace {

Result<SharedVolumeState> read_shared_state(File& image, const OwnerRecord& local) {
  Bytes bytes(kReservedAreaEnd);
  TRY(image.read(0, bytes));
  const ByteSpan head(bytes);
  // The owner may have grown the volume before this host has rescanned the device.
  TRY(image.update_size());
  const Superblock superblock = TRY(decode_superblock(head.first(kSectorBytes), image.get_size()));
  const auto owner = *ByteReader(head.subspan(kOwnerRecordOffset)).read_struct<OwnerRecord>();
  return SharedVolumeState{
      .owner = owner,
      .volume_id = superblock.volume_id,
      .incarnation = decode_incarnation(superblock, head.subspan(kIncarnationOffset, kSectorBytes)),
      .view_record =
          decode_view_record(head.subspan(kViewRecordOffset, kBlockBytes), superblock.volume_id),
      .replay_progress = *ByteReader(head.subspan(kReplayProgressOffset)).read_struct<uint64_t>(),
      .owner_probe = *ByteReader(head.subspan(kOwnerProbeOffset)).read_struct<uint64_t>(),
      .is_owner_local = classify_owner(owner, local) != OwnerStatus::kForeign};
}

// Linux opens a read-only device for writing, and fails only the writes.
Status check_writable(const FileDescriptor& device, const std::filesystem::path& path) {
  if (int is_read_only = 0;
      ioctl(device.get(), BLKROGET, &is_read_only) == 0 && is_read_only != 0) {
    return make_error(EROFS, fmt::format("its device {} is read-only", path.string()));
  }
  return {};
}

const char* describe_takeover_cause(TakeoverCause cause) {
  switch (cause) {
    case TakeoverCause::kReleased:
      return "has released it, or has exited on this host";
    case TakeoverCause::kSilentOwner:
      return "does not answer the lock servers";
    case TakeoverCause::kUnreachableOwner:
      return "is unreachable for nodes that reach this host";
    case TakeoverCause::kUnwritableOwner:
      return "completes no write";
    case TakeoverCause::kSlowOwner:
      return "answers too slowly for the renewal of leases";
  }
  return "";
}

Status check_reservation(File& image, const OwnerRecord& owner) {
  const Result<std::optional<uint64_t>> key = VolumeOwnership::reserve(image);
  if (!key) {
    return check_reservation_preemptible(image, owner);
  }
  return *key ? Status() : make_error(EOPNOTSUPP, "it has none, or this process may not use them");
}

Status require_fence(const Settings& settings, File& image, const OwnerRecord& owner) {
  if (!settings.standby_fence_command.empty()) {
    return validate_power_fence_command(settings.standby_fence_command, "standby_fence_command");
  }
  if (const Status status = check_reservation(image, owner); !status) {
    return make_error(
        EINVAL,
        fmt::format(
            "a standby must be able to fence the other host, and cannot use the persistent "
            "reservations of {}: {}. Use a whole SCSI, NVMe or multipath disk that has them, "
            "with CAP_SYS_ADMIN on both hosts, or set standby_fence_command to a program "
            "that powers a host off or cuts it off from the array",
            image.get_path().string(), status.error().to_string()));
  }
  return {};
}

// Leaves the record as a killed block server would, so that the next one on this host needs no
// wait.
Status acquire_volume(File& image, ForeignOwnerPolicy policy, const HostFenceFunction& fence_host) {
  TRY(VolumeOwnership::acquire(image, policy, fence_host, /*accepts_standby=*/true));
  return {};
}

// With the sysctl ip_nonlocal_bind, a bind also succeeds for the other host's address.
Status check_local_address(const Endpoint& endpoint) {
  namespace ip = boost::asio::ip;
  const ip::address address = ip::make_address(TRY(resolve_listen_address(endpoint)).host);
  if (address.is_loopback() || address.is_unspecified()) {
    return {};
  }
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) {
    return make_system_error(errno, "cannot list the addresses of this host");
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> guard(interfaces, freeifaddrs);
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    ip::tcp::endpoint local(address, 0);
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == local.protocol().family()) {
      std::memcpy(local.data(), entry->ifa_addr, local.size());
      if (local.address() == address) {
        return {};
      }
    }
  }
  return make_error(EADDRNOTAVAIL, endpoint.to_string() + " is no address of this host");
}

// Lets run_until_termination_signal start its wait.
Task<Status> install_signal_handlers() {
  co_await sleep_for(Duration::zero());
  co_return Status();
}

Task<Status> wait_for_takeover(StandbyMonitor& monitor, TakeoverCause& cause) {
  cause = co_await monitor.wait_for_takeover();
  co_return Status();
}

}  // namespace

Result<Endpoint> select_local_address(const ClusterConfig& config) {
  EventLoop loop(generate_cluster_key());
  std::string errors;
  for (const Endpoint& address : config.list_block_servers()) {
    const auto listener =
        check_local_address(address).and_then([&] { return loop.listen(address); });
    if (listener) {
      return address;
    }
    errors += listener.error().to_string() + "; ";
  }
  return make_error(EADDRNOTAVAIL, errors + "list this host in block_server, or give --listen");
}

Status require_shareable_volume(const Settings& settings, const std::filesystem::path& image_path) {
  std::error_code error;
  if (is_regular_file(image_path, error)) {
    return make_error(EINVAL, fmt::format("block_server has two addresses, which needs a block "
                                          "device that both hosts see, but {} is a file",
                                          image_path.string()));
  }
  if (settings.durability_mode != DurabilityMode::kIntentLog) {
    return {};
  }
  // A standby would otherwise fail only after its fence.
  const auto area = TRY(read_log_area(*TRY(open_file(image_path, FileAccess::kReadOnly))));
  if (area && area->get_bytes() == 0) {
    return make_missing_log_area_error(image_path);
  }
  return {};
}

Result<bool> wait_as_standby(EventLoop& loop, const Settings& settings,
                             const BlockServerOptions& options) {
  if (!settings.cluster.second_block_server) {
    return make_error(EINVAL, "--standby needs the addresses of both hosts in block_server");
  }
  TRY(require_lock_servers(settings));
  // Not kept across attempts: after one failed sync, a File fails all later ones.
  const auto open_image = [&] { return open_file(options.image_path, FileAccess::kReadWrite); };
  std::unique_ptr<File> image = TRY(open_image());
  const OwnerRecord local = OwnerRecord::create_local(*image);
  const Result<SharedVolumeState> state = read_shared_state(*image, local);
  if (!state) {
    return make_error(state.error().code,
                      options.image_path.string() + ": " + state.error().to_string());
  }
  TRY(require_fence(settings, *image, state->owner));
  bool is_stopping = false;
  const auto run_until_stopped = [&](Task<Status> task) {
    const std::optional<Status> result = run_until_termination_signal(loop, std::move(task));
    is_stopping = !result;
    return result.value_or(make_error(EINTR));
  };
  if (!run_until_stopped(install_signal_handlers())) {
    return false;
  }
  spdlog::info("standing by for {}, {}", options.image_path.string(),
               state->needs_fence() ? "which is in use on " + state->owner.describe_owner()
                                    : "until the lock servers have confirmed it");
  notify_readiness();

  const Scheduler::Activation activation(loop);
  const FileDescriptor device(open(options.image_path.c_str(), O_RDONLY | O_CLOEXEC));
  const auto read_volume = [&]() -> Result<SharedVolumeState> {
    TRY(check_writable(device, options.image_path));
    return read_shared_state(*image, local);
  };
  // The kernel logs each reservation conflict. A preempt repeats the probe as a registrant.
  bool is_reserved = false;
  const auto probe_device = [&](Durability durability) -> Status {
    is_reserved = is_reserved || !TRY(probe_writes(*image));
    if (durability == Durability::kDurable && !is_reserved && fdatasync(device.get()) != 0) {
      return make_system_error(errno, "cannot sync " + options.image_path.string());
    }
    return {};
  };
  StandbyMonitor monitor(loop, settings.cluster, options.endpoint, read_volume, probe_device);
  HostFenceFunction fence_host;
  if (!settings.standby_fence_command.empty()) {
    fence_host = [&](const std::string& host_name) {
      return run_until_stopped(run_power_fence_command(loop, settings.standby_fence_command,
                                                       host_name, kHostFenceTimeout));
    };
  }
  for (TakeoverCause cause{};
       !is_stopping && run_until_stopped(wait_for_takeover(monitor, cause));) {
    const bool is_released = cause == TakeoverCause::kReleased;
    spdlog::warn("taking over {}: its owner {}", options.image_path.string(),
                 describe_takeover_cause(cause));
    const Status status = acquire_volume(
        *image, is_released ? ForeignOwnerPolicy::kRefuse : ForeignOwnerPolicy::kTakeOver,
        fence_host);
    if (status) {
      return true;
    }
    monitor.report_failed_takeover(status.error());
    image.reset();
    image = TRY(open_image());
  }
  return false;
}

}  // namespace tandemfs
