# The fence changed `lastval()`

**Found by** the independent check with real applications. During a move, `lastval()` after the insert of a shared row returned 1, and a later write went to another user's row.

**Cause.** The trigger inserted into `cellshift.assignment_request`, whose identity column calls `nextval` in the application's session.

**Fix.** Those inserts supply a random negative ID. The mover's keep the sequence, so the table is unchanged.

**Test.** `test/bugs/sequences/lastval-returns-id-of-fence-sequence.sh`.

## Two more sequences

**Found by** an independent test. `lastval()` returned a number of Cellshift's after the deletion of a referenced global row, and after a write in replica role to a linked table. No move was needed.

**Cause.** Both triggers called `nextval`.

**Fix.** They call `setval`, which leaves `lastval()` unchanged. `replica_write_count` only has to differ from its earlier values, so it gets the transaction's ID, once for each transaction.
`global_deletion_number` gets the clock's microseconds, or its previous value plus one if that is higher. Two concurrent statements can get the same number, and a replica then deletes their rows together.

**Remaining calls.** Movers advance `export_generation` and `zone_generation`, and so does a router's check of a new connection. An application's session would advance the latter only by a cascade to a copy's parent whose key is in an open zone, which contains no imported key.

**Cost.** In a loop on a loaded machine, `nextval` took 0.5 to 1.8 µs. The call for a row in replica role takes 0.7 to 2.1 µs. That for a deleted global row takes 2.8 to 4.8 µs, and writes a WAL record.

**Test.** `test/bugs/sequences/trigger-sequences-change-lastval.sh`.
