#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "runtime/scheduler.h"

namespace tandemfs {

// A seeded generator whose results do not depend on the standard library's distributions.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw() { return engine_(); }
  uint64_t draw_below(uint64_t bound) { return draw() % bound; }
  // Both bounds are inclusive.
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  bool draw_chance(double probability) {
    return static_cast<double>(draw() >> 11) * 0x1p-53 < probability;
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  template <typename Container>
  auto draw_element(const Container& container) {
    return *std::next(std::begin(container), draw_below(std::size(container)));
  }

 private:
  std::mt19937_64 engine_;
};

// Uniform between `minimum` and `maximum`, plus up to `spike` with `spike_probability`.
struct LatencyDistribution {
  Duration minimum = std::chrono::microseconds(20);
  Duration maximum = std::chrono::microseconds(300);
  double spike_probability = 0.02;
  Duration spike = std::chrono::milliseconds(3);

  Duration draw(Random& random) const {
    const Duration base = random.draw_duration(minimum, maximum);
    return random.draw_chance(spike_probability) ? base + random.draw_duration({}, spike) : base;
  }
};

}  // namespace tandemfs
