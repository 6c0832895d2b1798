# A role that gains access after a cutover

**Problem.** A cutover checks that [every role with access is declared](guarded-roles.md). A later grant let an undeclared role read the old copy until its purge, and `cell list` only reported it.

| Option | Verdict |
|---|---|
| Refuse a `GRANT`, a new owner and a new view in the event trigger | Chosen. It tests only the relations that the transaction has changed, so a role that already has access does not block other migrations. |
| A login trigger, from PostgreSQL 17 | Chosen. It covers the usual case, `CREATE ROLE analyst LOGIN IN ROLE pg_read_all_data`. |
| A restricted role as the database's default | Not built. A login that is not its member gets a warning, and keeps its own role. |
| Revoke `CONNECT` from `PUBLIC` | Not built. A member of the application's role inherits it, and it locks out roles without access to tenants. |
| `NOINHERIT`, with the privileges in a second role | Not built. It changes `current_user` for the application's policies, and `pg_read_all_data` needs neither role. |
| Row security | It binds the owner's members only if it is forced, which [breaks `COPY FROM` and `pg_dump`](bugs/unguarded-sessions.md). |
| A missing library in the database's `session_preload_libraries`, which declared roles override | Not built. It would also lock out each new superuser and each role without access, and it does not reach an open session. |
| The controllers end such a session | Not built. It shortens the time, and the first read is still wrong. |

The first version tested only the changed relation itself. A review showed that a replaced inner view, and a new parent, open a copy through a relation whose privileges do not change. It now follows both.

No option reaches a session that is open when it becomes a member, so that is an [assumption](../docs/guarantees.md#what-postgresql-cannot-enforce).

Both checks apply only while `cellshift.has_fenced_rows()` is true, so that a cell without a move refuses nobody. They read its source from `pg_proc`, because a superuser must not call it.

**Cost.** A login and its first guarded read took 17.0, 17.9 and 17.7 ms without the login trigger, and 22.2, 20.1 and 18.0 ms with it (medians of 101, PostgreSQL 18, load average 90).
The backend keeps one more cached plan. [A `GRANT`](trusted-owners.md#cost) takes about 4 ms longer with 400 tables.

**Tests.** `TestUndeclaredRoleGetsNoAccessToACopy`, and `access/role-membership-opens-old-copy.sh`, which shows the assumption.
