# Transfers ignored a partition's own unique indexes

**Found by** the independent check of replication.

**Symptom.** A deferrable constraint of one partition got a duplicate, and the cutover committed. With a primary key on each partition, every round failed on the tenant's own stale row.

**Cause.** The catalog had only the indexes of root tables. Preflight read the others with a query of its own, which transfers and `move restore` did not use.

**Fix.** The catalog has `PartitionIndexes`, and preflight's query is gone. A transfer that resolves conflicts treats each as a partial index on the partition's bounds. It reads the bounds itself, because `pg_get_partition_constraintdef` locks the partition, which a read of the catalog should not do.

**Cost and limits.** Such a transfer runs two statements for each of these indexes. The conflict search of `global` tables still uses the root's indexes only.

**Test.** `references/deferrable-constraint-of-partition-gets-duplicate.sh` and `replication/primary-key-of-partition-stops-rounds.sh` in `test/bugs`.
