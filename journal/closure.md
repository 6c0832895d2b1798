# Closure of references

## Problem

The tenancy file was trusted. Eight scripts, each on its own cluster, showed what followed. A `parent` rule that
contradicted a foreign key made the purge delete a neighbour's row. Rows with a NULL owner and `local` children were left
dangling, so the cell's dump no longer restored. `reference` rows were matched by key, so a viewer became an admin. A remap
left a join table's second column pointing at a neighbour's label. `move plan` warned about some of it, from a sample of
100,000 rows; `move start` and the purge said nothing.

Five places each had their own idea of a reference: the transfer, the remap, two preflight checks and the sequence shares.
They now read `Table.References`.

## Where the outgoing check runs

Only one kind of change must be caught exactly: a write of the tenant, up to the freeze, that makes its row name a row
that does not move. A neighbour's new reference, or an edit of a `reference` row, has the same effect a millisecond before
the flip as a millisecond after it, so a recent scan is enough for those.

| Option | Result |
|---|---|
| A scan before the attempt, and nothing else | Not built. It misses every write between the scan and the freeze. |
| A scan inside the pause | Not built. It is proportional to the tenant. |
| In every transfer, with the results recorded on the target | Not built. It would survive a restart and need no second scan, but it adds a statement for each reference to every chunk, and sees neither a parent that leaves the tenant nor a changed `reference` row. Those need the scan anyway. |
| A scan, and from its start a check of each round's keys | Chosen. `TestCutoverAndRevertWaitForBrokenReferences` commits a bad reference, and a transfer of a parent, after the scan; the final round aborts both attempts. |

The round's check runs beside the round's writes, on other connections. It needs one round trip to the source, and one to
the target only for a key that has not resolved before. The transfer's own lookup of `reference` keys, which was a
sequential round trip in the pause, is gone.

The price is that a move scans twice, in preflight and before the cutover, and that the second scan delays a requested cutover
or revert. Two shortcuts remove the common cases: references that the rules make safe, and small lookup tables that are equal on both cells.

## The purge

Replica role skips foreign keys, and with them the protection against a concurrent new reference. Locking each range with
`FOR UPDATE` first would write every row twice. Instead the DELETE returns its keys, and the same transaction searches for referrers
under a new snapshot. The DELETE has by then waited for every `FOR KEY SHARE` lock, so with a foreign key nothing can slip through.
Without one the application takes no lock, and a window remains.

## Cost

`BenchmarkCheckTenant`: one tenant of 20,201 rows, PostgreSQL 18, load average 110 to 135 on 32 cores.

| Tenants in the cell | Runs |
|---|---|
| 1 | 157, 179, 192 ms |
| 10 | 124, 154, 165 ms |
| 100 | 844, 961, 1,022 ms |
| 1,000 | 850 ms |

I expected a flat line. The step at 100 has two causes in the plans: the tenant's rows are then on separate pages, and
for one incoming reference the planner prefers a hash join over a million rows (112 ms of scan) to 10,000 index lookups. The
time does not grow from 100 to 1,000. I did not force the lookups with LATERAL: where an index exists but cannot serve the
join, as with a text column that holds integer keys, that would be quadratic.

## Wrong guesses

- **The remedy that the purge printed could lose data.** For a row with no tenant it suggested a `parent` rule. After the flip that
  rule makes the row a part of the old copy, which the next purge deletes although no move ever copied it. `tenancy apply` allowed it,
  because appended rules "only give unowned rows a tenant". It now searches the cell's fenced copies for such rows, and refuses.
- **The size limit was first in `Parse`.** A stored file between 1 MiB and etcd's limit would no longer have loaded. It applies to new files only.
- **Contradictions are not load errors.** A migration can add the foreign key at any time, and the fence must still be reconciled.
- **Equal content is too strict for seeded tables,** whose `created_at` differs by cell. Ignoring timestamps would be a guess, so the
  refusal names the columns that differ and prints a `compare` entry with the others.

## The oracle

`TestRandomBoundaryIsKeptOrRefused` labels every row and compares, on both cells, each row with the labels of the rows that it
references, so it also judges a remap. Seeds 0 to 131 passed. Seeds 12 to 131 had 36 remaps and these refusals: 2 at
`tenancy apply`, 66 at the start or the cutover, 13 at the purge, 15 at the revert, and 4 writes. With the findings of package
`closure` discarded, 3 of the 12 default seeds fail; the faults of the others are stopped by the checks of contradictions,
shared rows and undeclared columns, or there is none. Its writes then came between the steps; see [closure-races.md](closure-races.md).

Not measured: the pause with and without the round's check, and the scan on GitLab's schema.
