# A router repeats a global write on the home

**This is not in the product.** An independent test found a wrong result (below), so the code is kept in [bench/router/application_options.patch](../bench/router/application_options.patch), with its tests and a script that reproduces the fault.

**Problem.** Gitea 1.25.5 answered 401 to all 123 requests between a cutover and its revert. It updates `access_token` on each request, and a global table is read-only on every cell but its home.

**Decision.** With `--forward-global-writes`, a router repeats an autocommit statement on the home when a replica refuses it, as a transaction without a tenant. It answers once the tenant's owner shows the write.
Gitea itself has not been run with it. `test/global/home_write_test.go` runs statements of that form.

## Which statements

| Option | Result |
|---|---|
| Read the SQL for the names of global tables | Not built. Views, functions and triggers hide the tables, and every request would pay. |
| Let the replica refuse | Chosen. Its statement trigger fires even if no row matches, and its error names the home. A request that works sends nothing more. The first attempt is rolled back like any refused one, and is repeated only if the client has seen none of its results. |
| Whole transactions | Not built. Their earlier statements have read the tenant's cell, and their later ones can write it. |

## What the home accepts

The restricted role has no privilege on a tenant's table, so PostgreSQL refuses such a statement before it runs. A role that is not guarded has no restricted role, and keeps the replica's error. So does a session with `SET ROLE`, whose privileges the restricted role could exceed.

Privileges alone leave three gaps. `SECURITY DEFINER` code and referential actions run as an owner, and would read an old copy or update purged rows without a match. The restricted role can also use `local` tables, and the home's are not those of the tenant's cell.
One rule closes all three: before the commit, the router runs the deferred triggers, and fails the transaction if `pg_locks` shows a table that is not global. A subtransaction that was rolled back has released its locks, so a read in it escapes.
The check cannot follow an error either. A test expected the replica's error from a `SECURITY DEFINER` insert of a tenant's row, and got the violation of its foreign key on the home. Nothing is applied then; the docs state both limits.
The check must precede the commit, so a simple query is converted to the extended protocol, or gets the router's statements in its text if the cell has a rule or a deferrable trigger.

`cellshift.tenant` stays empty on the home. With a value, a restored home would skip its wait for a controller, because it takes that value for a router's check of the route.

## After the commit

The router releases the home's backend, and calls `wait_for_global_tables` and then `check_owner` on the tenant's cell. If that still owns the tenant, any later cutover makes the next owner at least as current. If not, the router repeats both on the new owner.
A router's concurrent writes share one wait, so they hold no pooled connection. After 5 s the session ends with 08007: a success would let the client read older data, and a retryable error would apply the write twice.

## Cost

PostgreSQL 18 without `fsync`, four cores of a machine with a load of 80, one client, three alternating runs of 100 updates:

| Update of one row | Median | Slowest |
|---|---|---|
| By a tenant of the home | 0.18 to 0.25 ms | 5.5 to 7.5 ms |
| Forwarded | 154 to 159 ms | 199 to 291 ms |

The guess was 40 ms, two polls of the replicator. But `wait_for_global_tables` waits for two complete synchronizations, and the second finds no change, so it starts only after the replicator's idle polls.
A function that waits until the replica's position includes one transaction ID should take about one poll. It was not built, since it changes the cell's schema.
The switch is off by default because of this latency, and because triggers see another role and no tenant.

## The open fault

A function with `EXCEPTION WHEN OTHERS` catches the home's refusal of a tenant's table. The statement then commits without that write, and reports success. The check of locks does not see it, because the refused statement's subtransaction has released its lock.

## The manual's text for both options

### Without a second connection

If you cannot change the application, start the routers with `--forward-global-writes`. They then run a write on the home if it is a single statement
outside a transaction block and uses only global tables, such as the update of a token's last use. Each takes about 160 ms. A write inside `BEGIN` and `COMMIT`, as in Rails's `save`, still needs the home's connection.

An application that already assigns its tenant to a setting for row security needs no code to name it: start the routers with `--tenant-setting`.

### Writes through a tenant's connection

With `cellshift router --forward-global-writes`, a router repeats a statement on the home when the tenant's cell refuses it as a write to a replica. It answers once the cell that owns the tenant shows the write, also across a cutover.
That took about 160 ms on one busy machine, nearly all of it the wait for the replica. Concurrent writes share that wait.

| Condition | Otherwise |
|---|---|
| The request is one statement outside a transaction block, with either protocol. It is no `CALL` or `COPY FROM`. | `25006` |
| Its text changes no setting, reads none of Cellshift's, and has no advisory lock, notification, `currval` or `lastval`. The session is not pinned. | `25006` |
| The role is guarded, and the session has not assigned `role`. | `25006`, with the cause in the hint |
| The statement uses only global tables, and reads of the `reference` tables that their foreign keys name. That includes its triggers, `SECURITY DEFINER` functions and referential actions. | `25006`, with the cause in the hint. The home rolls it back. |
| The home is reachable within 5 s. | `57P03`. The statement has not run. |
| The connection to the home lasts until the commit. | The session ends with `08007`, and the outcome is unknown. |
| The tenant's cell shows the write within about 5 s. | The session ends with `08007`, whose message says that the statement has committed. |

The statement runs without a tenant, in the restricted role, so `current_user` is that role and `cellshift.tenant` is empty for its triggers and defaults. A global table with row security is refused.
Before the commit, the router also checks the transaction's table locks. They do not show a table that `SECURITY DEFINER` code has read in a block whose exception it has caught.
If such code fails on the home's rows before that check, the client gets its error instead of `25006`, and nothing is applied.

The refused attempt is rolled back, and leaves an error in the replica's log. A value that it has drawn from a sequence stays unused. After a forwarded statement, `currval` and `lastval` fail, so use `RETURNING`.
`cellshift_router_retries_total{reason="global_write"}` counts these statements.

### With the application's own setting

`cellshift router --tenant-setting app.current_org` also takes the tenant from a setting that the application assigns for row security. The cell still runs each assignment, so the policies see the value.

| Way | Example |
|---|---|
| Startup option | `options='-c app.current_org=42'` |
| Statement | `SET LOCAL app.current_org = '42'`, or `SET` with `-c cellshift.session_tenant=on` |
| Function | `SELECT set_config('app.current_org', $1, true)` |

- The rules of `cellshift.tenant` apply, so the assignment must precede the transaction's first query. Assign other settings with `SET LOCAL`, in the same `SELECT`, or later.
- The value is the tenant's key, as text. The empty string names no tenant. A placeholder such as `0` is an unknown tenant, and a default of the role or database must be empty.
- If the two settings name different tenants, the login, the assignment or the next query fails with 22023. The database name and a leading comment count as `cellshift.tenant`, and do not assign the application's setting.
- A function or `DO` block cannot name the tenant. If it assigns another tenant's key, its statement fails with 0A000. That check is one more query after each statement that can reach code which assigns a setting.
  It does not cover a procedure, or a query string with several statements that ends its transaction.

