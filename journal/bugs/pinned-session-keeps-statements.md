# A pinned session's closed statements stayed on its backend

- **Found by** a tester of the clients: 3,008 statements on the backend of a listener that had 100.
- **Cause:** statements were evicted only when a backend was attached, which a pinned session does once.
- **Fix:** also at the end of each of its transactions.
- **Test:** `test/bugs/sessions/pinned-session-keeps-closed-statements.sh`. **Cost:** a round trip for every 100 statements above the limit.
