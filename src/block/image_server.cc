#include "block/image_server.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <boost/asio/ip/tcp.hpp>
#include <condition_variable>

#include "base/file_descriptor.h"
#include "base/gauge.h"
#include "block/storage/boot_id_file.h"
#include "block/storage/log_file.h"
#include "block/storage/loop_device.h"
#include "block/storage/owner_record_checker.h"
#include "block/storage/volume_ownership.h"
#include "block/storage/write_probe.h"
#include "block/write_hold.h"
#include "net/tcp.h"

namespace tandemfs {
namespace {

using boost::asio::ip::tcp;

// The disk's queue depth for uncached reads.
constexpr size_t kWorkerCount = 32;
// The disk's queue depth for streamed writes, which a commit of the log may find ahead of it.
constexpr size_t kStreamWorkerCount = 4;

constexpr std::chrono::milliseconds kOwnershipCheckInterval(100);
constexpr std::chrono::milliseconds kProgressReportInterval(100);
constexpr std::chrono::milliseconds kOwnerProbeInterval(500);

Gauge full_filesystem_gauge("block.storage.is_filesystem_full");

// One event loop with the connections that were assigned to it.
class ServerThread {
 public:
  // `checker` is null if no other host can take the volume over.
  ServerThread(const BlockServerOptions& options, ImageStore& store, OwnerRecordChecker* checker,
               boost::asio::thread_pool& workers, boost::asio::thread_pool& stream_workers)
      : loop_(options.key),
        device_(loop_, store, workers, stream_workers),
        confirmer_(checker != nullptr ? checker->create_confirmer(loop_) : nullptr),
        thread_([this, polling_duration = options.polling_duration] {
          loop_.set_polling_duration(polling_duration);
          prctl(PR_SET_NAME, "block-loop");
          loop_.run(serve_until_stopped());
        }) {}

  void assign_connection(BlockServer& server, int fd) {
    loop_.post([this, &server, fd] {
      connections_.spawn(
          server.serve_connection(loop_.adopt_socket(fd), device_, limiter_, confirmer_.get()));
    });
  }

  void stop() {
    if (thread_.joinable()) {
      loop_.post([this] { stop_event_.set(); });
      thread_.join();
    }
  }

  EventLoop& get_loop() { return loop_; }
  BlockDevice& get_device() { return device_; }

 private:
  Task<> serve_until_stopped() {
    co_await stop_event_.wait();
    connections_.close();
  }

  EventLoop loop_;
  LoopDevice device_;
  std::unique_ptr<OwnershipConfirmer> confirmer_;
  HandshakeLimiter limiter_{kMaxPendingHandshakeCount / 4};  // Connections are spread over threads.
  Event stop_event_;
  TaskScope connections_;
  std::thread thread_;
};

// A failed sync may have lost any write since the previous one, like a power loss, so it ends the
// boot. Clients wait for the next boot, and receive no error that a restart would cure.
class ImageFenceStore final : public FenceStore {
 public:
  ImageFenceStore(VolumeOwnership& ownership, const ImageStore& store)
      : ownership_(ownership), store_(store) {}

  Result<uint64_t> load_boot_id() override { return ownership_.load_boot_id(); }
  Status save_boot_id(uint64_t boot_id) override { return ownership_.save_boot_id(boot_id); }
  bool is_boot_current() const override {
    return store_.check_no_sync_failed() && ownership_.is_boot_current();
  }

 private:
  VolumeOwnership& ownership_;
  const ImageStore& store_;
};

class ThreadedImageServer final : public ImageServer {
 public:
  ~ThreadedImageServer() override { stop_threads(); }

  Status initialize(const BlockServerOptions& options) {
    image_ = TRY(open_file(options.image_path, FileAccess::kDirect));
    if (image_->get_size() < kSectorBytes) {
      return make_error(EINVAL, options.image_path.string() + " is smaller than one sector");
    }
    TRY(bind_acceptor(options.endpoint));
    accepts_standby_ = options.accepts_standby;
    // Accepted sockets inherit the option. The time until a loop reads a request is then a part of
    // flush_latency, and no addition to it.
    const int has_timestamps = options.flush_latency > Duration::zero() ? 1 : 0;
    setsockopt(acceptor_.native_handle(), SOL_SOCKET, SO_TIMESTAMPNS, &has_timestamps,
               sizeof(has_timestamps));
    ownership_ = TRY(VolumeOwnership::acquire(*image_, ForeignOwnerPolicy::kRefuse,
                                              /*fence_host=*/{}, options.accepts_standby));
    if (!ownership_) {
      spdlog::warn("{} is not a tandemfs volume, and is served read-only",
                   options.image_path.string());
      store_ = TRY(ImageStore::create(*image_, nullptr, get_store_options(options)));
    } else if (Status status = open_store(options); !status) {
      std::ignore = ownership_->undo_acquisition();
      return status;
    }
    if (ownership_) {
      fence_store_ = std::make_unique<ImageFenceStore>(*ownership_, *store_);
    } else {
      fence_store_ = std::make_unique<MemoryFenceStore>();
    }

    const uint32_t thread_count = options.thread_count != 0
                                      ? options.thread_count
                                      : std::clamp(std::thread::hardware_concurrency() / 4, 1U, 8U);
    if (ownership_ && is_shared_storage(*image_)) {
      owner_record_checker_ =
          std::make_unique<OwnerRecordChecker>([this] { return ownership_->check_record(); });
    }
    for (uint32_t index = 0; index < thread_count; ++index) {
      threads_.push_back(std::make_unique<ServerThread>(
          options, *store_, owner_record_checker_.get(), workers_, stream_workers_));
    }
    const Scheduler::Activation wall_clock_source(threads_.front()->get_loop());
    server_ = TRY(BlockServer::create(threads_.front()->get_device(), *fence_store_,
                                      {.flush_latency = options.flush_latency,
                                       .on_first_node_fence = [this] { record_first_use(); },
                                       .write_hold = write_hold_.get()}));
    update_space_gauge();
    progress_thread_ = std::jthread(std::bind_front(&ThreadedImageServer::record_progress, this),
                                    options.progress_interval);
    probe_thread_ = start_reporter(kOwnerProbeOffset, kOwnerProbeInterval);
    boost::system::error_code error;
    if (acceptor_.listen(tcp::acceptor::max_listen_connections, error)) {
      return make_system_error(error.value(), "cannot listen on " + endpoint_.to_string());
    }
    accept_next_connection();
    spdlog::info("serving {} ({} bytes) on {} with boot id {}", options.image_path.string(),
                 store_->get_size(), endpoint_.to_string(), server_->get_boot_id());
    return {};
  }

  Endpoint get_endpoint() const override { return endpoint_; }

  Status check_can_serve() const override {
    if (ownership_) {
      TRY(ownership_->get_lease().check_not_revoked());
    }
    return store_->check_no_sync_failed();
  }

  Status stop() override {
    // Its last write follows the final sync, and gives the release the standby's whole timeout.
    std::jthread reporter = start_reporter(kReplayProgressOffset, kProgressReportInterval);
    while (!server_->stop_writes()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    stop_threads();
    TRY(check_can_serve());
    // Callers wait for the stop, and a checkpoint takes longer than the standby's replay.
    const bool keeps_log = accepts_standby_ && log_ && log_location_->is_log_area();
    // After a failure the log stays, since it may hold the only copy.
    TRY(keeps_log ? store_->close_keeping_log() : store_->close());
    store_.reset();
    if (log_ && !keeps_log) {
      TRY(log_location_->remove_log());
    }
    reporter = {};  // No write may follow the release.
    if (ownership_) {
      // The increment tells the final state from a copy that was made while the server ran.
      const uint64_t final_boot_id = server_->get_boot_id() + progress_count_ + 1;
      TRY(ownership_->release(final_boot_id));
      report_progress_status(record_boot_id_if_used(final_boot_id));
    }
    return {};
  }

 private:
  // Binds without listening, so that clients are refused while the log is replayed.
  Status bind_acceptor(const Endpoint& endpoint) {
    boost::system::error_code error;
    const Endpoint numeric = TRY(resolve_listen_address(endpoint));
    const tcp::endpoint address(boost::asio::ip::make_address(numeric.host), numeric.port);
    // Accepted sockets inherit keep_alive, which ends the connections of vanished hosts.
    if (acceptor_.open(address.protocol(), error) ||
        acceptor_.set_option(tcp::acceptor::reuse_address(true), error) ||
        acceptor_.set_option(tcp::acceptor::keep_alive(true), error) ||
        acceptor_.bind(address, error)) {
      return make_system_error(error.value(), "cannot listen on " + endpoint.to_string());
    }
    endpoint_ = {endpoint.host, acceptor_.local_endpoint().port()};
    return {};
  }

  ImageStoreOptions get_store_options(const BlockServerOptions& options) const {
    return {.cache_bytes = options.cache_bytes != 0 ? options.cache_bytes : kDefaultCacheBytes,
            // Replies are held for flush_latency anyway, so a part of it goes to larger groups.
            .min_commit_interval = options.flush_latency / 3,
            .is_read_only = !ownership_,
            .log_area = log_area_.value_or(LogArea())};
  }

  DurabilityMode select_default_mode() const {
    if (image_->get_kind() == FileKind::kRawDevice && !log_location_->is_log_area()) {
      spdlog::warn("using group_sync, which is slower: {}",
                   make_missing_log_area_error(image_->get_path()).value().message);
      return DurabilityMode::kGroupSync;
    }
    return image_->get_kind() == FileKind::kMemoryFile ? DurabilityMode::kGroupSync
                                                       : DurabilityMode::kIntentLog;
  }

  Status open_store(const BlockServerOptions& options) {
    log_area_ = TRY(read_log_area(*image_));
    log_location_ = TRY(LogLocation::find(*image_, log_area_));
    const DurabilityMode mode =
        options.durability_mode ? *options.durability_mode : select_default_mode();
    TRY(check_log_present(*log_location_));
    // No takeover cures its errors.
    TRY(open_initialized_log(*log_location_, FileAccess::kReadOnly));
    boot_id_path_ = options.boot_id_path;
    TRY(check_boot_id_file(boot_id_path_, *image_, *ownership_));
    if (mode == DurabilityMode::kIntentLog) {
      const uint64_t default_bytes = get_default_log_bytes(image_->get_size());
      log_ = TRY(open_or_create_log_file(
          *log_location_, options.log_bytes != 0 ? options.log_bytes : default_bytes));
    } else {
      TRY(recover_image(*log_location_));
    }
    write_hold_ = std::make_unique<WriteHold>(ownership_->get_lease());
    write_hold_->add_file(*image_);
    if (log_) {
      write_hold_->add_file(*log_);
    }
    ImageStoreOptions store_options = get_store_options(options);
    if (accepts_standby_) {
      store_options.on_replay_progress = create_replay_reporter();
    }
    store_ = TRY(ImageStore::create(*image_, log_.get(), store_options));
    return {};
  }

  // A failed write costs at most a fence.
  void write_time_for_standby(uint64_t offset) {
    std::ignore =
        write_sector_struct(*image_, offset, WriteLease::read_clock().time_since_epoch().count(),
                            Durability::kVolatile);
  }

  // The thread writes once more when it is stopped. It never waits for a sync.
  std::jthread start_reporter(uint64_t offset, Duration interval) {
    if (!accepts_standby_ || !ownership_) {
      return {};
    }
    return std::jthread([=, this](const std::stop_token& stop_token) {
      std::mutex mutex;
      std::unique_lock lock(mutex);
      std::condition_variable_any stop_requested;
      do {
        write_time_for_standby(offset);
      } while (!stop_requested.wait_for(lock, stop_token, interval,
                                        [&] { return stop_token.stop_requested(); }));
      write_time_for_standby(offset);
    });
  }

  std::function<void()> create_replay_reporter() {
    return [this, report_time = WriteLease::read_clock()]() mutable {
      if (const Instant now = WriteLease::read_clock();
          now >= report_time + kProgressReportInterval) {
        report_time = now;
        write_time_for_standby(kReplayProgressOffset);
      }
    };
  }

  // No node is admitted to an image that the cluster refuses. Recording that boot would make the
  // current image look like an earlier copy.
  void record_first_use() {
    report_progress_status(update_boot_id_file(boot_id_path_, server_->get_boot_id()));
    is_image_used_ = true;
  }

  Status record_boot_id_if_used(uint64_t boot_id) const {
    return is_image_used_ ? update_boot_id_file(boot_id_path_, boot_id) : Status();
  }

  // A failure is only logged, because the server must be able to restart on a full filesystem.
  void report_progress_status(const Status& status) {
    if (!has_progress_failed_.exchange(!status) && !status) {
      spdlog::warn("an earlier copy of the volume may go undetected: {}",
                   status.error().to_string());
    }
  }

  // `tandemfs status` makes the same test.
  void update_space_gauge() {
    const Status status = image_->allocate_range(0, 0);
    full_filesystem_gauge.set(!status && status.error().code == ENOSPC ? 1 : 0);
  }

  void record_progress(const std::stop_token& stop_token, Duration interval) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_requested;
    while (!stop_requested.wait_for(lock, stop_token, interval,
                                    [&] { return stop_token.stop_requested(); })) {
      update_space_gauge();
      if (boot_id_path_.empty()) {
        continue;
      }
      const uint64_t boot_id = server_->get_boot_id() + ++progress_count_;
      report_progress_status(ownership_->save_run_progress(boot_id).and_then(
          [&] { return record_boot_id_if_used(boot_id); }));
    }
  }

  void accept_next_connection() {
    acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
      if (error) {
        spdlog::warn("cannot accept a connection: {}", error.message());
        std::this_thread::sleep_for(std::chrono::milliseconds(100));  // Such as EMFILE.
      } else {
        socket.native_non_blocking(true);
        threads_[accepted_count_++ % threads_.size()]->assign_connection(*server_,
                                                                         socket.release());
      }
      accept_next_connection();
    });
  }

  void stop_threads() {
    acceptor_thread_.stop();
    acceptor_thread_.join();
    boost::system::error_code ignored;
    std::ignore = acceptor_.close(ignored);
    for (const auto& thread : threads_) {
      thread->stop();
    }
    owner_record_checker_.reset();
    workers_.join();
    stream_workers_.join();
    progress_thread_ = {};
    probe_thread_ = {};
  }

  std::unique_ptr<WriteHold> write_hold_;
  std::unique_ptr<File> image_;
  std::unique_ptr<VolumeOwnership> ownership_;  // Null if the image holds no volume.
  std::filesystem::path boot_id_path_;
  std::atomic<bool> is_image_used_ = false;  // Whether a node may have written in this boot.
  std::atomic<bool> has_progress_failed_ = false;
  std::unique_ptr<FenceStore> fence_store_;
  bool accepts_standby_ = false;
  std::optional<LogArea> log_area_;
  std::unique_ptr<LogLocation> log_location_;
  std::unique_ptr<File> log_;
  std::vector<std::unique_ptr<ServerThread>> threads_;  // The store's threads post to their loops.
  std::unique_ptr<ImageStore> store_;
  std::unique_ptr<OwnerRecordChecker> owner_record_checker_;
  std::unique_ptr<BlockServer> server_;
  boost::asio::thread_pool workers_{kWorkerCount};
  boost::asio::thread_pool stream_workers_{kStreamWorkerCount};
  boost::asio::thread_pool acceptor_thread_{1};
  tcp::acceptor acceptor_{acceptor_thread_};
  Endpoint endpoint_;
  size_t accepted_count_ = 0;
  uint64_t progress_count_ = 0;
  std::jthread progress_thread_;
  std::jthread probe_thread_;
};

Task<> set_event_on_signal(EventLoop& loop, Event& event) {
  spdlog::info("stopping on signal {}", co_await loop.wait_for_termination_signal());
  event.set();
}

Task<Status> serve_until_signal(EventLoop& loop, const BlockServerOptions& options) {
  Event termination;
  TaskScope signal_scope;
  signal_scope.spawn(set_event_on_signal(loop, termination));
  co_await sleep_for(Duration::zero());  // Lets that task install the handlers.
  const auto server = CO_TRY(ImageServer::start(options));
  if (options.on_listening) {
    options.on_listening(server->get_endpoint());
  }
  while (!co_await termination.wait(get_time() + kOwnershipCheckInterval)) {
    CO_TRY(server->check_can_serve());
  }
  co_return server->stop();
}

}  // namespace

Result<std::unique_ptr<ImageServer>> ImageServer::start(const BlockServerOptions& options) {
  auto server = std::make_unique<ThreadedImageServer>();
  TRY(server->initialize(options));
  return server;
}

Status run_block_server(EventLoop& loop, const BlockServerOptions& options) {
  return loop.run(serve_until_signal(loop, options));
}

}  // namespace tandemfs
