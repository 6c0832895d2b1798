# The slot of a move fails `pg_upgrade` (open)

Found by the independent check of the operator's tools. From PostgreSQL 17, `pg_upgrade` refuses a logical slot that has not consumed all WAL, and a cell has one for a day after each move into it.

No fix was built. A temporary slot would vanish at the shutdown, but also at each restart of a mover, which would then compare the whole copy; a large move might never finish.
The manual names the workaround. The test is `upgrades/slot-of-reverse-replication-fails-pg-upgrade`.

Two ways to keep a persistent slot were tried with `pg_upgrade --check` on PostgreSQL 18:

| The slot at the shutdown | Result |
|---|---|
| Advanced to the end of the log | Passes, but fails after one more write. A fast shutdown ends the session that advances it together with the writers, so nothing can follow the last one. |
| Invalidated by `max_slot_wal_keep_size` | Fails |
