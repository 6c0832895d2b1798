# Remapping keys

## Problem

`--on-collision remap` must shift keys into a range that nothing else will use, while the source keeps issuing IDs.
Chunks and verification work on key ranges, so the mapping has to preserve order.

## Options

Only the last option was built.

| Option | Why not, or why |
|---|---|
| One offset for all IDs, into a region above 2^62 | IDs exceed 2^53, later IDs are lower than the shifted ones, and `int4` has no such region. |
| One offset for all IDs, reserved from the authority | The reserved span must include the source's share, so each remap doubles the high-water mark: about 20 remaps reach 2^53. |
| Negative IDs | Free even in `int4`, but applications and CHECK constraints reject them. |
| **Shift only the IDs below the shares, into the gap below the shares** | Only those can collide. Order is preserved, new IDs are unchanged, and the mover needs no authority call to reserve a range. |

The shifted range covers the old IDs of all the source's tenants, not only the moving one. They differ from each other,
so later tenants of that cell reuse the offset. A range per tenant would fill the gap after about 15 moves from a
large cell. Preflight compares the shifted keys, so a wrong reuse is refused.

The shift happens in the SQL that reads the source. Binary COPY, the read-back check and the verification hash need
no change, and keys stay in source values everywhere in the mover.

## What went wrong

- **The first mapping was not a bijection.** A target row of the tenant with an *unshifted* key, from an old copy,
  had no source key, so verification could have reported it but never deleted it. Keys now exchange the two ranges.
- **A move onto an old copy with other keys never verified under load.** Each written row conflicted with its old
  version on a secondary unique index. The eviction spooled the old key, a round that spools is incomplete, and
  verification waits for a complete round: 0 of 51 chunks after three minutes. An evicted key that the round's snapshot
  lacks is no longer spooled.
- **Revert kept the shifted IDs** and rewrote the whole old copy, because remap moves had no reverse job. The reverse
  job and the revert now apply the inverse mapping.
- **Generated columns** that depend on a shifted key differ between the cells by design, and are left out of the hash.

## Two reverts that ignored the mapping

`TestPromisesHoldUnderRemap` failed in 2 of 6 runs with a collision on `revisions_pkey`. The first guess, a child row without
a `detached_parent` record after a recent change, was wrong. The logs showed two separate causes:

- A rolled-back commit advances the owner's epoch by 2, and `cellshift.key_mapping` is looked up by that epoch. The resumed revert found
  no mapping and copied the shifted IDs; the fence also stopped refusing old IDs. `cellshift.reinstate` now advances the mapping's epoch too.
- A revert runs the preflight checks if no reverse job has passed that phase. They compared the shifted IDs with the target's.
  They now use the inverse mapping. Skipping them would also have skipped the schema and closure checks.

## The mapping belongs to the job

The target stored a mapping under the epoch that the cutover would establish, and three functions chose among reading, inverting and
shifting by the job's current kind. Both change during a job: a rollback advances the epoch, and `move start` turns a reverse job into a forward one.
Reading the code gave four faults; `test/collisions/rollback_test.go` covers them, and both of its tests failed before the fix.

| Sequence | Result |
|---|---|
| A move takes over a reverse job, and its commit is rolled back | It continued without the inverse mapping. |
| A remap's commit is rolled back | It chose a second mapping. The target had the tenant's rows by then, so a table that needed no shift got one, which preflight had not checked. |
| A move takes over a reverse job that has not started | It ran without a mapping against an old copy with the original keys. |
| Any takeover after a remap | The route lacked `changes_ids`, so routers could replay a transaction with IDs from before the cutover. |

Advancing the target's rows in `begin_import` was rejected: an import at the epoch before last can also be an abandoned one, whose
mapping must not be used. The job's ID survives both events, so the rows now carry it, and the authority records a takeover in the job.
One function returns the stored mapping, or else chooses by the job's policy; preflight and the copy both call it.
