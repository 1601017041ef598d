# A node with busy lock holders could not be reloaded

## Found by

An independent tester of mail servers.

## Symptom

With 32 or more LMTP sessions, `tandemfs reload` failed after 10 s each time. `--force` killed the sessions. One lasting
lock had the same effect.

## Cause

The successor killed all holders, so the node waited for a moment without file locks, and kept granting them meanwhile.

## Fix

The successor keeps the locks (`../file-lock-survival.md`), and the wait is gone.

## Test

`LockSurvivalTest.Reload`, `LockSurvivalTest.ReloadAfterAMapping`, `MailTest.NoSessionEndsWhileNodesAreReloaded`, and the
lock holder of `ProtocolUpgradeTest`.
