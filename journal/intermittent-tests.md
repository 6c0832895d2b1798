# Intermittent tests

**Problem.** About three of ten full runs of CI passed, and each of the others failed in another test.

## Causes

| Kind | Tests | Change |
|---|---|---|
| A transaction must take under 1 s to be replayed | The router's tests of replays | The limit is a field of the router's configuration, which the fixture raises. `TestTransactionAboveMaxReplayDurationIsNotContinued` tests the default. |
| A test must act within a failpoint's `sleep=` | Eight tests in `move`, `controller` and `fieldfailures` | The action `block` lasts until the test disarms it. |
| The drain must take under 500 ms, or the job restarts and another check finds the defect | The ledger's tests, three in `move`, and `TestCutoverWaitsForEqualDefinitions` | The failpoint `cutover/extend-timeouts`. The controllers' recovery after 5 s remains. |
| Late DDL restarts a job, which then waits for the test's open transaction | `TestUpgradeInMidCopy` | A grant no longer restarts a job, and `ready` follows a check of the catalogs. The test now also waits for the replaced functions of `idrange`. |
| A defect of the product | `TestRoutersShareTheConnectionsOfACell`, and the ledger's paused moves | [Connections](bugs/cutover-burst-exhausts-connections.md) and [the status](bugs/paused-move-shows-last-retry.md) |
| A process ended with an empty log, once | Any | Unexplained. Its log now gets the exit status. |

The causes were found at b444a288, under pauses or by reading. None of those failures recurred in the runs below, even before these changes, so the runs do not measure their effect.

**Rejected:** `block` for every `stop`. A suspended mover loses its lease after 2 s, but its periodic checks also stop, and the tests of the checks in the pause rely on that.
A `sleep=` remains where it is the fault, or where a late test only checks less.

**Samples.** The plan of the chunks was the only one with about one page per decision. The others take 128 to 400 pages, except for the tiles' 4,000 rows; `TestPlanTable` passed 12 of 12 runs.
The estimate in `TestSizesAndAdvisories` has a margin of six standard deviations, by calculation. The order of maps was not searched.

## Runs under pauses

Threads were paused at random for 20 ms to 1.2 s, with about eight clusters on seven busy cores. The counts include subtests. One failed, in the last row: [a dead router stayed registered](bugs/repeated-login-check-keeps-dead-router.md).

| Code | Tests | PostgreSQL | Runs of each | Count |
|---|---|---|---|---|
| 5283d7e7 | `TestUpgradeInMidCopy`, `TestCopyAudit`, `TestUpgradeLeavesSuperuser`, `TestMoveThatFillsTheTargetFailsAndFreesItsSpace` | 18 | 4 | 68 |
| 5283d7e7 | `TestRoutersShareTheConnectionsOfACell` | 18 | 4 | 4 |
| 5283d7e7 | `test/fieldfailures`, ended after 20 minutes | 18 | At most 1 | 244 |
| 5283d7e7 | `test/controller`, `test/sabotage` | 15, race detector | 1 | 168 |
| 5283d7e7 | Five tests of the router with timeouts of 0.2 to 2 s | 15, race detector | About 5 | 26 |
| Changed | `test/faults`, `test/collisions` | 18 | 1 | 119 |
| Changed | `TestTriggerCachesFewPlansPerTable` | 15 | 4 | 28 |
| Changed | Two tests of replays, and `TestLookupOfATableThatAnotherCellHasDescribedEndsTheSession` | 18 | 10 | 60 |
| Changed | The tests with `block`, `TestRoutersShareTheConnectionsOfACell`, and two in `sabotage` | 18 | 10 | 150 |
| Changed | `TestUpgradeInMidCopy` | 18 | 6 | 18 |
| Changed | `TestLedgerStopsDroppedWork`, `TestLedgerStopsRestoredDisk`, and two tests of scarce connections | 18 | 3 | 60 |
| Changed | Twelve tests that the changes affect | 15, race detector | 1 | 24 |

After its fix, that test passed 3 of 3 runs of the same kind. One run of a test shows little about a failure rate of a few percent. The other packages did not run under pauses.

## Scripts

721 of the 732 scripts of 5283d7e7 ran once under the same pauses. Three failed.

| Script | Cause | Change |
|---|---|---|
| `paused-mover-stops-global-replicas`, `restore-commits-cutover-without-sequences` | They polled for a state that lasts 100 ms. | These and five others of that kind stop the mover at a failpoint. None failed in ten runs each. |
| `exception-handler-hides-sealed-sequence` | Unexplained: its cutover did not succeed within 60 s, and the script discarded the reason. It did not recur in ten runs. | It prints the reason. |

`cutover-exceeds-connection-reserve` samples a peak, so its expected failure can pass. It is now in `intermittent/`.

Two tests of the router failed once each on a machine with a load average of 200. `TestRandomSessionsEqualDirectConnections` took its fixture's whole 120 s, and now has ten minutes.
`TestSubstituteOfTheDefaultCellRunsNothingWithoutATenant` needed a login within a buffer timeout of 1 s. It and two tests with 0.2 s now have 5 s. A review found that no assertion of these four measures those times.

## The first full run

| Test | Cause | Change |
|---|---|---|
| `TestUpgradeInMidCopy`, `TestUpgradeOfALiveCluster` | They replaced the routers before the cells had the new schema, against step 4 of the rolling upgrade. | They wait for format version 6. |
| `TestMoveIsNotReadyBeforeItHasNoticedEarlierDDL` | The mover was suspended for over 2 s, lost its lease, and began a new generation instead of a restart. | The action `block` |
| `TestPauseTakesSevenRoundTripsOfTheMover` (twice), `TestRandomFaultsKeepThePromises`, four scenarios of `TestScenariosRunAtSmallSize` | Connections of the test's own process timed out, or its clients stayed behind their schedule. | See below. |
| `TestDemoKeepsThePromises` | Its clients, which run in the tests' session, waited for 14 s. The pause took 173 ms. | See below. |
| `TestStreamedTransactionsLoseNoChangeUnderRandomInterleavings` | Its reader, in the test's process, fell 4 GB behind its writers, and the server invalidated the slot. | See below. |

## The test processes were starved

That run had other work beside it, and up to 20% of steal time. In the two tests of `test/faults`, every connection through the test's own proxy stalled for 10 s and more, while the servers were up.

The kernel has `sched_autogroup_enabled`, which shares a busy machine equally among sessions. Each Cellshift process and each PostgreSQL backend calls `setsid`. So all test binaries, with their proxies, clients and shells, together had the weight of one backend.
For the same reason `nice` has no effect between a test and a cluster.

`.ci/run` now gives its session the nice value -15, the weight of about 28 backends. These samples of `/proc/PID/schedstat`, 8 s each, are from that run, before and after I changed its value. The machine was about 85% busy.

| Seconds runnable per second on a CPU | Before | After |
|---|---|---|
| Test binaries | 5.7 and 3.5 | 0.6 and 0.7 |
| The binary with the race detector | 2.8 and 2.3 | 3.2 and 3.1 |
| PostgreSQL | 2.5 and 0.8 | 0.5 and 2.1 |

A session for each test binary was rejected by arithmetic: the proxies of eight clusters would still have one backend's weight. That starvation caused the last three rows is an inference: all of them ran before the change. How many earlier failures had this cause is unknown.
