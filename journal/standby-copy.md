# Copying chunks from a standby

## Problem

A move is usually made because the source's primary is nearly full, and the copy reads the whole tenant there. In a 2 GB move the mover's
sessions used 15 to 20 CPU-seconds of the primary. A standby can serve those reads, but a round drops the
keys of pending chunks on the assumption that their snapshots come later. On a standby, later in time is not later in the log.

## Which position a read needs

| Option | Verdict |
|---|---|
| Compare `pg_last_wal_replay_lsn()` and the timeline with the round's | Rejected on paper. No function gives the timeline being replayed: `pg_control_checkpoint()` has that of the last restartpoint, and `pg_stat_wal_receiver` that of the WAL received. |
| Look for the round's marker row, in the read's own snapshot | Chosen. The row has a random reader ID, so it exists only in this primary's history. One predicate, with `pg_is_in_recovery()`, covers lag, another timeline, a promotion and a host of another cell. |
| The marker of the last round that dropped keys of that chunk | Not built. A round classifies keys by runs of chunks, and a change of a parent affects chunks whose keys it does not name. |
| The marker of the last round with any change | Chosen. It is never weaker, and gives a read what the primary would. A stream waits for at most the standby's lag, and only if it starts within that time after a round. |

## The standby can also be ahead

A commit that waits for a synchronous standby is hidden on the primary, and visible on any standby that has replayed it. A chunk from there is newer
than the next round's snapshot. Nothing is lost, because the commit's keys wait in the backlog, but verification reported a mismatch and repaired
the row to its older value. Now each read records the standby's replay position, and a round offers its snapshots to the verifier only if it hides no commit
of the tenant up to there.

`TestChunksAreCopiedFromAStandby` fails if either rule is removed; both were tried.

## Giving up

A hung standby reports no error, and without `hot_standby_feedback` a read can stall the replay for `max_standby_streaming_delay`, which delays routers' standby
reads and other tenants' cutovers. One check covers both: during a read, the standby must keep showing new markers within 1 s, or the mover closes
the read's socket. The markers are requested for that purpose, since rounds can be 2 s apart. It does not cancel the transfer's context, which could interrupt the target's commit and leave its outcome unknown.

Every other error of a standby read, including a conflict or a refused row on the target, repeats the chunk from the primary. That costs one more attempt, and
keeps a stale read from ever deciding that a move fails.
