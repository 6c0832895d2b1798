# Two cells got the same share of a column's sequence

**Found by** the tester of histories. A cell had once renamed a table, which keeps its sequence's name, and a newer cell was created from the current schema. After `cell add` both issued 8,589,934,596, and every move failed with a collision.

**Cause.** The ledger and the check of order knew a sequence only by its name.

**Fix.** An entry also records its columns. Entries with a common column advance together, and the order is compared by column if the names differ. When two entries with grants are first linked, as after an upgrade, their shares are replaced. The field is optional, so the format version stays.

| Rejected by reasoning | Why |
|---|---|
| Refuse different names | Renaming a table is ordinary. |
| Key the entries by column alone | A rename would lose the record of grants, and earlier controllers would not see the new ones. |
| Link a column whatever its type | A `bigint` table that takes an `integer` table's name, one cell at a time, would exhaust that table's sequence. |

**Cost.** A ledger of 40,000 sequences with columns grows from 1.06 to 1.21 MB. Cells with different names need a second query in the pause.

**Remainder.** Duplicates that were already issued stay collisions. Differently named sequences of single partitions, or of columns with different types, are not linked.

**Tests.** `test/bugs/sequences/differently-named-sequences-get-one-share.sh`, `internal/feature/idrange/columns_test.go`.
