# Spurious errors around symbolic links and repeated lookups

## Found by

An independent tester of the FUSE adapter.

## Symptom

- A rename of a busy directory through a symbolic link gave ESTALE.
- The loser of a `RENAME_NOREPLACE` claim through a symbolic link got EEXIST.
- `rename(x, x)` gave ENOTDIR while another node exchanged `x` between a file and a directory.
- `open(O_CREAT)` gave ESTALE while another node created and removed a symbolic link at that name.

## Cause

- READLINK erased the record that the call had been restarted.
- The node recognized a rename's target lookup by repeating the caller's walk, which followed no symbolic
  link. It then needed a restart, which it could believe to be used up.
- The two lookups of one name found different inodes.
- The restarted call found the name absent again, and its second CREATE found a link again.

## Fix

- READLINK keeps the record, and no rename is restarted for a cached entry any more.
- Without cached attributes, a GETATTR precedes every lookup of a walk. A lookup that directly follows another
  is therefore a rename's target. The repeated walk is deleted.
- The second lookup of `rename(x, x)` gets the node of the first.
- If the restarted `open` finds the name absent, it gets the link that its CREATE found. That does not cover a
  file that only the kernel may open, or a caller outside the node's PID namespace.

## Test

Without the fix, in `RenameDecisionTest`: `ClaimsThroughASymbolicLinkGiveNoSpuriousError` counted 18 restarts
(it saw no EEXIST in that run), `RenameOntoItselfSucceedsWhileTheNameChangesItsType` saw ENOTDIR, and
`OpenWithCreateIsRestartedOnlyOnceWhileASymbolicLinkRecurs` saw ESTALE. The four original cases pass.

## Cost

One more lookup for a CREATE that is restarted.

## Failed attempts and wrong guesses

The link was first kept for one lookup only. The original case passed, but the new test failed: an `open` can
look its last name up twice, without and with the parent's lock.

## Independent check

The four original cases pass. The fix for `open(O_CREAT)` caused `105-removed-link-followed.md`.

## Second fix of `rename(x, x)`

The first fix only narrowed that race. Its test passed in every run before a submission, and then gave ENOTDIR
in CI, which refused the whole submission. On a loaded machine it failed 1 of 15 runs.

The second lookup got the first one's node only if it had found another inode, and only while that node was
hashed. Reading the code gave three more ways to a different node: the move follower or another thread's lookup
unhashes or retires the first; the name is absent for the revalidation and present for the fresh lookup; or the
inspection gives up on a caller that gets no processor for 1,000 polls. Which of them CI met is unknown.

Now every repeated lookup of such a rename gets the earlier reply, whatever has happened to its node, and the
inspection waits for a runnable caller without a limit. `RenameOntoItselfGivesNoTypeErrorBesideOtherLookups` failed
5 of 14 runs without that. The cost is one inspection for each failed revalidation of a directory.

That fix also repeated the reply to a failed revalidation; see `16-racing-moves-estale.md`.

## Open: callers outside the node's PID namespace

No choice of replies fixes `open(O_CREAT)` for them:

1. A CREATE that finds a link can only be restarted. `fuse_create_open` turns a reply of another type than a regular
   file into EIO.
2. The link's removal returns, and a LOOKUP with thread ID 0 arrives. It may be a new `lstat`, so it must get ENOENT.
3. The second CREATE finds a new link, and `do_filp_open` passes its ESTALE to the caller.

The same holds for a file that needs truncation (`52-failed-open-truncates.md`). A lock on the name from every failed
LOOKUP until a CREATE that may never come would prevent step 3. That was not tried. The expected failures are
`UnidentifiedCallerTest.*OpenGivesNoEstale*`.

## Independent check of the later fixes

In the load of `16-racing-moves-estale.md`, about 2,100 calls of `rename(x, x)` gave no ESTALE or EINTR.
That load cannot tell a wrong ENOTDIR from a right one. See also the end of `151-retried-open-truncates-renamed-file.md`.

That fix dropped the check that the node is still at the name, and also applied to renames between two directories with one last name.
Such renames then gave ESTALE, and `history.EachFaultType` failed 2 of 15 runs. See [16](16-racing-moves-estale.md).

## Closed by a refusal

What remained needed a caller outside the node's PID namespace. The node now [refuses those](../unidentified-callers.md), and
`UnidentifiedCallerTest` replaces the expected failures.
