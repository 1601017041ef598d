# 941: a standby listened on the other host's address

**Found by** an independent tester of the operator's tools.

**Symptom.** With `net.ipv4.ip_nonlocal_bind = 1`, both hosts selected the first address of `block_server`. The standby was `ready`, fenced the owner, and was then unreachable.

**Cause.** It took a successful `bind` as proof that the address was its own.

**Fix.** The address must also be that of an interface, or a loopback address. `--listen` is not checked.

**Test.** `StandbyTest.DoesNotListenOnTheAddressOfAnotherHost`.
