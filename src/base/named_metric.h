#pragma once

#include <utility>

namespace tandemfs {

// The base of a process-wide metric, which lists all objects of the class `Metric`. Define each
// at namespace scope, with a static `name`.
template <typename Metric>
class NamedMetric {
 public:
  NamedMetric(const NamedMetric&) = delete;  // NOLINT(bugprone-crtp-constructor-accessibility)
  NamedMetric& operator=(const NamedMetric&) = delete;

  const char* get_name() const { return name_; }

  template <typename Visitor>
  static void visit_all(Visitor visit) {
    for (const NamedMetric* metric = first_metric; metric != nullptr; metric = metric->next_) {
      visit(static_cast<const Metric&>(*metric));
    }
  }

 private:
  friend Metric;

  explicit NamedMetric(const char* name) noexcept
      : name_(name), next_(std::exchange(first_metric, this)) {}

  static inline constinit NamedMetric* first_metric = nullptr;

  const char* name_;
  NamedMetric* next_;
};

}  // namespace tandemfs
