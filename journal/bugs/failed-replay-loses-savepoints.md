# After a failed replay, `ROLLBACK TO` replaced the retryable error

- **Found by** a tester of the clients: SQLAlchemy's nested transaction reported 25P02 instead of 40001.
- **Cause:** the savepoints end with the old backend, and the router answered as for any statement of a failed transaction.
- **Fix:** until the transaction ends, savepoint commands and `SET` repeat the 40001.
- **Test:** `test/bugs/router/failed-replay-loses-savepoints.sh`. **Cost:** none.
