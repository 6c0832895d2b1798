# Moves and shared rows of format version 2

## Problem

Format 2 copied a `shared` row and left the original behind. Format 3 gives each such row one owner. The documented upgrade then did two kinds of harm:

- A paused move whose user another tenant also referenced failed at its resume, and the abort deleted the copy. The remedy, a declaration in the
  tenancy file, could not be applied before the upgrade, because the earlier controllers refused its syntax.
- A moved tenant that had changed its user could neither return nor be purged: the source's old version of the row counted as a collision.

## The paused move

| Option | Outcome |
|---|---|
| Every move waits on a contended shared row | Not built. It covers one check. A differing row on the target, a dangling reference or a NULL key fails such a move too. |
| Run preflight again after the upgrade | Not built. It reads the whole tenant, and would have to know the half-finished copy. |
| **No error fails an import that format 2 has begun** | Chosen. The migration lists those imports, which are the ones without a ledger. The move shows the error and tries again, until the operator resolves or aborts it. |

A reverse job still fails, because that deletes nothing.

## The rows that stayed behind

Nothing records which rows format 2 copied: the target forgot them at the activation. Two facts remain on the source. Only later seals are announced,
and `seal_counter` is written by the seal alone, so its `xmin` orders every row against the departure.

A row with the tenant's key is replaced if the seal was not announced, the row is older than the seal, and no other tenant reaches it. Format 2 promised
that equal keys are one row, but did not check it. So the replaced version is stored in `copy_audit_difference`, where it survives a purge.
A row that both cells have changed is still a collision. After 2^31 transactions an old `xmin` can look new, which gives a collision too.

A forced seal after a restore is not announced either, and leaves outdated shared rows in the same way.
