// Runs simulations from seeds. Each seed has a process of its own, so that a failed CHECK or a
// sanitizer report ends only that seed.

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "simulation/simulation.h"

namespace tandemfs {
namespace {

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t job_count = 1;
  uint32_t large_node_count = 0;
  uint32_t timeout_seconds = 300;
  uint64_t max_failure_count = 20;
  bool is_contended = false;
  bool is_resized = false;
  bool reuses_blocks = false;
  bool is_verbose = false;
  bool prints_counters = false;
};

// The sums of all counters, in the order of their names, in memory that the children share.
std::span<std::atomic<uint64_t>> map_counter_totals() {
  const size_t count = Counter::get_all_values().size();
  void* memory = mmap(nullptr, count * sizeof(uint64_t), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  return {static_cast<std::atomic<uint64_t>*>(memory), count};
}

bool run_scenario(const Options& options, const Scenario& scenario) {
  alarm(options.timeout_seconds);
  const Result<uint64_t> trace_hash = run_simulation(scenario, options.is_verbose);
  if (!trace_hash) {
    fmt::print("{}\nseed {}: {}\n", scenario.describe(), scenario.seed,
               trace_hash.error().to_string());
  } else if (options.seed_count == 1) {
    fmt::print("seed {}: trace hash {:016x}\n", scenario.seed, *trace_hash);
  }
  return trace_hash.has_value();
}

int run_seed(const Options& options, uint64_t seed, std::span<std::atomic<uint64_t>> totals) {
  const Scenario scenario = options.large_node_count > 0
                                ? make_large_cluster_scenario(seed, options.large_node_count)
                            : options.is_contended  ? draw_contended_scenario(seed)
                            : options.is_resized    ? draw_resized_scenario(seed)
                            : options.reuses_blocks ? draw_block_reuse_scenario(seed)
                                                    : draw_scenario(seed);
  const bool has_passed =
      std::ranges::all_of(list_variants(scenario),
                          [&](const Scenario& variant) { return run_scenario(options, variant); });
  auto total = totals.begin();
  for (const auto& [name, value] : Counter::get_all_values()) {
    *total++ += value;
  }
  return has_passed ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_seeds(const Options& options) {
  const auto totals = map_counter_totals();
  std::map<pid_t, uint64_t> seeds_by_child;
  uint64_t started_count = 0;
  uint64_t failure_count = 0;
  const auto has_next_seed = [&] {
    return started_count < options.seed_count && failure_count < options.max_failure_count;
  };
  while (has_next_seed() || !seeds_by_child.empty()) {
    if (has_next_seed() && seeds_by_child.size() < options.job_count) {
      const uint64_t seed = options.first_seed + started_count++;
      std::fflush(stdout);
      const pid_t child = fork();
      CHECK(child >= 0);
      if (child == 0) {
        return run_seed(options, seed, totals);
      }
      seeds_by_child[child] = seed;
      continue;
    }
    int status = 0;
    const uint64_t seed = seeds_by_child.extract(wait(&status)).mapped();
    if (status != 0) {
      ++failure_count;
      fmt::print("FAILED seed {}{}\n", seed,
                 WIFSIGNALED(status) ? fmt::format(": {}", strsignal(WTERMSIG(status))) : "");
    }
  }
  if (options.prints_counters) {
    auto total = totals.begin();
    for (const auto& [name, value] : Counter::get_all_values()) {
      fmt::print("{:>14} {}\n", (total++)->load(), name);
    }
  }
  fmt::print("{} of {} seeds failed\n", failure_count, started_count);
  return failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_program(int argc, char** argv) {
  Options options;
  CLI::App app("Runs a tandemfs cluster with faults in the deterministic simulator.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--seeds", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "The number of seeds that run at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.large_node_count, "Run the large-cluster scenario")
      ->check(CLI::Range(2U, kMaxNodeCount));
  app.add_flag("--contended", options.is_contended, "Let 6 to 12 nodes write the same directories")
      ->excludes("--nodes");
  app.add_flag("--resized", options.is_resized,
               "Draw any valid sizes of journals, chunks and caches")
      ->excludes("--nodes", "--contended");
  app.add_flag("--reuse", options.reuses_blocks, "Reuse directory blocks behind stale hints")
      ->excludes("--nodes", "--contended", "--resized");
  app.add_option("--timeout", options.timeout_seconds, "The limit for one seed, in real seconds");
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds");
  app.add_flag("--verbose", options.is_verbose, "Log every fault, operation and protocol event");
  app.add_flag("--counters", options.prints_counters, "Print the sum of each counter");
#ifdef TANDEMFS_PLANTED_BUGS
  app.add_option("--planted-bug", planted_bug, "The index of a bug in src/base/planted_bug.h");
#endif
  CLI11_PARSE(app, argc, argv);
  return run_seeds(options);
}

}  // namespace
}  // namespace tandemfs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the program with its message.
int main(int argc, char** argv) { return tandemfs::run_program(argc, argv); }
