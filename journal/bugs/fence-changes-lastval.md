# The fence changed `lastval()`

**Found by** the independent check with real applications. During a move, `lastval()` after the insert of a shared row returned 1, and a later write went to another user's row.

**Cause.** The trigger inserted into `cellshift.assignment_request`, whose identity column calls `nextval` in the application's session.

**Fix.** Those inserts supply a random negative ID. The mover's keep the sequence, so the table is unchanged.

**Test.** `test/bugs/sequences/lastval-returns-id-of-fence-sequence.sh`.
