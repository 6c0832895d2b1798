# Comparing what clients can observe

## Problem

Preflight compared what a copy needs: columns, types and unique keys. A target without the source's row security policy passed, and
the tenant then read its neighbours' rows. So did a target on which the application's role had another password, and one whose
materialized views lacked the tenant. Each was reproduced with a script on two local cells.

## Definitions

One catalog query yields rows of (object, property, value), so a new kind of object is one `UNION ALL` branch and the comparison is one loop.

The hard part is that PostgreSQL's text for one definition is not stable:

- `CHECK (state IN ('a', 'b'))` on `varchar` prints differently after `pg_dump` and a restore, and that is how most targets are created. The test asserts this.
- Version 16 stopped qualifying the columns of a one-table query, which changes most views between 15 and 18.

| Option | Outcome |
|---|---|
| Compare the text | False differences for both cases above. |
| Normalize the text in Go (drop casts, parentheses and qualifiers) | Not built: it also equates `(a OR b) AND c` with `a OR b AND c`, and each new version needs new rules. |
| Compare `pg_node_tree` | Not built: it has OIDs, and its format changes with every version. |
| Let the target parse and print both texts, twice, in temporary objects that are rolled back | Chosen. One mechanism for checks, defaults, policies, views, triggers, rules and SQL bodies, in one round trip, and only for objects whose text differs. |

`go test ./internal/schema/schemadiff -run none -bench .` has 400 tables, each with a check whose text differs, which is the worst case for that step.
The range of three runs on PostgreSQL 18, on a 32-core machine with a load average of about 100:

| Step | Time |
|---|---|
| First comparison | 0.74 to 1.35 s |
| Later ones, with unchanged catalogs | 16 to 17 ms |
| The digest inside the pause, per cell, concurrent with the final round | 2.1 to 3.5 ms |

The digest could have joined the catalog check's statement. It is separate because a change of that check ends the run and
reloads everything, which a `GRANT` or `CREATE OR REPLACE FUNCTION` does not justify.

Wrong guesses:

- I expected the existing tests to need no exception. The project's own workload has a function that returns the cell's number, and the promise tests have a
  setting with the cell's name. Real fleets have shard numbers too, hence `allowed_differences`.
- I took the existing comparison of unique indexes for correct. A restore of about 60 views of `information_schema` and other unusual objects, from 15 to 18,
  showed that it refused any partial unique index with `IN` on `varchar`. That run also found ICU's `de_DE` against `de-DE`, and the text of argument defaults.
- The first digest omitted text search configurations. The test that changes each kind of object, and expects both a difference and a changed digest, found it.
- The first rule for a database per tenant accepted any common prefix before the key. It took the test server's `test_1` and `test_2` for
  tenants 1 and 2. Databases now need a telling prefix, a telling column name or exact names.

## Materialized views

A warning in `move plan` would not reach an operator who runs only `move start`, and a view that `pg_dump --schema-only` left unpopulated
fails every query. So the mover refreshes them. A plain refresh blocks the target's readers, but an application whose view has no
unique index already does that itself.

## Logins

Only a router can test its own credentials and network path. Three designs were considered, and the third was built:

| Design | Objection |
|---|---|
| Routers report failures of their warm-up | A pooled connection hides a changed password, and a small move ends before the first report. |
| Routers probe periodically, and reports expire | It needs clocks and steady writes to the authority, and the last success can be seconds old. |
| The mover asks before each attempt; the request travels in the route; the answers go through etcd | One write per router and attempt. A dead router costs one wait of 4 s, and is then unregistered. |

## Duplicate tenant keys

Routing a duplicate key to the first cell sends the second customer to the first one's rows, and no router can tell the two apart. So the key
gets no route at all. Detection by each cell's monitor alone was too late by construction: a client that waits for its new key's route is
released by the first claim. The claim therefore looks at the other cells first, and records the duplicate in the same write.

Not closed: a root row that commits after that look is found only by its cell's next scan. Closing it would make every sign-up wait for the open
transactions of every cell. `tenant create` has no such interval.
