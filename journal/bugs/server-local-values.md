# A move did not continue `CYCLE` sequences and transaction IDs

**Found by** independent tests. After a move, 10 of 10 inserts into a table with a `CYCLE` key hit duplicates, and an outbox that compares an `xid8` column with `pg_snapshot_xmin` hid its events.

**Cause.** Both kinds of value come from a counter of one server, and nothing told the operator.

**Fix.** Preflight, and the gate before each cutover, name each such sequence, column and trigger function, and refuse until it is under `server_local_values`. A revert is exempt.
Accepting a target whose transaction counter is higher was rejected: the source's can overtake it before the cutover, and the revert would have the problem instead.

**Cost.** Two catalog queries in preflight and before a cutover, outside the pause. A schema with such values needs the declaration after an upgrade.

**Not covered.** A transaction ID that the application's statement stores in a plain integer column.

**Tests.** `TestServerLocalValuesNeedADeclaration`, `test/bugs/sequences/cycling-sequence-repeats-ids-after-move.sh`, `test/bugs/types/transaction-id-column-hides-events.sh`.
