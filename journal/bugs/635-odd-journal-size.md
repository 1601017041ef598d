# 635: A journal of an odd number of blocks made its node fence itself

**Found by** an independent tester, who tried the sizes that `mkfs` accepts.

**Symptom.** With `--journal-size 4100K`, a writing node rejoined again and again without a fault.

**Cause.** A record's mirror is half a ring away, which was then 2 KiB off a block boundary. The release of the mirror was misaligned, the array rejected it, and the node took that for a lost array.
Every test used a power of two.

**Fix.** The mirror's release covers only its whole blocks. The format is unchanged, so existing volumes work. A node now logs the array's EINVAL as a bug.

**Test.** `simulate --resized` draws journals of 64 KiB to 8 MiB and chunks of 16 KiB to 8 MiB in steps of one block, volumes in steps of one sector, and caches of any size.
`SimulationTest.ResizedFixedSeedsPass` runs 60 seeds. It has a generator of its own, so the other seeds keep their scenarios. The simulator has no intent log, so the sizes of that are not drawn.

**Cost.** On such a volume the array writes one more block home for each release.
