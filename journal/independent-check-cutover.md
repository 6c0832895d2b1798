# Independent check of the cutover

A model that wrote none of the code checked, in under half an hour: the void and the rollback, delayed standbys, the narrower waits
(cascades, old readers, the target's slot), and the UPDATE of copied shared rows. It did not check the holds of long writers, the derived
limits or the Promela model. Runs used PostgreSQL 18 on loopback, once each. The tests of the two fixes also passed on 15.

## Promises

| Promise | What these changes must keep |
|---|---|
| 1. No lost write | A write that the source accepts after a void reaches the final owner. So does a cascade that spans a cutover. |
| 2. One owner | Of a void and an activation, only one takes effect, also across a failover or a restore. |
| 3. No stale read | Not through a route that was rolled back, a delayed standby, or an old copy that reverse replication changes. |
| 4. Neighbours are unaffected | A refresh keeps their foreign keys valid. The target's slot stays within the WAL budget. |

## Attempts

| Attempt | Result |
|---|---|
| The clients and checker of `test/promises` with a new schedule: all controllers suspended for 3 s after the seal, after their commit or after the mover has its answer, then a failover of alternating cells to a synchronous standby | 18 cutovers, 4 rollbacks, 44,101 requests, the longest 1.5 s. No violation. |
| The same without failovers, and with standbys that delay their replay by 2 s | 18 cutovers, 3 rollbacks, 60,144 requests. No violation of promises 1 to 3, but 17 wrong login errors: finding 3. No read was served by a standby, so this says nothing about standby reads. |
| Eight new direct clients delete through cascades of up to two levels and stay open for 30 ms, on both cells, during a move and 4 reverts | 524 acknowledged deletions, 483 refusals. The remaining rows equal the record, and the neighbour had no error. |
| The target is restored from a disk copy taken between the drain and the void | **A lost write:** finding 1. |
| The source changes a shared row's unique column that a resident of the target references | **A dangling foreign key:** finding 2. |
| `TestRefreshOfACopiedRowDoesNotDeleteIt` with the UPDATE path switched off | Fails, as it should: the refresh waits for the resident. |

The first three were temporary tests, and are not in the repository.

## Findings

1. **Fixed: a void lost on the same timeline.** The timeline in the drain record detects a promotion, but not an old disk. The recovery activated
   the restored target, and the move finished without a write that the unsealed source had acknowledged. A controller now reads the source's row first,
   and voids the attempt again if it was unsealed. If the source does not answer within 0.4 s the activation proceeds, so the loss remains possible
   when the source is down as well. Waiting instead would make every recovery of a commit depend on the source.
2. **Fixed: the UPDATE of a copied row bypassed the search for referrers.** Only deletions saved the referenced values. A row whose referenced
   columns change is now deleted and inserted, as before.
3. **Open: a standby's login error reaches clients.** Until a router knows a cell's primary, `Group.GetPrimary` returns the error of any host.
   Clients got SQLSTATE `28P01` with the right password; the inferred cause is a delayed standby that had not replayed `CREATE ROLE`. Nothing was applied.

Found by reading, and not reproduced:

- `cell remove --force` of the source, between a voided commit and its rollback, completes the commit. The reconciliation then forces the target's
  activation, without the source's later writes and without a warning.
- A direct client that calls `check_owner` after a savepoint, and rolls back to it, loses its lock on `export_reader`. It can then see a part of a reverse round.
- A copied shared row of a table with a deferrable unique index, or with an identity column outside its key, is still deleted and inserted.

## Changed tests

| Test | Verdict |
|---|---|
| `waitForCutover`, `waitForMoves` | As strict for the promises. The epoch is still exact, and without the discarded pairs a write on the target during a rolled-back commit is a violation. A needless rollback passes, as a needless abort always did. |
| `TestWaitForFreezeExpires` | Weaker: no cascade met the freeze any more. It now also requires the refusal of the tenant's own cascade. |
| `TestSlotOfADeadMoverIsDroppedAtTheWALBudget` | Weaker: it no longer looked at the target. It now exceeds the budget there too, and requires that no slot remains after the move. |
| `TestRandomTransitionsKeepTheInvariants` | As strict: twice the steps, and an owner changes only by a commit or by the rollback of one. The number of purges was not counted again after two more transitions were added. |
| The synchronized-row and upgrade tests (fa7e6c7) | Stricter than before. |
| `cell remove --delete-routes` | Stricter: the refusal without the flag is asserted, and the later assertions are unchanged. |
| The local table in `schemadiff_test.go` | Stricter: a difference that was ignored is now required, by its exact name. |
