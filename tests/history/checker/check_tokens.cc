// A token is a file in tokens/ whose name carries a version. Any node may rename version v to
// v + 1, so each version is claimed once, and the versions order the renames without a search.

#include <fmt/format.h>

#include <algorithm>

#include "history/checker/checker.h"

namespace tandemfs::history {
namespace {

class TokenChecker {
 public:
  TokenChecker(const History& history, Verdict& verdict) : history_(history), verdict_(verdict) {}

  void add_operation(const Operation& operation) {
    if (operation.kind == Kind::kRenameToken &&
        (operation.is_successful() || operation.is_interrupted())) {
      claims_[{operation.key, operation.value}].push_back(&operation);
    }
    if (operation.kind == Kind::kSeeToken && operation.source == 1) {
      const Operation*& first = first_sightings_[{operation.key, operation.value}];
      first = first == nullptr || operation.end < first->end ? &operation : first;
    }
  }

  void check_listing(const Operation& listing) {
    ++verdict_.counts["listed tokens checked for freshness"];
    if (listing.source != 1) {
      report_violation("listing", "a token must have exactly one name", listing);
      return;
    }
    if (listing.value > 0 && !has_claim_started(listing, listing.value - 1)) {
      report_violation("listing", "no rename had created this version", listing);
    }
    const auto later = first_sightings_.upper_bound({listing.key, listing.value});
    const bool was_later_seen = later != first_sightings_.end() &&
                                later->first.first == listing.key &&
                                history_.is_before(*later->second, listing);
    if (was_later_seen ||
        std::ranges::any_of(claims_[{listing.key, listing.value}], [&](const Operation* claim) {
          return claim->is_successful() && history_.is_before(*claim, listing);
        })) {
      report_violation("listing", "this version had been renamed before the listing", listing);
    }
  }

  void check_rename(const Operation& rename) {
    if (rename.error == ENOENT) {
      ++verdict_.counts["token claims lost to another node"];
      if (!has_claim_started(rename, rename.value)) {
        report_violation("claim", "ENOENT although no other rename had claimed the name", rename);
      }
    } else if (rename.is_successful() && std::ranges::any_of(claims_[{rename.key, rename.value}],
                                                             [&](const Operation* claim) {
                                                               return claim < &rename &&
                                                                      claim->is_successful();
                                                             })) {
      report_violation("claim", "two renames of one name succeeded", rename);
    }
  }

 private:
  using TokenVersion = std::pair<uint64_t, uint64_t>;

  bool has_claim_started(const Operation& observer, uint64_t version) {
    return std::ranges::any_of(claims_[{observer.key, version}], [&](const Operation* claim) {
      return !history_.is_before(observer, *claim);
    });
  }

  // The evidence includes the token's renames of about that time.
  void report_violation(const char* rule, const char* description, const Operation& operation) {
    std::string evidence = fmt::format("{}: {}", description, describe_operation(operation));
    for (auto position = claims_.lower_bound({operation.key, 0});
         position != claims_.end() && position->first.first == operation.key; ++position) {
      for (const Operation* claim : position->second) {
        if (claim->value == operation.value ||
            (claim->end >= operation.start - 10 * kMillisecond && claim->start <= operation.end)) {
          evidence += "\n    " + describe_operation(*claim);
        }
      }
    }
    verdict_.add_violation(rule, evidence);
  }

  const History& history_;
  Verdict& verdict_;
  // The renames of each version that succeeded or may have.
  std::map<TokenVersion, std::vector<const Operation*>> claims_;
  std::map<TokenVersion, const Operation*> first_sightings_;
};

}  // namespace

void check_tokens(const History& history, Verdict& verdict) {
  TokenChecker checker(history, verdict);
  for (const Operation& operation : history.get_operations()) {
    checker.add_operation(operation);
  }
  for (const Operation& operation : history.get_operations()) {
    if (operation.kind == Kind::kSeeToken) {
      checker.check_listing(operation);
    } else if (operation.kind == Kind::kRenameToken) {
      checker.check_rename(operation);
    } else if (operation.kind == Kind::kListTokens && operation.is_successful()) {
      ++verdict.counts["listings"];
      if (operation.value != 0) {
        verdict.add_violation("listing",
                              fmt::format("{} unchanged files were missing or repeated: {}",
                                          operation.value, describe_operation(operation)));
      }
    }
  }
}

}  // namespace tandemfs::history
