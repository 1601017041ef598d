# A rollback read the configuration that had just failed

## Found by

An independent tester who changed settings by `tandemfs reload`, as the manual says.

## Symptom

With another `lease`, or with two of `lock_servers` exchanged, the command reported that the node had returned to its
previous program. Every call on its mounts then waited until the file was corrected and the node was reloaded again.

## Cause

The trial cannot join the cluster, so it accepts such settings. The rollback ran the previous program with the same command
line, which read the edited file.

## Fix

The handover carries the text and the key that the previous program had read, and a rollback uses those.

## Test

`UpgradeTest.SettingThatTheClusterRefusesIsRolledBack`.

## Cost

After a rollback, the running settings differ from the file until the next reload or start.
