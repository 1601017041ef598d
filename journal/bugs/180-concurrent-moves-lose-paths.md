# After concurrent moves, `getcwd` stayed wrong

## Found by

An independent tester of the fixes of directory moves.

## Symptom

Two nodes exchanged nested directories at once. After the load had ended, `getcwd` in an open directory kept giving ENOENT
or a path with `.tandemfs-`: 28 of 85 rounds, and 32 of 85 on 55789ad. With one move at a time, every path was right.

## Cause

- A directory's node was retired when another dentry replaced it. A younger node then counted as the primary one, although
  the older had the descriptors, and received its subdirectories, which kept it in use.
- A correction gave up after ten errors, which further moves can cause, and nothing started it again.

## Fix

The oldest node is always the primary one. A failed correction is repeated after 1 s, and then at doubling intervals.
`getcwd` can still be wrong until then, which is part of 30.

## Test

`ReusedDirectoryNameTest.DescriptorsGetTheirPathsAfterConcurrentMovesOnTwoNodes` failed 1 of 6 runs without the fix, 4 of 40
with only its first half, and none of 96 with both. The original case passed 48 of 48 rounds with the first half.

## Cost

None was measured.

## Failed attempts and wrong guesses

The first guess was that the younger dentry was only briefly in use. Checking again each second left 25 of 38 rounds wrong.

## What remains

A second independent tester opened directories during the moves. At rest, `getcwd` failed or was wrong for 8 of 166 such descriptors, and for 7 of 134
without this fix. In 4 of 4 further runs it still gave ENOENT after 20 s and another `fchdir`. `..` was always right, and so was
`getcwd` in directories that were opened afterwards. The likely cause, from reading: such a descriptor has a younger dentry,
which stays unhashed. This is part of 30.

It is a limit, with a test in `DirectoryLimitsTest`. No fix was tried. One parent has one hashed dentry
for a name, and `getcwd` fails for an unhashed one, so a fix would have to prevent the second dentry.
