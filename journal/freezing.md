# Freezing during the copy

## Problem

A copied page is logged with its rows. After the next checkpoint, the first read that sets a hint bit, or autovacuum, logs its image and writes it again.
That was 0.8 of the 2.1 bytes of WAL for each copied byte, and the WAL's allowance [limits a throttled copy](steady-throttle.md#the-profile).

## Options

| Option | Result |
|---|---|
| `COPY FREEZE` | It needs a table that the same transaction has created or truncated. |
| `VACUUM (FREEZE, INDEX_CLEANUP off)`, repeated during the load | In a prototype without residents' writes, the WAL with the later vacuum fell from 1,189 to 854 bytes a row, and that vacuum from 9 s to 0.02 s. But `FREEZE` also reads and freezes all of the residents' pages. |
| **The same with `vacuum_freeze_min_age = 0` instead** | Chosen. It skips the visible pages. Its gain in the product was not isolated. |

A table is vacuumed after each 128 MiB, since each vacuum invalidates its plans in every session. Without index cleanup, the pages with the residents' dead rows stay invisible and are read each time,
so the new pages must also be a quarter of those to read. Both limits are reasoned, not tuned. A vacuum resets the count of dead rows, which can delay autovacuum until the table's last analysis.

The bulk sessions also set `wal_compression = lz4`, if the server has none. `cell prepare` had that effect before.
