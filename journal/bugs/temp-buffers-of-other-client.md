# One client's temporary table failed another's `SET temp_buffers`

- **Found by** a tester of the clients: 22023 at the first statement of an import job's second run.
- **Cause:** a server process that has used a temporary table refuses the change for good, and a hand-over keeps the process.
- **Fix:** if that error ends a request that can be replayed, the router records the session's state and repeats the request once on [a new process](unassigned-setting.md).
- **Rejected:** closing every backend that has had a temporary table, which costs a login for each use of one.
- **Test:** `test/bugs/sessions/temporary-table-of-other-client-fails-temp-buffers.sh`.
- **Cost and limit:** one login. The error remains after a transaction's first query, and in a pinned session.
