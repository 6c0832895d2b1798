# With standby reads, an exception handler discarded a write

- **Found by** a tester of the clients. Five acknowledged autocommit calls of a function with `WHEN OTHERS` inserted no row.
- **Cause:** the router relied on the standby's error 25006 to learn that a `SELECT` writes, and the handler caught it.
- **Fix:** an autocommit query runs on the primary if it can reach code that can catch a standby's refusal, or that uses `EXECUTE`, whose callees are unknown. That includes the functions of views and policies. A `READ ONLY` transaction stays on the standby, since the primary would refuse its write too.
- **Rejected:** reusing the flag for handlers that hide a sealed sequence. It lacks two conditions, and views clear it.
- **Test:** `test/bugs/standbys/exception-handler-hides-write-on-standby.sh`.
- **Cost and limit:** one such function in a view or policy sends all of the cell's autocommit reads to the primary. A function in C, or one created in the last 3 s, is missed.
