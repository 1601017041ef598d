# A standby with a device of the size before `grow` took over

## Found by

An independent tester of the operator's tools.

## Symptom

The standby was `ready`, fenced the owner, and served a device that was smaller than the volume. All lock servers exited.

## Cause

It compared the sizes only at its start. A lock server treated each invalid superblock as a wrong configuration.

## Fix

Each poll reads the device's size, so the difference is an obstacle until the host has rescanned it. A lock server exits for an
invalid superblock only if it has never read a volume.

## Test

`StandbyTest.DeviceThatLacksAGrowthFencesNobodyUntilItIsRescanned` and
`FaultReportTest.LockServerOutlastsABlockServerWithoutTheVolume`.
