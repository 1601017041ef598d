#include "cli/units.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>
#include <regex>

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

struct DurationUnit {
  std::string_view suffix;
  Duration length;
};
constexpr std::array<DurationUnit, 4> kDurationUnits = {
    {{"s", 1s}, {"ms", 1ms}, {"us", 1us}, {"ns", 1ns}}};

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
  if (text == "0") {
    return Duration::zero();
  }
  double count = 0;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), count);
  const std::string suffix = boost::algorithm::trim_copy(std::string(number_end, text.end()));
  const auto* const unit = std::ranges::find(kDurationUnits, suffix, &DurationUnit::suffix);
  if (error == std::errc() && unit != kDurationUnits.end() && count >= 0 &&
      count * unit->length <= 24h) {
    return Duration(std::llround((count * unit->length).count()));
  }
  return make_error(
      EINVAL, fmt::format("invalid duration {:?}: expected a number and a unit, such as 2s, 1.5ms "
                          "or 200us",
                          text));
}

std::string format_duration(Duration duration) {
  const DurationUnit& unit = *std::ranges::find_if(
      kDurationUnits, [duration](const auto& unit) { return duration % unit.length == 0ns; });
  return fmt::format("{}{}", duration / unit.length, unit.suffix);
}

std::string strip_leading_zeros(const std::string& text) {
  return std::regex_replace(text, std::regex(R"(^[\s+]*0+(?=\d))"), "");
}

Result<uint64_t> parse_size(std::string_view text) {
  try {
    std::string digits = strip_leading_zeros(std::string(text));
    const CLI::AsSizeValue convert_to_bytes(/*kb_is_1000=*/false);
    convert_to_bytes(digits);
    return std::stoll(digits);
  } catch (const std::exception&) {
    return make_error(EINVAL,
                      fmt::format("invalid size {:?}: expected one such as 4096 or 512M", text));
  }
}

std::string format_size(uint64_t bytes) {
  constexpr std::array kSuffixes = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(bytes);
  size_t suffix_index = 0;
  while (value >= 1024) {
    value /= 1024;
    ++suffix_index;
  }
  return fmt::format("{:.4g} {}", value, kSuffixes[suffix_index]);
}

}  // namespace tandemfs
