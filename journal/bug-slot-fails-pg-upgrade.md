# The slot of a move fails `pg_upgrade` (open)

Found by the independent check of the operator's tools. From PostgreSQL 17, `pg_upgrade` refuses a logical slot that has not consumed all WAL, and a cell has one for a day after each move into it.

No fix was built. A temporary slot would vanish at the shutdown, but also at each restart of a mover, which would then compare the whole copy; a large move might never finish.
The manual names the workaround. The test is `operator/slot-of-reverse-replication-fails-pg-upgrade`.
