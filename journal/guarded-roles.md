# A session without a tenant has no privileges

**Problem.** A session that names no tenant read old copies, its `UPDATE` of a purged row succeeded, and a `SKIP LOCKED` worker found one fenced row for ever. Three bug scripts showed it under default settings.
[Triggers and row security](bugs/unguarded-sessions.md) cannot refuse such a session without refusing residents, or breaking `COPY FROM` and expression indexes.

**Decision.** Refuse by privilege. A guarded role's sessions start in a restricted role, and naming a tenant leaves it. A move needs each application role declared as guarded or unguarded.

## Who pays for the change of role

| Option for routers | Result |
|---|---|
| Backends start restricted, and each tenant's guard assigns the role | Not built. Every tenant request pays. The full guard is `SECURITY DEFINER`, in which PostgreSQL forbids the assignment. `LOCK` precedes the guard, and `RESET ROLE` would end the transaction's access. |
| A second pool for sessions without a tenant | Not built. A pinned session cannot change pools, so it would keep the wrong role in one direction or the other. |
| Backends start with `role=none`, and a request without a tenant assigns the restricted role for its transaction | Chosen. A tenant's requests send the same bytes as before, and no state passes between clients. |

`role=none` would replace an application's own default role, so only a guarded login gets it. The pool learns that from its first connection, and opens that one again.
A role with a default role of its own cannot be guarded: remembering it would need a second setting in the router, in `check_owner` and in `cellshift migrate`.

A procedure that commits would lose a transaction's role, so it gets the role for the session, and the router resets it before it reads the client's settings.

## Cost

Server instructions per transaction, counted with callgrind in a single-user backend of PostgreSQL 18, as the difference between 600 and 100 transactions. Each includes parsing its `EXECUTE` statements.

| Transaction | Before | After |
|---|---|---|
| A routed request with a tenant | | Unchanged: the router sends the same messages |
| `check_owner` and a read by key, unguarded role | 131,000 | 145,000 |
| The same, guarded role | 131,000 | 155,000 |
| A routed read by key without a tenant, guarded role | 39,000 | 84,000 |

The controller's comparison of privileges took 21 to 27 ms with 400 tables. It runs every 10 s, and only on a server that has a restricted role.

## When enforcement starts

The first idea was to enforce whatever the file says at `cell add`. An operator who writes the whole file first would then break an application that is not routed yet.
Starting at the first move was rejected too: `move start` for one tenant would break all tenants' unrouted clients, and would always find sessions from before it.
So `tenancy apply` starts it, and `cell add` does only for a database without tenants.

Earlier sessions are recorded as a list of process IDs and start times. A comparison with the time of the enforcement would be wrong after a step of the clock.
A login reads its role's settings before `pg_stat_activity` shows it, so the list is taken after the logins in progress have ended.

## The copy of privileges

The guarded role is a member of its restricted role, and on PostgreSQL 15 must inherit from it. `has_table_privilege` would therefore count a revoked privilege as held for ever. The expected grants come from the access lists instead, without the restricted role's entries.
A table with row security gets no grant: policies for the login's role would not apply, and the query would return other rows without an error.

A superuser runs the statements, so it lists them in its own session, from the system catalogs only.

## What remains

A session of one tenant can read another tenant's old copy, since privileges are per table. `SECURITY DEFINER` routines keep their owner's access; withholding them would break logins that use one, and most are executable by `PUBLIC` anyway.

**Tests.** `test/roles`. The demo, `test/promises` and `test/faults` run with a guarded role.
