#pragma once

// The sequential specification: what a local POSIX filesystem does with one operation.

#include "simulation/checker/fault_log.h"
#include "simulation/checker/file_content.h"
#include "simulation/checker/inode_table.h"
#include "simulation/checker/model_store.h"

namespace tandemfs {

class ReferenceModel {
 public:
  ReferenceModel(const FaultLog& faults, const InodeNumberTable& inodes);

  // Creates a child of the root in the initial state.
  void add_initial_directory(NameIndex name, FileTag directory);

  // Applies `operation` and returns whether its recorded result is legal in the current state.
  // If several errors apply, each is legal. An operation without a result must succeed. After a
  // return of false the caller must undo the store.
  bool apply(const Operation& operation);

  ModelStore& get_store() { return store_; }
  const InodeNumberTable& get_inodes() const { return inodes_; }

 private:
  friend class OperationCheck;

  const FaultLog& faults_;
  const InodeNumberTable& inodes_;
  ModelStore store_;
  ContentTable contents_;
};

}  // namespace tandemfs
