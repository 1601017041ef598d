#include "bench/record_file.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/checksum.h"

namespace tandemfs::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkloadOptions, run_id, start_unix_seconds, layout, sizes,
                                   fixed_size_bytes, mailbox_count, race_name_count, race_percent,
                                   zipf_exponent, deliver_by_link, directory)

namespace {

constexpr uint64_t kRecordVersion = 1;

uint64_t compute_record_checksum(const nlohmann::json& workload, ByteSpan deliveries) {
  return compute_checksum(deliveries,
                          compute_checksum(as_byte_span(workload.dump()), kRecordVersion));
}

}  // namespace

Status write_record(const RunState& state, File& file) {
  const uint64_t count = state.get_started_count();
  Bytes deliveries;
  append_bytes(deliveries, {reinterpret_cast<const uint8_t*>(state.deliveries.data()),
                            count * sizeof(Delivery)});
  append_bytes(deliveries, {reinterpret_cast<const uint8_t*>(state.name_seconds.data()),
                            count * sizeof(uint32_t)});
  const nlohmann::json workload = state.options.workload;
  const nlohmann::json header = {{"workload", workload},
                                 {"has_name_seconds", true},
                                 {"checksum", compute_record_checksum(workload, deliveries)}};
  TRY(file.write_all(as_byte_span(header.dump() + "\n")));
  TRY(file.write_all(deliveries));
  return file.sync();
}

Result<std::unique_ptr<RunState>> read_record(BenchOptions options) {
  Bytes buffer;
  const ByteSpan content = TRY(read_file(options.verify_path, buffer));
  const size_t header_size = as_string_view(content).find('\n') + 1;
  const ByteSpan deliveries = content.subspan(header_size);
  auto header = nlohmann::json::parse(as_string_view(content.first(header_size)), nullptr, false);
  if (!header.is_object() ||
      header["checksum"] != compute_record_checksum(header["workload"], deliveries)) {
    return make_error(EINVAL, fmt::format("{:?} is not a complete record file of version {}",
                                          options.verify_path, kRecordVersion));
  }
  options.workload = header["workload"];
  options.delivery_count = 0;
  auto state = std::make_unique<RunState>(options);
  Counters& counters = state->get_counters();
  counters.next_id =
      deliveries.size() /
      (sizeof(Delivery) + (header.contains("has_name_seconds") ? sizeof(uint32_t) : 0));
  const size_t byte_count = counters.next_id * sizeof(Delivery);
  std::ranges::copy(deliveries.first(byte_count),
                    reinterpret_cast<uint8_t*>(state->deliveries.data()));
  std::ranges::copy(deliveries.subspan(byte_count),
                    reinterpret_cast<uint8_t*>(state->name_seconds.data()));
  counters.acknowledged_count = std::ranges::count_if(
      state->deliveries.first(counters.next_id),
      [](const Delivery& delivery) { return delivery.has_flag(Delivery::kAcknowledged); });
  return state;
}

}  // namespace tandemfs::bench
