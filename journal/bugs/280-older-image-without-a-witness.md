# 280: an older image was accepted although a process could have known

**Found by** reading the limit of [11](11-older-image-and-ownership.md) against the rule that a server with an old disk catches up before it counts.

**Symptom.** With no node mounted, an older image was served, and confirmed mail vanished, in four cases:

1. Two of three lock servers had stopped long before the copy, and only those two were started.
2. A lock server's state directory was rolled back within one run of the block server. It still counted for the majority.
3. A backup of 8ce94b6 lists no voters, so the first lock server to start accepted it at once, even one without a mark.
4. The block server's host accepted a copy from the minute before its crash, although it runs whenever the image changes.

**Cause.** The majority argument covers earlier boots of the block server only. Within a boot a minority may run alone, and marks were judged by their boot id.

**Fix.** (1) A start without all voters needs a *witness*, whose mark is within 3 s of the image's view record. A record from before a boot's first admission
needs none, since no mark advances then. Nor does that of a resigned coordinator, or the last server of an orderly shutdown would be irreplaceable.
(2) A server that the record lists as running and marked, and that is no witness, counts like one with an empty disk. (3) Such a start waits half a lease for all addresses.
(4) The host records its progress twice a second.

**Test.** `ServersThatStoppedBeforeTheCopyWaitForOneThatRanThen`, `DiskThatIsOutdatedWithinOneBootDoesNotCount` and `ImageWithoutVotersWaitsForTheOtherAddresses`
failed before the fix. `CopyOfARunningServersImageIsRefusedAfterItsCrash` now uses the default interval. `LateServerWithTheOnlyLaterMarkFencesTheNodes` had relied on (1), and now
makes its copy when the two servers stop. `RefusalsOfAServedImageChangeNothing` omits the running server's progress sector from its hash.

**Cost.** If a minority ran alone and is lost in a power failure, the others wait until it is retired. The remaining cases and their proof are in
[high-water marks](../high-water-marks.md#what-stays-undetectable).
