# Verification across failovers

## Problem

Each chunk's signature had both cells' timelines, so a planned switchover of the target compared the whole tenant again.
The timeline was there before the round ledger: without it, a target failover lost 169 writes ([fault-harness.md](fault-harness.md)).

## The target

| Option | Result |
|---|---|
| Compare the target's last flushed LSN with the switch point in the timeline's history file | Rejected on paper. It needs file access, another record on the source, and misses a restore on the same timeline. |
| Trust a synchronous standby | Rejected on paper. The promoted server cannot tell whether it was one. |
| **Leave the timeline out, and let the ledger decide** | Chosen. A promoted standby is a prefix of the WAL, like the disk copy that the ledger already checks. |

An asynchronous commit needs no rule of its own: whatever depends on it is later in the same WAL. An unlogged table already has a new signature in each run.
The system identifier stays in the signature.

**Wrong guess: removing the timeline is enough.** `ledger.pml` has one disk copy at a time, so its target can only go back. Two standbys allow more.
Round 5 reaches standby A and is never released; B is promoted without it, and the next run, which counted from B's record, releases another round 5; then A is promoted.
The LSN does not always separate the two, because a deferred key holds it constant. `failover.pml` has this counterexample as `UNIQUE_ROUND_NUMBER`,
and `TestCheckpointRefusesATargetFromADivergedHistory` has it on PostgreSQL. Two restored disk copies of one timeline had the same defect before this change.
A round's number is now the LSN of its marker, which deletes the counter and costs nothing.

**An old copy keeps the timeline.** Its audit counts a difference after a failover as explained, and leaves the repair to the verification.
Keeping the verification without changing that would let a revert use the differing row. The stored baselines of the last release have the timeline too.

| Failover of the target | Chunks compared again |
|---|---|
| Two that lose nothing | 0 |
| Loses a round that was applied and not released | 0; the log has its keys |
| Loses a released round | All, and the repaired one twice. With the ledger's checks disabled, the flip loses its 10 rows. |

## A loss found on the way

Keeping the verification across a source failover requires that the target's marker follows every source commit on which a verified chunk depends. One did not.
A chunk's snapshot is later than the last round's marker. If it shows a unique value that has moved, the chunk evicts the value's old row, which can be verified, and spools its key.
A source that is then restored to a time between that marker and the write has neither the write nor the key, and still has the marker. The flip lost the row: 2,009 of 2,010.

Such a chunk now commits with a new marker, and a round no longer replaces a later marker by its own (`EVICTION_MARKER` and `LATEST_MARKER` in `ledger.pml`).
A round's own evictions need nothing: the evicted row differs from the round's snapshot, so its key precedes the round's marker.
The chunk does not wait for the marker's commit. If the mover dies in between, the next run finds the marker missing and verifies again.

## Reference checks had the same gap

A chunk's reference check reads the source without a marker too. If a neighbour's reference was removed, the check passed, and the source was then restored
to a time after the last marker and before the removal, the record stood. A tenant of more than four chunks was cut over with that reference.

A check's signature now covers the start of the source's server, so a restart repeats the checks, and keeps the verification.
The postmaster's start time alone would miss the recovery after a backend's crash, which can lose an asynchronous commit; the reset time of the statistics shows that one.

A marker with each check was considered and not built. It would spare the scan after a clean restart, but costs a commit on the source for each batch,
and a mover that dies before that commit would void the whole verification.
