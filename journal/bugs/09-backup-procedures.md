# 9: the documented backups and restores lost data

**Found by** an independent audit of the documents.

**Symptom.** The `tar` restore dropped `trusted.*` and `security.*` attributes. The image restore deleted the log before it checked the backup. An archive of a running cluster could miss a moved file.

**Cause.** The procedures were wrong, and their tests were separate copies that checked less.

**Fix.** tar gets `--xattrs-include`. A restore checks the backup first, and keeps a replaced image file and its log. Copies take the image's lock.
A running cluster is archived from a mounted copy of a snapshot; a walk of a changing tree cannot be made exact.

**Test.** `BackupTest` and `RawDeviceBackupTest` read each of the nine shell blocks from the manual, replace only the example paths and addresses, and run it. They include a truncated backup
and a served image. They cannot run against the old manual, which lacks those sections.

**Cost.** Restoring an image file needs room for both images.

**Failed attempts and wrong guesses.** The new procedures had bug 91.

**Independent check.** The rewritten `BackupTest` keeps all five earlier cases and their assertions, and checks two more attribute namespaces.
