# Bugs

One entry for each bug of f7b7a14 and later. A number is only an identifier. [cost.md](cost.md) has the cost of the fixes.
[dovecot-dbox.md](dovecot-dbox.md) traces a loss of mail on mdbox to Dovecot. [final-check.md](final-check.md) has the check after the last fix,
and [verdict-review.md](verdict-review.md) that of the cases that became [limits](../../docs/posix.md#limits).
[test-review.md](test-review.md) and [documents-review.md](documents-review.md) are audits of the tests and the manual.

## Open

Each open bug has a line in the [README](../../README.md#known-issues) and an expected failure (`tests/known_bugs/known_bug.h`), which `ctest` reports as skipped when the bug shows.

- 481: [A node behind a very slow link stalls others for more than 3 s (partly open)](481-very-slow-link-stalls-others.md)
- 627: [An outage of over 2 minutes makes Dovecot reuse UIDs](627-long-outage-reuses-uids.md)
- 715: [A lock was lost for another range of its file, or for a collision of hashes](715-inexact-record-loses-lock.md)
- 716: [A process that may have lost a lock gets EIO until it exits](716-bystander-of-a-lost-lock-gets-eio.md)
- 721: [A write of many segments was torn, and other appends could land inside a long one](721-split-writes.md)
- 731: [Three results that ext4 would not give](731-differences-from-ext4.md)
- 738: [One unwritable block, or full thin storage, stalls all nodes](738-unwritable-storage-stalls-all-nodes.md)
- 741: [A failover with a dead node stalled for more than 3 s](741-failover-with-a-dead-node.md)
- 743: [The standby did not replace an owner that had half failed](743-standby-keeps-a-half-failed-owner.md)
- 747: [Two faults of lock servers or their links make callers wait without bound](747-calls-wait-for-lock-servers.md)
- 748: [A listing blocks changes of its directory](748-listing-blocks-changes.md)
- 761: [`snapshot create` failed on a fragmented image, and needs much free space (open in part)](761-snapshot-needs-time-and-space.md)
- 886: [After a writer's crash, a stat of a very large directory stalls for more than 3 s](886-stat-scans-after-a-crash.md)
- 955: [After a restart, the kernel had an old size while the node already served calls](955-stale-size-after-a-restart.md)
- 975: [Writes from mappings of each other stall truncations](975-crossed-page-faults-stall-truncations.md)

## Fixed, refused or settled as a limit

| Bug | Entry |
| --- | --- |
| 1 | [A kill of the block server loses the returned calls of a paused node](01-block-kill-loses-returned-calls.md) |
| 2 | [Read errors after a power loss lose returned calls](02-read-errors-lose-returned-calls.md) |
| 3 | [A remote rename publishes a file without its returned write](03-rename-publishes-partial-file.md) |
| 4 | [A write is lost although syncfs succeeded](04-syncfs-loses-write.md) |
| 5 | [Replay preferred pages from before a restore](05-pages-from-before-a-restore.md) |
| 6 | [A refused mkfs detached the intent log](06-refused-mkfs-detaches-log.md) |
| 7 | [A dead node process makes Postfix bounce mail](07-daemon-death-bounces-mail.md) |
| 8 | [A failed `ZERO_RANGE` had zeroed the data](08-failed-zero-range.md) |
| 9 | [The documented backups and restores lost data](09-backup-procedures.md) |
| 10 | [Damage was read as the end of a journal or log](10-damaged-tail.md) |
| 11 | [An older image or a second owner was accepted](11-older-image-and-ownership.md) |
| 12 | [A preloaded rename moved a mount point](12-ioctl-moves-mount-point.md) |
| 13 | [The rename ioctl allowed more than `rename`](13-ioctl-exceeds-permissions.md) |
| 14 | [A chain of lock waiters stopped the cluster](14-deadlock-search.md) |
| 15 | [A listing omitted a name that a delivery replaced](15-listing-omits-replaced-name.md) |
| 16 | [Racing directory renames gave ESTALE](16-racing-moves-estale.md) |
| 17 | [A lock that nobody held gave EINTR](17-uncontended-lock-eintr.md) |
| 18 | [A lock outlived its holder's close](18-lock-outlives-close.md) |
| 19 | [Wrong sizes on a read-only mount, and calls that missed stores](19-kernel-state.md) |
| 20 | [One file has several kernel inodes](20-several-kernel-inodes.md) |
| 21 | [Writes of up to 256 KiB were split](21-torn-writes.md) |
| 22 | [Freeing was not resumed](22-unfinished-freeing.md) |
| 23 | [An absent node loses its open, unlinked files](23-open-file-of-an-absent-node.md) |
| 24 | [A paused node lost locks that nobody had asked for](24-uncontended-lock-lost.md) |
| 25 | [The new owner's `fchmod` gives EPERM](25-fchmod-after-remote-chown.md) |
| 26 | [Two nodes hold one directory's flock](26-directory-flock.md) |
| 27 | [`status` succeeded during an outage](27-status-during-outage.md) |
| 28 | [A machine with a stopped clock answers stale lookups](28-stopped-clock.md) |
| 29 | [Races fail for callers that the node cannot inspect](29-unidentified-callers.md) |
| 30 | [Getcwd gave ENOENT after a move](30-getcwd-after-move.md) |
| 31 | [The filesystem under the image fills](31-full-backing-store.md) |
| 32 | [Nodes stayed with a hung block server after a failover](32-failover-from-hung-server.md) |
| 33 | [A node with many mapped files did not rejoin](33-many-mapped-files.md) |
| 34 | [Many callers take a node above 256 MiB](34-memory-of-many-callers.md) |
| 35 | [A killed caller stays in a large `fallocate`](35-killed-caller-stays.md) |
| 36 | [Overlapping faults stall for more than 3 s](36-long-stalls.md) |
| 37 | [Local clusters selected the same port](37-local-cluster-port-race.md) |
| 38 | [Swapped `lock_servers` hung a node, and a FUSE abort gave exit code 0](38-swapped-servers-and-fuse-abort.md) |
| 39 | [Daemons exited for transient faults, and ran on after permanent ones](39-daemon-exits.md) |
| 40 | [Five faults that hang or block a repair](40-five-hangs.md) |
| 40 | [One broken link blocks a node, and a lock cycle over two files hangs](40-broken-link-and-lock-cycle.md) |
| 40 | [One user's open, unlinked files fail others' unlinks](40-open-files-fill-the-orphan-table.md) |
| 41 | [A path led to another directory after a move](41-cached-entry-wrong-directory.md) |
| 42 | [A server fault lost stores to a shared mapping](42-server-fault-loses-stores.md) |
| 43 | [A node's failure leaves only some of its dirty pages](43-partial-write-back.md) |
| 44 | [The former holder of a file lock ran on](44-former-lock-holder.md) |
| 45 | [Data that is read into a shared mapping is lost](45-read-into-mapping.md) |
| 46 | [Writes to a fragmented, preallocated file read as zeros](46-preallocated-writes-lost.md) |
| 47 | [A rejoin discards a returned write for lack of space](47-rejoin-discards-write.md) |
| 48 | [A repair or a duplicate node id loses returned calls](48-repair-loses-returned-calls.md) |
| 49 | [A repair deleted the intent log and printed `clean`](49-repair-deletes-log.md) |
| 50 | [A repair trusted an earlier version of a page](50-repair-trusts-stale-page.md) |
| 51 | [A node's old process unmounted its successor](51-old-process-unmounts-successor.md) |
| 52 | [A failed `open(O_TRUNC)` emptied the file](52-failed-open-truncates.md) |
| 53 | [User 0 without capabilities opened other users' files](53-root-without-capabilities.md) |
| 54 | [A mount with `-o ro` accepted writes at first](54-read-only-mount-was-writable.md) |
| 55 | [A moved directory listed as empty](55-live-directory-dead.md) |
| 56 | [A listing across a fence omitted the target of a rename](56-fenced-listing-omits-target.md) |
| 57 | [Spurious errors around symbolic links and repeated lookups](57-miscounted-restart.md) |
| 58 | [Wrong directory attributes, and replaced ACLs](58-directory-attributes-and-acls.md) |
| 59 | [Mounts inside the volume were detached](59-mounts-detached.md) |
| 60 | [Two processes held one exclusive lock](60-two-lock-holders.md) |
| 61 | [Mappings stayed stale on a paused node, or without the notifier](61-stale-pages.md) |
| 62 | [Open, unlinked files were freed after a block server restart](62-reloaded-orphans-freed-early.md) |
| 63 | [Five small wrong answers](63-small-differences.md) |
| 64 | [A directory move deadlocked a busy mount](64-move-deadlocks-mount.md) |
| 65 | [A transaction waited for its own claims](65-reservation-livelock.md) |
| 66 | [`fallocate` aborted a node with a 64 KiB journal](66-small-journal-abort.md) |
| 67 | [Killing all of a node's processes hangs its callers](67-killed-service-hangs.md) |
| 68 | [Directories with a failed lookup were never evicted](68-directory-nodes-never-evicted.md) |
| 69 | [A failed flush failed all reads, and a failed discard fenced the node](69-failed-flush-and-discard.md) |
| 70 | [No node rejoined after the repair of an idle journal's header](70-idle-journal-header.md) |
| 71 | [A blocked flock could not be interrupted while the block server was down](71-uninterruptible-flock.md) |
| 72 | [Fsync confirms an append that a read error has lost](72-fsync-confirms-lost-append.md) |
| 73 | [A write-back replaced appended records with zeros](73-appends-overwritten-with-zeros.md) |
| 74 | [Mappings and sendfile returned zeros while another node grew the file](74-zeros-in-growing-file.md) |
| 75 | [`ro` and `noexec` never reached sandboxed services](75-mount-flags-miss-other-namespaces.md) |
| 76 | [Zero-padded numbers were octal](76-octal-numbers.md) |
| 77 | [The power fence turns off healthy machines](77-power-fence-hits-healthy-machine.md) |
| 78 | [Growth and shrinking made a directory unreadable](78-directory-too-deep.md) |
| 79 | [A remote `chmod` was ignored while the file was being written](79-stale-mode-during-writes.md) |
| 80 | [A moved directory gave ESTALE below a covering mount](80-move-below-covering-mount.md) |
| 81 | [One dead name server turned any restart into a hang](81-slow-name-server.md) |
| 82 | [A repair adopted pages from before a restore](82-repair-adopts-abandoned-history.md) |
| 83 | [One bad chunk header hung all creations on a node](83-bad-chunk-header-hangs-node.md) |
| 84 | [ENOSPC while another node joined](84-enospc-while-a-node-joins.md) |
| 85 | [On a full volume, a rename published a file without its stores](85-full-volume-publishes-lost-stores.md) |
| 86 | [Without procfs, an idle process blocked a directory rename](86-idle-process-blocks-rename.md) |
| 87 | [`grow` refused a raw device's exact size](87-grow-refuses-device-size.md) |
| 88 | [After the loss of log writes, files hold other files' data](88-salvage-exposes-other-files.md) |
| 89 | [A grown volume whose superblock or device had the old size](89-grown-volume-with-old-size.md) |
| 90 | [An interrupted salvage left a volume that mounted](90-interrupted-salvage.md) |
| 91 | [A backup and its restore made the image world-readable](91-world-readable-backup.md) |
| 92 | [An unreadable, unused journal block blocks recovery](92-unreadable-journal-block.md) |
| 93 | [ENOSPC just after the last close of an unlinked file](93-enospc-after-last-close.md) |
| 94 | [A repair linked one user's files into another's directory](94-repair-links-reused-inodes.md) |
| 95 | [A small write of many segments is torn](95-torn-vectored-write.md) |
| 96 | [Dovecot marked its index log corrupt, without a fault](96-dovecot-index-log-corrupt.md) |
| 97 | [`..` was wrong after a move raced with a reuse of the old name](97-wrong-parent-after-name-reuse.md) |
| 98 | [An open with `O_RDWR` hung during `sendfile` or a page fault](98-open-hangs.md) |
| 99 | [`sendfile` sent the old length after a remote truncation](99-truncation-keeps-old-size.md) |
| 100 | [A lost lock killed or disabled processes that had not set it](100-lost-lock-harms-other-processes.md) |
| 101 | [Four kinds of former lock holder ran on](101-former-holders-run-on.md) |
| 102 | [Mv of a busy file detached the mounts below its target](102-hidden-target-detaches-mounts.md) |
| 103 | [An inotify watch stopped reporting](103-inotify-watch-lost.md) |
| 104 | [Permission checks used the mode from before a chmod](104-old-mode-after-chmod.md) |
| 105 | [Open(O_CREAT) followed a removed symbolic link](105-removed-link-followed.md) |
| 106 | [A user's file data corrupted a grown volume](106-file-data-overflows-versions.md) |
| 107 | [Every upgrade reported a corrupt view record](107-upgrade-reports-corrupt-view-record.md) |
| 108 | [A shortage of space frees open files during a rejoin](108-shortage-frees-open-files.md) |
| 109 | [A full orphan table failed large truncations](109-truncation-needs-orphan-entry.md) |
| 110 | [A permission check uses the mode from before a remote `chmod`](110-permission-check-uses-old-mode.md) |
| 111 | [A change of attributes on another node stalls appends for a second](111-attribute-change-stalls-appends.md) |
| 112 | [ENOSPC after the last close of an unlinked file, while other writers are short of space](112-enospc-during-concurrent-shortages.md) |
| 113 | [Racing file renames made a directory unusable](113-unrelated-directory-estale.md) |
| 114 | [A rejoin detached mounts after a cycle of renames](114-rotation-detaches-mount.md) |
| 115 | [A failed asynchronous write removes another node's appends](115-rollback-removes-appends.md) |
| 116 | [An inotify watch kept a removed file's space](116-inotify-keeps-space.md) |
| 117 | [A directory that took a removed directory's name lost its mounts](117-eviction-hits-new-directory.md) |
| 118 | [After a rejoin, a node did not follow directory moves for seconds](118-moves-after-a-rejoin.md) |
| 119 | [A repeated `grow` destroyed the files in the grown space](119-repeated-growth-destroys-files.md) |
| 120 | [A repair linked another user's deleted files into a directory](120-repair-links-orphans.md) |
| 121 | [A copied cluster directory took the original's deliveries](121-copied-cluster-takes-address.md) |
| 122 | [A repair deleted a file over a bit that it had corrected](122-fsck-reads-uncorrected-log.md) |
| 123 | [`cp` and `sendfile` return zeros while the same mount rewrites the file](123-zeros-during-local-truncation.md) |
| 124 | [A lock outlives `close` after a partial `sendfile`](124-readahead-keeps-lock.md) |
| 125 | [ENOSPC after the removal of a closed file, while its node unlinks others](125-enospc-beside-other-unlinks.md) |
| 126 | [Discards never reached a dm-thin device](126-thin-device-discard.md) |
| 127 | [One flipped bit in the stamp made an intact log unusable](127-flipped-stamp-bit.md) |
| 128 | [`status` succeeds while a full backing store blocks a writer](128-status-with-full-backing-store.md) |
| 129 | [The kernel refused the barrier for queued closes](129-close-barrier-refused.md) |
| 130 | [After a long pause, a node kept the space of a later file](130-stale-inode-keeps-its-successor.md) |
| 131 | [A remote truncation alone gave `sendfile` zeros after a stall](131-zeros-after-remote-truncation.md) |
| 132 | [Replay and repair trusted an earlier version of a journal header](132-stale-journal-header.md) |
| 133 | [A write of many segments gave EIO in a restart, but took effect](133-vectored-write-fails-in-restart.md) |
| 134 | [`sendfile` gave EINTR beside `lseek` and one remote writer](134-seek-blocks-short-fill.md) |
| 135 | [Calls on a descriptor use an old mode while the file grows](135-descriptor-uses-old-mode.md) |
| 136 | [EDEADLK without a cycle](136-false-deadlock.md) |
| 137 | [A lock server's restart early in a pause lost uncontended locks](137-early-shard-move-loses-locks.md) |
| 138 | [A fence command under `timeout` outlived its coordinator](138-fence-command-escapes-watchdog.md) |
| 139 | [The write queue stalled appends for over a minute](139-write-queue-stalls-appends.md) |
| 140 | [Each ENOSPC took 15 s beside `O_PATH` descriptors of unlinked files](140-pinned-inodes-delay-enospc.md) |
| 141 | [`umount` gives EBUSY while watched files are removed elsewhere](141-eviction-keeps-mount-busy.md) |
| 142 | [A restart forgot the former lock holders that get EIO](142-restart-forgets-former-holders.md) |
| 143 | [On a busy machine, a former lock holder got an answer before it was killed](143-slow-scan-spares-holder.md) |
| 144 | [A repair took an earlier volume's records for lost ones](144-earlier-volume-counts-as-lost.md) |
| 145 | [A repair replayed abandoned journal records](145-repair-replays-abandoned-records.md) |
| 146 | [The packaged block server accepted an earlier image](146-unit-lacks-state-directory.md) |
| 147 | [One unwritable block still stalled all nodes](147-merged-write-stalls-checkpoint.md) |
| 148 | [A node's next process accepted an older image](148-successor-accepts-older-image.md) |
| 149 | [A stop during a restart left the mount](149-stop-during-restart.md) |
| 150 | [A bind mount alone was not resumed](150-bind-mount-is-not-resumed.md) |
| 151 | [A repeated truncating `open` overwrote a renamed file](151-retried-open-truncates-renamed-file.md) |
| 152 | [Root of another user namespace gets less than on ext4](152-root-of-another-user-namespace.md) |
| 153 | [A documented alert fired on a healthy cluster](153-commit-alert-always-fires.md) |
| 154 | [`cluster down` left the nodes of f7b7a14 running](154-cluster-down-misses-older-nodes.md) |
| 155 | [`lseek` returned an old size after a rejoin](155-stale-seek-after-rejoin.md) |
| 156 | [`status` succeeded while the cluster refused a restored image](156-status-with-refused-image.md) |
| 157 | [A restart between a rename's lookups gave EEXIST](157-restart-between-lookups-of-a-rename.md) |
| 158 | [A restart with thousands of open files stalled the node for minutes](158-restart-with-open-files-stalls.md) |
| 159 | [A restarted node refused an older image, but the cluster accepted it](159-restarted-node-does-not-report-older-image.md) |
| 160 | [`cluster down` killed a paused node](160-cluster-down-kills-paused-node.md) |
| 161 | [A restart failed overwrites by io_uring](161-hidden-write-fails-in-restart.md) |
| 162 | [A directory had its old path again after a local rename](162-helper-undoes-local-move.md) |
| 163 | [On Linux 6.1, `read` missed its buffer if another thread forked](163-read-during-fork.md) |
| 164 | [A refused lookup detached mounts on Linux 6.1 and 6.12](164-refused-lookup-detaches-mounts.md) |
| 165 | [A repair of a truncated image blamed its intact log](165-truncated-image-blames-log.md) |
| 166 | [A restart failed overwrites from another PID namespace](166-restart-fails-writes-from-another-namespace.md) |
| 167 | [A preloaded rename reports its control file to inotify](167-control-file-in-inotify.md) |
| 168 | [After a rejoin, a walk missed the mount below a moved directory](168-walk-misses-mount-after-rejoin.md) |
| 169 | [A backup does not mount beside a waiting node](169-copy-refused-beside-waiting-node.md) |
| 170 | [A waiting node was admitted to an older image](170-waiting-node-admitted-to-older-image.md) |
| 171 | [A killed `rmdir` or `rename` detaches mounts on Linux 6.1 and 6.12](171-killed-removal-detaches-mounts.md) |
| 172 | [A rejoining node kept a byte range that another node had locked](172-partial-proposal-gives-two-holders.md) |
| 173 | [On Linux 6.1, `read` missed its buffer if the forking thread had exited](173-read-beside-exited-thread.md) |
| 174 | [A mount hung if its original path no longer led to it](174-moved-mount-hangs.md) |
| 175 | [The descendants of a former lock holder used up the node's descriptors](175-descendant-records-leak.md) |
| 176 | [After a rejoin, every path walk waited for all missed moves](176-rejoin-stalls-all-walks.md) |
| 177 | [An update of the kernel's size failed after a restart](177-size-update-fails-after-restart.md) |
| 178 | [`unlink` of an open file in the root hung after a remote `chmod`](178-helper-waits-for-root-lock.md) |
| 179 | [`chown` and a remote `fallocate` waited for each other](179-chown-stalls-beside-fallocate.md) |
| 180 | [After concurrent moves, `getcwd` stayed wrong](180-concurrent-moves-lose-paths.md) |
| 181 | [A full filesystem under a large volume still stalled readers](181-default-journal-disables-enospc.md) |
| 182 | [A node's first mount on a full filesystem stalled the others](182-first-mount-on-full-filesystem.md) |
| 183 | [`sendfile` beside a `link` into the root stalls for 12 s](183-sendfile-waits-for-root-lock.md) |
| 184 | [An empty fence program counted as a success](184-empty-fence-program.md) |
| 185 | [A local exchange detached the mounts below its directories](185-local-exchange-detaches-mounts.md) |
| 186 | [A line of fstab with `x-systemd.automount` never mounted](186-automount-never-mounts.md) |
| 187 | [SIGUSR1 to the unit of an fstab mount unmounted it](187-counter-signal-unmounts.md) |
| 188 | [`tandemfs mount DIRECTORY/.` hung](188-mount-point-with-dot-hangs.md) |
| 189 | [A read failed because another process had lost an `fcntl` lock](189-shared-descriptor-read-fails.md) |
| 190 | [A mount below an equal name caused ESTALE](190-unrelated-mount-gives-estale.md) |
| 191 | [A repair got an older `nbdcopy` image accepted](191-repair-accepts-older-copy.md) |
| 192 | [`cluster up` ignored `image`, and mounted an empty volume](192-cluster-up-ignores-image.md) |
| 193 | [ENOSPC persisted after a crash had lost the pending discards](193-lost-discards-keep-enospc.md) |
| 194 | [A repeated salvage reported a loss that had not happened](194-interrupted-salvage-reports-loss.md) |
| 195 | [A restart during a local rename detached a mount](195-restart-during-rename-detaches-mount.md) |
| 196 | [A path reaches the empty directory while a disconnected mount is replaced](196-replaced-mount-gives-enoent.md) |
| 197 | [An inotify watch misses a write through another name](197-watch-misses-other-name.md) |
| 198 | [With a closed standard descriptor, messages went to the image](198-output-reaches-the-image.md) |
| 199 | [The restore of a raw device stopped on another host](199-restore-on-another-host.md) |
| 200 | [`F_OFD_GETLK` with `F_UNLCK` found no lock](200-own-lock-query.md) |
| 201 | [A lock query gives the wrong `l_pid`](201-lock-query-process-id.md) |
| 202 | [`grow` on a full filesystem stalled all nodes](202-growth-on-full-filesystem.md) |
| 203 | [A mapping outside the node's PID namespace gave SIGBUS](203-hidden-mapping-gives-sigbus.md) |
| 204 | [A remote `chmod` beside a hidden permission check stalled appends](204-remote-chmod-stalls-appends.md) |
| 205 | [`sendfile` failed while a paused node held the root's lock](205-paused-root-holder-fails-sendfile.md) |
| 206 | [`link` of a FIFO or socket gave ENOENT](206-fifo-link-gives-enoent.md) |
| 207 | [The documented remedy for an older image did not end the wait](207-remedy-for-an-older-image.md) |
| 208 | [A node is fenced while its `/tmp` blocks writes](208-blocked-temporary-file.md) |
| 209 | [Ctrl-C unmounted a volume below an automounted filesystem](209-automounted-parent.md) |
| 210 | [Some mount points of fstab stayed mutable](210-mount-point-stays-mutable.md) |
| 211 | [A hidden caller's `open` of a FIFO finds no reader](211-hidden-fifo-open-gives-enxio.md) |
| 212 | [Readers of mappings on two nodes starved a truncation](212-mappings-starve-truncation.md) |
| 213 | [A paused lock server's old heartbeat made the power fence run](213-paused-lock-server-hides-final-heartbeat.md) |
| 214 | [After a refused mount, the power fence ran for an unmounted node](214-refused-mount-hides-final-heartbeat.md) |
| 215 | [Two nodes that truncate and map one file stall for seconds](215-two-truncating-nodes-stall.md) |
| 220 | [After a block server's clock was ahead, an older image was accepted](220-repeated-boot-id-hides-older-image.md) |
| 221 | [A host that had served a refused image then refused the current one](221-current-image-refused-after-older-one.md) |
| 230 | [A caller that was preempted after a lookup got ESTALE](230-preempted-lookup-gives-estale.md) |
| 231 | [`link` gave ENOENT after the removal of a file's second name](231-link-after-first-shared-unlink.md) |
| 240 | [The history checker failed a correct run for a log line](240-log-rule-rejects-missing-majority.md) |
| 241 | [`sendfile` on a stopping node returned old data](241-stopping-node-serves-old-pages.md) |
| 250 | [EIO after a call has taken effect](250-eio-after-a-call-took-effect.md) |
| 251 | [A longer lease was forgotten when the lock server restarted](251-shortened-lease-is-forgotten.md) |
| 265 | [EAGAIN for an `open` that had created its file](265-eagain-after-create.md) |
| 280 | [An older image was accepted although a process could have known](280-older-image-without-a-witness.md) |
| 290 | [A frozen machine answered stale calls after its node id had moved](290-node-id-moves-from-a-frozen-machine.md) |
| 300 | [A listing missed a rename that had returned](300-rewound-listing-is-stale.md) |
| 301 | [A rename gave ENOENT for a source that existed](301-rename-hides-its-source.md) |
| 302 | [A rename of a directory gave ESTALE](302-second-restart-gives-estale.md) |
| 303 | [EINVAL instead of ENOENT for a rename into a removed descendant](303-einval-for-a-removed-descendant.md) |
| 310 | [An import gave a file the content of one on another filesystem](310-import-links-across-filesystems.md) |
| 311 | [The repair of a journal's header lost returned writes](311-repair-skips-blocks.md) |
| 330 | [A frozen node kept a directory's old ACL](330-frozen-node-keeps-acl.md) |
| 331 | [A late timeout keeps a directory's attributes on a frozen node](331-late-attribute-timeout.md) |
| 332 | [Inodes that were created during an eviction counted as pinned](332-new-inodes-counted-as-pinned.md) |
| 340 | [A rename above a mount waited for another process's `execve`](340-rename-waits-for-execve.md) |
| 400 | [A stopping node stalled directory moves](400-stopping-node-stalls-moves.md) |
| 420 | [A caller that stayed in the kernel stalled another node's rename](../entry-timeouts.md#decision) |
| 421 | [EINVAL instead of ENOENT for a rename into a directory that has just been replaced](421-einval-for-a-replaced-descendant.md) |
| 422 | [`close` returned 0 for lost buffered writes after the setting was turned off](422-close-hides-lost-buffer.md) |
| 430 | [A rollback read the configuration that had just failed](430-rollback-reads-the-refused-configuration.md) |
| 450 | [Splits queued at one index page](450-index-convoy.md) |
| 451 | [A saturated lock server handed its shards over](451-handover-under-saturation.md) |
| 480 | [The reload of a node from fstab failed after `systemctl daemon-reload`](480-reload-fails-after-daemon-reload.md) |
| 482 | [A node that knew 100,000 directories was slow for 10 s after a rejoin](482-rejoin-slows-a-node-with-many-directories.md) |
| 490 | [`snapshot create` on a block device warned that the volume had not been released](490-false-warning-for-a-snapshot.md) |
| 491 | [A corrupt chunk header stopped every recovery that had a page of the chunk](491-chunk-header-stops-recovery.md) |
| 520 | [EINVAL for a rename that was queued behind one whose target had just been moved](520-einval-behind-a-queued-rename.md) |
| 540 | [A create retried forever in a bucket that contradicted its index](540-stale-bucket-retried-forever.md) |
| 601 | [A delta from an earlier use of a block made a journal unreplayable](601-stale-delta-base.md) |
| 602 | [A checkpoint dropped an acknowledged write](602-checkpoint-drops-write.md) |
| 603 | [On multipath, the fence aborted nothing](603-multipath-preempt-without-abort.md) |
| 604 | [`import` gives a partial file its final name](604-import-names-partial-file.md) |
| 605 | [A failed `snapshot create` deleted another host's snapshot](605-snapshot-deletes-other-capture.md) |
| 606 | [After SIGTERM to a node, its unit stayed down and Postfix bounced mail](606-stopped-unit-bounces-mail.md) |
| 607 | [A put gives a file any group, with the set-group-ID bit](607-put-sets-foreign-group.md) |
| 608 | [A put stores an ACL that makes the file unreadable](608-put-stores-invalid-acl.md) |
| 609 | [A get returns a prefix of one write](609-get-returns-torn-write.md) |
| 610 | [A preloaded rename that has taken effect returns ENOENT](610-preloaded-rename-repeated.md) |
| 611 | [`close` returns 0 for an empty file that then gives EIO](611-close-confirms-lost-empty-file.md) |
| 612 | [A repeated `import` keeps an obsolete copy](612-import-trusts-change-time.md) |
| 613 | [A directory's old name resolved after a restart](613-old-name-resolves-after-restart.md) |
| 614 | [A resumed rename left another directory a wrong `..`](614-resumed-rename-detaches-directory.md) |
| 615 | [A kill during the move of a dentry left `..` wrong](615-restart-during-dentry-move.md) |
| 616 | [`..` gave the old parent after a rename had returned](616-parent-stale-during-follow.md) |
| 617 | [`..` gave ESTALE in a removed or very deep directory](617-parent-gives-estale.md) |
| 618 | [A rename gave ESTALE across a restart](618-rename-estale-across-restart.md) |
| 619 | [A reload failed or shortened large writes](619-reload-fails-large-writes.md) |
| 620 | [A stream that `seekdir` had only positioned gave EIO after a restart](620-positioned-stream-after-restart.md) |
| 621 | [Established watches got EMFILE after a reload](621-watches-after-restart.md) |
| 622 | [A reload with another cluster's servers lost the mounts](622-reload-with-wrong-servers.md) |
| 623 | [A lost create deadlocked with a fanotify permission listener](623-lost-create-with-scanner.md) |
| 624 | [A waiting watch, or a long put, made a planned stop fail](624-stop-with-waiting-watch.md) |
| 625 | [A node's crash or pause changed Dovecot's UIDs](625-node-fault-changes-uids.md) |
| 626 | [A node with busy lock holders could not be reloaded](626-busy-node-cannot-be-reloaded.md) |
| 628 | [A 32-bit program saw every directory as empty](628-32-bit-listing-is-empty.md) |
| 629 | [Puts that wait for the orphan table prevent its growth](629-puts-block-the-orphan-table.md) |
| 630 | [Crashes of idle machines stall a node that replaces files](630-grace-period-keeps-new-files.md) |
| 631 | [A rejoin lost uncontended locks if there were many](631-rejoin-loses-uncontended-locks.md) |
| 632 | [A mass removal stalls other nodes' creates in that directory](632-mass-removal-stalls-others.md) |
| 633 | [Some removals starve after each node has polled the directory](633-removals-starve.md) |
| 634 | [The block server's and a node's memory grew with the number of callers](634-memory-grows-with-callers.md) |
| 635 | [A journal of an odd number of blocks made its node fence itself](635-odd-journal-size.md) |
| 636 | [A user's writes into preallocated space fail at root's reserve](636-reserve-fails-preallocated-writes.md) |
| 637 | [One cut link to the coordinator fences a healthy node](637-one-cut-link-fences-a-node.md) |
| 638 | [A lock server that one node cannot reach wins the election](638-election-ignores-a-broken-link.md) |
| 639 | [A coordinator with a slow link to the block server stalls all nodes](639-slow-coordinator-link.md) |
| 640 | [Lock servers that have handed over as slow replace no failed coordinator](640-slow-servers-never-take-over.md) |
| 641 | [A lock server just within the peer timeout keeps its shards](641-slow-server-keeps-its-shards.md) |
| 642 | [A failed node's journal goes to a slow node](642-slow-replayer.md) |
| 643 | [On multipath, the block server wrote one range at a time](643-queue-depth-one-on-multipath.md) |
| 644 | [A restored snapshot powered off healthy machines](644-copy-powers-off-the-original.md) |
| 645 | [A restored copy made the original refuse its own image](645-copy-shares-the-mark.md) |
| 646 | [A standby with a device of the size before `grow` took over](646-standby-with-a-small-device.md) |
| 647 | [A standby served an older, released copy beside the owner](647-standby-serves-a-released-copy.md) |
| 648 | [One failed path kept a host from reserving the disk](648-multipath-path-down.md) |
| 649 | [The snapshot's timeout killed `lvcreate` while the volume was suspended](649-capture-killed-while-suspended.md) |
| 650 | [The daily snapshot never ran beside a standby](650-snapshot-timer-beside-standby.md) |
| 651 | [The manual's restore of a mailbox gave UIDs to other messages](651-mailbox-restore-reuses-uids.md) |
| 652 | [`scrub` and `fsck --verify-data` reported `clean` beside a file that gave EIO](652-checks-miss-unreadable-files.md) |
| 653 | [A node without the block server, and corrupt metadata, raised no alert](653-silent-node-faults.md) |
| 654 | [A package upgrade ran no `daemon-reload`](654-upgrade-without-daemon-reload.md) |
| 655 | [`import` copies no file that has an attribute of the source's filesystem](655-import-foreign-attribute.md) |
| 656 | [A migration never completes](656-migration-never-completes.md) |
| 657 | [`import` loses access times, and leaves a temporary file](657-import-access-times-and-leftovers.md) |
| 658 | [The watch of a removed directory stays silent](658-watch-of-removed-directory.md) |
| 659 | [With system call auditing, two nodes won one `O_EXCL` name](659-lost-create-with-auditing.md) |
| 660 | [An exchange was applied twice, and a coalesced rename ignored its expected target](660-exchange-applied-twice.md) |
| 662 | [A shutdown could log out of iSCSI before the block server had stopped](662-units-and-iscsi.md) |
| 665 | [Four calls do not end the buffering of a file](665-calls-that-keep-buffering.md) |
| 707 | [A paused node lost an open, unlinked file across a restart of all lock servers](707-paused-node-loses-unlinked-file.md) |
| 710 | [`rmdir`, or a rename onto a directory, gave EBUSY](710-racing-removal-gives-ebusy.md) |
| 711 | [A restarted rename could fail for an outdated ancestry](711-restarted-rename-fails-for-outdated-ancestry.md) |
| 712 | [A crash of the node's process failed the writes beyond 32 MiB](712-crash-fails-large-writes.md) |
| 713 | [Listings beyond 16 MiB gave EIO after a crash if `/tmp` was full](713-listing-with-full-temporary-directory.md) |
| 714 | [A crash, a forced reload or a short pause killed lock holders](714-node-fault-kills-lock-holders.md) |
| 725 | [The node's helper threads needed a path to its mount, and kept it busy](725-helpers-need-the-mount.md) |
| 726 | [The unlink of an open file needed space](726-unlink-of-an-open-file-needs-space.md) |
| 729 | [A directory's times after a clock that was ahead (the ctime is fixed, the mtime is a limit)](729-directory-times-after-a-wrong-clock.md) |
| 733 | [Behind a lost chunk header, a repair took file data for metadata](733-repair-accepts-forged-pages.md) |
| 737 | [One damaged page stopped the recovery of a whole journal](737-unreplayable-page-stops-recovery.md) |
| 740 | [A starved node kept its lease and stalled others](740-starved-node-stalls-others.md) |
| 744 | [A standby whose device rejects writes fenced the owner](744-standby-with-an-unwritable-device.md) |
| 745 | [An owner that stopped cleanly was fenced if its final sync was slow](745-slowly-stopping-owner-is-fenced.md) |
| 746 | [The power fence turned off a healthy node of an older protocol](746-power-fence-during-an-upgrade.md) |
| 749 | [A node with many open files was slow after a restart](749-slow-node-after-a-restart.md) |
| 760 | [`reload` exited with 0 for a wrong key or address](760-reload-with-wrong-key.md) |
| 765 | [`open(O_CREAT)` followed a removed symbolic link, or gave ESTALE](765-restarted-create.md) |
| 766 | [A truncation returned while another kernel had the old size](766-truncation-misses-busy-kernel.md) |
| 771 | [A failed thread start ended the notifier, and a delayed read refused a current image](771-failed-thread-start-and-false-refusal.md) |
| 773 | [Two leads about the fence of a host](773-reservation-leads.md) |
| 800 | [A walk could wait for tens of seconds in a directory that never stops moving](800-walk-starves-in-a-moving-directory.md) |
| 801 | [A rename succeeded and changed nothing](801-rename-succeeds-without-effect.md) |
| 810 | [A live node that heard no server counted as ended](810-live-node-counts-as-ended.md) |
| 811 | [A node behind a firewall that sends TCP resets counted as ended](811-reset-connections-count-as-an-exit.md) |
| 820 | [Calls took effect after `umount --force` had ended them](820-calls-after-forced-unmount.md) |
| 821 | [A node left mounted across `mkfs --force` locked all others out](821-node-of-replaced-volume.md) |
| 822 | [A copy into a get's buffer continued after `umount --force`](822-copy-after-forced-unmount.md) |
| 850 | [After damage to the stamp, the repair gave up an intact log](850-lost-stamp-refuses-own-log.md) |
| 851 | [The repair gave shared blocks to a stale inode](851-repair-gives-blocks-to-stale-inode.md) |
| 852 | [The repair adopted a superblock from a stored file](852-repair-adopts-foreign-superblock.md) |
| 853 | [After a misdirected write, the repair named a file in another directory](853-repair-names-file-in-wrong-directory.md) |
| 854 | [The repair's failing blocks filled the volume, or replaced a hole](854-repair-placeholders.md) |
| 855 | [A user's extent nodes could use up root's reserve](855-extent-nodes-exhaust-the-reserve.md) |
| 860 | [Results that differed from those of ext4, and were not listed](860-small-differences-from-ext4.md) |
| 885 | [A burst of puts into a new directory stalls for many seconds](885-put-burst-holds-the-root.md) |
| 887 | [The stall after a restart of the block server grew with the nodes](887-restart-stall-grows-with-the-nodes.md) |
| 888 | [On slow links, the replay after a restart of the block server never ended](888-replay-never-ends-on-slow-links.md) |
| 910 | [The role of coordinator alternated when all processes lacked CPU time](910-coordinators-alternate-on-a-starved-host.md) |
| 911 | [The manual's commands for a standby stalled the cluster for 90 s](911-standby-setup-stalls-for-90-s.md) |
| 912 | [A starved lock server could keep its shards for over 3 s](912-starved-server-stays-by-luck.md) |
| 920 | [An unwritable block of the log area stopped every replay](920-unwritable-log-block-stops-every-replay.md) |
| 921 | [Two hosts fenced each other for ever during a slow replay](921-hosts-fence-each-other-during-a-slow-replay.md) |
| 922 | [One unreadable block of the log area stopped the volume](922-unreadable-log-block-stops-the-volume.md) |
| 923 | [An interrupted repair forgot that a log area had been erased](923-interrupted-repair-forgets-an-erased-log.md) |
| 924 | [A detached log undid the writes of the previous release](924-detached-log-undoes-writes-of-the-previous-release.md) |
| 925 | [A moved lock server inherited a restored copy's mark](925-moved-lock-server-inherits-a-copys-mark.md) |
| 926 | [A full thin pool ended the block server, and the standby fenced its host](926-full-thin-pool-ends-the-block-server.md) |
| 927 | [A late claim token restored an earlier stamp, and a message was lost](927-late-claim-reverts-the-stamp.md) |
| 928 | [An interrupted replay left an earlier view record in place](928-interrupted-replay-reverts-the-view-record.md) |
| 929 | [The manual's restore of a mailbox restored nothing, or gave wrong keywords](929-mailbox-restore-misses-messages.md) |
| 930 | [On a slow link, the scan of a large directory fenced its own node again and again](930-scan-fences-its-own-node.md) |
| 931 | [Two late replies made a healthy lock server hand over its shards](931-two-late-replies-remove-a-server.md) |
| 940 | [A standby served a restored copy beside the live owner](940-standby-serves-a-restored-copy.md) |
| 941 | [A standby listened on the other host's address](941-standby-binds-the-other-address.md) |
| 942 | [A standby kept its old timeout after a change of the lease](942-standby-keeps-an-old-lease.md) |
| 943 | [A path that failed during the preempt ended the failover for good](943-interrupted-preempt.md) |
| 945 | [A full thin pool made the standby fence the healthy owner](945-full-pool-fences-the-owner.md) |
| 946 | [One node with a slow link made the standby fence the healthy owner](946-slow-node-fences-the-owner.md) |
| 950 | [Removals gave ENOSPC on an empty volume while a node was paused](950-kept-orphans-fill-the-table.md) |
| 951 | [The `rmdir` of an emptied large directory took 2 to 4 s for each million former entries](951-rmdir-merges-one-bucket-at-a-time.md) |
| 952 | [Idle watches kept the lock servers busy](952-idle-watches-load-the-lock-servers.md) |
| 953 | [On a full volume, every node took its own turn to find no space](953-nodes-take-turns-to-find-no-space.md) |
| 954 | [Scans and renames of one directory took a turn for each node](954-scans-and-renames-alternate.md) |
| 960 | [A mounted node that was refused hung without a report](960-refused-node-raises-no-alert.md) |
| 961 | [A call could wait for good without a report](961-stalled-call-raises-no-alert.md) |
| 962 | [An unreadable sector gave EIO without an alert](962-unreadable-sector-raises-no-alert.md) |
| 963 | [A former lock holder that had used a lease was accepted after a new mount](963-lease-removes-the-mark.md) |
| 970 | [A write returned success and stored nothing if its thread had the ID of an earlier writer](970-reused-thread-id-drops-write.md) |
| 971 | [971 to 973: an operation of io_uring was taken for an unrelated system call, and data was lost](971-io-uring-task-work.md) |
| 974 | [A rename gave EEXIST for a source that had been removed, after an earlier call's restart](974-earlier-restart-counts-against-a-rename.md) |
| 980 | [After a signal to a node, Postfix still bounced mail that was not for a Maildir](980-postfix-bounces-other-deliveries.md) |
| 981 | [A reload with the addresses of a restored copy lost the mounts](981-reload-onto-a-restored-copy.md) |
| 982 | [A late write of the owner record replaced a serving owner without a fence](982-late-owner-record-skips-the-fence.md) |
| 983 | [An intact log was called corrupt, with advice that would lose its writes](983-intact-log-is-called-corrupt.md) |
| 984 | [The manual's archive of a backup failed if the lease was over a minute](984-cluster-up-ignores-the-previous-lease.md) |
| 985 | [In an upgrade with the servers first, the restart of a node took minutes](985-restart-after-the-servers-hangs.md) |

## Leads

From reading, or seen once. None has a test.

- **Directory moves:** a node without `CAP_SYS_ADMIN`
  keeps directories with failed lookups (68).
  After a local write and `remount,ro`, a remote `chmod` may deny a caller with capabilities (79).
- **Recovery:** sparse restores (5) and the repair of a stale directory page (94) rely on clocks.
  In the simulator, 1,024 mounts that start in new directories of a grown volume stall for 3 s (5).
- **Restarts:** two steps of the recovery of requests have no test (7). Twice under kills, a long append returned short although no other followed it.
- **Locks:** a new coordinator may restart the 15 leases of a silent node. On Linux 6.1, an idle `flock` holder still ran 2 s after its restarted node had answered others; its own calls are checked. Dovecot once logged "duplicate transaction log sequence" after a pause.
- **Mail:** kills of node processes, which kill lock holders, damaged Dovecot's mdbox and mbox files. So did kills of its sessions on a local disk.
  After kills of supervisors, Dovecot once logged "UIDs not ordered" and changed a UID; the harness may have removed a live lock file.
- **Space:** a refused mount of its id may make a node that is cut off count as exited, which shortens the time that its unlinked files are kept (23). A node in a crash loop may postpone freeing on a full volume.
  93 may remain without `FUSE_NOTIFY_PRUNE`.
- **Storage:** a damaged progress sector made the block server refuse the current image. A blocked iSCSI path may delay a takeover, since the paths are tried in turn. `import` clamps times after 2262 without an error.
  An open, unlinked file whose inode is quarantined gave ESTALE instead of EIO. Names that a repair restores from the quarantine may lack the inode's generation. A copy with the original's image name may share its catalog of snapshots.
- **Stalls:** one node's link to the coordinator with a round trip of 0.8 to 0.95 s stalled others for up to 7 s on a loaded machine (481), and at 1.4 s that node was once fenced. Two runs with 16 nodes on a few shared cores stalled for 7.0 and 9.9 s (36).
  On overloaded separate machines, faults of a node stalled the others for [3.05 to 6.5 s](../checks/device-log-on-separate-machines.md), ten times; no earlier commit ran beside it. With 256 nodes, some batches took [6 s without a fault](../scale.md).
- **Log area:** a salvage after two damages (922).
- **Operation:** the mount helper polls `findmnt` every 50 ms, which took over 30 s of CPU in a loaded emulator.
- **From the [unreleased rewrite](../hot-path-rewrite/README.md):** 2 of 720,000 directory renames gave a wrong ENOENT, and separate machines stalled for 3.2 s.
  Whether the product shares those causes is unknown.

Not tested independently: a package upgrade under systemd, a failover between two machines, a node that is not root under Yama's `ptrace_scope`, and most of the product on Debian 12's kernels.
