# 214: after a refused mount, the power fence ran for an unmounted node

**Found by** an independent tester of the fix of [77](77-power-fence-hits-healthy-machine.md).

**Symptom.** A second mount of a live node's id was refused. Later the block server and then that node stopped. When the block server returned, the fence command ran for the node.

**Cause.** A lock server kept the heartbeat of the connection that had been opened last, which was the refused process's.

**Fix.** That of [213](213-paused-lock-server-hides-final-heartbeat.md): heartbeats are kept for each process.

**Test.** `PowerFenceTest.RefusedMountHidesNoStopOfTheNodeWithItsId` failed without the fix. The tester's script passes.

**Cost.** None beyond that of 213. By reading, eight further processes of that id, which all end while the block server is down, still displace the heartbeat.

**Failed attempts and wrong guesses.** None.

**Independent check.** The original case passes. After a refused mount of its id, a paused or killed node still got the fence command.
