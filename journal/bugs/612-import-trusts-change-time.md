# 612: a repeated `import` keeps an obsolete copy

**Found by** an independent tester.

**Symptom.** A repeated run exited with 0, and left 200 separate source files linked, a truncated copy of a linked file, or an ACL that the source had revoked. `--verify` saw no wrong link.

**Cause.** A copy counted as current if its change time was later than the source's. The import raises that time with each link and each replaced name. A copy in the directory
`.tandemfs-import-links` was trusted without any comparison.

**Fix.** A run skips a file only after the comparison of `--verify`, content included. One table in memory serves both, and maps each linked source inode to one copy and back.
`--verify` also compares holes, and finds an access time that is later than the source's. A file that changes while it is read is an error. See [the decision](../import-comparison.md).

**Test.** `ImportTest.LinksFollowTheSourceAndAreVerified`, `ChangeOfTheCopyHidesNoDifference`. `ChangingImportTest` changes a source between and during overlapping runs, kills one, and compares
the trees after the manual's procedure. Its files have few sizes and one modification time.

With the rule of the change time planted again, `ChangeOfTheCopyHidesNoDifference` fails, but the first seeded test passed, also with a bias towards recent paths.
It now also changes a linked file and removes that name, and one of its two seeds then found the planted rule in 2 of 3 runs.

`RepeatedImportCopiesOnlyWhatHasChanged` now expects 5 copies instead of 14: a new link no longer has the file's nine other names copied again.

**Cost.** A repeated run reads both trees. The decision has the times.
