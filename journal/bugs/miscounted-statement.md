# A statement that the scanner counted as two was not committed

- **Found by** the check of [a fix for `current_query()`](guard-in-current-query.md), before its release. On PostgreSQL 18, an autocommit `UPDATE` was acknowledged and stayed in an open transaction.
- **Cause:** an `E''` constant keeps its escapes when it continues on the next line. The scanner did not know that, and split the text at a semicolon inside it. The fix sent the guard separately, which commits only if the server sees several statements.
- **Also:** the router inserted its own statement at that semicolon, and so into the stored value (`router/follow-up-is-inserted-into-continued-constant`).
- **Wrong guess:** that only a routine's body could be miscounted.
- **Fix:** the scanner follows such constants. The earlier fix is undone too, because a commit must not depend on a count that a setting or an encoding could also falsify.
- **Tests:** `test/bugs/router/miscounted-statement-is-not-committed.sh`, `TestContinuedConstantKeepsItsEscapes`.
- **Cost:** `current_query()` again shows the guard in every string of several statements.
