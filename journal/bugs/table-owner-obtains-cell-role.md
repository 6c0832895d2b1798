# A table's owner can run code as the cell's role

**Found by** the independent check of access. A function in a partial index ran as the cell's role, with `REPLICATION`, another owner's table and the fence's state. It also ran in a superuser's write of a child table.

**Cause.** The planner evaluates an index's constant expressions as the querying role.

**Fixed: `REPLICATION`.** It reached beyond the database: a base backup, and every slot of the server. A second role has it, and uses only `pg_catalog`. That role cannot read `cellshift.cell_identity`, which the owner could replace with a view, so its session compares the server's start time with a verified one. A `SECURITY DEFINER` function drops Cellshift's own slots, so that the WAL budget needs no free connection. It cannot create them, which must be a top-level statement.

**Cost.** One more connection while a slot is created or advanced. Where `pg_hba.conf` names only the cell's role, that keeps `REPLICATION`, since an upgrade must not stop moves.

**Two faults of that fix,** found by its independent check. The second role's login was tested once per session, so moves waited after it was dropped or locked out; it is now tested every 10 s (`access/replication-role-is-not-repaired.sh`). A `gss` line for all other roles failed `cell add`, because pgx reports that without a SQLSTATE; it now counts as a refusal (`access/cell-add-fails-with-gss-default.sh`).

**Not fixed: the other tables and the fence's state.** A mover writes rows, its lease check and its progress in one transaction, and so under one login. `SET ROLE` can be reset by the function, and a [restricted operation](../cell-role.md) cannot cover `COPY` or a read. Refusing tables whose indexes, checks or domains call the application's functions would refuse ordinary schemas.

**Not fixed: the superuser's write.** The fence must find the row's parent in the writer's transaction, and every plan for that table evaluates its indexes' expressions. With all kinds of index scan disabled, the function still ran. Another role for the lookup would change its privileges, but not the session.

**A second attempt: run each use of a table as its owner.** A function in a partial index logged its roles, in a superuser's session on PostgreSQL 18:

| The table is used through | `current_user` | `session_user` |
|---|---|---|
| A `SECURITY DEFINER` function of its owner | The owner | The superuser |
| A view of its owner | The superuser | The superuser |
| `COPY FROM STDIN` | The superuser | The superuser |

Only the first confines the code, and a function cannot run a client's `COPY`. It would serve the fence's lookups, but gains nothing while the movers' copy runs the same code as the cell's role.
A complete fix needs a login for each owner, without access to the fence, and so cannot write two owners' tables and the ledger in one transaction. It was not built. The role's remaining privileges [each have a use](../../docs/privileges.md#a-role-without-superuser).

**Tests.** `TestCellRoleLosesReplicationWhereReplicationRoleIsAdmitted`. The two parts that were not fixed are now [refused until the owner is declared](../trusted-owners.md).
