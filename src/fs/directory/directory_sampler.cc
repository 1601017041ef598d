#include "fs/directory/directory_sampler.h"

#include <random>

namespace tandemfs {
namespace {

constexpr uint64_t kSampleCount = 64;

// Returns the bytes of one bucket's entries, divided by the probability of its selection.
Result<double> sample_bucket(const Directory& directory, uint64_t seed) {
  Transaction& transaction = directory.get_transaction();
  std::mt19937_64 generator(seed);
  double weight = 1;
  DirectoryView page = TRY(directory.read_root(LockMode::kShared));
  for (size_t depth = 0; page.has_children != 0; ++depth) {
    if (depth == kMaxDirectoryDepth) {
      return report_corrupt_page(page.get_address());
    }
    const std::span<const DirectoryChild> children = page.get_children();
    weight *= static_cast<double>(children.size());
    page = TRY(directory.read_child(children[generator() % children.size()], LockMode::kShared));
    transaction.return_after_commit(page.resource);
  }
  return weight * static_cast<double>(page.items.size());
}

}  // namespace

Task<Result<uint64_t>> estimate_entry_bytes(DirectoryContext& session, InodeId id) {
  double byte_count = 0;
  for (uint64_t index = 0; index < kSampleCount; ++index) {
    const uint64_t seed = generate_random();
    byte_count +=
        CO_TRY(co_await run_transaction(session, [&](Transaction& transaction) -> Result<double> {
          return sample_bucket(TRY(Directory::open(transaction, id)), seed);
        }));
  }
  co_return static_cast<uint64_t>(
      std::min(byte_count / kSampleCount, static_cast<double>(kMaxVolumeBytes)));
}

}  // namespace tandemfs
