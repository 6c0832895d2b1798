# The application's expressions, and rows that the target refuses

## Problem

The mover's sessions had UTC, `search_path = pg_catalog, public` and the DSN's role. A CHECK function that needed the database's
`search_path` failed for ever. An "immutable" function that reads `TimeZone` gave wrong generated values and index entries, and the
read-back omitted generated columns. An overload of `starts_with(name, text)` in `public` ran as the superuser.

## Role and settings

Cellshift's statements now resolve in `pg_catalog` alone. Only `COPY FROM`, the insert of staged rows and the evaluation of index
expressions run between two `set_config` statements that assume the owner's role and settings. A transfer's deletes were moved before
its copies, so the tables of one owner share one pair of statements and no round trip is added.

- A session cannot read the server's `TimeZone` once its startup packet has overridden it: `reset_val` is the override. A second
  connection without the overrides reads it, once per try.
- `public` was on the path for `citext`. Without it `citext = citext` does not fail: it becomes `text = text`, with another order
  and no index. Operators are now qualified, and a row comparison whose operators are in different schemas is expanded.
- `SET ROLE` is no security boundary, since a function can reset it. See the next section.
- The planner inlines the SQL functions of a table's indexes for every query, and parses their bodies under the current path. Warming
  the relation cache under the application's path would last only until the next vacuum, so preflight refuses such an index instead.

## A boundary for the application's code

The restricted operation of this section was later removed for a login role: see [cell-role.md](cell-role.md). 3a10ea3 has its code.

A function that ran `set_config('role', 'none', true)` became `postgres` in preflight's search of a unique index; the copy used the same `SET ROLE`.

| Option | Verdict |
|---|---|
| A `SECURITY DEFINER` function of the owner | It forbids a change of role, but not a deferred trigger on a temporary table, a held cursor or a replaced prepared statement, which run later in the session's role. Not built. |
| Cellshift creates a login role without superuser | The only option that also covers the planner and the fence's triggers. It needs `pg_hba.conf` to admit the role, and a change of owner for every installed object. Not built: operators can do it by hand. |
| A security-restricted operation | Chosen. SQL has no statement for one, but `CREATE INDEX` on a temporary table of the owner evaluates its expression in one, and that expression can execute a statement. |

- A restricted operation cannot run `COPY FROM STDIN`, so the rows first go to a temporary table without domains. Tables without application code keep the direct `COPY`.
- Under `FORCE ROW LEVEL SECURITY` the owner cannot write other tenants' rows. A temporary view of the DSN's role bypasses the policies while
  `current_user` stays the owner, so the refusal of such tables is gone, and no role with `BYPASSRLS` is created.
- The functions and the view are created and dropped for each statement, so that the application's code cannot alter them for the next.
- One restricted statement took 5.5, 7.1 and 7.7 ms (means of 30, PostgreSQL 18, load average 45 on 32 cores). A round pays it once for each such table that has changed.
- Still open, by experiment: with an index on `id + probe()` of a parent table, `probe` ran as `postgres` both in a plain `SELECT` of the DSN's role
  and in the fence's trigger on the child table.
- `pg_depend` does not record built-in functions, and a CHECK can call `query_to_xml` or `set_config`. A CHECK with a volatile function counts as application code.

## Data errors

The server's error names a COPY line, and its detail has the row's values, which do not belong in a status. Bisecting the keys in rolled-back
transactions names the key for every cause, including a read-back mismatch. Preflight's sample is the same trial on 16 keys per table.
A started move of fewer than 100,000 rows skips the sample, since its copy finds the row as soon.

Failing on the first data error would be wrong: a migration that commits between two catalog checks gives one too. The third of a kind fails the move.

## Keyless tables

A multiset's key had only its NOT NULL columns, so each insert into an event log `(org, kind, payload, created_at)` replaced all
300,000 rows. The key now has nullable columns too, with the empty string for NULL. Merging NULL and `''` is harmless, because a multiset's key only
has to partition the rows. The same move now inserts 300,020 rows on the target for 21 concurrent inserts. `numeric`, floats, `inet` and `jsonb`
were left out because equal values can have different texts. That is harmless too: each text selects the whole group. The fence logs a key whole, so
`jsonb` is used only in a table without a time column. `json`, arrays, enums and other types still do not divide the rows.
