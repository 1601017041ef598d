#pragma once

// Keeps what the node table believes about the kernel's dentries for the next process.
//
// That process gets the beliefs as of the last reply that the kernel has accepted. One reply can
// change many dentries, as an exchange does, so an undo log has the earlier value of each.

#include <climits>

#include "fuse/nodes/pending_lookup_move.h"
#include "fuse/restart/shared_table.h"

namespace tandemfs {

// The members are those of KernelNode.
struct DentryRecord {
  NodeId parent = 0;
  NodeId dentry_parent = 0;
  pid_t moving_thread_id = 0;
  bool is_superseded = false;
  bool is_retired = false;
  bool is_unhashed = false;
  bool needs_rehash = false;
  std::array<char, NAME_MAX + 1> name{};

  void copy_from_node(const KernelNode& node);
  void copy_to_node(KernelNode& node) const;
};

class DentryLog {
 public:
  explicit DentryLog(SharedMemory& memory);
  // Shares the capacity with `sibling`.
  DentryLog(SharedMemory& memory, const DentryLog* sibling);

  bool has_overflowed() const { return undo_records_.has_overflowed(); }
  // Called once by each node process. `is_last_reply_sent` tells whether the previous process died
  // between a reply and its commit_changes. `find_record` returns null for a forgotten node.
  void recover_state(bool is_last_reply_sent,
                     const std::function<DentryRecord*(NodeId)>& find_record);

  // `record` belongs to `node`.
  void change_record(DentryRecord& record, const KernelNode& node);
  // Follows each reply.
  void commit_changes();

  void record_former_name(NodeId node, EntryName entry);
  // The latest last. The views are valid until the next record_former_name.
  std::vector<std::pair<NodeId, EntryName>> list_former_names() const;

  void record_pending_move(const PendingLookupMove& move);
  // Commits the changes first, because they have the result of that move.
  void erase_pending_move();
  // Its node is 0 if there is none.
  const PendingLookupMove& get_pending_move() const { return fields_->pending_move; }

 private:
  struct UndoRecord {
    NodeId node = 0;
    DentryRecord dentry;

    NodeId get_key() const { return node; }
  };
  struct FormerName {
    NodeId node;
    NodeId parent;
    boost::static_string<NAME_MAX> name;
  };
  struct Fields {
    bool is_committing;  // The undo records are obsolete.
    PendingLookupMove pending_move;
    uint64_t former_name_count;
    // The entry at former_name_count is incomplete.
    std::array<FormerName, NodeTable::kFormerNameCount + 1> former_names;
  };

  Fields* fields_;
  SharedTable<UndoRecord> undo_records_;
  std::vector<NodeId> changed_nodes_;
};

}  // namespace tandemfs
