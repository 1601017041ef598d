# 169: a backup does not mount beside a waiting node that has lock holders

**Found by** an independent tester of the operator's tools.

**Symptom.** The block server was stopped, and a program on node 0 held a file lock. Node 0 of a copy refused to mount on that machine, and told the operator to kill the healthy node.

**Cause.** A copy has the volume's id, so its node takes the other for a [hung predecessor](101-former-holders-run-on.md).

**Still open.** A copy at other addresses looks like a volume that has moved, whose old node's holders must not reach the new mount. The refusal is
the safe answer, and lasts only while the block server is down. The error now mentions copies.

**Test.** `LockHolderIdentityTest.CopyMountsBesideAWaitingNodeWithALockHolder` is the expected failure.

**Cost.** None, since only the message changed. Start the block server first, or mount the copy on another machine.

**Failed attempts and wrong guesses.** An [attempt](../../experiments/daemon_remainders/README.md) mounted anyway, and made a surviving holder of each process that had
a locked file open. The copy mounted, and refused that process. But the list of such holders is named after the volume's id, so the original node inherited it at its
next restart, and gave EIO to a process that had lost no lock. The refusal does less harm.

**Closed.** The list of holders is now named after the volume's [incarnation](../high-water-marks.md), and the procedure runs `tandemfs restore` on a copy.
`HighWaterMarkTest.RestoredCopyMountsBesideAWaitingNodeWithALockHolder` replaces the expected failure. A copy that has not been restored still looks like a volume
that has moved, and is refused beside such a node with an error that names the command.
