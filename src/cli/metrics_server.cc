#include "cli/metrics_server.h"

#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/counter.h"
#include "base/gauge.h"
#include "base/text_file.h"
#include "base/thread_times.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;

constexpr uint16_t kDefaultBasePort = 10400;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

MetricFamily make_family(std::string name, std::string_view suffix, MetricType type,
                         std::string_view description) {
  const std::string help = fmt::format("{} {}", description, name);
  std::ranges::replace(name, '.', '_');
  return {.name = fmt::format("tandemfs_{}{}", name, suffix), .help = help, .type = type};
}

// The unit of time in Prometheus is the second.
MetricFamily convert_counter(std::string name, uint64_t count) {
  auto value = static_cast<double>(count);
  if (name.ends_with("_microseconds")) {
    name.replace(name.rfind('_'), std::string::npos, "_seconds");
    value /= std::micro::den;
  }
  MetricFamily family = make_family(name, "_total", MetricType::Counter, "The counter");
  family.metric.emplace_back().counter.value = value;
  return family;
}

ClientMetric convert_histogram(const LatencyHistogram::Snapshot& snapshot) {
  ClientMetric metric;
  if (snapshot.operation != nullptr) {
    metric.label = {{"operation", snapshot.operation}};
  }
  ClientMetric::Histogram& histogram = metric.histogram;
  histogram.sample_sum = convert_to_seconds(snapshot.sum);
  for (size_t index = 0; index < snapshot.bucket_counts.size(); ++index) {
    histogram.sample_count += snapshot.bucket_counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count, index < LatencyHistogram::kBoundCount
                                     ? convert_to_seconds(LatencyHistogram::get_bound(index))
                                     : std::numeric_limits<double>::infinity()});
  }
  return metric;
}

// Of the main thread and the block server's threads. The others are idle or short-lived.
void add_thread_times(std::vector<MetricFamily>& families) {
  MetricFamily cpu = make_family("thread.cpu", "_seconds_total", MetricType::Counter, "The time");
  MetricFamily run_queue =
      make_family("thread.run_queue", "_seconds_total", MetricType::Counter, "The time");
  std::map<std::string, int> thread_counts;
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end;
       !error && thread != end; thread.increment(error)) {
    std::string name = read_text_file(thread->path() / "comm").value_or("");
    std::erase(name, '\n');
    if (thread->path().filename() == std::to_string(getpid())) {
      name = "main";
    } else if (name.starts_with("block-")) {
      name += fmt::format("-{}", thread_counts[name]++);
    } else {
      continue;
    }
    const ThreadTimes times = read_thread_times(thread->path());
    cpu.metric.push_back(
        {.label = {{"thread", name}}, .counter = {convert_to_seconds(times.cpu_time)}});
    run_queue.metric.push_back(
        {.label = {{"thread", name}}, .counter = {convert_to_seconds(times.run_queue_time)}});
  }
  families.push_back(std::move(cpu));
  families.push_back(std::move(run_queue));
}

// One program has the metrics of all roles, so a histogram is omitted until it has a sample.
// Counters are exported from zero, because increase() would miss the first rare event otherwise.
class ProcessMetrics final : public prometheus::Collectable {
 public:
  std::vector<MetricFamily> Collect() const override {
    std::vector<MetricFamily> families;
    for (const auto& [name, value] : Counter::get_all_values()) {
      families.push_back(convert_counter(name, value));
    }
    for (const auto& [name, value] : Gauge::get_all_values()) {
      families.push_back(make_family(name, "", MetricType::Gauge, "The current value of"));
      families.back().metric.emplace_back().gauge.value = static_cast<double>(value);
    }
    std::map<std::string, std::vector<ClientMetric>> histograms;
    for (const auto& snapshot : LatencyHistogram::take_all_snapshots()) {
      if (ClientMetric metric = convert_histogram(snapshot); metric.histogram.sample_count > 0) {
        histograms[snapshot.name].push_back(std::move(metric));
      }
    }
    for (auto& [name, metrics] : histograms) {
      families.push_back(make_family(name, "_seconds", MetricType::Histogram, "The duration of"));
      families.back().metric = std::move(metrics);
    }
    add_thread_times(families);
    return families;
  }
};

// It is never destroyed, because stopping its threads takes up to 2 s.
struct MetricsServer {
  prometheus::Exposer exposer;
  std::shared_ptr<ProcessMetrics> metrics = std::make_shared<ProcessMetrics>();
};
MetricsServer* running_server = nullptr;

Status listen_on(Endpoint endpoint) {
  // The server's threads inherit this mask, and so take none of the process's signals.
  sigset_t all_signals;
  sigset_t caller_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &caller_mask);
  Status status;
  try {
    running_server = new MetricsServer{prometheus::Exposer(
        std::vector<std::string>{"listening_ports", endpoint.to_string(), "num_threads", "2",
                                 "request_timeout_ms", "2000"})};
  } catch (const std::exception&) {  // Its message does not include the cause.
    status = make_error(
        EADDRNOTAVAIL, fmt::format("cannot serve metrics on {}: the address is in use or not local",
                                   endpoint.to_string()));
  }
  pthread_sigmask(SIG_SETMASK, &caller_mask, nullptr);
  TRY(std::move(status));
  running_server->exposer.RegisterCollectable(running_server->metrics);
  endpoint.port = static_cast<uint16_t>(running_server->exposer.GetListeningPorts().front());
  spdlog::info("metrics are at http://{}/metrics", endpoint.to_string());
  return {};
}

}  // namespace

Status start_metrics_server(const Settings& settings, MetricsPortOffset offset, uint32_t id) {
  if (!settings.serves_metrics) {
    return {};
  }
  const Endpoint base = settings.metrics_address.value_or(Endpoint{"127.0.0.1", kDefaultBasePort});
  const uint32_t port = base.port == 0 ? 0 : base.port + static_cast<uint32_t>(offset) + id;
  if (port > UINT16_MAX) {
    return make_error(EINVAL,
                      fmt::format("metrics_address {} gives this process the invalid port {}",
                                  base.to_string(), port));
  }
  const Status status = listen_on({base.host, static_cast<uint16_t>(port)});
  return status || settings.metrics_address ? status : listen_on({base.host, 0});
}

}  // namespace tandemfs
