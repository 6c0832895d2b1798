# Only trusted roles' code runs as the cell's role

**Problem.** The planner evaluates an index's constant expressions as the querying role, and `COPY` evaluates checks and domains. So any table's owner could run code as
[the cell's role](cell-role.md), also in a superuser's session through the fence's trigger. Two scripts showed it. [An earlier entry](bugs/table-owner-obtains-cell-role.md) called that unfixable, but it had only tried to confine the code.

## Options

| Option | Verdict |
|---|---|
| A login for each owner | Not built. A round writes several owners' tables and its checkpoint in one transaction, and the fence's lookup still runs in the writer's session. |
| Every owner needs `trusted_owners` | It closes nothing, and gives each application a second line. |
| An untrusted role owns no function | Short, but it refuses functions that only queries call, and a check can still call `query_to_xml`. |
| Follow only what a move can reach: fenced tables, views with a table's name, triggers behind a global table | Not built. Two transactions can each add half of a path, such as a view and the new name of its schema. |
| **No stored expression calls an untrusted function** | Chosen. Each object is judged alone, so concurrent migrations need no order. One query serves `cell add`, `tenancy apply`, preflight and the event trigger. |

## Wrong guesses

- **`pg_depend` is enough.** It omits built-in functions, and an old snapshot lacks its rows. The query reads the stored trees, and counts a function that it cannot see as untrusted.
- **`ddl_command_end` can refuse any statement.** `CREATE INDEX CONCURRENTLY` has committed its index by then, and every write evaluates an invalid index too. Its text is checked at `ddl_command_start`.
  The statement resolves its names only after it has the table's lock, so a lock on `cellshift.privilege_policy` excludes new functions until then.
- **A refused statement has no effect.** An index's build and a domain's validation run the owner's function while the object exists, and that function can write a fenced table.
  So an `IMMUTABLE` function is refused at its creation, and `ALTER DOMAIN` by its text. The text of every `ALTER TABLE` was not checked: a string of several statements with `setval` would be refused.
- **Only the owner's functions matter.** `cellshift_admin.evaluate_row` was `IMMUTABLE`, public, and executed a setting. Only the cell's role can execute it now. An owner with `CREATEROLE`, of which that role is no member, still could, and ran code as that role through a partial index. Owners now get a copy that refuses the cell's role and superusers.
- **Movers fire no ordinary trigger.** The deletion of a global row runs its referential actions in origin role.
- **A materialized view is harmless,** since it is refreshed as its owner. But `session_user` is then the cell's role, whose DDL is not checked.
- **`cellshift.is_installing` marks Cellshift's DDL.** Any role can set it, so the check uses `session_user`.

The list is a comment in the catalog. In a table, a trusted owner could replace it with a view, which the superuser's event trigger would then evaluate.

## Cost

No request and no row trigger changes. Medians in ms of three alternating runs, with 400 tables and an old copy, on PostgreSQL 18 at a load average of 80 to 95:

| | Without the list | With it |
|---|---|---|
| `ALTER TABLE` | 18, 27, 20 | 20, 31, 28 |
| `GRANT` | 3.5, 3.8, 5.0 | 8.2, 10.8, 6.9 |
| `CREATE TEMPORARY TABLE` | 2.0, 2.3, 3.2 | 1.9, 2.5, 2.0 |
| `CREATE EXTENSION citext` | 310, 317, 357 | 276, 470, 305 |

The extension took 1,060 ms while each statement of its script was checked. The query for the whole database takes about 100 ms, once for each cell of a preflight.

**Tests.** `privilege_checks_test.go` in `internal/cell/cellrole`, and `table-owner-obtains-cell-role.sh` and `superuser-write-runs-owner-function.sh` in `test/bugs/access`.
