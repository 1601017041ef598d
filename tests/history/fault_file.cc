#include "history/fault_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <regex>

namespace tandemfs::history {
namespace {

constexpr std::array<std::string_view, 6> kFaultNames = {"kill",  "stop", "partition",
                                                         "fence", "exit", "fatal"};
constexpr std::array<std::string_view, 4> kRoleNames = {"node-", "lock-", "block", "all"};

template <typename Enum>
Enum find_enumerator(const auto& names, const std::string& name) {
  return static_cast<Enum>(std::ranges::find(names, name) - names.begin());
}

// Returns the first timestamp in `line`, rounded up because the log rounds it down.
std::optional<Time> parse_log_time(const std::string& line) {
  const std::regex pattern(R"((\S+)\.(\d{3})Z \[)");
  std::smatch match;
  std::tm date{};
  if (!std::regex_search(line, match, pattern) ||
      ::strptime(match.str(1).c_str(), "%Y-%m-%dT%H:%M:%S", &date) == nullptr) {
    return std::nullopt;
  }
  return ::timegm(&date) * kSecond + (std::stol(match[2]) + 1) * kMillisecond;
}

}  // namespace

const char* get_fault_name(FaultKind kind) { return kFaultNames[static_cast<size_t>(kind)].data(); }

std::string format_target(Target target) {
  const std::string_view role = kRoleNames[static_cast<size_t>(target.role)];
  if (target.role == Target::Role::kBlockServer && target.id != 0) {
    return fmt::format("{}-{}", role, target.id);
  }
  return role.ends_with('-') ? fmt::format("{}{}", role, target.id) : std::string(role);
}

std::string format_fault_line(const Fault& fault) {
  return fmt::format("{:.6f} {:.6f} {} {} {}\n", convert_to_seconds(fault.start),
                     convert_to_seconds(fault.end), get_fault_name(fault.kind),
                     format_target(fault.target), fault.detail);
}

std::string describe_fault(const Fault& fault) {
  return fmt::format("{} +{:.2f}s {} {}{}{}", format_time(fault.start),
                     convert_to_seconds(fault.end - fault.start), get_fault_name(fault.kind),
                     format_target(fault.target), fault.detail.empty() ? "" : " ", fault.detail);
}

Result<std::vector<Fault>> parse_faults(std::istream& input) {
  const std::regex pattern(
      R"(\s*(\d{1,10}(?:\.\d*)?)\s+(\d{1,10}(?:\.\d*)?)\s+(kill|stop|partition|fence|exit|fatal)\s+)"
      R"((?:(node-|lock-)(\d{1,4})|(block|all)(?:-1)?)(?:\s+(.*))?)");
  std::vector<Fault> faults;
  std::string line;
  for (size_t line_number = 1; std::getline(input, line); ++line_number) {
    std::smatch match;
    if (line.empty() || line.starts_with('#')) {
      continue;
    }
    if (!std::regex_match(line, match, pattern) || std::stod(match[1]) > std::stod(match[2])) {
      return make_error(EINVAL, fmt::format("fault line {} is {:?}, expected START END KIND TARGET",
                                            line_number, line));
    }
    const bool has_id = match[4].matched;
    faults.push_back({convert_from_seconds(std::stod(match[1])),
                      convert_from_seconds(std::stod(match[2])),
                      find_enumerator<FaultKind>(kFaultNames, match[3]),
                      {find_enumerator<Target::Role>(kRoleNames, match[has_id ? 4 : 6]),
                       has_id ? static_cast<uint32_t>(std::stoul(match[5])) : 0},
                      match[7]});
  }
  std::ranges::sort(faults, {}, &Fault::start);
  return faults;
}

std::vector<Fault> parse_fences(std::istream& log) {
  const std::regex pattern(R"(\S+ \[\w+\] fencing node (\d{1,4}) (.*))");
  std::vector<Fault> fences;
  std::smatch match;
  for (std::string line; std::getline(log, line);) {
    if (!std::regex_match(line, match, pattern)) {
      continue;
    }
    if (const std::optional<Time> time = parse_log_time(line)) {
      const Target node{Target::Role::kNode, static_cast<uint32_t>(std::stoul(match[1]))};
      fences.push_back({*time, *time, FaultKind::kFence, node, match[2]});
    }
  }
  return fences;
}

bool is_expected_majority_error(const std::string& line, const std::vector<Fault>& faults,
                                Time lease) {
  const std::optional<Time> time = parse_log_time(line);
  if (!time || line.find("Z [error] no node is admitted until a majority of the lock") ==
                   std::string::npos) {
    return false;
  }
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    const Target::Role role = fault.target.role;
    return fault.is_injected() &&
           (role == Target::Role::kLockServer || role == Target::Role::kAll) &&
           fault.start <= *time && *time <= fault.end + lease;
  });
}

}  // namespace tandemfs::history
