/*
 * One application's file lock across fences of its node, replacements of that node's process and
 * crashes of the lock server. The protocol is in journal/file-lock-survival.md.
 *
 * Property: the node answers no call of the holder after another node has been granted the lock.
 *
 * Every step may be delayed without limit, so each timeout may end at any moment. The model assumes
 * what lease.pml verifies: a node has no lease once its expulsion has started. It omits ranges, the
 * transfer of locks between live servers, and restarts of the block server.
 *
 * Each MUTATE_ macro removes one rule. model/check expects a counterexample for each.
 */

mtype = { ACTIVE, REJOINING, ABSENT, HELD, EXPIRED, NONE, JOINING, ADMITTED, RECLAIMING, SERVING };

/* The view. */
mtype node_state = ACTIVE;
bool retains_file_locks;

/* The lock server. */
mtype record = HELD;
bool awaits_report;

/* The node's process. */
mtype phase = SERVING;
bool is_member = true;
bool has_reported = true;
bool keeps_file_locks;
bool is_expired;
bool has_unconfirmed_proposal;
bool is_lost;

/* The memory that outlives that process. */
bool has_verified_file_locks = true;
bool is_stored_as_lost;

/* The specification's state. The other nodes' usage records show it too. */
bool is_taken;
bool has_crashed;

#ifdef MUTATE_KEEP_VERIFIED_FLAG
#define STOP_KEEPING keeps_file_locks = false
#else
#define STOP_KEEPING keeps_file_locks = false; has_verified_file_locks = false
#endif

#ifdef MUTATE_ADMIT_ABSENT_NODE
#define MAY_KEEP true
#else
#define MAY_KEEP (node_state == REJOINING)
#endif

active proctype run_coordinator() {
end:
  do
  :: d_step { node_state == ACTIVE -> node_state = REJOINING; is_member = false }
  :: d_step {
       node_state != ABSENT -> node_state = ABSENT; retains_file_locks = true; is_member = false
     }
  :: retains_file_locks = false
  :: d_step {
       phase == JOINING && node_state != ACTIVE && (!keeps_file_locks || MAY_KEEP) ->
       node_state = ACTIVE; retains_file_locks = false; is_member = true; phase = ADMITTED
     }
  od
}

active proctype run_lock_server() {
end:
  do
  :: d_step { record = NONE; awaits_report = true; has_reported = false } /* A crash. */
  :: d_step { node_state == ABSENT -> awaits_report = false }
  :: d_step { node_state == ABSENT && !retains_file_locks && record == HELD -> record = EXPIRED }
  :: d_step { /* A grant to another node. */
       !awaits_report && record != HELD ->
#ifndef MUTATE_KEEP_CONTRADICTED_RECORD
       record = NONE;
#endif
       is_taken = true
     }
  od
}

#define CAN_RECLAIM (phase == RECLAIMING && is_member && has_reported && is_expired && !is_lost)

active proctype run_node() {
end:
  do
  :: d_step { phase == RECLAIMING || phase == SERVING -> phase = JOINING; keeps_file_locks = true }
  :: d_step { phase == JOINING -> STOP_KEEPING } /* It has seen itself absent. */
  :: d_step { /* A crash. */
       phase = JOINING; has_crashed = true;
       keeps_file_locks = has_verified_file_locks;
       is_lost = is_stored_as_lost; is_expired = is_lost; has_unconfirmed_proposal = false
     }
  :: d_step {
       phase == ADMITTED ->
       is_expired = is_expired || !keeps_file_locks; has_reported = false; phase = RECLAIMING
     }
  :: d_step {
       (phase == RECLAIMING || phase == SERVING) && is_member && !has_reported ->
       record = (is_expired -> record : HELD); awaits_report = false; has_reported = true
     }
  :: d_step {
       CAN_RECLAIM && !has_unconfirmed_proposal && record != NONE ->
       record = HELD; is_expired = false
     }
  :: d_step {
       CAN_RECLAIM && record == NONE ->
#ifndef MUTATE_FORGET_PROPOSAL
       is_stored_as_lost = true;
#endif
       has_unconfirmed_proposal = true; record = EXPIRED
     }
  :: d_step {
       CAN_RECLAIM && has_unconfirmed_proposal && !is_taken ->
       has_unconfirmed_proposal = false; is_stored_as_lost = false
     }
  :: d_step {
       CAN_RECLAIM ->
#ifndef MUTATE_FORGET_LOSS
       is_stored_as_lost = true;
#endif
       is_lost = true
     }
  :: d_step {
       phase == RECLAIMING && (!is_expired || is_lost) ->
       phase = SERVING; has_verified_file_locks = true
     }
  :: d_step { /* A call of the holder. */
       phase == SERVING && is_member && !is_lost ->
       assert(!is_taken);
#ifdef WITNESS_SUCCESSOR
       /* Must fail: the holder runs under a successor that has had to reclaim the lock. */
       assert(!has_crashed || keeps_file_locks)
#endif
     }
  od
}
