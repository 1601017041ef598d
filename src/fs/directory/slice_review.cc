#include "fs/directory/slice_review.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/counter.h"
#include "fs/allocation/features.h"
#include "fs/directory/bucket_reader.h"
#include "fs/directory/directory_sampler.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {
namespace {

Counter scan_count("fs.slice_scans");
Counter acceptance_count("fs.slice_proposals_accepted");
Counter withdrawal_count("fs.slice_proposals_withdrawn");

// A review follows when the directory has grown or shrunk by about this many factors of 2.
constexpr int kMinBitCountChange = 2;
// One split for contention adds up to 240 buckets.
constexpr uint64_t kContentionSplitsPerReview = 16;
// The new period starts after the second scan, even if that is slower than the first.
constexpr int kLeadTimeFactor = 2;
constexpr auto kMinLeadTime = std::chrono::seconds(3);
// After scans that have changed nothing, no node reviews for this many times their duration.
constexpr int kBackoffFactor = 20;
constexpr uint64_t kMaxBucketsBetweenPolls = 8;

struct NameSurvey {
  uint64_t entry_bytes = 0;
  uint64_t max_seconds = 0;
  std::set<uint64_t> used_periods;  // By first_seconds.
  bool has_conflict = false;        // With the proposal.
};

int choose_bit_count(const DirectoryContext& session, uint64_t entry_bytes) {
  const auto bit_width =
      static_cast<int>(std::bit_width(entry_bytes / session.node.options.min_slice_bytes));
  return std::clamp<int>(bit_width - 1, 0, kMaxSliceBitCount);
}

// Whether a directory with `entry_bytes` is far from the size that suits `bit_count`.
bool needs_review(const DirectoryContext& session, uint64_t entry_bytes, int bit_count) {
  const uint64_t expected_bytes = session.node.options.min_slice_bytes << bit_count;
  return choose_bit_count(session, entry_bytes) != bit_count &&
         (entry_bytes >= expected_bytes << kMinBitCountChange ||
          entry_bytes < expected_bytes >> kMinBitCountChange);
}

Task<Result<std::pair<Inode, DirectoryNode>>> read_directory(DirectoryContext& session,
                                                             InodeId id) {
  return run_transaction(
      session, [id](Transaction& transaction) -> Result<std::pair<Inode, DirectoryNode>> {
        const Directory directory = TRY(Directory::open(transaction, id));
        if (directory.inode.link_count == 0) {
          return make_error(ENOENT);
        }
        return std::pair(directory.inode,
                         DirectoryNode(TRY(directory.read_root(LockMode::kShared))));
      });
}

// Covers each name that exists throughout the scan.
Task<Result<NameSurvey>> survey_names(DirectoryContext& session, InodeId id,
                                      const SliceSchedule& schedule) {
  scan_count.add();
  const auto [inode, root] = CO_TRY(co_await read_directory(session, id));
  BucketReader reader(session, inode, root);
  NameSurvey survey;
  for (uint64_t hash = 0, bucket_count = 0; hash <= kMaxNameHash;) {
    if (++bucket_count % kMaxBucketsBetweenPolls == 0) {
      co_await sleep_for(Duration::zero());
    }
    const DirectoryNode bucket = CO_TRY(co_await reader.read_bucket(hash));
    const std::vector<DirectoryEntry> entries = CO_TRY(bucket.get_entries());
    for (const DirectoryEntry& entry : entries) {
      if (const std::optional<uint64_t> seconds = parse_name_seconds(entry.name)) {
        survey.max_seconds = std::max(survey.max_seconds, *seconds);
        survey.has_conflict = survey.has_conflict || schedule.conflicts_with_proposal(*seconds);
        if (const SlicePeriod* period = schedule.find_period(*seconds)) {
          survey.used_periods.insert(uint64_t{period->first_seconds});
        }
      }
    }
    survey.entry_bytes += bucket.items.size();
    hash = bucket.last_hash + 1;
  }
  // The snapshots were valid if the node still has its lease.
  while (!session.node.membership->has_lease()) {
    co_await session.node.membership->wait_for_lease();
  }
  co_return survey;
}

// Proposes to remove the periods that are not in `used_periods`, and to add `added_period`. The
// last entry of the schedule is reserved for a period without slices, which suits any load.
SliceSchedule make_proposal(SliceSchedule schedule, const std::set<uint64_t>& used_periods,
                            SlicePeriod added_period) {
  size_t kept_count = 0;
  uint64_t last_bit_count = 0;
  for (SlicePeriod& period : schedule.periods) {
    if (used_periods.contains(period.first_seconds)) {
      ++kept_count;
      last_bit_count = period.bit_count;
    } else {
      period.state = SlicePeriodState::kToBeRemoved;
    }
  }
  if (kept_count + 1 >= kMaxSlicePeriodCount) {
    added_period.bit_count = 0;
  }
  if (added_period.bit_count != last_bit_count && schedule.periods.size() < kMaxSlicePeriodCount) {
    const auto position = std::ranges::find_if(schedule.periods, [&](const SlicePeriod& period) {
      return period.first_seconds > added_period.first_seconds;
    });
    schedule.periods.insert(position, added_period);
  }
  return schedule;
}

// Fails with ECANCELED unless the directory's schedule is `expected`.
Task<Status> replace_schedule(DirectoryContext& session, InodeId id, SliceSchedule expected,
                              SliceSchedule replacement) {
  co_return co_await run_transaction(session, [&](Transaction& transaction) -> Status {
    Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
    if (inode.link_count == 0 || inode.slice_schedule != expected) {
      return make_error(ECANCELED);
    }
    require_feature(transaction, kFeatureTimeSlices);
    inode.set_slice_schedule(replacement);
    inode.store_page(transaction);
    transaction.return_after_commit(inode.get_resource());
    return {};
  });
}

Task<Status> withdraw_proposal(DirectoryContext& session, InodeId id) {
  co_return co_await run_transaction(session, [&](Transaction& transaction) -> Status {
    Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
    if (SliceSchedule schedule = inode.slice_schedule; schedule.has_proposal()) {
      schedule.withdraw_proposal();
      inode.set_slice_schedule(schedule);
      inode.store_page(transaction);
      transaction.run_after_commit([] { withdrawal_count.add(); });
    }
    return {};
  });
}

// `seconds` is of a name that was added at `start_time`. Fails with ECANCELED if nothing changes.
Task<Status> change_schedule(DirectoryContext& session, InodeId id, SliceSchedule schedule,
                             uint64_t seconds, Instant start_time) {
  NameSurvey survey = CO_TRY(co_await survey_names(session, id, schedule));
  const Duration elapsed = get_time() - start_time;
  const auto count_seconds = [](Duration duration) -> uint64_t {
    return std::chrono::ceil<std::chrono::seconds>(duration).count();
  };
  // The names that arrive next may be the only ones of their period.
  const uint64_t current_seconds = seconds + count_seconds(elapsed);
  for (const uint64_t used_seconds : {seconds, current_seconds}) {
    if (const SlicePeriod* period = schedule.find_period(used_seconds)) {
      survey.used_periods.insert(uint64_t{period->first_seconds});
    }
  }
  const int bit_count = choose_bit_count(session, survey.entry_bytes);
  const uint64_t first_seconds = std::max(survey.max_seconds, current_seconds) +
                                 count_seconds(kLeadTimeFactor * elapsed + kMinLeadTime);
  const SliceSchedule proposal = make_proposal(
      schedule, survey.used_periods,
      {first_seconds, static_cast<uint64_t>(bit_count), SlicePeriodState::kToBeAdded});
  if (!proposal.has_proposal()) {
    co_return make_error(ECANCELED);
  }
  CO_TRY(co_await replace_schedule(session, id, schedule, proposal));
  survey = CO_TRY(co_await survey_names(session, id, proposal));
  if (survey.has_conflict) {
    CO_TRY(co_await withdraw_proposal(session, id));
    co_return make_error(ECANCELED);
  }
  SliceSchedule accepted = proposal;
  accepted.accept_proposal();
  CO_TRY(co_await replace_schedule(session, id, proposal, accepted));
  acceptance_count.add();
  spdlog::info("directory {} has {} bytes of entries, and gets {} time slices from {}", id.number,
               survey.entry_bytes, 1 << accepted.get_bit_count(first_seconds), first_seconds);
  co_return {};
}

Task<Status> review_slices(DirectoryContext& session, InodeId id, uint64_t root_address,
                           uint64_t seconds) {
  const Instant start_time = get_time();
  // Only its holder stores a proposal, so an equal one is its own.
  const LockGuard guard = co_await session.locks->acquire_unless_overwritten(
      make_resource(ResourceClass::kMerge, root_address), kRetryKey);
  if (!guard) {
    co_return {};
  }
  guard.record_overwrite(std::string(kRetryKey));
  SliceSchedule schedule = CO_TRY(co_await read_directory(session, id)).first.slice_schedule;
  if (schedule.has_proposal()) {
    CO_TRY(co_await withdraw_proposal(session, id));
    schedule.withdraw_proposal();
  }
  const uint64_t entry_bytes = CO_TRY(co_await estimate_entry_bytes(session, id));
  if (!needs_review(session, entry_bytes, static_cast<int>(schedule.get_bit_count(UINT64_MAX)))) {
    co_return {};
  }
  const Instant scan_time = get_time();
  if (!co_await change_schedule(session, id, schedule, seconds, start_time)) {
    co_await sleep_for(kBackoffFactor * (get_time() - scan_time));
  }
  co_return {};
}

Task<> run_review(DirectoryContext& session, InodeId id, uint64_t root_address, uint64_t seconds) {
  // A failure leaves the schedule as it was, and corruption has been logged.
  std::ignore = co_await review_slices(session, id, root_address, seconds);
  session.reviewed_directories.erase(id);
}

}  // namespace

void sample_split_for_review(const Directory& directory, HashedName name, SplitCause cause) {
  DirectoryContext& session = directory.get_session();
  const MountOptions& options = session.node.options;
  if (!name.seconds || options.optimizations.disables_time_slices) {
    return;
  }
  // The low bits of the hash are a random number.
  const bool is_sampled =
      cause == SplitCause::kCapacity
          ? name.hash % divide_rounding_up(options.min_slice_bytes, kBlockBytes) == 0
          : name.hash % kContentionSplitsPerReview == 0 && directory.get_slice_bit_count(name) > 0;
  if (is_sampled && session.reviewed_directories.insert(directory.inode.id).second) {
    session.scope.spawn(run_review(session, directory.inode.id,
                                   directory.inode.directory_root_address, *name.seconds));
  }
}

Status withdraw_conflicting_proposal(const Directory& directory, HashedName name) {
  if (!name.seconds || !directory.inode.slice_schedule.conflicts_with_proposal(*name.seconds)) {
    return {};
  }
  return directory.get_transaction().restart_after(
      std::bind_front(withdraw_proposal, std::ref(directory.get_session()), directory.inode.id));
}

}  // namespace tandemfs
