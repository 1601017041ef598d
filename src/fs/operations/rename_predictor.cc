#include "fs/operations/rename_predictor.h"

#include "base/counter.h"
#include "fs/directory/directory.h"

namespace tandemfs {
namespace {

Counter fetch_count("fs.rename_target_fetches");

constexpr size_t kMaxPredictionCount = 1024;
// Covers the files that a node's threads have created and not yet renamed.
constexpr uint32_t kMaxCredit = 64;

// `name` has no text, and the hash of the source directory.
Task<> fetch_bucket(DirectoryContext& session, InodeId id, HashedName name) {
  // The rename reports any error itself.
  std::ignore = co_await run_transaction(session, [&](Transaction& transaction) -> Status {
    const Directory directory = TRY(Directory::open(transaction, id));
    // A root page that moves between writers would be gone again before the rename.
    if (directory.inode.link_count != 0 &&
        (session.hints.is_shared(directory.inode.directory_root_address) ||
         session.locks->get_cached_mode(directory.get_root_resource()) == LockMode::kExclusive)) {
      fetch_count.add();
      TRY(directory.find_bucket(directory.select_time_slice(name).hash, LockMode::kExclusive));
    }
    return {};
  });
}

}  // namespace

void RenamePredictor::record_rename(InodeId source_directory, InodeId target_directory) {
  if (session_.node.options.optimizations.disables_rename_prediction) {
    return;
  }
  if (predictions_.size() > kMaxPredictionCount) {
    predictions_.clear();
  }
  Prediction& prediction = predictions_[source_directory.number];
  const bool is_repeated = prediction.target_directory == target_directory;
  prediction = {target_directory, is_repeated ? std::min(prediction.credit + 2, kMaxCredit) : 0};
}

void RenamePredictor::record_creation(InodeId directory, HashedName name) {
  const auto found = predictions_.find(directory.number);
  if (found != predictions_.end() && found->second.credit > 0) {
    --found->second.credit;
    name.text = {};
    session_.scope.spawn(fetch_bucket(session_, found->second.target_directory, name));
  }
}

}  // namespace tandemfs
