# Independent check of the pipelined cutover, transfers between tenants and standby copies

The checker was a model that had not written this code. It covered the changes from 9b8e172 to 587046e.

## Method

1. List the promises, and read the code against each of them.
2. Turn each suspicion into a test on real processes, and run it on the unchanged code.
3. Run an own checker, `TestRandomTransfersAndFaultsLoseNoRow`. Direct clients transfer projects between two tenants, move notes between projects,
   add reactions to notes, reverse ranges of a unique column, and write a queue and a table without a key. The mover sleeps, stops or dies at a random step of the attempt, or
   one of its transactions on the target is stopped and another terminated. Two of four clusters have synchronous standbys. After each cutover the target must equal the sealed
   source, hold exactly the acknowledged events, and have no orphan.

| Promise | Result |
|---|---|
| Every acknowledged write is on the owner exactly once | Broken in five ways (1 to 5 below). Four are fixed. |
| At most one cell accepts writes | No counterexample |
| No stale read | No counterexample by reading. The own checker has no routed readers; `test/faults` has. |
| A write waits at most 5 s | The longest client call in the own checker took 1.1 s. |
| Only long writers are cancelled, and only on request | Broken for a writer that waits for a long one (6). No cancellation without the flag. |
| A standby's chunk is never older than the round that dropped its keys | No counterexample by reading |

## Findings

All six were reproduced. By reading, 1 to 5 are older than the changes under review.

| | Fault | Fix | Test |
|---|---|---|---|
| 1 | An attempt failed with an error after which the run continues, and had abandoned a transfer whose `COMMIT` was still on its way. It committed after the next round, and the new owner had a row twice. The concurrent seal adds such errors. | The mover takes the lease lock before the next round, as a new run does. | `TestTransferOfAnAbortedAttemptCannotCommitAfterALaterRound` |
| 2 | A writer that an arrival waited for moved an existing parent into the subtree. A later transaction wrote a child of that parent, unlogged, and the cutover did not wait for it. | A parent that only the second listing finds is an arrival itself. | `TestArrivalWaitsForTheWritersOfParentsThatItFindsLate` |
| 3 | A project departed while another transaction moved one of its notes to a project that stayed. The departure deleted the note's reactions on the target, and the next round restored only the note. The own checker lost 52 rows in this way, in one cutover of its first run. | The fence logs a change of parent (`p`). It is an arrival while a departure is pending. | `TestParentThatLeavesADepartedSubtreeKeepsItsChildren` |
| 4 | A transfer that was open when the export began is not logged, so nothing waited for a child's writer that began later. | A second wait, for child writers, precedes the first ledger. | `TestCopyWaitsForTheWritersThatHaveMissedAnUnloggedTransfer` |
| 5 | A `REPEATABLE READ` snapshot precedes a transfer, which precedes the move. The transaction writes a child after its verification. The child stays on the source. | None by the checker. Since fixed: [fence-old-snapshots.md](fence-old-snapshots.md#an-ancestor-that-has-changed-tenant). | `TestSnapshotOlderThanATransferIsLoggedAndFenced` |
| 6 | A short writer that had queued behind a long one was old too, and was terminated 20 ms after it was unblocked. | It gets 500 ms. | `TestOnlyLongWritersAreCancelledAndOnlyOnRequest` |

With the fixes of 1 to 3, the own checker found no difference in 75 cutovers, 57 of them under transfers (150 attempts, 35 faults of target sessions).
With all fixes, it found none in another 48 (92 attempts). `TestRandomFaultsKeepThePromises -long -seed 41` then passed 60 steps with 73 cutovers and 1,223,228 checked operations,
and `test/promises -run TestPromisesHoldWhile -seed 77` passed. Those two have the routed readers and the failovers.

## Options that were rejected

| For | Option | Why not |
|---|---|---|
| 2 | As many consecutive waits as the schema has levels | A tree has no bound, and a deep schema would outlast the hold of 3.5 s. |
| 2 | Treat a parent that the target lacks as new | A logged update can copy it before the second listing. |
| 3 | Treat every change of parent as an arrival | An ordinary operation would copy a subtree twice, and start a hold. |
| 3 | Look the parent up on the target | One batch can hold its way into the subtree, the departure and its return. |
| 3 | Log `p` in `guard_change`, which does not know whether a parent column changed | Built first. After a rename every update takes that path, and 11 cases of `TestMigrationsKeepWritesWorkingAndFenced` failed. |
| 5 | Wait for every snapshot that precedes the export | An analytic query of any tenant would delay every move. The exact fix is a test of the parent's `xmax` in the fence, for old snapshots only. |

## Read, and found correct

- The drain record waits for the transfers' transaction IDs, so one that fails after the seal aborts the attempt. A transfer with a conflict, an eviction or a missing reference never reports its commit, so the seal follows it.
- A commit that is logged but hidden holds the tenant's lock, as a prepared transaction does, so the freeze waits. One without that lock lowers the round's LSN, and the seal refuses.
- The signal also fires after a failed freeze, but the drain continues only after the grant, and the seal compares the marker with the freeze's LSN.
- A host that follows another primary never shows the marker, whose reader ID is random. Any other wrong chunk is compared with the primary by the verification.

Not reproduced, and not changed:

- `cancel_writers` terminates by pid. A pooled backend that ends its long transaction between the listing and the signal could lose its next one. (Since narrowed: see cutover-waits.md.)
- A final round lists the target's descendants concurrently with its writes, and can miss a parent that they delete. The sweep of orphans covers that after a transfer, but not after a `d` change of an `any_of` rule. (Since reproduced and fixed: see cutover-waits.md.)
- Fix 4 covers one generation of writers, not a chain as in 2. (Since changed: one wait per level, and four for a tree.)

## Changed tests

| Test | Verdict |
|---|---|
| `lost_void_test.go` | Stricter: the source is down, so only the target's start time prevents the activation. |
| `backlog_test.go`, `TestDuplicateTenantKeys`, `explanation_test.go`, `purge_test.go`, `upgrade_test.go` | As strict or stricter. The old late sign-up remains, as a row that bypasses the fence. |
| `TestRefreshOfCopiedRowsNeverFailsAResidentsForeignKeyCheck` | Weaker: a restart could skip either case. It now restarts the mover first, and has its assertion back. |
| `restricted_test.go` (now `owner_settings_test.go`), `expressions_test.go`, `isolate_test.go` | Weaker, as the promise is: an owner's function can reach the cell's role, which docs/privileges.md states. `TestApplicationCodeNeverRunsAsSuperuser` tests the new promise on more paths. |
| `TestRelativeTimeConstantIsNotShared` | It repeats until it passes, but a shared constant fails its first iteration. |
| The throttle's tests | Rewritten with the throttle, so not comparable |
| The remaining changes to assertions | They follow renames or new output. |
