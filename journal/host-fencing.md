# Fencing the block server's old host

## The problem

`take-over` replaced the owner record and waited for the owner's lease to expire. That stops a process whose clock runs, and nothing else ([bug 11](bugs/11-older-image-and-ownership.md)).

- **Queued writes.** In a guest, two multipath devices shared one LUN of the kernel's SCSI target. Host a's paths were failed with a write queued, 8ce94b6 took the volume on host b,
  and b wrote the same sector. When a's paths returned, its write succeeded, and the sector held a's data.
- **A stopped clock.** A guest with a block server, a lock server and a node was frozen, and the host took the volume and changed files. After the resume, with the confirmation below disabled,
  all seven kinds of read in the guest returned the old state: the node's ping went to a server whose lease seemed valid.

## Writes

`VolumeOwnership::acquire` with `kTakeOver` calls `fence_previous_owner` before it writes anything. That preempts the reservation, or else calls a function, which `take-over` binds to the power fence's
command runner. A standby server can pass its own. It then reads the record again, and gives up if the token has changed, because the fenced host may have restarted and acquired the volume.

| Choice | Taken | Rejected, and why |
| --- | --- | --- |
| Type | Write Exclusive, Registrants Only, with one host registered | Plain Write Exclusive belongs to one path, so the other paths of a multipath device could not write |
| Key | A hash of the machine id and host name | One key for all hosts needs no lookup. But multipathd registers a returning path if the array lists its key, so the fenced host would unfence itself with its queue full. That is from the source of `mpath_pr_event_handler_fn`, and was not tested |
| Finding the holder's key | A sector of the reserved area | Linux 6.1 and 6.12 have no ioctl that reads it. The owner record names the wrong host after a refused repair, which restores it, and is useless when corrupt |
| A clean stop | Keeps the reservation | A release or `IOC_PR_CLEAR` opens the disk to the queue of a host that was fenced earlier. The unprivileged server could not release it either |
| No reservation exists | The fence command is required | A new reservation rejects later writes, but PREEMPT AND ABORT finds commands by key, so it cannot abort those that the array has accepted from an unregistered host |
| Devices | Whole disks and `mpath-` devices | Linux 6.1 lets a partition reserve its whole disk, and device-mapper passes the ioctl to the disk under a logical volume. That would lock other hosts out of their own parts |
| The command | An option of `take-over` | As a setting, the takeover of a backup would have powered off the host that serves the original |

`blkdev_pr_register` in `block/ioctl.c` requires `CAP_SYS_ADMIN` in Linux 6.1, and only a writable descriptor in 6.12. The unit keeps its empty capability set, and runs `tandemfs reserve` before the server.
That command refuses a volume of another host, so a fenced host that restarts does not register again.

Between the preemption and the new record, the old server still finds its own record, and could have reported its rejected writes to nodes as EIO. A reservation conflict therefore revokes its lease.

Other paths to an unreleased volume: the block server, `mkfs` and the repair refuse another host's, and nothing takes over after a silence. A record with this machine id and host name from an earlier boot
is taken without a command, because a reboot ends the kernel's queue. A clone with both identifiers looks the same. A reservation still excludes it, since preempting one's own key removes the other paths;
without one, only the lease does. A copy of an image file on a local filesystem needs no fence, because the host that it names cannot reach it.

## Pings and reads

No clock can prove ownership here, and a reservation permits reads. So a reply waits for a read of the owner record that started after the request was executed. A successor replaces the record
before it serves, so such a read proves that none had served. Starting at the request's arrival would be faster for uncached reads, but a server that freezes between the two would return its successor's data.
A durable write needs no such read: the fence would have rejected it. Each event loop has one read in flight, and all replies that became ready meanwhile share the next.

Confirming only under a reservation was rejected. A fence command may cut the host off without stopping it, and the old server cannot know which command its successor will use.
So every raw device pays, and every image file that is not on a known local filesystem. A local image file pays nothing, which a test checks by a counter.
The cost is one or two device reads of latency for each ping, and was not measured on an array. Machines whose clocks cannot stop would not need it.

## Tests

| Test | Without the fix |
| --- | --- |
| `ReservationTest`: two hosts with two paths each, on Linux 6.1. All but the cases of an unprivileged host also passed once on 6.12 | The queued write lands on 8ce94b6 |
| `StoppedMachineTest.BlockServerWithAFrozenClockConfirmsNothingAfterATakeover` | Seven stale answers |
| `DiskErrorTest.ServerOnSharedStorageConfirmsNoLookupWithoutItsDisk` | The lookup returns |
| `FailoverTest`: a refusal, a slow command, and a restart during the command | They fail with the fence removed |

`ReservationTest` replaces an expected failure that wrote an old sector into the image behind the server, which no fence could prevent.
The simulator has no second host and no owner record, so only the batching runs in it (`OwnershipConfirmerTest`). NVMe, multipathd and real arrays were not tested.

## What remains

A host that dies between its preemption and the write of its key leaves a key that others cannot name. It can repeat the command, or an operator clears the reservation.
`dm_pr_register` unregisters all paths if one fails. The first version registered again at every start, so a holder that restarted with a path down lost its reservation. It now skips that,
but it tests for being the holder on the first path only. If that one is down, or a new owner lacks a path, `tandemfs reserve` reports that the device is not reserved, and a takeover needs the command.

The first version of the confirmation retried a failed read in silence, which `ServerSurvivesOneFailedReadOfTheOwnerRecord` noticed. It now logs the first failure.
