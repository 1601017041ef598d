#include "membership/mark_keeper.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter save_counter("membership.saved_marks");
Counter failed_save_counter("membership.failed_mark_saves");

}  // namespace

MarkKeeper::MarkKeeper(MarkStore& store, const MembershipTiming& timing,
                       std::function<void()> on_report_change)
    : store_(store), timing_(timing), on_report_change_(std::move(on_report_change)) {
  scope_.spawn(save_marks());
}

Task<> MarkKeeper::attach_volume(std::string volume_name, uint64_t incarnation, uint64_t boot_id) {
  is_volume_accepted_ = false;
  if (volume_name != volume_name_) {
    const Result<HighWaterMark> mark = co_await store_.load_mark(volume_name, incarnation);
    if (!mark) {
      spdlog::warn("continuing without a high-water mark: {}", mark.error().to_string());
    }
    volume_name_ = std::move(volume_name);
    report_ = {.mark = mark.value_or(HighWaterMark{})};
    report_.saved_boot_id = report_.mark.version.boot_id;
    is_save_needed_.reset();
  }
  incarnation_ = incarnation;
  report_.attached_boot_id = boot_id;
  on_report_change_();
}

void MarkKeeper::check_record(const ViewRecord& record) {
  is_volume_accepted_ = !record.lacks_mark(report_.mark, incarnation_, report_.attached_boot_id);
}

void MarkKeeper::advance_mark(RecordVersion durable_version) {
  const HighWaterMark mark{incarnation_, durable_version};
  if (is_volume_accepted_ && durable_version.boot_id == report_.attached_boot_id &&
      mark > report_.mark) {
    report_.mark = mark;
    is_save_needed_.set();
  }
}

void MarkKeeper::set_problem(std::optional<MarkProblem> problem) {
  if (problem && problem != problem_) {
    spdlog::error(problem->message);
  }
  problem_ = std::move(problem);
}

Task<> MarkKeeper::save_marks() {
  for (bool has_failed = false;;) {
    co_await is_save_needed_.wait();
    is_save_needed_.reset();
    const std::string volume_name = volume_name_;
    const HighWaterMark mark = report_.mark;
    is_saving_ = true;
    const Status status = co_await store_.save_mark(volume_name, mark);
    is_saving_ = false;
    if (!status) {
      failed_save_counter.add();
      if (!std::exchange(has_failed, true)) {
        spdlog::error("cannot save the high-water mark, and retries: {}",
                      status.error().to_string());
      }
      co_await sleep_for(timing_.flush_interval);
      is_save_needed_.set();
      continue;
    }
    has_failed = false;
    save_counter.add();
    if (volume_name == volume_name_ &&
        std::exchange(report_.saved_boot_id, mark.version.boot_id) != mark.version.boot_id) {
      on_report_change_();
    }
  }
}

}  // namespace tandemfs
