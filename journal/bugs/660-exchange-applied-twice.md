# 660: an exchange was applied twice, and a coalesced rename ignored its expected target

**Found by** an independent reviewer, as two leads.

**Symptom.** A process that died just before its reply to an exchange had already changed the node table, and the next one changed it back. If another node undid the exchange meanwhile, both directories kept a wrong `..`.
A rename that had to replace one given directory succeeded if it was coalesced. That needs a source which turns from a directory into a file during the call, and was shown only in the simulator.

**Cause.** The changes of the table were not tied to the reply. A coalesced rename never sees its target.

**Fix.** An [undo log](../restart-state-of-names.md) reverts the changes of a reply that was not sent. A rename with an expected target is not coalesced.

**Test.** `CrashPointTest.ExchangeChangesTheNodeTableOnce` and `RenameCoalescingTest.RenameThatExpectsAnotherTargetIsNotCoalesced` fail without the fixes.

**Cost.** One undo record for each renamed node, until the reply.

**Failed attempts and wrong guesses.** None.
