# The round ledger

## Problem

A chunk was compared once, and after that only the mover's memory said that later changes had arrived. Two reproductions committed a
"100% verified" move without acknowledged rows:

- A mover that was suspended past its lease got the same job back. The old generation detached the new one's backlog: 0 of 10 rows arrived.
- A target that was restored from a disk copy kept its timeline, and so its verification: 100 of 200 rows.

The first has a local fix (one job per tenant, and a backlog handle that a later attachment invalidates). The ledger is for the kind:
any path on which a change leaves the log or the spool without having become durable on the target.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| Put each server's start time into the chunks' signature | Catches restores only, and verifies 1.4 TB again after every clean restart. |
| LSN ranges alone | A round that drains the spool covers no new LSN. And the reader advances without the target while a move is paused, so a gap is normal. |
| Counters on both cells, with "target ≥ source" | Each round that is recorded and not released (a crash, an aborted attempt) adds slack, which hides one dropped round. |
| Numbered rounds, where each names the last released one, with their LSNs | Chosen. A number is never reused within a ledger, so there is no slack. |
| Void by updating the chunk records | A second write that must be atomic with the new ledger. Chosen instead: the ledger's ID is in the signature. Progress of format version 2 has no ledger and is therefore verified again, which it needs anyway. |

**A restored source.** "The target is ahead of the source" is also the state after an ordinary crash between the two records, and an LSN
comparison stops working once the neighbours have written past it. So the source keeps something from *before* the round: its marker, as a row.
The row is per reader and not per tenant, because markers are shared and must never wait for a row lock. Each marker inserts a new key and
deletes the previous one, so that versions retained by an old snapshot are not visited.

**The empty spool.** Taken literally it prevents cutovers: the final round does not delete what it applies, and a subtree change stays spooled
for as long as some transaction is open. The seal therefore requires that the spool holds exactly the versions that the final round applied. It reads a
count that every spool statement maintains, because a scan would visit the dead rows of a long catch-up inside the pause. A spool with *more* keys
only aborts the attempt: nothing is lost, and a harmless race should not cost hours of verification.

**Chunks.** A chunk's record commits with its rows, so a restore loses both, and a count on the source would add nothing but a commit per chunk. A round
that only drops keys of pending chunks is recorded like any other. The target counts its verified records before each attempt, and the seal requires that count.

## Wrong guesses

- I recorded the marker only with rounds that had changes. Spin found in 8 steps a source restore that nothing detected: a key lost from the spool, its row
  copied with its chunk, verified under an empty round. Now each snapshot that verifies chunks records its marker.
- I assumed that a ledger ends with its move. Reconciliation can end an export and leave the records; the next move at the same epoch then resumed a
  verification across unlogged writes. The copy audit found this. `begin_export` now deletes the source's record.
- The first test of a restored target passed without the ledger: the disk copy had lost the asynchronous commits of the verification too.
- A model with both disk copies at once and markers as a set did not finish in 30 s even at 3 markers and 2 faults. One copy at a time, and a marker known only
  as kept or lost, give 3.7 million states.

## Cost

Medians of 500 alternating calls over loopback, PostgreSQL 18, `fsync = off`, on a shared 32-core host at a load of about 100. No statement adds a
round trip to a round or to the pause, and nothing is added per chunk. A pair of verification snapshots costs one more asynchronous commit.

| Statement | Before, µs | With the ledger, µs |
|---|---|---|
| A round's marker | 166 | 184 |
| A round's flush | 168 | 234 |
| The drain record | 373 | 568 |
| The seal's check, against `SELECT 1` | 84 | 227 |

## Not detected

- At first, a source that was restored after the target had applied, but not recorded, the only round with changes since the disk copy. Every transfer now
  records the marker; see [independent-check-rows.md](independent-check-rows.md).
- A round that is recorded although it wrote the wrong rows, and a message that the reader never queued. The read-back and the copy audit cover those.
