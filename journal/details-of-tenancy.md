# Details of tenancy rules, references, sequences and preflight

The manual states what most users need. These passages have the rare cases, the methods and the costs behind its pages on the tenancy file and the checks of a move.
[The architecture](../docs/internals/architecture.md) defines their terms.

## The tenancy file

These passages supplement [tenancy.md](../docs/tenancy.md).

### Rules

| Rule | Meaning |
|---|---|
| `root: {table, key}` | The table of tenants. Unless it is listed under `tables`, each row belongs to the tenant in its `key`. |
| `remap: true` | Beside `column`, `parent` or `any_of`, or alone to keep the default rule: `--on-collision remap` may shift the table's keys. See [collisions.md](../docs/collisions.md). |
| `{kind: shared, ...}` | `shared` with [`unreferenced: stay`](../docs/shared-rows.md), or `immutable: true` and its [`copy`](../docs/shared-rows.md). `remap: true` only keeps the [check of old IDs](../docs/collisions.md) for a tenant that an earlier release has remapped. |

A column that a rule names must exist on every cell that has the table.

### Trees and cycles

A `parent` rule may name its own table, and tables may name each other, to any depth. A walk to the owner skips
the rows that it has visited, so it also ends on cyclic data.

A row that names another row as its parent is never a tenant, even if that parent is missing. If top-level rows have
a marker instead of NULL, write `when: {parent_id: 0}` beside `column: id`.

### Sequences

A `uuid` key can have `_` or nothing for its hyphens. A text key must appear as it is stored; a move refuses a name that differs only in case or punctuation.

A move creates a `tenant` sequence on the target with the source's options, owner and privileges. If the cell's role is not a member of that owner, the plan prints
the statements to run. The cutover, also that of a revert, copies the position, in two more round trips and a wait for the target's standbys. An open transaction that has called `nextval`
makes the attempt fail after 100 ms, and it is repeated. A write that the cutover refuses can leave a gap, as a rollback does.

The old cell keeps the sequence, at its last possible value, so a late `nextval` there fails with SQLSTATE `2200H` instead of repeating a number. That holds from the seal on,
and an aborted attempt restores the position. A router repeats such a statement on the new owner, or fails it with `40001`.
`CREATE SEQUENCE` with a tenant's name is a write of that tenant: a cutover waits for it, and any cell but the owner refuses it.

While the tenant has a second copy, a migration fails on that copy's cell if it creates the tenant's sequence (`40002`) or calls it (`2200H`). That includes `cellshift migrate`.
Purge or abort their moves and repeat it, or let the migration skip them with `cellshift.is_owned`. A migration may drop such a sequence.

A text key must appear in a `tenant` sequence's name as it is stored. A `uuid` key can have `_` or nothing in place of its hyphens.
If you return a tenant to its old copy other than by a revert, `setval` its sequences to the highest numbers in use.

### Types

| Root key | Canonical tenant key | Tenant columns |
|---|---|---|
| `smallint`, `integer`, `bigint` | No `+` or leading zeros | Any integer type, `numeric`, or text in canonical form |
| `uuid` | Lower case | `uuid`, or text with hyphens in either case |
| `text`, `varchar` | As stored | Any text type, integer or `uuid` |
| `char(n)` | Without padding | The same |
| `citext` | Lower case | The same |

A domain counts as its base type. A `parent` column can differ from its key in the same ways; text that is not a valid
key names no parent. `when` compares text, integer, boolean, `uuid` and enum columns, and any column with `null`.

### Tables

| Table | Treatment |
|---|---|
| Partitioned | Partitions follow the root table, and take no rule. A foreign table as a partition of an owned or shared table is refused. |
| No primary key | A unique index on columns with a valid NOT NULL identifies a row. Without one, the table is a multiset and duplicates are kept. |
| An extension's table | Never moved. If it has a default column or a foreign key to an owned table, it blocks moves until it is listed as `local` or leaves the extension. |
| A view, a temporary table | Ignored. |

Index every `column` and `parent` column. Without an index, finding a small tenant's rows scans the table.
Without a foreign key as well, so does each chunk of the parent table, on the target.

If a partitioned table is a parent, its `key` may be the first column of a unique index, but the application must keep that column unique.

### Mistakes

The file can be UTF-8, or UTF-16 with a byte order mark, with either line ending. Its size limit is 1 MiB.

### `tenancy infer`

The command reads the catalog, the root table, one row of each lookup table, and up to 100,000 rows of each type column. Run it on a database that has
data. `--key` names a tenant key other than the primary key. `--shared TABLE` names a table that no tenant owns.

```sh
cellshift tenancy infer --dsn "$CELL_1_DSN" --root org --column repo_id=repository --column trace_id=none --previous tenancy.yaml > next.yaml
```

`--column` answers once for every column of that name that has no foreign key. `--previous` keeps the entries that you have changed, added or deleted in an earlier draft,
and its `--column` answers. Repeat the other flags, and write to a new file, because the shell empties the output file first.

| Comment | Meaning |
|---|---|
| none | The table's only mandatory foreign key that leads to the root, a foreign key to the root itself, or a known migration table. |
| `GUESSED` | The rule or reference rests on a column name, on optional columns, or on a choice between parents. The comment says which. |
| `UNCLASSIFIED` | Nothing leads to the root, the table looks like a lookup table but is empty, it should be `global` but has no unique key, or it is a [sequence](../docs/tenancy.md) that no column uses. The line is commented out, so it blocks every move until it has a rule. |
| `to: UNRESOLVED` | A `*_id` column has no foreign key and its name matches no table, or some of its polymorphic types are unknown or can lie beyond the sample. The entry blocks every move, but no revert, until it names a table or `none`, or an unconditional rule reads the column. |
| `UNSUPPORTED` | Tenants appear to have [a schema or a database of their own](../docs/preflight.md). |

`tenancy apply`, `cell add` and `move plan` list what is still open. In a draft from an earlier release, the comments `# UNRESOLVED` and `# GUESSED: it references only lookup tables` block in the same way.

A column without a foreign key that is named after a table becomes a rule or an entry under `references`. A shared table becomes `global`, with its children and the
tables that it references, if several tenants reference one of its rows among the first 10,000 of each referencing table. `--global-home` names their cell. A table that references a
shared table, and that nothing else owns, gets a `parent` rule. `local` is never suggested for a table that references moved rows.

If a draft has such a table, its lookup tables become `global` too.

A column that is named after no table follows these conventions, unless over a tenth of its first 1,000 values name no row there:

| Column | Table |
|---|---|
| `issues.status_id` | `issue_statuses`, or the table whose column `type` has the class `IssueStatus` or `Status` |
| `issue_from_id`, `issue_to_id` | `issues` |
| `root_id`; `issue_parents.parent_id` | Its own; `issues` |
| `author_id`, `assignee_id`, `created_by_id` and other names of persons | `users` |
| `default_status_id` | The only table whose name ends in `_statuses`, unless it has a `status_id` itself |
| `repo_id` | The only table whose name is one word that starts with `repo` |

A polymorphic column gets a rule for each type that it has now. A row of another type has no tenant. Preflight refuses every type that has neither a rule nor an entry under `references`, and prints the lines.
It reads the whole table unless an index starts with the type column. A cutover or revert repeats the check, and waits.

`go test ./test/gitlab` moves a namespace under the GitLab example's rules, while subgroups pass between tenants. Its schema has only the tables and columns that those rules name,
unless `CELLSHIFT_GITLAB_STRUCTURE` names GitLab 15.3's `db/structure.sql`. The example has no `references`, and has not been run against the [reference checks](../docs/references.md) on that file. `move plan` refuses each column without a foreign key
that is named after a shared table, such as a `user_id`, and prints its entry. A row of a `local` table that references the tenant's rows also blocks the move.

### Limits

- Without a foreign key, a row on the target can name a missing parent whose key the moving tenant uses. Such a row fails the

- If rows with hundreds of child tables are created, deleted or transferred several times a second, the cutover waits until that stops.
- If a row passes between two tenants that are both moving to one cell, a move can fail with a collision. Start it again.

## References

These passages supplement [references.md](../docs/references.md).

### General

The checks, the copy of [shared rows](../docs/shared-rows.md) and a [remap](../docs/collisions.md) all use that one list.

### Declaring references

| Field | Meaning |
|---|---|
| `from`, `column` | The referencing table, and one column or a list. Inheritance children get their ancestor's entries. |
| `dangling: true` | Exception: the reference is not checked. After the move it can dangle, name another row, or violate its foreign key, so that the cell's dump does not restore. A remap still shifts it. |

### Rows without a tenant

A row for which its table's rule yields NULL stays on its cell. So a cutover waits if the tenant's session has written such a row during the move, until the row has an owner or is
deleted. A session is the tenant's if it goes through a router or has called `check_owner`.

A row's parent can be absent if its link has no foreign key, or if a write in replica role or with disabled triggers has skipped that key. Nothing says whose such an *orphan* is, and the tenant can insert that parent after the move. So unless a later `any_of` alternative gives it a tenant:

| The orphan | Result |
|---|---|
| Is on the source when the move starts, whoever has left it | Preflight refuses the move if the orphan lasts 2 s. The move and its reverse replication search again, and a cutover or revert waits for the orphans that they find. |
| Is left later, because the tenant deletes its parent or changes that key, or a session of the tenant or without a tenant writes it | A cutover or revert waits. |

Insert the parent or delete the rows. The wait has no time limit, and `move status` names the table. If such rows may stay on their cell, as those of a history, give the link `dangling: true`, whether or not it has a foreign key.

Any other row with NULL in all columns of its rule may be the tenant's too, and blocks the move, except in these cases:

| The row | Example |
|---|---|
| Another tenant's session has written it. The fence records that in `cellshift.row_creator`. | A neighbour's upload that is not attached yet |
| The target has it too, with its descendants that have no tenant. Timestamps, and the columns that a `compare` omits, may differ. | A built-in role |
| It has no creator, and a reference with `dangling: true` ties it to a row of the tenant. | |
| It has no creator, and precedes the move that is being reverted. | |

Every row of a polymorphic type that the file does not mention blocks a move too. Declare the rows that may stay:

```yaml
references:
  - {from: public.audit_events, column: organization_id, to: none}
  - {from: public.uploads, column: model_id, to: none, when: {model_type: [Visitor]}}
```

### What is refused

| Finding | Example |
|---|---|
| A resident's reference dangles on the target, and would name the tenant's row. Preflight [checks](../docs/preflight.md) this only for a `parent` rule. | |
| Only some partitions have a foreign key, and no entry says where it applies. | |

A move is also refused if a rule and a foreign key name different tables for one column, or if an undeclared column is named after a shared table, as `archive_id` is with `archives: shared`.

### When it is checked

| Step | Check | On a finding |
|---|---|---|
| `move plan` | A scan of the tenant's rows | The plan has a blocking problem. |
| `move start` | The same, but only of 1,000 rows of each table. With over 64 tables, a tenant below 100,000 rows and an automatic cutover, the chunks' check replaces it. | The move fails. |
| Each chunk, after its verification | The references from and to its rows, and those of the target's residents | The cutover waits, `move status` shows why, and the check repeats. Correct the data or the tenancy file, or abort. |
| Each round, also of reverse replication and in the pause | The references from the rows that have changed, from and to those that have left the tenant, to the values that they had, and to those that are new to the tenant | The same, also for a revert |
| Cutover, revert | Every chunk has passed since the last restart, restore or crash recovery of the owner's server. A tenant of up to four chunks, 64 MiB by default, is checked again. A larger one's chunks are checked again in the background, for 1% of the time, while its move waits. | The same |
| Each write during a move | The fence records another owner's new reference to a row of the tenant, the rows without an owner that no other tenant has written, and on both cells each change of a `reference` row. | The recorded rows are checked before each attempt, which also waits for an open deletion of a `reference` row, or of a referenced `local` or built-in one, on the target. |
| The pause | The newly recorded rows are checked, and the other referenced rows that do not move are compared again, beside the final round. For foreign keys, the target is checked once more after that round's commit. | The attempt is aborted. |
| Each round of an import or of reverse replication | A search for other rows whose foreign key names a row that the round deletes | The deletion is rolled back. The job retries until the reference is gone, and `move status` shows the row. |
| Each write to a cell with a copy of a tenant | The fence looks up the owner of each newly referenced row. A `local` table gets a trigger if it can reference an owned row. | The write is [refused](../docs/internals/fence.md), in the name of a tenant that the cell does not own. |
| Purge | A scan for rows that stay, before any deletion | The purge fails and keeps the old copy. Reverse replication has ended by then; a revert still works. |
| Each deleting transaction of a purge | A search for rows that reference the deleted ones | The transaction is rolled back, and the purge fails. Run it again after the correction. |
| Abort | The last two, for foreign keys only | The abort retries until the resident's reference is gone. |

A rule that gives the tenant further rows must be applied before the cutover. `tenancy apply` refuses it while such rows are on a cell
that holds the tenant's old copy, because they were never moved and the purge would delete them. Revert first.

### Cost

| Reference | Work |
|---|---|
| The rules give both rows the same owner, as with a table's only `parent` | None |
| To a `reference` table, or without a foreign key to a `local` one, of up to 128 KiB that is equal on both cells | One read of that table on each cell, and another in the pause |
| Any other, from the tenant's rows | One read of each chunk for all references with a key of one integer, `uuid` or text column, and an index lookup for each distinct key. Each other reference reads the chunk again. |
| To the tenant's rows, from a table of which it has an eighth, or without an index on the referencing columns | The same read, of all tenants' rows in the chunk's range. `move plan` names the missing indexes; without one, each 16 MiB that the purge deletes takes a scan. |
| Any other, to the tenant's rows | An index lookup for each of those rows |
| Rows without a tenant | In preflight and before each cutover, a search of each table whose owner columns can be NULL. It is a scan without an index on one of them. |
| Orphans, under a `parent` rule with a validated foreign key | One catalog query if the cell has a [record that the key holds](../docs/internals/replication.md). Otherwise the read of the next row, which makes that record. |
| Orphans, under any other `parent` rule without `dangling: true` | A read of all tenants' entries in an index on the link's column, 200,000 at a time, beside the copy and after each restart of the job. Without that index, one statement scans the table. `move start` also reads up to 2 million rows in its preflight. |

The checks are throttled. A round's check runs on other connections while the round writes. The pause has further round trips only for new keys that other rows can reference, for recorded writes, and for that last check.

A chunk's result is stored with its record, so a restarted mover and a revert do not repeat it. The exception is a table that has had a violation, or that names a row which does not move
and is not in an equal table: the mover keeps those keys in memory, so the next run checks that table again. After a remap, a revert checks every chunk.

### Limits

- One statement reads all rows that name one row if the tenant has less than an eighth of their table.

- If a row passes to the tenant during a move, an unindexed table of over 50,000 rows is not searched for older references to it. The purge finds them.

## Shared rows

These passages supplement [shared-rows.md](../docs/shared-rows.md).

### General

| Declaration | A row that the tenant references | Writes |
|---|---|---|
| `immutable: true` | Is [copied](../docs/shared-rows.md), like every other row of the table, and stays on the source. | INSERT only. UPDATE, DELETE and TRUNCATE fail with SQLSTATE `55000`; an UPDATE that changes nothing passes. |

### Immutable tables

Under `all`, each run of a move reads the whole table before its first chunk. Any session's insertion waits during the pause, and a cutover waits for the transactions that have inserted a row.
Use `referenced` for a large table, or if two cells can have the same unique value under different keys: such a collision fails a move or a revert.

A purge or an abort deletes no immutable row, except an unreferenced copy that violates a foreign key of its own.
An immutable row that the target already has must equal the source's, except in the columns that a [`compare`](../docs/references.md) omits. Such a table cannot be a `parent`, and is not remapped.
A move is refused if it would copy a row without its children: a table that is plain `shared` or has `copy: referenced` references it with `ON DELETE CASCADE`, or without being referenced by a tenant itself,
or is immutable too while tenants reference the parent directly.
After DDL has changed such a row, its copy is refreshed by UPDATE. If copies exchange the values of an immediate unique index, or change an identity or referenced column,
they are deleted and inserted again under the table's `EXCLUSIVE` lock, so that other tenants' foreign key checks wait and then succeed, or get `40001` under an older snapshot.
The mover waits 50 ms at a time for that lock, so a long transaction that uses the table on the target delays the move.

### Which rows travel

A move *assigns* these rows to the tenant, and from then on treats them as any owned row:

- the rows that the tenant's rows reference, by a foreign key, a `parent` rule or an entry under `references`, and those whose descendants they reference;
- the shared rows that an assigned row references, and those that reference it. A referrer that another tenant of the cell has created blocks the move instead;
- the rows that it has [created](../docs/shared-rows.md).

Rows whose `parent` is an assigned row are the tenant's as well. In an `any_of`, such a parent must follow the other rules.
A reference with `dangling: true` neither takes a row along nor keeps it back.

| Event | Result |
|---|---|
| The tenant references a further row, during the move or during reverse replication | The row is assigned and copied. |
| The tenant stops referencing a row | The row still travels, unless another tenant references it before the cutover. |
| Another row gets a key that the tenant has deleted or changed, before the cutover | It inherits nothing: it travels only for a reason above. Under `cellshift migrate` it replaces the tenant's row. |
| Another tenant references a row that the tenant needs, before the cutover | The write is accepted and the move fails. During reverse replication, the reverse job fails. |
| Any write to the row or its children, or a new reference to it, on the source after the cutover or on the target before it | [Refused](../docs/internals/fence.md), in the name of the tenant. |
| The tenant deletes a row, and then its copy is deleted | On the copy's cell, the key is free as after a purge. |
| Revert | The row returns with its changes. |
| Abort | The target's copy is deleted, and the source forgets the assignment. |
| Purge | The source's row is deleted. Another tenant can create a row with that key, through a router or after `check_owner`. Any other connection can be a stale one, and is refused. |

While it remembers such keys, the source looks up each write to a shared row, as during a move. To forget them, once no stale connection is left:

```sql
DELETE FROM cellshift.row_assignment WHERE tenant = '42' AND relation = '"public"."tags"';
```

After the purge, another tenant can reuse the moved rows' keys on the source, through a router or after `check_owner`. Any other connection could be stale, and is refused.
This protection costs a lookup for each write of a shared row. When no stale connection is left, you can end it:

```sql
DELETE FROM cellshift.row_assignment WHERE tenant = '42' AND relation = '"public"."users"';
```

### Created rows

A tenant can insert a row, and reference it only after a move. So the fence records the row's creator in `cellshift.row_creator`, also while no tenant moves.

| The inserting transaction | Creator |
|---|---|
| Came through a router with a tenant, or has called `cellshift.check_owner` before the insertion | That tenant |
| Is a move's | The moving tenant |
| Any other of a guarded role | The insertion fails with SQLSTATE `55000`, unless the transaction has run `SET LOCAL cellshift.without_tenant = on`, as for a sign-up. The row then has none. |
| Any other | None |

An update that moves a row to another partition counts as an insertion.

A created row travels without a reference. It stays if another tenant, or a row without a tenant, references it, also with `dangling: true`, or a shared row to which references tie it,
unless the tenant created it during the move: a tie to such a row then fails the move.

### Unreferenced rows

A further entry for a table may have only `unreferenced` or `copy`, as in `public.users: {unreferenced: stay}`, so the line that preflight prints can be appended to the file.

### The target has the key

| The target's row | Result |
|---|---|
| Equals the tenant's, no resident has created it, and no other row there references it | The move adopts it: it is the tenant's from then on. An abort restores the version from before the tenant's first change. If the table now refuses that, as when a resident has taken its unique value, it is kept in `cellshift.copy_audit_difference`. |
| Was left behind by the tenant's cutover in format version 2 or by a restore, is unchanged since, and no other tenant references it | The move replaces it, and keeps the old version in [`cellshift.copy_audit_difference`](../docs/recovery.md). |
| Was inserted by `cellshift migrate`, and only the tenant's copy references it | It becomes part of the copy, and is replaced by the owner's row. |
| Any other | A [collision](../docs/collisions.md). Use `--on-collision isolate`. A remap does not shift the keys of a shared table. |

If the target has an equal row that no tenant there has created or references, the move takes that row over.

### How it works

The table `cellshift.row_assignment` maps a table and a key to a tenant. It is the ownership rule of a shared table, so the fence, the
chunks, verification and the purge need no other code. On the target, a row and its assignment commit together. On the source:

1. Preflight follows all references of the tenant. `move plan` does the same, and the last concurrent plan deletes the assignments, which
   refuse no write while the tenant is `active`. When the export has begun, the mover drops those of rows that have changed since, and repeats the scan.
2. A transaction that writes or references a shared row takes a shared advisory lock on its key, and then reads its assignment.
   Nothing takes that lock exclusively. After 32 distinct keys it locks the table's name instead.
3. Each transfer also lists, in the same round trip, the referenced rows that are not assigned yet. The mover assigns them, waits for the
   transactions that hold their locks, checks that the tenant still needs them, searches for other tenants' references, and copies the rows.
4. The fence records another tenant's new reference to an assigned row. The seal fails while such a record is unchecked.

The pause has no further round trip, unless its final round finds the first reference to an older row. Then it takes 13 more, to assign that row and to copy it.

Index every column that references a shared table. Without an index, each search for other tenants' references scans the referencing table.

### Limits

- A row has no creator if it is older than format version 5 of the cell, or than a change of its table's key. A table that replaces another by name in one transaction inherits the creators.
- A reference to a shared row's descendant assigns the row only if each table between them has one `parent` rule and is no tree. Otherwise the move is refused, unless another reference assigns it.
- A REPEATABLE READ or SERIALIZABLE transaction gets SQLSTATE `40001` if it uses a row that was assigned after its snapshot. `move plan` causes that only while another tenant's move assigns rows on the cell.
- A neighbour's transaction that has used more than 32 shared rows gets `40001` at its commit if a move has taken one of them, or after `RESET ALL`. One without a tenant gets it only if that row has left, or after `RESET ALL`.
  If it is above READ COMMITTED, or has used about 60,000, it instead delays the tenant's new rows of those tables, and so the cutover, until it ends.
- Without a foreign key, a reference to an absent row is never refused. If it names another key than the primary key, a row that is created later does not follow it.
- In a table without a unique key on `NOT NULL` columns, rows that agree in up to eight key-like columns are assigned together.
- Preflight refuses a table whose key is `DEFERRABLE`.

- Without a foreign key, a reference to a row that the cell lacks is never refused.
- A REPEATABLE READ or SERIALIZABLE transaction fails with `40001` if it uses a row that was assigned after its snapshot.
- Another tenant's transaction that has used more than 32 shared rows fails with `40001` at its commit if a move has assigned one of them. Above READ COMMITTED, it can instead delay the cutover until it ends.

## Unique keys

These passages supplement [unique-keys.md](../docs/unique-keys.md).

### General

| These need no declaration | Example |
|---|---|
| It includes an identity column, or one whose default is `nextval`. Each cell has its own [share](../docs/sequences.md) of the sequence, unless that has `CYCLE` or belongs to an extension. | `id bigserial PRIMARY KEY` |

A revert needs no declaration. A key that a migration adds is found by the next move's preflight.

### A name that must be unique in the fleet

| To | Do |
|---|---|
| Take a name | On the home, run `INSERT INTO project_paths VALUES ($1, $2) ON CONFLICT (path, holder) DO NOTHING`. SQLSTATE `23505` means that another tenant has it. Then insert the project as usual. Both steps can be repeated. |
| Take a released name | Its key stays [reserved for 30 days](../docs/global-tables.md), so the tenant that held it gets `55000` when it takes the name again. To free it earlier, an administrator runs `SELECT cellshift.release_global_keys('project_paths')` on the home. |

While the home is down, no name can be reserved.

## Sequence shares

These passages supplement [sequences.md](../docs/sequences.md).

### General

From `cell add` on, each cell issues IDs from its own range, or share, of every sequence that supplies a tenant table or is [declared as a `key`](../docs/tenancy.md).
Shares lie above all IDs that any cell holds, and a range is never granted twice. A share is the sequence's `MINVALUE` and `MAXVALUE`, so PostgreSQL itself refuses any other value, and an insert costs nothing extra.

A sequence jumps to its new share. `cell add` and `tenancy apply` print their jumps first, and only that with `--dry-run`. The controller logs every jump before it makes it.
`SELECT * FROM cellshift.sequence_share` shows a cell's shares. `cell remove` restores each sequence's own limits, and leaves its position where it is. With `--force`, an unreachable cell keeps its share's limits, like [a dump](../docs/sequences.md).

| Sequence | Size of a share | After a move |
|---|---|---|
| `bigint` | 2^32 values, or twice the last share's consumption. The first starts above 2^33. | The tenant's IDs keep increasing. The target takes a new share if its own is below the source's; 2^53 allows for two million shares. |
| `integer`, `smallint` | 1/256 to 1/8 of the remaining range, by consumption | `integer` IDs keep increasing until a quarter of the range is granted, which takes about 55 moves to a cell with a lower share. Later and `smallint` IDs are [only unique](../docs/sequences.md). |
| `bigint` that an `integer` column references | As `integer` | As `integer` |

- A reference is a foreign key, a tenancy rule, an entry under `references`, or a name such as `project_id` for `projects`. An undeclared `integer` column
  such as `subject_id`, which is named after no table, counts for every table until it has an entry, such as `to: none`. `bigint` IDs keep increasing meanwhile, for at most 700 moves to a lower share.
  Shares stay within such a column until 99.9% of its range is granted, and the controller logs a warning with each one in the last 1/16. After that, `cell add` is refused and prints the entries,
  and a running cell passes 2^31, as it would soon without Cellshift.
  If another `integer` column or a 32-bit client holds a `bigint` ID, run `ALTER SEQUENCE ... MAXVALUE 2147483647` before `cell add`.
- A `key` sequence, or one whose value a default transforms, stays within `integer`, and within the width of `lpad` or `to_char`.
- A column's sequence may have another name on each cell, as after a table's renaming. A single partition's sequence needs the same name.
- Sequences of `reference`, `local` and unclassified tables, and `CYCLE` sequences, are left alone.
- When less than 1/64 of a sequence's range is left, `cell add` refuses a cell that is far behind. The other cells get shares until the range ends,
  and then `2200H`, and the controller logs a warning. Convert the column to `bigint`.

The authority stores all shares in one compressed etcd value, which has room for about 40,000 sequences.

The shares of a `key` sequence, and of one whose value a column's default transforms, as with `lpad`, also stay within the `integer` range. Each such share takes 1/256 to 1/8 of the remaining range.
Unless the sequence is under `unordered_sequences`, a move is refused once a quarter of an `integer` sequence's range has been granted, or a `bigint` sequence has used 15/16 of the `integer` range while an `integer` column is undeclared.

### Grants

The controllers replace a share within about a second when a quarter of it is left. They also replace it after a failover, after explicit IDs above the shares or inside the cell's own,
and at the cell's first restart after a move from or to it, because a restore of its files looks like a restart. A cell that uses up its share without the controllers,
or in one statement, gets `2200H` from `nextval` until the next grant, which is twice as large.
That includes a transaction that has restarted the sequence, if `track_counts` is on.

A grant runs `ALTER SEQUENCE`, which waits for the open transactions that have used that sequence. Later calls of `nextval` wait behind it, so Cellshift limits that delay:

| The transactions that have used the sequence | Result |
|---|---|
| Last a few milliseconds | The first request succeeds, within 20 ms. |
| Overlap and last up to 500 ms, or follow each other and last up to 4 s | Requests with a growing timeout follow each other. `nextval` waits for at most 500 ms. |
| Last longer | Cellshift makes no request, and nothing waits. A cutover to that cell, a purge on it, `cell add` and `cell remove` wait or fail, and name the sequence and the oldest transaction. |

If such transactions never stop, let a grant block `nextval` for longer, up to `5s`:

```yaml
sequence_lock_timeout: 3s
```

A grant may wait ten times as long if less than an eighth of the share is left, or if the share is no longer valid, as after a failover.

A grant may wait ten times `sequence_lock_timeout` if less than an eighth of the share is left, or after a failover.

### setval and RESTART

`RESTART` and `TRUNCATE ... RESTART IDENTITY` return to the start of the share. A purge raises that start above the values that the cell has issued, since the purged tenant still has them.

### Migrations and dumps

| Change | Result |
|---|---|
| A sequence for a new column of a table with an owner rule or a default column, or a new `key` sequence | It gets a range of its own on each cell, in the migration's transaction: 16 million `bigint` values, or 1/512 of what a narrower column or default can hold, which is 4 million for `integer` and 63 for `smallint`. From the ninth cell on, the narrower ones are 1/31 of that. A share follows at the next periodic check, normally within 10 s. |
| A sequence for an existing column, as with `ADD GENERATED ... AS IDENTITY` or `SET DEFAULT nextval(...)` | The statement fails with `40002` until the migration [declares the column's highest ID](../docs/sequences.md). |
| Existing rows that come under a sequence, as with `ATTACH PARTITION`, `INHERIT`, or a new tenant column or name that makes their table a tenants' table | The same. |
| A sequence that replaces a column's sequence, or one of the same name | It continues in the last fifth of that share, whatever its `START`. |
| `RENAME`, `AS bigint` | The sequence keeps its share. |
| `MINVALUE`, `MAXVALUE`, `NO MINVALUE`, `NO MAXVALUE` | The option becomes the sequence's own limit, and the controllers apply a share again within about a second. Until then, nothing keeps the sequence from another cell's IDs. |

The last form lets a migration draw more values than its range has. Preflight reports the collisions that this can cause.

A schema dump of a cell has that cell's limits. `cell add` recognises them in a new cell, and replaces them. Any other database from such a dump
ends at the share's last value, until you run `ALTER SEQUENCE ... NO MINVALUE NO MAXVALUE` there.

To restore data from an old dump or from another cell's, remove the `SEQUENCE SET` entries from the output of `pg_restore --list`, and pass the rest to `--use-list`.

### A sequence for an existing column

- Use the same value on every cell: the highest `max(id)` of any cell, with a margin for the IDs that the application still chooses. For a default such as `lpad(nextval(...)::text, 6, '0')` it is the highest number in those texts, for a descending sequence the lowest, and for a column without values 0.
- A column needs no declaration if the same statement creates it, or the same transaction does and has not written the table. A sequence that has been called or set before its first column needs one even then.
- A sequence that replaces one with a share needs none, nor does one that already supplies another column of the table. One that supplies another table keeps its range, and the value then bounds the IDs that it has not issued.
- A table that is attached needs none if it already has that sequence, as after `LIKE ... INCLUDING DEFAULTS` or `DETACH PARTITION`. Otherwise the parent's sequence keeps its range, which must lie above the value.
  So give a new parent's sequence a `START` above it, or add the default after the partitions.
- IDs that a migration copies into a column after it has got its sequence, and those of a column that only a function or the application fills from a `key` sequence, are explicit IDs, which the controllers [notice at their next check](../docs/sequences.md). To keep the first ranges above them, give the sequence a `START` that is equal on all cells.

## Sign-ups

These passages supplement [sign-ups.md](../docs/sign-ups.md).

### General

| Key | Cells that accept it |
|---|---|
| A number that is reserved for the key's sequence | The cell whose current [share](../docs/sequences.md) contains it, or that has issued it from one of its last eight ranges |

The new cell accepts chosen keys once the controllers have closed every other cell and registered its keys, so that change waits while a cell is unreachable.

It also refuses a database that has the key of another cell's tenant. A cell of format version 5 or earlier accepts every key until a controller has upgraded it.

The key's sequence is the one in the default or identity of the root's key column, or else the one that is `OWNED BY` that column. From the second `cell add` on, its numbers from the lowest share upwards are reserved.
They stay reserved if the sequence is renamed or dropped. After a migration has added the sequence, only the sign-up cell accepts its numbers until a controller has reserved them, normally within 10 s.

Fixtures with small keys, and a restore of registered tenants, are not affected. To import tenants with higher keys, run `tenant create` for each, or apply `sign_up_cells: ["*"]` for the time of the import.

## Collisions

These passages supplement [collisions.md](../docs/collisions.md).

### Refuse

[Preflight](../docs/preflight.md) compares every unique index and exclusion constraint, including partial and expression
indexes, `NULLS NOT DISTINCT`, collations, and indexes on single partitions. An old copy of the tenant on the target
is not a collision. `move plan` compares every key. `move start` compares up to 2 million, the smallest tables first. It samples the other tables, and any whose keys it would read from a heap above half of the source's `shared_buffers`; the copy
then fails at their first collision. So run `move plan` before a large move.

Under a `parent` rule without a foreign key, a neighbour's row that names one of the tenant's parent keys is a
collision too. If the row commits first, the move fails. If the move imports the key first, the neighbour's write is
[refused](../docs/internals/fence.md) with SQLSTATE `40001`.

### Isolate

| Copied from the target's database | Not copied |
|---|---|
| Schema, extensions, owners and grants | Rows of tenants; the move copies the `shared` rows it needs |
| Encoding, locale, tablespace, database and role settings | Publications and subscriptions |
| Rows and sequence values of `reference` and `local` tables | Those of their rows that have a foreign key to a row that is not copied |
| [Global tables](../docs/global-tables.md), which are then replicated | The optional grants in `pg_catalog` to [a role without superuser](../docs/privileges.md). Repeat them in the new database. |
| Materialized views, which are refreshed | The `cellshift` schema and its triggers, which are installed anew |

Built-in rows, which are in an owned table but belong to no tenant, are copied from the source. That scans the tables whose rule can yield NULL.
A row that references a shared row or a tenant's is left out, and the plan refuses a tenant that references such a row.
The move is refused if a `local` or `reference` row that only the target has references a built-in row that differs on the source. Dates, times and the columns that [`compare`](../docs/references.md) omits may differ.

The controller's host needs `pg_dump` and `pg_restore` of the server's major version or later. They are found
through `CELLSHIFT_PG_BIN`, `PATH` and the usual package directories, and get the password in their environment.
The role in the DSN of `cell add` needs `CREATEDB`. It must also be able to create [event triggers](../docs/privileges.md). The database is built under a temporary name, so an interrupted command can be repeated.
It is not built while `cellshift migrate` runs. If an earlier move has left it and it is no longer a cell, the move fails until you rename, drop or add it.

### Remap

For each marked table, one offset is added to the IDs from before the cells had sequence shares. IDs issued from a
share are unique already and keep their value, so the order of IDs is preserved. The shifted range lies above the
target's old IDs and below every share. A table whose old IDs do not overlap the target's is not shifted, and all
tenants from one source cell get the same offset.

| Shifted | Not shifted |
|---|---|
| The integer column of the marked table's primary key | The tenant key |
| Every [reference](../docs/references.md) to it, directly or through other keys | IDs inside JSON, arrays or longer text |
| Polymorphic references only under their `when` | Columns that are not declared as references |

Preflight refuses a remap if a collision remains after the shift, if it would shift a `shared` table, if the IDs do not fit below the shares, or if a
referencing column is generated, belongs to an immutable table, references two shifted tables at once, or is a
polymorphic part of its own table's key. A row inserted during the move with an explicit ID inside the reserved
range fails the move.

Preflight also refuses an undeclared column whose name ends in `_id`, `_ids` or `Id`, if it is named after a shifted table, or holds
integers and is named after no table. It prints the entry to add under `references`: the table, or `to: none`.
A reference to a row that does not move, such as a built-in row of a shifted table, would be shifted too, so it is refused as missing.

Verification compares the shifted source rows with the target. It omits the generated columns of tables with shifted
columns. `move revert` restores the old IDs. So does a `move start` to the previous owner while reverse replication runs, because it
takes that job over. Any other later move keeps the new IDs.

### Old IDs

An ID that the application has read before the cutover names another tenant's row on the target. The fence refuses a write with it if the
setting `cellshift.tenant` names the remapped tenant. Routers assign that setting; a direct connection must call `check_owner` or run `SET LOCAL cellshift.tenant = '42'`.

| A write with an ID in the tenant's old range | Result |
|---|---|
| Updates or deletes another tenant's row that has or references the ID | Refused |
| Inserts the tenant's row with the ID, as an upsert does | Refused while a row has the ID's new value |
| Adds a reference to the ID | Refused, unless the ID's row is the tenant's or has no tenant |
| Updates, deletes or references the ID of a `shared` row that an earlier release has remapped | Refused while a row has the ID's new value, since a shared row has no owner between moves |

Tables that no `remap: true` concerns have no such check. The others test one constant, and only a remapped tenant's writes query the mapping.

- A read. `SELECT … WHERE id = $1` returns the resident's row, or no row; a query that also tests the tenant returns no row. Routers do not parse IDs, and
  no trigger sees a read. They only refuse to replay, across the cutover, a transaction that may hold such an ID.

The check also refuses a deliberate use of the row that now has the ID. When no client holds an old ID any more, end it on the target:

```sql
UPDATE cellshift.key_mapping SET refuses_old_ids = false WHERE tenant = '42';
```

### Querying the mapping

The target stores the mapping in `cellshift.key_mapping`, readable by the cell's administrator role. `epoch` is the
epoch of the tenant's route after the move. It advances with the route when a later cutover's commit is rolled back.

To find the new ID of note 1234, run this on the target, with the role of `cell add`:

```sql
SELECT CASE WHEN 1234 BETWEEN first_id AND last_id THEN 1234 + id_offset ELSE 1234 END
FROM cellshift.key_mapping
WHERE tenant = '42' AND table_schema = 'public' AND table_name = 'notes'
ORDER BY epoch DESC LIMIT 1;    -- the latest move
```

## Values

These passages supplement [values.md](../docs/values.md).

### Encodings

Both cells must have the same database encoding; any encoding that PostgreSQL can convert to UTF8 works, and so does
`SQL_ASCII`. Rows and keys keep their bytes, including those that have no Unicode equivalent or two codes. The tenancy
file, the command line and the API use UTF-8 for names and tenant keys. In messages, a byte `0xNN` without an equivalent
appears as the private-use character `U+10FENN`.

For a database that is not UTF8, the cell's DSN cannot use `channel_binding=require`.

### Types

Tables are copied in binary, unless a column's type has no portable binary form. That includes `interval` if only one cell runs PostgreSQL 17 or later, so a revert fails on an infinite one. `xml` is copied and compared as the stored
text, with its declaration, also in domains, arrays and composites.

A table without a key is compared and replaced in groups of rows that agree in up to 8 columns: integers, UUIDs, times, text and
booleans first, then `numeric`, floats and `inet`, and `jsonb` if the table has no time column. A change copies its whole group again.

### The application's expressions

Cellshift's own statements resolve names only in `pg_catalog`, and ignore the database's timeouts.

### Indexes

An index's entries on the target are those of the owner's settings too. Before a cutover, the mover therefore checks every row of the tenant, and of `immutable` tables, in each index that calls the application's functions.
Preflight checks a sample. An entry depends on the session in two cases:

- It changes with one of up to four values of `TimeZone`, `DateStyle`, `IntervalStyle`, `default_text_search_config`, `extra_float_digits`, `bytea_output`, `xmlbinary` or `quote_all_identifiers`,
  or of a parameter of an extension that the function uses, such as `pg_trgm.similarity_threshold`. That parameter must have the extension's name as its prefix, and must not be a string.
- The source of the function, or of one that it names, uses `current_setting` of a parameter that it does not set, the current role or schema, a format of the locale, or a function name that several schemas have.

The source's B-tree must then find the row under the owner's settings, within 500,000 entries for the rows of one round. A dependent predicate, or a dependent index of another kind, never passes.
Any other B-tree must find the row too, unless its value has 100 entries or more.
The cutover waits until you run `ALTER FUNCTION ... SET` and `REINDEX` on every cell.

An index must not call a `LANGUAGE sql` function whose body needs `search_path`; PostgreSQL cannot restore or autoanalyze such a
table either. Preflight refuses it until you run `ALTER FUNCTION ... SET search_path FROM CURRENT`.

### Privileges

The owner's role is no security boundary: a function can return to [the role under which Cellshift works](../docs/privileges.md).
Under `FORCE ROW LEVEL SECURITY`, or if the owner is privileged, the expressions run as that role, with the owner's settings.

### Data errors

| Error | Effect |
|---|---|
| The target refuses a row (a check, a missing partition, a domain, a function's exception, an oversized index entry), or stores another value | The mover finds the row by bisection, in transactions that it rolls back. Because a migration may be under way, it retries for as long as the move had been running, between 5 s and 15 minutes, and `move status` shows the error. Then it fails the move with the table, the key and the cause. An error that has not recurred for a minute is forgotten. |
| A collision, or a key outside the range of a remap | The move fails at once. |
| A logged key that its column's type refuses, as after `ALTER COLUMN ... TYPE` | The key names no row and is dropped. A migrated table is verified again. |

## Preflight

These passages supplement [preflight.md](../docs/preflight.md).

### Blocking checks

| Check | Refuses when |
|---|---|
| `settings` | `wal_level` is not `logical`, `max_slot_wal_keep_size` is absent or above twice the WAL budget (except for a revert), there is no WAL sender, free replication slot or free replication origin (also on a standby), or `output_plugin_libraries` lacks `pgoutput`. `synchronous_standby_names` has `*` or `cellshift` without `ANY`, so the server could wait for a mover instead of a standby. |
| `privileges` | The cell's role lacks `REPLICATION`, `pg_read_all_stats`, `CREATE` on the database, `SET` on `session_replication_role`, or a privilege in `pg_catalog` that `PUBLIC` has lost. Or, except in a revert, a cell lacks the [event triggers](../docs/privileges.md), or a role must be [a trusted owner](../docs/privileges.md). |
| `roles` | A role of the application is [neither guarded nor declared unguarded](../docs/roles.md), its guard is not in effect, `PUBLIC` can use a tenant's table, or a session from before the guard remains. A revert skips this check. |
| `tenancy` | A table or a [sequence](../docs/tenancy.md) has no rule, a column is `UNRESOLVED`, or the cell's role cannot create the tenant's sequence on the target. |
| `schema` | Tables, columns, types, enum labels, keys, or unique and exclusion constraints differ, or a table is unlogged on the target only. Or the target lacks a valid equal of another index of the source. Or a [definition](../docs/schema-comparison.md) differs that changes what a client reads or may write. |
| `migration-history` | The table of a known migration tool, such as `schema_migrations`, has fewer rows on the target, as after `pg_dump --schema-only`. Its name under `allowed_differences` is `table public.NAME: migration history`. |
| `type-origins` | A type, table or view was created under different names on the two cells, so routers would show [another OID](../docs/session-state.md) for its type after the move. Run the printed statement on the target, or add `type public.NAME: OID` to `allowed_differences`. Partitions are not compared. |
| `isolate` | The tenant references a row without a tenant that its [new database](../docs/collisions.md) would lack. |
| `reference` | The move or the purge would break a reference, a rule contradicts a foreign key, a [row without an owner or without its parent](../docs/references.md) may be the tenant's, or a [polymorphic type](../docs/tenancy.md) lacks its rule. See [references](../docs/references.md). |
| `constraint` | A row of the tenant violates a CHECK or NOT NULL constraint of the target that is `NOT VALID` or absent on the source. Each such constraint costs a scan of the tenant's rows. |
| `sample` | The target refuses, or computes other generated values for, one of 16 rows per table that are copied and rolled back. It only warns about a refusal in a table that calls the application's functions, which may read other rows. `move start` skips it below 100,000 rows. |
| `remap` | With `--on-collision remap`, a reference cannot be shifted, a column that is named like a reference is not declared, or no unused range is large enough. |

`cell add` runs the `version`, `settings` and `privileges` checks, refuses [several table owners, and an application's functions in the schema,](../docs/privileges.md) until their roles are declared, and looks for [subscribers](../docs/coexistence.md) that it would stop. It also warns if `max_connections` is below 300; see
[deployment](../docs/resources.md).

### Unsupported features

| Feature in a moved table | Reason | Remedy |
|---|---|---|
| A column of type `oid` or `lo`, or an array or domain of one | Large objects are not moved. | Use `bytea`, or `bigint` for a plain number. |
| Any large object in the source's database | A column of any type, or a document, can hold its OID. | Store the content in a column, and run `lo_unlink`. If no tenant uses one, add `large objects` to `allowed_differences`. |
| A `shared` table with only nullable unique keys or columns | The tenant's rows cannot be told from the others. | Add a primary key, or `NOT NULL`. |
| A partition that is a foreign table | Its rows cannot be fenced. | Detach it. |

### pg_cron

A job runs on one cell, so it would stop for a tenant that leaves. Each active job in the source's database needs one with the same schedule, role and command
in the target's. Their names may differ. A cutover repeats the check. `cron jobs: NAME` under `allowed_differences` exempts one job, and `cron jobs` all.

Cellshift reads `cron.job` in the database that has the extension, which can be another one of the server. If its role cannot log in there, lacks `USAGE` on the
schema `cron`, or does not bypass row security, the move is refused with that remedy.

An [isolated database](../docs/collisions.md) gets neither the extension nor jobs. The first move creates the database and is refused; schedule the jobs with
`cron.schedule_in_database`, and start it again. Other schedulers are not checked.

### A schema or database per tenant

A move copies only rows that a rule selects, so it refuses a tenant that has a schema or a database of its own on the source. It recognizes
one by a name that is the tenant's key or a text value of its root row, if one of these holds:

- the name has a prefix such as `tenant_`, `org_` or the root table's name;
- the root's column is called like `schema_name` or `db_name`;
- a second tenant has a schema that is named in the same way, or a database with exactly such a name.

A schema whose tables all have `column` or `parent` rules moves normally. A database on another server cannot be seen.

### Advisory checks

| Check | Reports |
|---|---|
| `index` | A tenant column, parent column or [searched referencing column](../docs/references.md) that starts no index on the source, with the `CREATE INDEX` statement. |
| `settings` | `wal_buffers` below 64 MB on the target. |
| `writeback` | A cell without [the flush function](../docs/throttle.md), for a tenant above 512 MiB. |
| `preparation` | WAL settings of the target that slow the move, with the duration after [`cell prepare`](../docs/throttle.md). |
| `schema` | A role that the target lacks. |
| `materialized-view` | Each view that the move will [refresh](../docs/schema-comparison.md). |
| `collation` | Different default collations, where the tenancy file allows them. They can change the application's sort order. |

### Estimates

A table's row count is exact up to 4,000 rows of the tenant. Above that it comes from a sample of 128 pages, or
from the planner if the sample has too few of the tenant's rows. Bytes exclude indexes.

| Estimate of `move plan` | Method |
|---|---|
| Shortest duration | 80 MiB or 200,000 rows per second |
| At the steady rate | The throttle's default rate, or less if the target's WAL settings limit it |
| Longest duration | The [throttle's](../docs/throttle.md) minimum of 8 MiB or 25,000 rows per second, plus 60% for verification and vacuum |
| Space on the target | The rows, and the tenant's fraction of the source's indexes |
| WAL on the target | The rows, and three times the indexes. Frequent checkpoints add page images. At most `max_wal_size` plus `wal_keep_size` of it is on disk, unless a slot or the archiver falls behind. |

With `cell add --capacity`, a move is [refused](../docs/resources.md) if the target would be more than 90% full. It counts the target's database, the WAL that
Cellshift's slot retains, and what its running moves have yet to copy. It does not count queued moves or the server's other databases.

### Cost

Preflight uses up to 8 connections per cell. All concurrent runs of one mover share 16 beyond their first.
They stay open for 10 s, for the next move. The checks of a move, unlike those of `move plan`, are [throttled](../docs/throttle.md).

| Situation | Work |
|---|---|
| The index contains the columns that decide the owner | None. |
| The tenant has up to 4,000 rows in the table | One read for all indexes of the table, and a lookup of those keys. Eight tables share a round trip. |
| An integer key whose ranges on the two cells are disjoint, or an empty target | Up to 16 index seeks. |
| Any other index | The smaller side is scanned in ranges of 8 MB, each under its own snapshot, and its keys are looked up on the other side in batches of 10,000. |

`move start` scans at most 2 million rows for collisions and `NOT VALID` constraints, and samples the remaining tables, because the copy checks every row again. With `--on-collision isolate` it
compares all keys. It always reads all of the tenant's references to [shared rows](../docs/shared-rows.md), and the target's rows under a `parent` rule without a foreign key.

Counting stops at 100,000 collisions per constraint.

| Tenant, in 400 tables that each have a globally unique random key | Duration |
|---|---|
| 20,000 rows (10 MB) | 0.26 s; 0.36 s at a load average above 100 |
| 4 million rows (1.9 GB), with 2 million rows on the target | 2.4 s at a load average of up to 70; 5.3 s above 100 |

Measured with PostgreSQL 18 on a shared 32-core machine, by `go test ./internal/preflight -run '^$' -bench MoveSetup`.

## Comparison of the cells

These passages supplement [schema-comparison.md](../docs/schema-comparison.md).

### Equal definitions

A difference fails `move start`. One that appears later delays the cutover, since a migration reaches one cell before the other.

| Object | Compared |
|---|---|
| Table | The order of columns, row security, policies, owner, privileges (also of columns), defaults, generation expressions, `NOT NULL`, identity, checks, foreign keys, the expressions, predicates and validity of unique indexes, triggers, rules, inheritance |
| Index that is not unique | The target needs a valid one with the same method, keys, operator classes, order and predicate, under any name. It may have more. The difference is named `table public.NAME: index INDEX`. |
| `local` table | As a table, without those indexes, and its existence and columns |
| Partition | Its own access rules, constraints, unique indexes and triggers, if both cells have it |
| Partition bounds | The target must accept each row that the source would accept from the tenant, in any layout. The difference is named `table public.NAME: partitions`. |
| View, materialized view, foreign table | Query or columns, options, owner, privileges, triggers and rules |
| Function, aggregate, operator, cast | Signature, body, attributes, settings and privileges |
| Type, collation, text search object | The definition, with a domain's default and checks |
| Sequence, schema, extension | Existence; the privileges of the first two. The target's extension must not be older. A [tenant's own sequence](../docs/tenancy.md) is not compared. |
| Role on both cells | `LOGIN`, `SUPERUSER`, `BYPASSRLS`, memberships and settings |
| Database | Default collation, privileges, and the settings that the server and the database give to a session |

A setting counts if it changes results: `search_path`, `TimeZone`, `DateStyle`, `lc_monetary`, the default isolation level and the like, and custom settings of a
role or database. Messages show neither a custom setting's value nor a function's body.

These are no differences:

- an object other than a table that only the target has;
- the names of constraints, `NOT VALID`, and which superuser owns an object;
- Cellshift's objects and role, and extensions for administrators, such as `pg_stat_statements`;
- text that PostgreSQL prints in another way in another version, or after a restore from a dump. The target parses both
  versions, in temporary objects that it rolls back, so Cellshift's role needs the privilege `TEMPORARY` there.

A custom setting in `postgresql.conf` is compared if a function or a definition reads it by a literal name.
Preflight's refusals of unsupported features and undeclared references apply before each cutover too.

Name an intended difference in the tenancy file. The refusal prints the line. An object's name covers all of its properties, and `*` matches any text.

```yaml
allowed_differences:
  - "view monitoring.*"
  - "database: setting app.shard_id"
  - "table *: owner"
```

A mover compares two cells again only when one of their catalogs has changed. Inside the pause it reads a digest of
each, concurrently with the final round, and aborts the attempt if a definition has changed since the comparison.

### Planner statistics

Before the cutover, the mover analyzes each table whose statistics the tenant changes: all columns, expressions and extended statistics, at the target's own
statistics target, and a partitioned table's parent too. That is a table in which the tenant has at least 200 rows and a thousandth of all rows, and also a tenth of them or
3,000 rows, with 3,000 more for each partition. Otherwise it analyzes only the partitions in which a tenth of the rows have changed.

If a lock prevents that, the cutover waits for up to a minute while the mover retries. If an index expression fails, the mover analyzes the columns alone.
The cutover then proceeds, and `move status` has a warning with the table and the error. Run `ANALYZE` on that table yourself. `immutable` and `global` tables are left to autovacuum.

A table with a BRIN index or a clustered index is copied by one stream, in its physical order. That order is lost in free space that the target reuses, and between the
chunks of a random key if the tenant has rows on less than one page in 64. On a target with rows, run `brin_summarize_new_values` or a vacuum for a large table, since queries read all ranges without a summary.

### Materialized views

Before the cutover, the mover refreshes each of the target's materialized views that reads a moved table, calls one of the application's
functions, or is populated only on the source. `move plan` lists them. A view with a unique index is refreshed concurrently. Any other
blocks its readers, so on a cell that owns tenants its refresh is cancelled after 2 s, and the cutover waits for a unique index. Each refresh on the source before the seal makes the mover repeat this. After two repetitions it holds the source's
refreshes, for its own refresh and up to 30 s more, and at most three times. A refresh that is not concurrent extends the hold to all views. A refresh on the target ends the hold and delays the cutover, if `hide_unowned` hides the tenant from it. A move is refused if the application's row security applies to such a view's owner.

A purge or an abort refreshes the views of its cell in the same way. If that fails, the mover logs a warning, and the view keeps the tenant's rows until its next refresh.
To refresh a view yourself, add `"materialized view public.NAME: content"` to `allowed_differences`.

### Routers can log in

If no router has served the tenant, they try each role of a users file that has at most 16. A role that cannot log in to the source either is ignored.

A router that does not answer within 4 s is left out until it reports to a controller again. Direct connections are not checked.

## Global tables

These passages supplement [global-tables.md](../docs/global-tables.md).

### General

Under an exception handler for `OTHERS`, which would hide that, the SQLSTATE is `P0004`.

### Promises

| Promise | |
|---|---|
| A replica shows the home as of one instant, and never goes back. | It usually lags by tens of milliseconds. `SELECT cellshift.wait_for_global_tables()` waits until it is current. |
| A tenant never reads an older row than it has read before, also across a move or a revert. | After the seal, the cutover waits until the target is as new as the source. A router follows each statement with a check, in the same round trip. It repeats a READ COMMITTED request that has used a global table and ends after the seal, or refuses it with `40001` if results have been sent. It withholds the end of the response to a `CALL` or `DO` that has outlasted the seal until the new owner is current, and ends the session with `08007` after 5 s. A direct connection can still read a newer row on the old cell, unless its transaction ends with `check_owner`. |

`test/global` checks recorded histories against the table above, across moves, failovers and a new cell. `test/django` runs Django's own authentication.

### Deletions

The home cannot see the other cells' rows. So a row that other tables can reference is deletable only if no such reference can stop the deletion:

| References from tables that are not global | `DELETE` on the home |
|---|---|
| None | As usual |
| Foreign keys with `ON DELETE CASCADE`, or `SET NULL` on columns in which no constraint or partition key can refuse a NULL; and the same for every table that a cascade reaches | Accepted. Each replica repeats it, with its foreign keys and the application's triggers. |
| Any other foreign key, or an entry under `references` without `dangling: true` | Refused with SQLSTATE `55000`, also for a row that nothing references. The error's hint has every `ALTER TABLE` statement and entry that makes it possible. |
| Any, with a trigger that [cannot run on every cell](../docs/global-tables.md) | Refused with `55000` |

Django creates foreign keys without an action, so its users cannot be deleted until you [follow the hint](../docs/applications.md). A change of a referenced key, and `TRUNCATE` or a deletion in replica role on a referenced table, are refused too.

The actions skip a move's copy, which receives the owner's result with the next round. So a deletion costs a move nothing, and a paused copy can violate those foreign keys.
A deletion waits for a cutover attempt from or to its cell. The copy is verified again only if one reaches it between an attempt's seal and the next run or the start of reverse replication, or through another tenant's row.

### Triggers

A deletion reaches a tenant's rows only through foreign key actions, and through the triggers of the rows that those change. So its result for a tenant is the same on any cell.

| Trigger | Rule |
|---|---|
| On the global table | It fires on every cell, and may use global, `reference` and `local` tables. If it reads or writes a tenants' table, even without finding a row, the deletion fails with `55000`. |
| `FOR EACH ROW`, on a tenants' table that an action reaches | It may write the rows of its own tenant, as a counter does. A write to another tenant's copy, or a change of a row's tenant, fails with `40001` on the home and stops a replica, until that copy is purged or its move aborted. |
| On a `local` table that an action reaches, or deferrable on the global table | The home refuses the deletion if the trigger's source, or that of a function which it calls, writes a tenants' table or has an `EXECUTE`. |
| On a tenants' table that an action reaches: `FOR EACH STATEMENT`, with a transition table, or `BEFORE` or deferrable if the cascade also deletes from the table's `parent` | The same, because it does not run for one known tenant. Replace it with a plain `AFTER ... FOR EACH ROW` trigger. |
| Any that an action fires, also through another trigger's write | The home refuses the deletion if its source, or that of a function which it calls, can raise an error, writes a global table, or reads a setting that is missing or has a computed name. |

The last three refusals end if the trigger reads `current_setting('cellshift.deletes_global_rows', true)`. While that is `on`, it must omit the write or admit the row. The comment `cellshift:admits_global_deletions` ends them too.

On a replica, these triggers see the deleted row's last version, and the other global rows as of that batch's end. A global table's trigger that uses a tenants' table only there, because of that cell's `local` rows, stops the replica until you change it.
The triggers of insertions and updates, and those of a global table that only global tables reference, fire only on the home.

This trigger maintains a counter for each tenant:

```sql
CREATE FUNCTION count_member() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE orgs SET member_count = member_count - 1 WHERE id = OLD.org; RETURN NULL; END $$;
CREATE TRIGGER count_member AFTER DELETE ON members FOR EACH ROW EXECUTE FUNCTION count_member();
```

### Writes that the owner lacks

Format version 5 let a global table's trigger write tenants' rows, and kept on a former owner each write that the owner may lack. `cell list` shows those as an error of that cell until you delete them there:

```sql
SELECT id, tenant, table_name, column_names, old_row, new_row FROM cellshift.global_trigger_write WHERE NOT is_owner;
DELETE FROM cellshift.global_trigger_write WHERE id = '...';  -- after you have repeated it on the owner, if that needs it
```

### Deleted keys

A replica that lags, or has failed over, would take a new row with a deleted row's key for the old one, and delete its references. So for 30 days, and until every replica and every standby in its DSN has the deletion, an insertion with a deleted value
that a table which is not global can reference fails with `55000`. Serial and UUID keys never meet that, and a unique value that no foreign key references, such as an email address, is free at once.

To replace a row, update it. To free a table's deleted keys early, run this on the home with the role of `cell add`. It warns about the keys that stay reserved. A stopped host in a replica's DSN keeps later deletions reserved until it streams again or leaves the DSN.

### A cell that already has rows

`tenancy apply` and `cell add` first compare the cells. Add the home first. A file with a new global table needs every cell to be reachable.

| A row on another cell | Result |
|---|---|
| The home has an equal one | Nothing |
| The home lacks it | It is inserted on the home, whose sequences then continue above it, unless a tenants' table uses them too. |
| The home lacks it, and its log has a deletion of that key | The command is refused. [Release the key](../docs/global-tables.md) and insert the row on the home, or delete it. |
| The home or a third cell has a different row with the same key or unique value | The command is refused, names the keys, and changes nothing. |
| The same, with `tenancy apply --prefer-home` | The home's row replaces it if both have the same key. Two other cells' rows still conflict if the home lacks their key. Use that only for versions of one row. |
| The same, on a new cell without tenants, such as the administrator that a migration has seeded | `cell add` prints a statement that deletes the cell's rows. Delete such seeds beforehand if the home has deleted its own. |
| A copy of a `shared` row, from a move out of the home | The home's row replaces it. Any other move's copy must be aborted or purged first. |

A conflict that arises after that check stops the replica, and `cell list` names the rows. To change a replica's rows, use the role of `cell add`
with `SET cellshift.mover = on; SET session_replication_role = replica`, which also disables foreign keys.

### Failures

| Event | Result |
|---|---|
| The replicating mover dies or hangs | Another takes over in 2 to 5 s. |
| It cannot reach a cell that another mover reaches | That mover takes over. To notice this, the replicating mover logs in to each cell about every 2 s. |
| The home or all movers are down | Tenants keep working with the rows that their cell has. Cutovers wait. |
| The home's synchronous standby is down | A replica applies a change only when the home has it on its disk and its synchronous standbys, whatever `synchronous_commit` the writer has used. So replicas wait. |
| The home restarts, fails over or is restored | Its writes wait for [a controller's confirmation](../docs/recovery.md). A former home then refuses them. |
| A replica restarts, fails over, or is restored | It continues from its own position. |
| A cell is restored to a time before a change of the home, also if it has changed back | The home's log then has another identity than the replica's. A row that the home lacks is a conflict, since it may have been deleted. So is one that differs. |
| A replica is behind the home's log | It compares its tables with the home's. |
| The home loses commits, in an asynchronous failover or a restore | Each replica compares its tables. The home regains the rows that it has lost; lost updates and deletions stay lost. A key that the home has given to another row meanwhile is a conflict. |
| A comparison would delete a referenced row, and the log has no deletion of that very row | A conflict |
| A tenant's lock on a changed row stops the replica | When another session waits for the replica, the lock's holder is terminated, after about 5 s. A holder that itself waits for the replica fails with `40001`. |

The home retains no WAL for this. The controllers prune its log of changed keys to one hour and about a million entries, whatever the replicas have applied,
and keep the deletions of referenced rows for 30 days. Those have the row's values for an hour, or until every replica has applied them. [Monitoring](../docs/monitoring.md) has the metrics for the lag and the log.

### Migrations

`cellshift migrate` migrates [the home last](migration-order.md), and admits the migrator's writes to replicas. Afterwards the home's rows replace them.
Replication continues meanwhile, for the columns that both cells have.
After DDL on a global table, each replica compares that table, once the migration has ended. It follows a table that is renamed, or replaced with a copy.

A new global table that a migration fills is replicated from the migration's end. A replica's row without a counterpart on the home is inserted there, if a unique index shows that it is no duplicate.
Otherwise the replica stops with a conflict, as it does instead of replacing a migration's row that tenants reference with an unrelated one. Timestamps, UUIDs and columns whose default calls a function are not compared for that.
To fill a table from each cell's tenants, apply its rule after the migration: the rows are then [merged](../docs/global-tables.md).

### Changing the home

After a change of the home, the tables' sequences continue from the old home's positions.

### How it works

A trigger on the home logs each changed key in `cellshift.global_change`. For each replica, one mover polls the home every 20 ms, and less often from ten replicas on.
It reads the new entries and the current rows in one snapshot, and writes them in one transaction, with that snapshot and a checksum of all entries so far.
A wrong checksum starts a comparison. On a replica, a trigger on each referencing table waits for a missing parent.

### Limits

- The first copy and each comparison read whole tables in one transaction, and keep the differing keys in the mover's memory. The replica receives no change meanwhile, so tenants there cannot reference new rows.
- One conflict, or one deletion whose action fails, stops the whole replica until its cause is removed.
- Rows that exchange unique values in one batch are replaced under a table lock, which delays locking reads and new references on the replica.
- A table with `ON DELETE SET NULL` to a global table has a `BEFORE UPDATE` trigger, so each of its updates also locks the row. With `CASCADE` that applies to its deletions.
- Cellshift adds deferred triggers beside those of a tenants' table. Between a global deletion and DDL on such a table, use `SET CONSTRAINTS ALL IMMEDIATE`, not a trigger's name.
- A global table's `DELETE` trigger needs `track_counts`, which is on by default. The check of each deleted row reads the session's counters of all tenants' tables and indexes, which takes about 4 ms with 400 tables, on every cell. Delete thousands of such rows in several transactions.
- On a cell with global tables, the check after each routed statement costs the primary about 9 µs, or 23 µs for a query of the simple protocol, and about 20 µs more while the tenant's cutover is prepared.
- On a replica, a foreign key violation for a global row is reported after about 0.2 s.
- A [remap](../docs/collisions.md) is refused if a global table can hold the shifted IDs.
- The replicating mover has one connection to each replica, and one to the home for each of them.
