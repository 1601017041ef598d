#include "fs/buffer/bulk_connection.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter connection_count("fs.bulk_connections");

}  // namespace

BlockDevice& BulkConnection::get_device() {
  if (!std::exchange(has_started_, true)) {
    scope_.spawn(run_connection());
  }
  return device_ ? *device_ : main_device_;
}

void BulkConnection::close() {
  scope_.close();
  if (device_) {
    device_->close();
  }
}

Task<> BulkConnection::run_connection() {
  auto device = co_await BlockClient::connect_to_owner(network_, endpoints_, timeout_);
  Status status = device ? Status() : tl::unexpected(device.error());
  if (status) {
    status = co_await (*device)->register_writer(admission_);
  }
  if (!status) {
    spdlog::warn("large transfers share the main block connection: {}", status.error().to_string());
    co_return;
  }
  connection_count.add();
  device_ = std::move(*device);
  const Error failure = co_await device_->wait_for_failure();
  // A write may still be in flight, which only the fence at the end of the session can stop.
  spdlog::warn("lost the connection for large transfers: {}", failure.to_string());
  main_device_.close();
}

}  // namespace tandemfs
