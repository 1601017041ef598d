# 656: a migration never completes

**Found by** independent testers.

**Symptom.** Every run failed after a source name had changed to or from a directory, or if a file had 65,000 names.

**Cause.** The manual's `rsync` command had `--ignore-existing`, which skips a name whose type has changed, and an import removes nothing. A linked copy had one more name, in the import's own directory, which exceeded the limit.

**Fix.** That directory is gone ([612](612-import-trusts-change-time.md)). The manual's command now has `--size-only --links -D` instead, and so replaces an entry of another type.
It also copies the files whose size has changed since the last run, which the import then copies again.

An import that removes the directory itself was rejected. It cannot know that it has created the content, and with a wrong destination one source file would remove a tree of live mail.

**Test.** `ImportTest.ProcedureOfTheManualFollowsEachChangeOfType` runs the command as it is printed, for all 25 pairs of five types. The tester's script has the old command, and still fails with it.
It passes with the new one, and its check is unchanged. `ImportNeedsNoAdditionalLink` covers the limit's cause; only the tester's script makes 65,000 links.

**Cost.** The files that changed their size after the last early run are copied twice.
