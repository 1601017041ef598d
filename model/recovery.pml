/*
 * Lease, fence, replay, regrant and lock-server failover for one exclusive lock and its page.
 * The protocols are in journal/recovery.md and journal/lock-order.md.
 *
 * Property: whenever a node answers from its cache or commits a change, its copy of the page is the
 * latest committed version.
 *
 * Every step may be delayed without limit, which covers crashes, pauses and partitions of nodes,
 * replayers and lock servers. Node 0 may be expelled; node 1 survives. A deposed coordinator may
 * fence at any time, and a deposed lock server continues to grant locks.
 *
 * The model assumes what lease.pml verifies: a node has no lease once its expulsion has started.
 * It omits rejoin, block-server restarts and shared lock modes.
 *
 * Each MUTATE_ macro removes one rule. model/check expects a counterexample for each.
 */

#define SHARD_EPOCH_COUNT 2
#define MAX_VERSION 2
#define MAX_FENCE_COUNT 3
#define TICKET_COUNT 2
#define NODE_COUNT 2

#define MAX(left, right) ((left) > (right) -> (left) : (right))

mtype = { ACTIVE, RECOVERING, ABSENT, REPORT_HELD, REPORT_FREE, REQUEST, RELEASE, GRANT, REVOKE };

/* The view. Each shard epoch has its own lock server. */
mtype victim_state = ACTIVE;
byte shard_epoch;

/* The array. Node 0 is registered with generation 0 of its slot. */
byte slot_generation;
byte home_version;
byte victim_journal_version;

/* The specification's state. */
byte committed_version;

bool victim_has_lease = true;
bool is_expelling;
bool has_coordinator_changed;

/* Replay tickets, in the order of issue. */
byte ticket_generation[TICKET_COUNT];
bool is_ticket_complete[TICKET_COUNT];
byte ticket_count;

/* One connection for each shard epoch and node. */
#define LINK(epoch, node) ((epoch) * NODE_COUNT + (node))
chan to_server[SHARD_EPOCH_COUNT * NODE_COUNT] = [3] of { mtype };
chan to_node[SHARD_EPOCH_COUNT * NODE_COUNT] = [2] of { mtype };

#define CAN_WRITE(node) ((node) != 0 || slot_generation == 0)
#define HAS_LEASE(node) ((node) != 0 || victim_has_lease)

active proctype expire_lease() { victim_has_lease = false }

active proctype run_coordinator() {
  bool has_fenced; /* The fence's generation is not published yet. */
  bool has_ticket; /* This coordinator issued the latest ticket. */
  byte generation;
end:
  do
  :: d_step { /* A takeover, at any time. Only the view survives it. */
       !has_coordinator_changed ->
       has_coordinator_changed = true;
       is_expelling = false; has_fenced = false; has_ticket = false; generation = 0
     }
  :: d_step { /* A late fence by the deposed coordinator, which cannot publish it. */
       has_coordinator_changed && slot_generation < MAX_FENCE_COUNT -> slot_generation++
     }
  :: d_step {
#ifndef MUTATE_NO_LEASE_WAIT
       !victim_has_lease &&
#endif
       victim_state != ABSENT && !is_expelling -> is_expelling = true
     }
  :: d_step {
       is_expelling && !has_fenced && victim_state != ABSENT && slot_generation < MAX_FENCE_COUNT ->
#if defined(MUTATE_NO_FENCE_OF_REPLAYER)
       slot_generation = MAX(slot_generation, 1);
#elif !defined(MUTATE_NO_FENCE)
       slot_generation++;
#endif
       generation = slot_generation; has_fenced = true; has_ticket = false
     }
  :: d_step {
       has_fenced && ticket_count < TICKET_COUNT ->
       victim_state = RECOVERING;
       ticket_generation[ticket_count] = generation;
       ticket_count++;
       generation = 0; has_fenced = false; has_ticket = true
     }
  :: d_step {
       has_ticket && is_ticket_complete[ticket_count - 1] -> victim_state = ABSENT; has_ticket = false
     }
  :: d_step { shard_epoch < SHARD_EPOCH_COUNT - 1 -> shard_epoch++ }
  od
}

proctype run_replayer(byte index) {
  byte image_version; /* 0 if the page on the disk needs no write. */
end_before_read:
  d_step {
    ticket_count > index ->
    image_version = (victim_journal_version > home_version -> victim_journal_version : 0)
  }
end_before_write:
  d_step {
    ticket_generation[index] == slot_generation ->
    home_version = (image_version > 0 -> image_version : home_version);
    is_ticket_complete[index] = true;
    image_version = 0
  }
}

#ifdef MUTATE_REGRANT_BEFORE_REPLAY
#define IS_VICTIM_RECOVERED (victim_state != ACTIVE)
#else
#define IS_VICTIM_RECOVERED (victim_state == ABSENT)
#endif

#ifdef MUTATE_GRANT_BEFORE_REPORTS
#define HAS_ALL_REPORTS true
#else
#define HAS_ALL_REPORTS ((has_reported[0] || is_victim_dropped) && has_reported[1])
#endif

#define IS_CONNECTED(node) ((node) != 0 || !is_victim_dropped)

#define SERVE_NODE(node)                                                                    \
  :: d_step {                                                                               \
       IS_CONNECTED(node) && to_server[LINK(epoch, node)]?[message] ->                      \
       to_server[LINK(epoch, node)]?message;                                                \
       if                                                                                   \
       :: message == REPORT_HELD -> has_reported[node] = true; is_holder[node] = true       \
       :: message == REPORT_FREE -> has_reported[node] = true                               \
       :: message == REQUEST -> is_waiting[node] = true                                     \
       :: message == RELEASE -> is_holder[node] = false; is_revoked[node] = false           \
       fi;                                                                                  \
       message = 0                                                                          \
     }                                                                                      \
  :: d_step {                                                                               \
       is_waiting[node] && !is_holder[1 - node] && HAS_ALL_REPORTS ->                       \
       is_waiting[node] = false; is_holder[node] = true; to_node[LINK(epoch, node)]!GRANT   \
     }                                                                                      \
  :: d_step {                                                                               \
       is_holder[node] && is_waiting[1 - node] && !is_revoked[node] ->                      \
       is_revoked[node] = true; to_node[LINK(epoch, node)]!REVOKE                           \
     }

proctype run_lock_server(byte epoch) {
  bool has_reported[NODE_COUNT];
  bool is_holder[NODE_COUNT];
  bool is_waiting[NODE_COUNT];
  bool is_revoked[NODE_COUNT];
  bool is_victim_dropped;
  mtype message;
end:
  do
  SERVE_NODE(0)
  SERVE_NODE(1)
  :: d_step {
       IS_VICTIM_RECOVERED && !is_victim_dropped && epoch <= shard_epoch ->
       is_victim_dropped = true;
       has_reported[0] = false; is_holder[0] = false; is_waiting[0] = false; is_revoked[0] = false
     }
  od
}

#ifdef MUTATE_ACCEPT_OLD_EPOCH
#define GRANT_LINK LINK(0, node)
#else
#define GRANT_LINK LINK(epoch, node)
#endif

proctype run_node(byte node) {
  byte epoch;
  byte cached_version;
  bool is_holder;
  bool is_requesting;
  bool is_dirty;
end:
  do
  :: d_step {
       epoch < shard_epoch ->
       epoch = shard_epoch;
       to_server[LINK(epoch, node)]!(is_holder -> REPORT_HELD : REPORT_FREE);
       if
       :: is_requesting -> to_server[LINK(epoch, node)]!REQUEST
       :: else
       fi
     }
  :: d_step {
       !is_holder && !is_requesting -> is_requesting = true; to_server[LINK(epoch, node)]!REQUEST
     }
  :: d_step {
       is_requesting && (to_node[LINK(epoch, node)]?[GRANT] || to_node[GRANT_LINK]?[GRANT]) ->
       if
       :: to_node[LINK(epoch, node)]?[GRANT] -> to_node[LINK(epoch, node)]?GRANT
       :: else -> to_node[GRANT_LINK]?GRANT
       fi;
       is_requesting = false; is_holder = true; cached_version = home_version
     }
  :: d_step { /* An answer from the cache. */
       is_holder && HAS_LEASE(node) ->
       assert(cached_version == committed_version);
#ifdef WITNESS_REGRANT
       /* Must fail: the survivor reads a replayed change after both kinds of failover. */
       assert(!(node == 1 && epoch > 0 && has_coordinator_changed && victim_state == ABSENT &&
                victim_journal_version > 0 && cached_version == victim_journal_version))
#endif
     }
  :: d_step { /* A commit. It needs no lease, because the node may pause after testing it. */
       is_holder && CAN_WRITE(node) && cached_version < MAX_VERSION ->
       assert(cached_version == committed_version);
       cached_version++;
       is_dirty = true;
       committed_version = cached_version;
       victim_journal_version = (node == 0 -> cached_version : victim_journal_version)
     }
  :: d_step { is_dirty && CAN_WRITE(node) -> home_version = cached_version; is_dirty = false }
  :: d_step { /* A release, after the home write if the page has changed. */
       is_holder && !is_dirty && to_node[LINK(epoch, node)]?[REVOKE] ->
       to_node[LINK(epoch, node)]?REVOKE;
       is_holder = false; cached_version = 0; to_server[LINK(epoch, node)]!RELEASE
     }
  :: d_step { /* An eviction of the clean page, which the node reads again. */
       is_holder && !is_dirty -> cached_version = home_version
     }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. NODE_COUNT - 1) {
      to_server[LINK(0, index)]!REPORT_FREE;
      run run_node(index)
    }
    for (index : 0 .. SHARD_EPOCH_COUNT - 1) {
      run run_lock_server(index)
    }
    for (index : 0 .. TICKET_COUNT - 1) {
      run run_replayer(index)
    }
  }
}
