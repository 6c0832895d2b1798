# Key zones

## Problem

While a cell has or expects an import, each insert into a table with children [reserves its key](key-claims.md). That took about 200 thousand instructions for
a single row, and a neighbour's COPY 14 times its unfenced duration. A crowded source always has an import, since it receives reverse replication.

## Could the parent's unique index be the claim?

If a child never reached the target without its parent, and a parent never left before its children, the index would exclude a neighbour's row, and
`reserve_key` with its locks and probes could go. This was weighed by reading the code, and not built.

| Obstacle | Why |
|---|---|
| A round that deletes a parent must delete its subtree in the same transaction | That is unbounded: a project can have 10^8 rows. A placeholder row would violate the application's constraints. |
| A chunk must bring the ancestors that were created since their own chunk | Every chunk becomes a closure over up to all tables, under one snapshot. Tables could no longer be replaced in any order, which repairs and the purge rely on. |
| A parent key without an immediate unique index, as in a table that is partitioned by another column | It has no index that could be the claim. |
| The tenant's dangling rows, and a neighbour's | Their keys have no row by definition. The claim lock, the released keys and the check at commit stay. |

So the last two keep all of claims.sql for some schemas, and the first two add code. One part of the idea holds, and the zones use it: **while the mover deletes a row,
the unique index is the claim.** No other open transaction has inserted that key, and one that tries waits for the mover before its trigger fires.

## The design

The [first design](fence-export-generation.md#key-zones-a-first-design) had the zone as a constant in plans, and nothing else. A mover then had to roll back, shrink the zone, wait for all open writers of the
table, and store two bounds against its own restart. Reverse replication always meets such keys, so a neighbour's long transaction would have delayed every revert.

The one that was built repeats the trick of the export generation. Zones are valid for one value of a sequence, which has no snapshot.

| Party | Steps |
|---|---|
| Writer | Inserts the row. If its plan has the key in a zone of the current generation, takes that generation's lock in shared mode and reads the sequence again. Otherwise it reserves the key. |
| Mover, inside its claim | Reads the stored zones. If one has the key, advances the sequence. Unless it has deleted the key's row from a unique index, waits for that zone's lock. |
| Controller | Stores new zones as proposed, waits for the transactions that are claiming keys, checks the committed claims, and then defines the predicate. |

The mover has no retry, no wait of its own and no state: its side is one more call in `begin_claim`. Nothing relies on a plan's invalidation, so a zone also serves REPEATABLE READ, where every key had needed a probe.
`spec/zones.pml` passed as first written, and each of its 8 guards is needed.

| Option | Why not |
|---|---|
| Opening zones under the movers' claiming lock | Waiting for it would stop the claims of a final round, and with 16 streams it is rarely free. |
| A lock per key inside a zone | It bounds a transaction to 32 keys. The deleted row makes it unnecessary for reverse replication. |
| One zone of all keys until the import begins, for UUID keys too | A child often reaches the old cell before its new parent. That claim would wait for any neighbour that was open at the cutover. |
| A generation per table | 400 sequences, for an event that happens once per move. |
| The bounds as constants of each trigger's plan | Every change would plan 400 expressions again in every session. Now it is one. |

A zone with a claimed key stays closed until the next proposal. If an import keeps claiming new keys in the target's own share, all zones close each time, and inserts cost what they did before.

## Result

Thousand instructions per transaction of `bench/fence`, a quarter of which insert a parent: 312 more than the unfenced server for a neighbour before, and 283 with zones alone.
The deleted reservation was 59, so the zone's own check costs about half of that: 12 function nodes are initialized for it.

A claim now also reads `key_zone` by its primary key, and stores 16 more bytes. That was not measured.

## Not built

UUID and text keys, and explicit IDs outside the share, have no zone. During an import their bulk insert still probes for each key. A lock per table with one search of its claims per command
would be cheaper, but the claim of an absent parent would then stop the rounds for as long as a neighbour's transaction stays open.
