# Journal

Each entry records one decision: the problem, the options with their measurements, and what failed.
An entry describes the code of its time. [The manual](../README.md#documentation) describes the current code.
Earlier entries say *ledger* for the slot allocator, and *absorption* for the coalescing of renames.

Start with [where the time goes](where-the-time-goes.md) for speed, and with [recovery](recovery.md) for correctness.

| Directory | Content |
| --- | --- |
| [bugs](bugs/README.md) | Each bug's cause, fix and test |
| [checks](checks/) | Independent checks of the promises under load and faults |
| [hot-path-rewrite](hot-path-rewrite/README.md) | An unreleased rewrite, from which parts were ported |
| [../experiments](../experiments/) | The code of designs that were built and not chosen. A patch applies to the commit that its entry or README names, or else to the code at the time of its own commit |

## The main job: costs and measurements

- [Where the time goes](where-the-time-goes.md)
- [Where the time goes on separate machines](time-on-separate-machines.md)
- [Where the time goes on a raw device](raw-device-time.md)
- [Separate machines](separate-machines.md)
- [Modelling 64 machines on one](benchmark-set-up.md)
- [Baseline](baseline.md)
- [Figures of earlier commits](released-figures.md)
- [What a delivery costs, and why 64 mounts reach 20,000 a second](delivery-cost.md)
- [One mount's serial section](serial-section.md)
- [Wakeups, and the floor of a node's CPU time](wakeups.md)
- [Scale: 100 million files on 20 TiB](scale.md)
- [Faults at the peak](faults-at-the-peak.md)
- [Large directories, long runs and many nodes](large-directories.md)
- [Against CephFS, GlusterFS and ext4](peers.md)
- [Address spaces on one CPU](address-spaces.md)

## Locks and directories

- [Locks: what they cover, their order, and why there is no rename lock](lock-order.md)
- [Lock service: resynchronisation, turns and memory](lock-service.md)
- [Moving a hot directory's locks](hot-directories.md)
- [Name locks and forwarding against bucket locks](name-locks-and-forwarding.md)
- [Renames onto one name](one-name.md)
- [Host groups: a delivery without a lock round trip](host-groups.md)
- [Time slices: a large directory at the cost of a small one](time-slices.md)
- [Searching and editing buckets in place](bucket-layout.md)
- [Directory times without an exclusive lock for each change](directory-times.md)
- [Listings that show one name of a rename](listings.md)
- [A large listing stalled every mailbox of its mount](listing-convoy.md)
- [Using a cached lock cheaply](lock-client-cost.md)

## Journal and on-disk format

- [On-disk format: what one delivery may touch](format.md)
- [One flush for each journal record](one-flush.md)
- [Deltas of pages](page-deltas.md)
- [Write batches, and a body that is sent once](write-batches.md)
- [Pacing of journal records](commit-pacing.md)
- [Journal write-back, replay and fsck](write-back-and-replay.md)
- [Releasing records that replay no longer needs](released-records.md)
- [Checksums of file data](data-checksums.md)
- [Any free block serves inodes, pages and data](block-conversion.md)
- [Extended attributes, ACLs and preallocation](extended-attributes.md)
- [Large files](large-files.md)
- [Open, unlinked files on a full volume or in a full table](full-volumes.md)
- [A reserve for root](root-reserve.md)

## Block server

- [How the block server makes writes durable](block-server-durability.md)
- [The block server's storage engine](block-server-engine.md)
- [The log area: an intent log on a raw device](log-area.md)
- [One flush for a commit of the intent log](block-log-one-flush.md)
- [The block server at the peak](block-server-at-the-peak.md)
- [A lock convoy in the block server's cache](cache-lock-convoy.md)
- [Which server owns a volume](volume-ownership.md)
- [Fencing the block server's old host](host-fencing.md)
- [High-water marks and incarnations](high-water-marks.md)
- [A standby block server](standby.md)
- [A standby and an owner that has half failed](standby-partial-faults.md)
- [What the block server waits for](commit-stages.md)

## Failures and recovery

- [One order of fitness for coordinators and replayers](fitness.md)
- [File locks across a silence, a crash and a reload](file-lock-survival.md)
- [A node that is too slow to return its locks](slow-handoffs.md)
- [Membership: timing and decisions](membership.md)
- [Recovery: the argument](recovery.md)
- [Quarantine of pages that replay cannot write](quarantine.md)
- [No ping where the lease is proof](clock-mode.md)
- [Which pings `stoppable` needs](inherited-confirmation.md)
- [Pings and records in shared packets](shared-pings.md)
- [Stopped machines and the power fence](power-fence.md)
- [A call that has returned stays done](returned-calls.md)
- [The errors that remain after a fence](fenced-errors.md)
- [The cost of known directories and past callers](rejoin-cost.md)
- [Mounts that survive a killed supervisor](mounts-across-a-killed-supervisor.md)

## The kernel

- [Joining the requests of one write call](split-writes.md)
- [What a restart keeps of calls and dentries](restart-state-of-names.md)
- [The FUSE adapter: keeping the kernel from deciding anything](fuse-adapter.md)
- [Dispatching FUSE requests](fuse-dispatch.md)
- [Past the kernel's rename mutex](concurrent-renames.md)
- [A create waits outside its directory's lock](early-create-reply.md)
- [The FSYNC request](fsync-request.md)
- [Permission checks in the kernel](kernel-permissions.md)
- [Cached directory entries](directory-entries.md)
- [The kernel caches directories](directory-cache.md)
- [Entry timeouts for callers were built and taken out](entry-timeouts.md)
- [Directories that another mount moves](moved-directories.md)
- [The kernel's page cache](page-cache.md)
- [The kernel's copy of a file's size](kernel-size.md)
- [No shared mappings, and what is promised of the kernel's pages](no-shared-mappings.md)
- [File locks](file-locks.md)
- [Lost file locks](lost-file-locks.md)
- [Appends of many nodes to one file](shared-appends.md)
- [syncfs](syncfs.md)
- [Refusing unidentifiable callers and unprivileged nodes](unidentified-callers.md)
- [What a permission check costs the node](permission-check-cost.md)

## Runtime and network

- [Transactions that do not wait](transaction-core.md)
- [Waits and spawns without a coroutine frame](frameless-waits.md)
- [The event loop](event-loop.md)
- [Sharing pings and packets between mounts](send-batching.md)
- [TLS records](tls-records.md)
- [Profile-guided and link-time optimization, and huge pages](optimized-build.md)
- [Source layout](source-layout.md)
- [Design review](design-review.md)

## Mail workloads and the library

- [How an import knows that a copy is current](import-comparison.md)
- [Mail servers](mail-servers.md)
- [What a message costs from delivery to removal](message-life.md)
- [The lock traffic of a message's life](mailbox-locks.md)
- [Tree commands, consumers and an aged volume](whole-workloads.md)
- [Buffered writes](buffered-writes.md)
- [One path for unmodified programs](one-path.md)
- [One call for a delivery](one-call.md)
- [Watching a directory](watch.md)
- [Import](import.md)

## Operations

- [Installation](installation.md)
- [Status and metrics](observability.md)
- [Upgrading a node under its mounts](reload.md)
- [Snapshots of a running volume](snapshots.md)
- [Reading a volume while it changes: scrub and usage](scrub.md)
- [Repair](repair.md)
- [Online growth](online-growth.md)
- [Discarding freed space](discard.md)
- [Security review](security.md)

## Testing

- [The simulation: what it models, how histories are checked, and what it found](simulation.md)
- [The history checker: design and what it can detect](history-checker.md)
- [Checking that a returned call stays done](checking-p6.md)
- [Review of the checks against the promises](independent-review.md)
- [CI in 20 minutes](ci-duration.md)
