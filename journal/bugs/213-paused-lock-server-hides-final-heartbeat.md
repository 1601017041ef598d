# 213: a paused lock server's old heartbeat made the power fence run

**Found by** an independent tester of the fix of [77](77-power-fence-hits-healthy-machine.md).

**Symptom.** One of three lock servers was paused while the block server and then a node stopped. After it had resumed and all had restarted in turn, the fence command ran for the unmounted node.

**Cause.** A lock server passed on one heartbeat for each node. The paused server's was from before the unmount, and could replace the final one.

**Fix.** Each lock server keeps the latest heartbeat of each of a node id's last eight processes, whichever server has received it, and passes all on. This also fixes [214](214-refused-mount-hides-final-heartbeat.md).

**Test.** `PowerFenceTest.EarlierHeartbeatOfAPausedLockServerHidesNoFinalOne` failed for all three seeds without the fix. The tester's script passes.

**Cost.** Up to eight small messages for each node when a lock server connects.

**Failed attempts and wrong guesses.** The first test stopped the block server together with the pause, and passed without the fix.
The first fix passed on the latest heartbeat of one process. It was enough for this bug, but not for 214.

**Independent check.** The original case passes. In 8 cases, a paused or killed node still got the fence command and kept its locks until that succeeded.
They followed a remount, a restart, a refused mount, or an unmount while the block server was down, and restarts of lock servers.
