# The copy audit

## Problem

A chunk was compared once. After that, "verified" rested on the mover applying every logged key, and the reverse job
inherited the verification and compared nothing. A change that was lost after its chunk's comparison was therefore
never seen, and the purge deleted the only copy. When the reverse job did compare (after DDL, or under a remap), it
repaired the old copy from the owner, which destroyed the lost row sooner. `test/sabotage` reproduces both.

## Telling a lost row from a later write

| Option | Result |
|---|---|
| Compare under a snapshot of the target from inside the pause | Exact, even for rows that change later. But the snapshot holds back vacuum for all tenants for the whole comparison, and dies with the mover. Not built. |
| Use `xmin` on the owner | Says nothing about an absent row, which is the case that matters. Not built. |
| Compare under the snapshots of a complete reverse round | Chosen. It reuses verification's pairs and throttle, and needs no long snapshot. It cannot see a row that has changed since the flip. |

So only a reverse job can audit, and `--no-reverse` now ends that job after the audit instead of never starting it.
For the same reason the time limit, the limit of reverse jobs and a move to a third cell all wait for the audit.
Audits have their own job slots: reverse jobs hold theirs for a day, so a purge would have waited behind them.
The first version restarted the job to change its slots. A new run waits for both cells' open transactions, which
`TestReverseReplicationClaimsKeys` showed by hanging, so the slots are now exchanged in place.

The audit's first catch was real. In `TestRestoreNeverMovesARouteBackwards` an export was ended without a cleanup, the
tenant wrote a row, and the next move resumed the old verification and flipped without it.

## What explains a difference

TRUNCATE, a rewrite, a failover, a lost slot and a cascade into the old copy change rows without a logged key. They
are exactly the events that void a verification, so the audit stores each table's signature before the flip and
compares it with the current one. The first plan was to reuse the chunks' inherited signatures. That fails for a
remapped move, which inherits no chunks, and for `move verify`, which voids them without changing a row.

An explained difference does not block the purge: otherwise every failover under load would need an operator. This
is the audit's blind spot, since such an event also explains a real loss in the same table. The old rows are stored
anyway, until the purge. [independent-check-rows.md](independent-check-rows.md) narrowed the events, and made missing rows survive the purge.

One difference is neither: a child written by a transaction that was open when its parent changed tenant is not
logged, and differs until the subtree is listed again. Waiting for a round with no such subtree could starve under
continuous transfers, and "the same key differs twice" can be two races on one hot key. The audit therefore waits for
those transactions and confirms only a key whose checksums are unchanged on both cells.

## Preserving rows

Stopping the reverse job at the first difference keeps the old copy whole, but ends the audit, and the operator cannot
check a repair. Making rounds skip the keys would need the same exception in evictions, subtrees and the orphan
sweep. Instead the audit copies the old rows to `cellshift.copy_audit_difference` under its own snapshot, which covers
every later writer with one mechanism. Repairs are withheld as well, and the authority refuses a move onto the copy.

A revert before the result is allowed. It relies on the inherited verification and repairs nothing, so it returns
the lost rows to service, and the next audit reports them in the other direction.

The random test of the authority's transitions found one hole in the first version: a move that was queued behind a
cleanup could start on a copy whose audit failed meanwhile.

## Rows in no chunk

Adding up the chunks' row counts is not possible, because each has its own snapshot, and one predicate over 100,000
ranges is too slow. But if each upper bound is the next lower bound, every key without a NULL lies in some range, under
any order. So the count needs only the gaps between ranges and the NULL keys: no query for a table of one chunk, and
one that the planner reduces to a constant for the others. A changed collation leaves no gap, but moves rows between
chunks that were compared before and after it, so the collation is part of a chunk's record.

## Foreign keys of a copy that stays

A round commits its tables separately, so a reverse job that stops can leave a child without its parent. Finishing one
more round needs the owner and a working job, and one transaction per round is broken by spool pages and evictions.
The cleanup instead deletes the copy's rows that violate a foreign key, until none is left. It needs only the old
cell, and costs one throttled pass over the tenant's referencing rows.

## The baseline of a move from the previous release

`TestMovesOfThePreviousReleaseAreAudited` failed once in about ten runs: a lost row was "explained". Such a move has no
baseline, so its first run stores one. That run had read the catalog while the controller was still replacing the
trigger functions, and had checked the fence only afterwards. The rest of the upgrade then looked like a change of the
triggers since the flip. The run now checks that its catalogs are current before it stores a baseline. The test forces
that order, and fails without the check.
