#pragma once

// The SCSI or NVMe reservation with which the array rejects the writes of every host but the
// volume's owner. See docs/block-protocol.md.
//
// Its type is Write Exclusive, Registrants Only, so that all paths of a multipath device can write.
// Only the holder stays registered. The reservation is never released, because a fenced host may
// still have queued writes: the next owner preempts it. Linux has no ioctl that reads the holder's
// key, so each holder stores its key in the reserved area.

#include "block/storage/owner_record.h"

namespace tandemfs {

// Differs between hosts, because multipathd registers a returning path if the array lists the key.
uint64_t compute_reservation_key(const OwnerRecord& local);

// Makes this host the holder. The caller has found that no other host owns the volume. Returns
// false, and changes nothing, if the device has no reservations or this process may not use them.
Result<bool> acquire_reservation(File& image, const OwnerRecord& local);

// Makes this host the holder in place of another. On success the array has aborted that host's
// commands, and rejects its later writes. Fails if no reservation exists, since the array then
// cannot identify those commands.
Status preempt_reservation(File& image, const OwnerRecord& local);

// Fails unless `owner` has reserved the device and this process may preempt it. Changes nothing.
Status check_reservation_preemptible(File& image, const OwnerRecord& owner);

}  // namespace tandemfs
