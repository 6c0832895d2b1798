# An empty `tsquery` failed a move without naming its row

**Found by** an independent test, with a saved search that has only stop words.

**Cause.** PostgreSQL sends an empty `tsquery` in a binary form that it refuses to read, with `XX000`. That class did not start the search for the refused row.

**Fix.** That one error counts as a data error, so the move names the table and the key, as [the manual](../../docs/values.md) promises.

**Still open.** The value is not moved. The text format can read it, but loses the parentheses of other queries.

**Test.** `test/bugs/types/empty-tsquery-fails-move.sh`.
