# A replay repeated transactions that had effects

**Found by** the independent checks of clients, of histories and of the documented limits. A withdrawal that its client saw fail was committed. Other replays lost a row lock, changed a
notification's payload and dropped the write of a view's function. Once reverse replication had started, no transaction was replayed, and a router without controllers stopped at the second hint.

**Cause.** The history kept a request whose COMMIT an error had skipped. The probe accepted row locks, and outside a known attempt the router judged by the statements' text. `importing` did not count as a departure.

**Fix.** An error or the end of a transaction drops the history. The judgement by text is deleted: the probe precedes every later statement, and accepts no transaction ID and no table lock above ROW EXCLUSIVE.
`importing` at a later epoch than the route's is a departure. SQL cannot see a pending notification, so that one effect still comes from the text and the summary of the cell's code.

**Cost.** One read of the lock table per statement in a moving tenant's explicit transactions, until their first write; not measured. A transaction with a row lock or an earlier error gets 40001 if it spans the flip.

**Tests.** In `test/bugs`: `clients/replay-*`, `documented/replay*`, `documented/read-only-transaction-*`, `histories/reverse-*` and `histories/stale-router-*`. Three Go tests required the replay of `FOR UPDATE`; they now use
plain reads, and `TestTransactionIsProbedIfTheAttemptIsUnannounced` requires the refusal.
