# 733: Behind a lost chunk header, a repair took file data for metadata

**Found by** reading, after [106](106-file-data-overflows-versions.md), and then confirmed by a test.

**Symptom.** A user who knows the volume id, which `mkfs` prints, wrote a file whose block was a valid inode for that block's address. After the loss of its chunk's header, `fsck --repair` accepted the inode.
The repaired volume had a set-user-ID file of root that nobody created, and the user's file was reported as damaged.

**Cause.** Wherever no header tells, a block's content decides whether it is a page, and the volume id is the only secret in a page's checksum.
The kind is wider than the symptom: the same holds for directory pages and extent nodes, and for a deleted file's data in the free units of a chunk that holds inodes by now, which any repair scans.

**Fix.** Two changes.

- No block of a file is ever a valid page at its own address. A write, truncation or hole that would make it one fails with EPERM. That removes the kind for replay and repair alike, also after the file's removal.
- For data that an earlier release has written, a repair takes a block for data if a file's checksum matches it. It learns that from the claims, and then starts again, as it does for shared blocks.

**The first fix missed extended attributes.** An independent tester found by reading that a value can hold a valid inode in a later sector of its page, and that the repair preferred the higher version.
Such a value now gets EPERM too. A repair looks for no inode inside a valid page, because the write of a real one would have invalidated that page. That also covers the checksums in an extent node, which a user could choose.

**Rejected.**

| Option | Reason |
| --- | --- |
| Trust a page behind a lost header only if a trusted page refers to it | A damaged range usually takes a header together with the pages after it. Intact buckets and extent leaves would then be dropped |
| Stop printing the volume id | The ids of existing volumes have been printed |
| Store such a block at another address | Each block can be a page for eight addresses, so the search has no small bound |

**Tests.** `ForgedPageTest`. It replaces the expected failure, whose write is now refused, and so stores the forged page directly. Of its cases for file data, four fail without the first change and six without the second.

**Cost.** Eight comparisons for each written block. A copy of the volume's own image, written into the volume, can get EPERM if one of its pages lands at its own address.

**Not fixed.** A forged page that an earlier release has written, in a file that has since been deleted, stays until its block is reused. Nothing tells it from a page whose parent is lost.
