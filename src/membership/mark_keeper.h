#pragma once

#include <functional>

#include "membership/mark_store.h"
#include "membership/timing.h"
#include "membership/view_record.h"
#include "runtime/task_scope.h"

namespace tandemfs {

// Why the marks prevent admissions.
struct MarkProblem {
  // Otherwise the cluster waits for more lock servers.
  bool is_image_refused = false;
  std::string message;  // Names the remedy.

  bool operator==(const MarkProblem&) const = default;
};

// One lock server's high-water mark. It only rises, and only along the history of a volume that
// contains it, so a refusal lasts until the current image or a new incarnation is served. It is
// saved in the background.
class MarkKeeper {
 public:
  // `on_report_change` is called when the other lock servers should get the report at once.
  MarkKeeper(MarkStore& store, const MembershipTiming& timing,
             std::function<void()> on_report_change);

  // Call this for each connection to the block server, before the other methods.
  Task<> attach_volume(std::string volume_name, uint64_t incarnation, uint64_t boot_id);
  // Decides whether the mark may rise from now on. `record` has been read through that connection.
  void check_record(const ViewRecord& record);
  // Ignores a version of another boot than the attached one.
  void advance_mark(RecordVersion durable_version);

  const MarkReport& get_report() const { return report_; }
  bool has_unsaved_mark() const { return is_save_needed_.is_set() || is_saving_; }

  // Logs each new problem.
  void set_problem(std::optional<MarkProblem> problem);
  const std::optional<MarkProblem>& get_problem() const { return problem_; }

 private:
  Task<> save_marks();

  MarkStore& store_;
  const MembershipTiming timing_;
  const std::function<void()> on_report_change_;
  std::string volume_name_;
  uint64_t incarnation_ = 0;
  MarkReport report_;
  bool is_volume_accepted_ = false;
  bool is_saving_ = false;
  Event is_save_needed_;
  std::optional<MarkProblem> problem_;
  TaskScope scope_;
};

}  // namespace tandemfs
