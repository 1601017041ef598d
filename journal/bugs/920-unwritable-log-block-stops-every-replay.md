# 920: An unwritable block of the log area stopped every replay

Found by an independent tester, ten minutes after the log area was written, by trying the manual's own remedy on a disk that fails one block. It was never released for a device. An `IMAGE.log` had the same fault, but a copy of that file cured it.

## Symptom

The block server exited, as documented. After that, `durability_mode = "group_sync"`, `fsck --repair`, `--salvage-log` and `mkfs --force` all ended with EIO. Nothing was lost.

## Cause

The failed commit had written its parity slot, so each replay reconstructed that group. To apply a log, all of those commands first continued it as a server does, and that rewrites a reconstructed group into the ring.

## Fix

`apply_log_to_image` writes the records to the image, moves the tail to the head, and only then changes the run id, which voids the parity. It writes nothing of the log but its header.

Leaving the rewrite out of the old order would have been wrong: after a crash between the new run id and the write-back, the reconstructed group would have been gone.

If the unwritable block is the header itself, the volume must still be copied to another device, as for an unwritable superblock.

## Test

`ImageStoreTest.LogWithAnUnwritableBlockIsAppliedThroughAnyPowerLoss`, and the tester's script, which failed 3 of 3 runs before.
