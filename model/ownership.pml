/*
 * Two hosts that start, crash and take a volume from each other at any time; see
 * src/block/storage/volume_ownership.h and journal/standby.md.
 *
 * Properties: once a block server has started to serve, no write of an earlier one lands, and no
 * earlier one answers a request that it executes afterwards.
 *
 * A run checks one of three defenses. With a persistent reservation or a fence command, a write may
 * stay queued without limit, and a host's clock may stop. Without any fence, neither happens, and
 * only the lease holds.
 * Any step may be delayed without limit.
 *
 * Each MUTATE_ macro removes one rule. model/check expects a counterexample for each.
 */

#define SHORT_LEASE 1
#define LONG_LEASE 2
#define MAX_STARTS 4
#define NOBODY 2

#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)
#define MAY_WRITE ((!has_reservation || holder == host) && !is_powered_off[host])
#define HAS_FENCE (has_reservation || has_fence_command)

typedef Record {
  byte token; /* 0: released. */
  byte host;
  bool is_owned; /* Otherwise it is being acquired. */
  bool accepts_standby;
}

Record record;
byte claim;
byte writer_token; /* Of the writer sector. 0: cleared. */
byte writer_host;
bool has_reservation;
bool has_fence_command;
bool is_powered_off[2];
byte holder = NOBODY;
byte start_count;
byte serving_token; /* Of the server that has started to serve last. */
byte failover_count;

byte lease[2];        /* Remaining ticks. */
byte read_lease[2];   /* What the read of the record in flight can yield. */
byte delay[2];
byte queued_token[2]; /* Of a write in the host's kernel. It outlives the process. */

inline preempt() {
  if
  :: has_reservation ->
     holder = host;
#ifndef MUTATE_KEEP_QUEUED_WRITES
     queued_token[1 - host] = 0
#endif
  :: else
  fi
}

inline run_fence_command() {
  if
  :: has_fence_command && !is_powered_off[host] ->
     is_powered_off[1 - host] = true;
     queued_token[1 - host] = 0
  :: else
  fi
}

inline restore_writer() {
  record.token = MAX_STARTS + token;
  record.host = writer_host;
  record.is_owned = false;
  record.accepts_standby = false
}

inline write_record(owned) {
  record.token = token;
  record.host = host;
  record.is_owned = owned;
  record.accepts_standby = accepts_standby
}

proctype server(byte host) {
  byte token, seen_token, seen_writer;
  bool seen_owned, is_foreign, is_short, accepts_standby, is_uncontended, was_current;

restart:
end:
  atomic {
    token = 0; seen_token = 0; seen_writer = 0; lease[host] = 0; read_lease[host] = 0;
    delay[host] = 0; seen_owned = false; is_foreign = false; is_short = false;
    is_uncontended = false; was_current = false; accepts_standby = false;
  }
end_idle:
  atomic {
    start_count < MAX_STARTS && queued_token[host] == 0; /* Its flock outlasts its writes. */
    start_count++;
    token = start_count;
    is_powered_off[host] = false;
    if :: accepts_standby = true :: skip fi;
#ifndef MUTATE_IGNORE_WRITER_AT_START
    if
    :: (record.token == 0 || record.host == host) && writer_token != 0 && writer_host != host &&
       writer_token == claim && MAY_WRITE -> restore_writer()
    :: else
    fi;
#endif
    seen_token = record.token;
    is_foreign = record.token != 0 && record.host != host
  }
  if
  :: is_foreign -> atomic { preempt(); run_fence_command() }
  :: else
  fi;
  atomic {
    if
    :: record.token != seen_token && !(is_foreign && record.token != 0 && record.host != host &&
                                       (!has_fence_command || is_powered_off[1 - host])) ->
       goto restart
    :: else -> seen_token = record.token /* The fenced host may have restarted its process. */
    fi;
    seen_owned = record.is_owned;
    seen_writer = writer_token;
#ifdef MUTATE_SHORT_WAIT_FOR_ANY_OWNER
    is_short = is_foreign
#else
    is_short = is_foreign && record.is_owned && record.accepts_standby
#endif
  }
  atomic { preempt() }
  atomic { if :: MAY_WRITE -> claim = token :: else -> goto restart fi }
  atomic { if :: record.token == seen_token && record.is_owned == seen_owned :: else -> goto restart fi }
  atomic { if :: MAY_WRITE -> write_record(false) :: else -> goto restart fi }
  if :: skip :: goto restart fi;
#ifndef MUTATE_IGNORE_DISPLACED_WRITER
  if
  :: atomic { writer_token != seen_writer && writer_token != 0 && writer_host != host && MAY_WRITE ->
       restore_writer(); goto restart }
  :: else
  fi;
#endif
#ifdef MUTATE_IGNORE_CONTENTION
  is_uncontended = true;
#else
  is_uncontended = claim == token;
#endif
  if
  :: is_uncontended && !is_foreign && (seen_token == 0 || seen_owned)
  :: else ->
     atomic {
       if :: MAY_WRITE -> claim = token :: else -> goto restart fi;
#ifndef MUTATE_SKIP_LEASE_WAIT
       delay[host] = (is_short && is_uncontended -> SHORT_LEASE : LONG_LEASE)
#endif
     }
     if :: delay[host] == 0 :: goto restart fi
  fi;
  atomic { if :: record.token == token :: else -> goto restart fi }
  atomic {
    if
    :: MAY_WRITE -> writer_token = token; writer_host = host
    :: !HAS_FENCE /* An earlier release has no writer sector. */
    :: else -> goto restart
    fi
  }
  atomic {
    if :: record.token == token :: else -> goto restart fi;
    lease[host] = (accepts_standby -> SHORT_LEASE : LONG_LEASE)
  }
  atomic {
    if :: lease[host] > 0 && MAY_WRITE :: else -> goto restart fi;
    write_record(true);
    failover_count = failover_count + (is_foreign && serving_token != 0);
#ifdef WITNESS_FAILBACK
    assert(failover_count < 2);
#endif
    serving_token = token;
    seen_token = 0; seen_writer = 0; seen_owned = false; is_foreign = false; is_short = false;
    is_uncontended = false
  }

  do
  :: atomic { /* A renewal. */
       read_lease[host] = (record.token != token -> 0 : (accepts_standby -> SHORT_LEASE : LONG_LEASE))
     }
     atomic {
       lease[host] = (read_lease[host] > lease[host] -> read_lease[host] : lease[host]);
       read_lease[host] = 0
     }
  :: atomic { /* A write. */
       lease[host] > 0 && MAY_WRITE && queued_token[host] == 0 ->
       if
       :: HAS_FENCE -> queued_token[host] = token
       :: else -> assert(serving_token == token)
       fi
     }
  :: was_current = serving_token == token; /* A ping or a read. */
     atomic {
       if
#ifdef MUTATE_SKIP_CONFIRMATION
       :: lease[host] > 0 -> assert(was_current)
#else
       :: lease[host] > 0 && record.token == token && !is_powered_off[host] -> assert(was_current)
#endif
       :: else
       fi;
       was_current = false
     }
  :: atomic { /* A clean stop. */
       lease[host] > 0 && MAY_WRITE && queued_token[host] == 0 && record.token == token ->
       writer_token = 0;
       record.token = 0;
       goto restart
     }
  :: goto restart
  od
}

inline tick(index) {
  DECREMENT(lease[index]);
  DECREMENT(read_lease[index]);
  DECREMENT(delay[index])
}

inline land(index) {
  queued_token[index] != 0 -> assert(queued_token[index] == serving_token);
  queued_token[index] = 0
}

init {
  atomic {
    if :: has_reservation = true :: has_fence_command = true :: skip fi;
    run server(0);
    run server(1)
  }
end:
  do
  :: d_step { tick(0); tick(1) }
  :: d_step { HAS_FENCE; tick(0) }
  :: d_step { HAS_FENCE; tick(1) }
  :: d_step { land(0) }
  :: d_step { land(1) }
  od
}
