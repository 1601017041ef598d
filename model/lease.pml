/*
 * The lease of one node across any number of coordinator takeovers; see journal/membership.md.
 *
 * Property: the node has no lease once its expulsion has been published.
 *
 * Messages, compare-and-writes and their replies may be delayed without limit, and a takeover may
 * happen at any time. A deposed coordinator continues to grant leases within its own lease. All
 * clocks advance by one common tick; under drift, the implementation's margin makes a holder's
 * lease end no later than here.
 *
 * A heartbeat need not be answered, which covers an overdue one. The node may abandon its admission
 * at any step, also while a grant is in flight, and is then expelled without a wait.
 *
 * Each MUTATE_ macro removes one rule. model/check expects a counterexample for each.
 */

#define LEASE 4
#define COORDINATOR_LEASE 2

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

/* A grant is shortened by the age of the write that gave the grantor `own_lease`. */
#ifdef MUTATE_GRANT_WHOLE_LEASE
#define AGE(own_lease) 0
#else
#define AGE(own_lease) (COORDINATOR_LEASE - own_lease)
#endif
#define GRANT(own_lease) \
  granted_lease = MAX(heartbeat_lease, AGE(own_lease)) - AGE(own_lease); \
  is_heartbeat_answered = true

/* Remaining ticks. */
byte node_lease;
byte heartbeat_lease; /* What the heartbeat in flight can yield, counted from its send time. */
byte granted_lease;   /* What the reply in flight yields. */
byte expulsion_timer;
byte coordinator_lease;
byte deposed_lease; /* The longest among the deposed coordinators that still grant. */
byte write_lease;   /* What the compare-and-write in flight can yield, counted from its start. */

/* SilentNode::lease_age, in ticks. */
byte sent_age;      /* Of the compare-and-write in flight. */
byte stored_age;    /* On the disk. */
byte confirmed_age; /* Of the latest compare-and-write that has been answered. */

bool is_heartbeat_answered;
bool has_abandoned;
bool is_write_applied;
bool is_write_answered = true;
bool is_expelling; /* In the coordinator's memory only. */
bool is_expelled;  /* In the view record. */
bool has_coordinator_changed;

active proctype run_clock() {
  do
  :: d_step {
       DECREMENT(node_lease); DECREMENT(heartbeat_lease); DECREMENT(expulsion_timer);
       DECREMENT(coordinator_lease); DECREMENT(deposed_lease); DECREMENT(write_lease);
       DECREMENT(granted_lease)
     }
  od
}

active proctype run_node() {
  do
  :: d_step { heartbeat_lease = LEASE; is_heartbeat_answered = false }
  :: d_step {
#ifndef MUTATE_LEASE_AFTER_ABANDONMENT
       node_lease = 0;
#endif
       has_abandoned = true
     }
  :: d_step {
#ifndef MUTATE_GRANT_AFTER_ABANDONMENT
       !has_abandoned &&
#endif
       is_heartbeat_answered ->
#ifdef MUTATE_LEASE_FROM_REPLY_TIME
       node_lease = LEASE;
#else
       node_lease = MAX(node_lease, granted_lease);
#endif
       is_heartbeat_answered = false
     }
  :: assert(!is_expelled || node_lease == 0)
#ifdef WITNESS_EXPULSION_AFTER_TAKEOVER
  :: assert(!(is_expelled && has_coordinator_changed)) /* Must fail. */
#endif
  od
}

active proctype run_coordinators() {
  do
  :: d_step {
       is_write_answered ->
       write_lease = COORDINATOR_LEASE; sent_age = LEASE - expulsion_timer;
       is_write_applied = false; is_write_answered = false
     }
  :: d_step { !is_write_applied -> sent_age = 0 } /* The node need not be listed. */
  :: d_step { !is_write_answered -> is_write_applied = true; stored_age = sent_age }
  :: d_step {
       is_write_applied ->
       coordinator_lease = MAX(coordinator_lease, write_lease); confirmed_age = sent_age;
       is_write_answered = true
     }
  :: d_step { !is_expelling -> expulsion_timer = LEASE } /* A heartbeat that gets no grant. */
  :: d_step {
#ifndef MUTATE_GRANT_TO_LISTED_NODE
       confirmed_age == 0 &&
#endif
#ifndef MUTATE_GRANT_DURING_LISTING
       sent_age == 0 &&
#endif
       coordinator_lease > 0 && !is_expelling && !is_expelled ->
       expulsion_timer = MAX(expulsion_timer, LEASE);
       GRANT(coordinator_lease)
     }
  :: d_step {
#ifdef MUTATE_GRANT_WITHOUT_OWN_LEASE
       has_coordinator_changed ->
#else
       deposed_lease > 0 ->
#endif
       GRANT(deposed_lease)
     }
  :: d_step {
#ifndef MUTATE_NO_LEASE_WAIT
       expulsion_timer == 0 || has_abandoned ->
#endif
       is_expelling = true
     }
  :: d_step { is_expelling -> is_expelled = true }
  :: d_step { /* A takeover. The predecessor's write in flight fails unless it has been applied. */
       !is_expelled ->
       coordinator_lease = MAX(coordinator_lease, (is_write_applied -> write_lease : 0));
       deposed_lease = MAX(deposed_lease, (is_expelling || stored_age > 0 -> 0 : coordinator_lease));
#ifdef MUTATE_SHORT_TAKEOVER_WAIT
       expulsion_timer = LEASE - 1;
#else
       expulsion_timer = LEASE - stored_age;
#endif
       is_write_answered = true;
       coordinator_lease = 0; write_lease = 0; is_write_applied = false; is_expelling = false;
       has_coordinator_changed = true
     }
  od
}
