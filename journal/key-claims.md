# Keeping neighbours away from an import's parent keys

## Problem

The mover recognizes its rows on the target by their parent's key. The independent check lost a neighbour's row in two ways that no
lookup can prevent, since each transaction's snapshot misses the other. Listing every event that can attach a foreign row to such a key gave four more:

1. A dangling row is uncommitted while the mover inserts or records its parent.
2. A neighbour reuses a key that the tenant has deleted, adds a child and deletes the parent.
3. A neighbour's parent is uncommitted while the mover records its key. The tenant's children then become the neighbour's.
4. A child is uncommitted while another session deletes its parent and the tenant takes the key.
5. The same with a snapshot from before the import, which still shows the parent.
6. A row is owned through its first `any_of` alternative, names an imported key in its second, and loses the first parent.

## Options

None of the first five was built.

| Option | Why not |
|---|---|
| Record the key of every imported row | No race, but a second insert for most rows of a schema like GitLab's, and a revert has no such record. |
| Record the mover's transaction IDs | A table rewrite or a cascade changes `xmin`, and the rows would then never be deleted. |
| Refuse every dangling row during an import | One line, but it fails neighbours' valid writes for hours. |
| An advisory lock per key | A chunk has more keys than the lock table. With buckets, any long transaction of a neighbour stops the rounds. |
| `FOR KEY SHARE` on the parent, as a foreign key does | Covers 4 and 5, but adds waits and deadlocks to an application that has none. |
| **Three checks, each on the rare side of its race** | Chosen; `internal/cell/fence/sql/claims.sql` |

- **Parents** (2, 3). A constraint sees uncommitted rows and ignores snapshots, so the neighbour inserts and deletes a probe in `detached_parent`.
  With a unique index, two streams that record one key would wait for each other. So it is an exclusion constraint on ranges:
  a mover takes one element of the key's range, and a probe all of it. Only a real collision waits.
- **Dangling rows** (1, 5, 6). A probe would need a record of every imported parent. But few rows dangle at commit, so those take one lock
  that the mover's search also takes. Table lock modes let each side share it. A counter's `xmax` tells an old snapshot that it is too old.
- **Deleted parents** (4) leave a record, for which the mover waits instead of failing. An operator may delete a row precisely to avoid a collision.

A cell without an import pays one constant expression in the triggers of these tables. The price is that an import first waits for the target's open writers of them.

## Independent check of c058444

The claim does not hold at that commit. Each case was reproduced on a cluster with PostgreSQL 18.

| Case | Result |
|---|---|
| Upgrade from c815d45 | No cell migrates, since `evaluate_image` has new OUT parameters. With that function dropped, a move paused in mid-copy finishes, also without superuser. |
| The tenant's row dangles and is owned through a fallback column; a neighbour has or takes the key | The key is never recorded. The row becomes the neighbour's, and survives an abort or a purge. |
| A second import brings such a row, with a key that the first has recorded | The first's abort deletes it, even after the second's cutover. |
| A neighbour names an imported row whose own parent is not yet copied | Accepted, then deleted. |
| The tenant takes a neighbour's key in a partitioned parent whose unique index has more columns | The neighbour's child is deleted. |
| Event 6, when the tenant returns to a cell | Accepted, then deleted. |
| Event 5, with a snapshot between the import's start and the commit of an older delete | The same. |
| Event 2, with a key recorded before the upgrade | The same. |
| A row names a recorded key right after its foreign key is dropped | The same. |
| Event 1, if the transaction then rewrites the table | The same. |
| A REPEATABLE READ snapshot shows a deleted parent and its own new one with that key | The child's insert fails with SQLSTATE `21000`, also without a move. |

It held for text, `uuid`, `citext` and `numeric` keys, deferrable constraints, a parent partitioned by its key, savepoints, remapped keys
and reverse replication, and unrelated writes committed at each isolation level: `test/collisions/claims_variants_test.go`.
An open transaction with `SET CONSTRAINTS ALL IMMEDIATE` and any dangling row stops the rounds until it ends.

Random races on 8 keys found the second case within 21 seeds. Without such rows of the tenant, 120 moves with 3,946 commits
of neighbours lost no row and left none behind; 115 of those moves failed, and 5 were aborted.

### Fixes

The design had considered only the keys of the tenant's parents, one import, and direct links. The cases are now in `test/collisions`.

| Case | Fix |
|---|---|
| Upgrade | The migration drops the function. Its test had installed only the old tables, and now has the old functions too. A mover completes old records. |
| The tenant's dangling row; a second import | Such keys are reserved in `detached_parent`, without attributing rows: every tenant may use one sentinel such as 0. The transfer takes the lock against other movers too, and fails if the key yields another tenant. A new parent must not be in another import's records. |
| An ancestor that is not yet copied; a dropped foreign key | During an import every new dangling row is checked at commit, with the records at every level. |
| A parent key without a unique constraint | The mover searches for a duplicate, and reserves each key. That is one record per such parent. |
| A returning tenant; the snapshot; the rewrite | The exemption needs retained rows. The counter advances again after the wait. The commit is refused. |
| Two versions of a parent | SQLSTATE `40001`. Taking either version could leave a write of the moving tenant unlogged. |

One case is the rule's own result, and stays: a neighbour on the *source* that creates the missing parent gets the tenant's dangling row, with or without a move.

## Different keys with one hash

`hashint8extended` folds the halves of a `bigint` with XOR, and sequence shares are 2^32 apart. So the n-th ID of one cell had the hash of
an ID near the n-th of another, and a neighbour's ordinary inserts were refused. No test had neighbours that insert parents with IDs from a share.
`timestamp` and `time` fold in the same way, and the hash of a `numeric` ignores its sign. The same equality made an UPDATE from one such
key to another skip its check, and made a second reservation look like a duplicate of the first.

| Option | Result |
|---|---|
| A hash that does not fold, in the same range | Not built. A range has 48 bits for the key: by calculation, 10^8 claims refuse one insert in 3 million. Stored reservations and released keys have no text from which to compute a new hash. |
| Compare the recorded text after a conflict | Not built. The neighbour still waits for the mover, and a probe that conflicts is not inserted, so it no longer excludes a real claim. |
| A range over the key's text | Not built. Its size is unbounded, and a nondeterministic collation has no canonical text. |
| **A second column in the exclusion constraint, with 63 bits of SHA-256 over a canonical text** | Chosen. An unbounded range is the old meaning, so stored claims and trigger functions that are not yet replaced stay safe. |

`Install` adds the digest to stored claims that have their key's text. A stored reservation keeps matching by hash until its import ends.

The other hashes were read for the same fault. The locks of a tenant hash its text to 64 bits. A false positive of the filter costs a query.
Verification passes an integer as the *seed*, which is not folded, and hashes the bytes of a timestamp; `hash_test.go` has those cases.
