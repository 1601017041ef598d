# 78: growth and shrinking made a directory unreadable

**Found by** an independent tester of the core, from a lead that reading had given.

**Symptom.** One node, no fault, no privilege. Batches of 3,200 files passed through a directory in listing order, and
one of each stayed. In the 18th batch, calls gave EIO, 2 of 18 renamed files were unreachable, and fsck exited 4.

**Cause.** Listing order is hash order, so each batch filled the root from one narrow range. A full root moved all its
children one level down. Merges remove only indexes with one child, so each batch left a level with two. No split
checked the limit of 16 levels that every reader enforces.

**Fix.** Before it adds a level, a split reads the indexes below. If a subtree is at the limit, only the longest run
of other children moves down. If no two adjacent children can move, the call fails with ENOSPC. That needs over 120 subtrees of 15 levels under one page.
The level that a shared directory adds below its root had the same mistake.

**Test.** `FileSystemTest.RepeatedGrowthAndShrinkingKeepsADirectoryWithinItsDepthLimit`: its listing failed before. The tester's script passes.

**Cost.** Adding a level reads all index pages below the full page, about one for each 200 buckets. That happens once each time a directory grows more than a hundredfold.

**Not chosen.** Merging a narrow index into its parent makes the case rarer, but leaving 125 files of each batch defeats it.

**Independent check.** For a new tester, the original case and a variant of 26 batches on two nodes passed. Neither reached the ENOSPC branch, which no test covers.
