# All rows of a shared table with a nullable key travelled together

**Found by** a tester of shared rows.

**Symptom.** With `account(email text UNIQUE, name text)`, a move took every row, and the purge deleted the neighbours'. In an immutable table, the tenant's row stayed behind because a resident's agreed in the `NOT NULL` columns.

**Cause.** Without a unique key on `NOT NULL` columns, a shared table's key omits every nullable column, so it was empty or lacked the column that identifies a row.

**Fix.** Preflight, and each cutover, refuse a shared or immutable table whose key is empty, or includes none of its unique keys. The remedy is `NOT NULL` or a primary key.

**Rejected.** Adding those columns to the key: it would invalidate the recorded creators and the logged keys of moves in progress, and rows with NULL would still share one key.

**Cost and limits.** Such a table blocks all moves and reverts until it is changed.

**Test.** `shared-rows/shared-table-with-nullable-key-moves-all-rows.sh` and `immutable-table-with-nullable-key-leaves-created-row.sh`.
