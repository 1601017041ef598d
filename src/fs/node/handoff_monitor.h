#pragma once

#include "lock/lock_client.h"
#include "membership/membership_client.h"

namespace tandemfs {

// Returns once other nodes have waited so long because this one lacks CPU time, or has a slow link,
// that it must abandon its admission. A wait for the array or for a third node does not count. This
// is policy only. See journal/slow-handoffs.md.
Task<Error> wait_for_slow_handoffs(LockClient& locks, const MembershipClient& membership,
                                   Duration lease);

}  // namespace tandemfs
