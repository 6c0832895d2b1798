# A wait at a cutover shortened the waits of a transaction's later requests

- Found by: reading, and then reproduced with a router and real cells.
- Symptom: after a transaction's first request had waited at a cutover, its later requests saw a negative `cellshift.max_wait_ms`. The cell deducts that from each wait for a global row.
- Cause: the setting lasts for the transaction, and the cheap guard of an active tenant does not assign it.
- Fix: a transaction that has assigned a negative value keeps the full guard, which always assigns it.
- Test: `TestWaitAtACutoverDoesNotShortenTheWaitsOfLaterRequests`.
- Cost: the full guard for the rest of such a transaction.
