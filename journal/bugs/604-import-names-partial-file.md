# 604: `import` gives a partial file its final name

**Found by** an independent tester.

**Symptom.** An import's node was paused during a large file, and the import was resumed on another node. The first then renamed the second one's unfinished file, and exited with 0.

**Cause.** The temporary name was derived from the final one, so that the next run would remove a leftover. Two runs shared it.

**Fix.** Each attempt has a random name, so a run renames only what it has completed. A run removes leftovers when it enters a directory ([657](657-import-access-times-and-leftovers.md)).
That can remove the file of a live run, which then copies it again, up to three times.

A lock on the temporary file was rejected: a paused node loses it, and a link or special file cannot have one.

**Test.** `ImportTest.OverlappingRunsNameOnlyAWholeFile`, `ChangingImportTest`.

**Cost.** A run that overlaps can make another repeat a large file.
