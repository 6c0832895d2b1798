# The rolling upgrade made a replica skip a batch of global changes

**Found by** the independent check of the operator's tools, in an upgrade from format version 4 under load.

**Symptom.** A deleted user and its cascade's rows stayed on a replica, which then stopped with a conflict.

**Cause.** The migration added `global_table.id` with a volatile default, which rewrites the table. A rewritten table is empty in an older snapshot. A batch of the earlier mover had taken its snapshot and waited for the migration's lock, so it found no global table, ignored every entry and recorded its position.

**Fix.** The column is added without a default, and filled by an `UPDATE`. No other migration has a volatile default or changes a column's type.

**Test.** `upgrades/upgrade-hides-global-tables-from-older-snapshot.sh`, which also requires that no table of the schema is rewritten. The tester's script, which orders the real mover's batch with signals and a window of 50 ms, passed once with the fix and was not kept.
