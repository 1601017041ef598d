#pragma once

// The threads that move the jobs of record.h, and that check what each kernel believes of them.

#include <array>
#include <random>

#include "history/recorder/client.h"

namespace tandemfs::history {

// One instance serves one thread.
class JobWorker {
 public:
  static constexpr double kMovesPerSecond = 20;

  void move_job(Client& client, std::mt19937_64& random);
  // Resolves the last name of a job that this thread has seen, which is often an old one, or ".."
  // of its descriptor of that job.
  void read_job(Client& client, std::mt19937_64& random);

 private:
  std::array<uint64_t, kJobCount> versions_{};
  std::array<std::optional<bench::File>, kJobCount> directories_;
};

}  // namespace tandemfs::history
