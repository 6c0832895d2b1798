# An atomic `DO` block got 55000 at a cutover

- **Found by** a tester of the clients, with a block that names the column `committed_at`.
- **Cause:** any block that contained `commit`, `rollback` or `call` counted as one that can commit. The code's claim that a false match costs only time was wrong: such a block is not replayed.
- **Fix:** a block in PL/pgSQL needs one of those words as a token, or a nested `DO`. Another language, or a backslash, keeps the search of the raw text, because a missed commit would be applied twice.
- **Tests:** `test/bugs/router/do-block-with-word-commit-is-not-retryable.sh`, and the scanner's table. **Cost:** none.
