# A documented alert fired on a healthy cluster

## Found by

An independent tester of the operator's tools.

## Symptom

The query for a block server that commits nothing returned one series for each node and lock server, all the time.

## Cause

Every process exports the counters of all roles, and the query had no aggregation.

## Fix

The query sums the counter, and takes a missing series as 0. The other queries in `docs/operations.md` aggregate already.

## Test

`AdministrationTest.DocumentedAlertsSumTheCountersOfAllProcesses` reads the queries from the document, and failed on
the old one. It checks their form and metric names. Neither it nor the original case runs Prometheus, and that case,
which has the old query built in, was not rerun.

## Cost

None.

## Failed attempts and wrong guesses

None.

The queries have since become the rules of `packaging/monitoring/alerts.yml`. `tests/monitoring/alerts_test.yml` replaces that test: it evaluates them with a node's counter that stays 0.
