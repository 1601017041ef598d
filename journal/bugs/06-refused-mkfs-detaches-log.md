# 6: a refused mkfs detached the intent log

**Found by** an independent tester of the operator's tools.

**Symptom.** With the log moved away, a `mkfs` without `--force` was refused. The log never fitted again, and 100 of 100 delivered files were gone.

**Cause.** Opening an image for writing replayed the log or erased the stamp, before any check. The same mistake was in two more places: creating an image deleted
a log of that name, even if `mkfs` then failed, and a repair closed the journals and marked the volume before it could be refused.

**Fix.** An open image overlays its log, and applies it at the first write. Without a write, it restores the owner record. A new image is refused beside an old log. A repair,
replay included, is computed and checked in memory first.

**Test.** `CrashedImageTest` compares the image, its logs and the key around refusals of `mkfs`, `fsck`, `block-server`, `take-over`, `grow`, `keygen` and `cluster up`.
On the old program, `RefusalsKeepTheLog`, `LogFitsAgainAfterRefusalsInItsAbsence` and `NoNewImageReplacesTheLogOfAnAbsentOne` failed.
`RefusedRepairTest` covers a repair that exceeds the journals; it was not run without the fix. The tester's script passes.

**Cost.** A repair reads the log and the journals once more. Whoever deletes a crashed image must delete its log too.

**Failed attempts and wrong guesses.** The repair's second overlay was first made by the copy constructor by mistake, which the existing tests showed. That constructor is deleted.

**Independent check.** The script passes.
