# When a move gives up, and what it frees

## Problem

Only a short list of errors failed a move. It retried all others for ever: a full disk, a value too large for its text, a `temp_file_limit`.
On a full target every resident's write failed, also after an abort, because a `DELETE` returns no space.

## Errors

The default is now the reverse: every error fails the move if it recurs without progress, and a short list is waited for.
One timeout for all was rejected. It must be long enough for lock contention, and a full disk cannot wait that long.
An outage ends every series but that of a full disk, because a cell that restarts also breaks connections.
A full disk first had 15 s in every phase. A fault test then lost a move at its cutover, because something else had filled both disks for 17.6 s.
The short timeout is now 25 s, and applies only until the move is ready: a finished copy is unlikely to be the cause, and is expensive to discard.

## Disk

SQL cannot read the free space, so the checks before and during the copy need a declared capacity. Without one, the first error is the only signal.
A vacuum then needs space itself, for the visibility map, and `TRUNCATE` needs a page per index. So a move holds a reserve.
A temporary table changes no catalog digest, writes no WAL for its rows, and is freed with its session. It would hold back the oldest
transaction ID in a long copy, so its session freezes it.

With 200 MB moved into a volume of 96 MB, without a capacity, the move failed by itself and left 7.8 MB in use.
None of a resident's 30 writes, one a second, was refused. Before, they still failed after 30 s and after the abort.

The reserve was first released as soon as the run was cancelled. The backends of the other chunks then still wrote the rows in their socket buffers.
On an overloaded machine they consumed the whole reserve of 2.6 MB in 2 of 32 moves, and the vacuum could not create the visibility map.
The reserve's session now ends the import's transactions before it closes. With a leased session that fills every free page, the abort left 0 of 24 MB free before, and 24 MB now. The reserve stayed whole in 30 of 30 further moves.
A resident that fills the released reserve still defeats the vacuum. The vacuum also waits for Cellshift's own snapshots now, which can keep the deleted rows as well.

## Spool

The slot retains a transaction until all of it is read, and so also the WAL of spooling it. One transaction of 5 million rows wrote 1,094 MB of WAL:

| Spool | Its WAL | Its size |
|---|---|---|
| A row per key, under a SHA-256 index | 2,859 MB | 500 MB |
| Bundles for a write of 50,000 keys or more | 486 MB | 104 MB |
| Bundles also for the parts of a large transaction | 13 MB | 12 MB |

The second row was a wrong guess: a paused job spools four times a second, and on a busy machine most of those writes were smaller. The first two
rows include whatever autovacuum wrote for the new table. Ordinary keys keep their rows, since a hot key must coalesce during a long pause.
An unlogged spool was rejected, because a crash of the source would void the verification.

## Memory

The driver buffers a whole message, and the forwarder copied it. A reader below the driver now divides a large `CopyData` message.
A mover that copied a value of 600 MB, and replaced it in a round, peaked at 60 MB.

## Idle connections

At a low rate the socket buffers hold the rest of a chunk for minutes, and a proxy closes the silent source connection. A fixed limit on the paced time
would turn every slow copy into bursts, so the limit is set only after two losses, from the time that they took.
