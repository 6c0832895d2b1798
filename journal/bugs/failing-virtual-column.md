# A virtual column that raises failed a move and blocked its abort

**Found by** a review, with a script. PostgreSQL 18 stores a row whose virtual column divides by zero. The comparison failed, and the move stayed in `aborting`.

**Cause.** The comparison hashed virtual columns, and deletions and row images read `t.*`.

**Fix.** The mover reads no virtual column of a tenant's table. Comparisons omit it, and deletions, samples and preserved images have NULL in its position.

**Cost.** None. The comparison of schemas covers the expression.

**Remainder.** The comparisons of `reference`, `local` and `global` rows, and `isolate`, still read virtual columns.

**Test.** `test/bugs/replication/failing-virtual-column-blocks-abort.sh`, which now also aborts, cuts over and purges.
