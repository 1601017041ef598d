# 975: Writes from mappings of each other stall truncations (open)

**Found by** a developer, during the attempt at [766](766-truncation-misses-busy-kernel.md).

**Symptom.** On each of two nodes, eight processes truncate two files, and write each from a new private mapping of the other. With no fault, calls took 3.7 to 4.1 s. One run of 502501e2 gave 2.9 s.

**Cause.** A write holds its file's `i_rwsem` while it waits for a page of the other file, whose truncation waits for the other kernel's `i_rwsem`. Only the size update's timeout of 1 s ends such a cycle, and a call can meet several.

**Failed attempt.** Without the timeout both nodes hung; see 766. Nothing else was tried.

**Test.** `TruncatedMappingTest.WritesFromMappingsOfEachOtherStallNoTruncation` is an expected failure that depends on a race.
