#include "bench/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>

#include "bench/message.h"

namespace tandemfs::bench {
namespace {

// A log-normal distribution's mean is median * exp(sigma^2 / 2). This sigma gives 51.4 KiB, and
// about 50 KiB once the tail is clipped at kMailMaxBytes.
constexpr double kMailMedianBytes = 4096;
constexpr double kMailSigma = 2.26;
constexpr double kMailMaxBytes = 25e6;
constexpr double kMixedMaxBytes = 65536;

}  // namespace

std::string format_host_name(uint64_t host) {
  return host == 0 ? "mx.mail.example" : fmt::format("mx{}.mail.example", host);
}

Workload::Workload(WorkloadOptions options, OriginFunction get_origin)
    : options_(std::move(options)),
      get_origin_(std::move(get_origin)),
      run_text_(fmt::format(".R{:016x}Q", options_.run_id)) {
  double total = 0;
  for (uint32_t rank = 1; rank <= get_mailbox_count(); ++rank) {
    total += std::pow(rank, -options_.zipf_exponent);
    cumulative_mailbox_weights_.push_back(total);
  }
}

uint32_t Workload::get_mailbox_count() const {
  return options_.has_many_mailboxes() ? options_.mailbox_count : 1;
}

double Workload::draw_uniform(Draw draw, uint64_t id) const {
  const uint64_t bits = mix_bits(mix_bits(options_.run_id + static_cast<uint64_t>(draw)) ^ id);
  return (static_cast<double>(bits >> 12) + 0.5) * 0x1p-52;
}

size_t Workload::get_size_bytes(uint64_t id) const {
  if (options_.sizes == SizeDistribution::kFixed) {
    return options_.fixed_size_bytes;
  }
  // Box-Muller transform.
  const double normal = std::sqrt(-2 * std::log(draw_uniform(Draw::kSizeRadius, id))) *
                        std::cos(2 * std::numbers::pi * draw_uniform(Draw::kSizeAngle, id));
  return static_cast<size_t>(std::clamp<double>(
      kMailMedianBytes * std::exp(kMailSigma * normal), sizeof(MessageHeader),
      options_.sizes == SizeDistribution::kMixed ? kMixedMaxBytes : kMailMaxBytes));
}

bool Workload::is_raced(uint64_t id) const {
  // Ids are issued in start order, so ids 2k and 2k + 1 run at the same time.
  return options_.layout == Layout::kRace ||
         draw_uniform(Draw::kRace, id / 2) * 100 < options_.race_percent;
}

uint64_t Workload::get_name_id(uint64_t id) const {
  if (options_.layout != Layout::kRace) {
    return is_raced(id) ? id / 2 * 2 : id;
  }
  if (id < options_.race_name_count) {
    return id;
  }
  return static_cast<uint64_t>(draw_uniform(Draw::kRace, id) * options_.race_name_count);
}

uint32_t Workload::get_mailbox(uint64_t id) const {
  const auto& weights = cumulative_mailbox_weights_;
  const double weight = draw_uniform(Draw::kMailbox, get_name_id(id)) * weights.back();
  return std::ranges::lower_bound(weights, weight) - weights.begin();
}

std::string Workload::get_mailbox_path(uint32_t mailbox) const {
  if (options_.layout == Layout::kMaildirs) {
    constexpr uint32_t kDomainCount = 10;
    return fmt::format("{}/domain{}/user{:06}/Maildir", options_.directory, mailbox % kDomainCount,
                       mailbox);
  }
  return options_.has_many_mailboxes() ? fmt::format("{}/user{:06}", options_.directory, mailbox)
                                       : options_.directory;
}

std::string Workload::format_path(std::string_view subdirectory, uint64_t id) const {
  const NameOrigin origin = get_origin_ ? get_origin_(id) : NameOrigin();
  return fmt::format("{}/{}/{}{}{}.{}", get_mailbox_path(get_mailbox(id)), subdirectory,
                     origin.unix_seconds != 0 ? origin.unix_seconds : options_.start_unix_seconds,
                     run_text_, id, format_host_name(origin.host));
}

std::string Workload::get_temporary_path(uint64_t id) const {
  return format_path("tmp", id) + ".tmp";
}

std::string Workload::get_delivered_path(uint64_t id) const {
  return format_path("new", get_name_id(id));
}

std::string Workload::get_claimed_path(uint64_t id) const {
  return format_path("cur", get_name_id(id)) + ":2,S";
}

std::optional<uint64_t> Workload::parse_name(std::string_view name) const {
  uint64_t id = 0;
  name.remove_prefix(std::min(name.find('.'), name.size()));
  if (!name.starts_with(run_text_) ||
      std::from_chars(name.data() + run_text_.size(), name.data() + name.size(), id).ec !=
          std::errc()) {
    return std::nullopt;
  }
  return id;
}

}  // namespace tandemfs::bench
