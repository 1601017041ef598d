# 760: `reload` exited with 0 for a wrong key or address

**Fixed. Found by** an independent check of the operator's tools.

The new node process waited for servers that could never answer. Calls hung, and the command reported success.

**Cause.** A node cannot tell a wrong address from an outage, and a reload must succeed during an outage or a protocol upgrade.

**Fix.** That of [bug 622](622-reload-with-wrong-servers.md): only a changed key or address has to work at once, and the trial checks it.

**Simultaneous reloads.** The kernel merges pending instances of the request's signal, so one command waited 30 s for an answer, and another was refused as busy. The commands now take turns under a `flock` of the supervisor's
`/proc/PID/fd`, which only its user can open. Repeating the signal was rejected: a late copy would start a second reload. `UpgradeTest.SimultaneousReloadsAllSucceed` fails without the fix.

**What remains.** A protocol upgrade stalls calls until both sides have it, because a process speaks one version.

**Test.** `ReloadConfigurationTest.WrongAddressChangesNothing` and `WrongKeyChangesNothing`.
