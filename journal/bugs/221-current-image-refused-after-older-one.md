# 221: a host that had served a refused image then refused the current one

**Found by** an independent test of the high-water marks.

**Symptom.** The lock servers refused an older image, and said "serve the current image". The same host's block server then
refused the current image as "an earlier copy of a volume that this host has served". That tells the operator that the
wrong image is the newer one, and a `restore` of it would give up confirmed mail.

**Cause.** The block server recorded its boot id in its state directory at the start, before anyone had checked the image.
The test of this remedy deleted that record together with each change of the image.

**Fix.** It records the boot when it first fences a node's slot, and before it replies. No node can write without such a fence,
and a refused image gets none. The updates each minute and at a clean stop apply only from then on.
A copy from before a boot without one has the same files, so accepting it loses nothing.

An older image to which a node was admitted is still recorded. The images have then diverged, and one needs `restore`.

**Failed attempt.** The first fix recorded the first fence of any slot. A lock server that has lost its mark fences its own slot before
a mounted node tells it of the loss, so the current image was still refused. `ImageServerTest.BootWithoutANodeIsNotRecorded` covers that.

**Test.** `HighWaterMarkTest.HostThatHasServedARefusedImageAcceptsTheCurrentOne` fails without the fix. Three tests of
`ImageServerTest` that expect a refusal now connect a writer first.
