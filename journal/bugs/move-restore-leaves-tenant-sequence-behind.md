# `move restore` wrote back rows whose numbers a `tenant` sequence issued again

**Found by** an independent test. The owner was restored to an earlier time, and `move restore --confirm all` wrote a lost invoice back. The next invoice got its number.

**Cause.** The owner's sequence went back with its rows, and the restoration advanced none.

**Fix.** Cellshift cannot advance it: the old copy's sequence is exhausted, and only the application knows which columns have its numbers, and in which format.
If the tenancy file has `tenant` sequences, a row of a table whose log is incomplete therefore stays unconfirmed, with their names, until `--confirm` also has `sequences`.

**Cost.** One more word in that command, also after a table rewrite or a gap in the log.

**Test.** `test/bugs/recovery/move-restore-leaves-tenant-sequence-behind.sh`.
