# What DDL costs a running move

## Problem

Any DDL on a table that is not `local` changed one digest, and that cancelled the whole run. With a neighbour's `TRUNCATE` every 3 s, a move of 50 MB
at 4 MB/s had 0 rows on the target after 60 s, and 19 restarts. Concurrent chunks share the rate, so none of them committed between two restarts.
A new partition also voided the verification of its whole table.

## Options

| Option | Result |
|---|---|
| Let a run adopt a new catalog, and void single tables | Not built. The signatures of a run also feed the ledger's check, the closure, the audit's baseline and the reverse job's records. Each would need its own invalidation. |
| Let the fence record which truncations removed no row of an exporting tenant | Not built. A `BEFORE TRUNCATE` trigger does not know the new file, and `VACUUM FULL` has no trigger. |
| Finish the chunks in flight at their paced rate | Not built. Rounds would stop for minutes under a low `--max-rate`. |
| Finish them at full speed, and make the next run wait for their bytes | Chosen. It is safe because detection was never prompt: a chunk could always commit in the second after DDL. |
| Hash what a move uses of `pg_class` and `pg_namespace`, instead of row versions | Chosen. Grants and unused schemas change nothing. |
| Ignore a new file if the tenant has no row of that table on either cell | Chosen. The pause repeats the test, and two empty sets are equal whatever their history. It needs no state. |
| Keep the signature when a table has only gained empty partitions | Chosen, and replaced in the second pass. The fingerprint is read again without those partitions, so its format, and with it every stored signature, stays as it is. |

## Wrong guesses

- "An empty new partition is harmless." It can have received a row, which a round copied, and then have been truncated, or detached, emptied and attached, all
  between two catalog checks. So it must have its first file, and be attached by the transaction that created it.
- "The event triggers' catalog version can replace the digest." It does not see `TRUNCATE`, `VACUUM FULL` or the fence's own DDL, and it does change with a grant and with the mover's own indexes.

## Second pass: restart only for what the job uses

After the first pass, a new partition or a scratch table still ended the run, a `TRUNCATE` of a neighbour's parent table every few seconds prevented the cutover,
and a new column of a parent repeated the verification and the reference checks of all its descendants, which for the root table is the whole tenant.

| Option | Result |
|---|---|
| Continue whenever the bound schema and the fingerprints are equal | Rejected on paper. It would also pass defaults, checks and triggers, but every property that a later change adds to a run's caches would have to be added to the comparison. |
| **Compare row versions by relation, and pass only what the run cannot have read** | Chosen. A change of an existing moved table restarts as before. The run keeps its catalog, and each new one is compared with that, so no change is forgotten. |
| Pass such DDL in the pause too | Rejected. A partition that only the source has must stop the cutover. The gates record the catalogs that they have read, and the pause compares digests with those, at its old cost. |
| Copy the tenant's keys of a new partition, whatever its history | Not built. It needs a bound on their number, and misses the children that such rows give to the tenant. |
| **Let the event trigger record that a partition was empty** | Chosen. The fingerprint leaves such a partition out, so it needs no previous catalog in the mover's memory, and the partition may have rows by the time a mover looks. It replaced the rewriting of signatures. |
| **Restart for a new owned table only once both cells have it** | Chosen. A neighbour's staging table on the source stopped the whole copy for as long as it existed. |
| Replace the digests with the event triggers' catalog version | Rejected again, on paper. Files, replica-role writes and the installer's own DDL would still need the digest, as would a cell with older event triggers. And every index, function or `local` table would reload the catalog and abort a pause. |
| Hold migrations at `ddl_command_start` while a cutover is due | Not built. That event cannot tell a temporary table from a migration, and a transaction that has already written would hold its locks against the neighbours meanwhile. |

- A fingerprint that leaves a partition out would not change when that partition is dropped. So it includes the number of attachments that no longer qualify, and their records are never deleted: about 100 bytes for each partition ever attached.
- The audit's `Rows` version still lists every partition. Otherwise `VACUUM FULL` of a new one would explain any difference.
- A foreign key to a partitioned table gains a derived constraint with each partition. Those no longer count as a change of the referencing table.
- The search for an unused table now includes its descendants, and their orphans. On the source those can have been the tenant's; on the target a round can have copied a child and missed its parent, since `TRUNCATE` ignores snapshots.
- An upgrade test hung when a mover reported `ready` 0.2 s before its periodic check found earlier DDL, and the restart then waited for a writer that had begun after `ready`. That phase now follows a check.

With 400 small tables, a writer and four cores at a load average of 77, single runs: a restart and the gates took 1.45 s. With a new column every 3 s and every 2 s the cutover came 1 s and 2 s after its request,
and with a new partition every second after 8 s, without a restart.

## What remains

- A restart repeats the cutover's gates. A migration of a moved table, or a `TRUNCATE` of a table with the tenant's rows, that recurs more often than a restart and the gates take still prevents a cutover. So does any DDL that recurs more often than the catalog gates take.
- A new column repeats its own table's verification. It cannot be skipped, because a round that runs before the catalog check notices the column applies an update without it.
- The scan of indexes that call the application's functions starts again with each run.

## Third pass: plain partitions pass in the pause

A new partition every few seconds still delayed a cutover by 45 s and more. From the first catalog gate to the pause no DDL could run: 1.6 s with 400 tables at a load average of 90, and each miss waited four times the gates' duration.

| Option | Result |
|---|---|
| Repeat only the catalog gates, last and without a delay | Not built. The window stays at 0.6 s there, and grows with the schema. |
| Compare the definitions of the new partitions in the pause | Not built. Equal definitions can still be ones that other gates refuse, such as a partition's own trigger. |
| **Accept a new partition that has nothing of its own, if both cells describe it alike** | Chosen. Only a check that has already failed does more: it lists those partitions, and computes the digest without them. |

With 400 tables and a partition on each cell every 0.5 s, at a load average of 80, the cutover came after 16 s, and without the change not within 45 s (one run each). It still waits while only one cell has a partition.

My first version refused pg_partman's `CREATE TABLE ... LIKE` and `ATTACH`, because the fence gives the table functions of its own before it is attached. The controller's later removal of those functions still repeats the gates if they have read them.
