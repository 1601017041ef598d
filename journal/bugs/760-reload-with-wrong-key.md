# 760: `reload` exited with 0 for a wrong key or address

**Fixed. Found by** an independent check of the operator's tools.

The new node process waited for servers that could never answer. Calls hung, and the command reported success.

**Cause.** A node cannot tell a wrong address from an outage, and a reload must succeed during an outage or a protocol upgrade.

**Fix.** That of [bug 622](622-reload-with-wrong-servers.md): only a changed key or address has to work at once, and the trial checks it.

**What remains.** Of two simultaneous reloads, one fails after up to 30 s. A protocol upgrade stalls calls until both sides have it.

**Test.** `ReloadConfigurationTest.WrongAddressChangesNothing` and `WrongKeyChangesNothing`.
