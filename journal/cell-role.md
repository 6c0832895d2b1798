# A role without superuser for each cell

## Problem

With a superuser's DSN, a table's owner could run code as that superuser. `TestApplicationCodeNeverRunsAsSuperuser` logs the role to which a
function can return. One move on the code before the change (PostgreSQL 18) logged `postgres` this often, and afterwards never:

| The function is called by | Calls as `postgres` |
|---|---|
| A constant in an index expression | 9 |
| A statistics object | 28 |
| A partition key | 10 |
| A cast from `text` to a key's type | 6 |
| A domain nested in a key | 7 |
| A check that a migration added during the move, with an owner that lacks `TEMPORARY` | 1 |

## Options

| Option | Verdict |
|---|---|
| `SET ROLE`, `SET SESSION AUTHORIZATION` | A function can reset both. |
| A security-restricted operation for each statement | Built earlier, and removed after 3a10ea3. It cannot cover `COPY`, reads or the fence's triggers, and any one path gives the owner everything. It cost 5.5 to 7.7 ms per table and round. |
| The superuser keeps the schema, and only the functions that read tables change their owner | Not built. The fence stores SQL text that installation executes, so each table and each function would need a rule about who may write it. |
| **A login role that owns the whole schema** | Chosen. The product already worked under such a role, so the packages are unchanged: only the DSN that the controllers hand out differs. |

The application's code can become the role, so the rule is that a superuser's session never uses an object that the role owns.

- **`cell add` creates the role before its checks**, since they read tables, and drops it if they refuse the database.
- **One role per database.** One per server would give an owner the other databases' owners.
- **The password is random and in the authority.** One derived from the superuser's would be empty under `trust`. Wrong guess: the cell's name
  identifies the password. `cell add` of a registered database under a second name then reset it, and locked the controllers out until their repair. The record is now found by identity or address.
- **Repair, not prevention.** Any role can change its own password, and a failover can lose the role. A failed login or a missing privilege repeats the installation.
- **pg_hba.conf** cannot be changed from SQL. `cell add` refuses, but that would stop an upgraded fleet, whose cells keep the superuser and show an error. Standbys are asked too,
  or the first failover would lock Cellshift out.
- **Privileged owners.** Membership in a superuser leads back to it, and `pg_read_all_data` includes `pg_authid`. Their tables are granted one by one, and a
  function of the superuser runs the four kinds of commands that need an owner. It runs them as that owner, because opening a partitioned table evaluates its key.

## Event triggers

An event trigger runs in every session's DDL, and the owner of its function can make that `SECURITY INVOKER`. So the function belongs to the superuser.
Calling the role's `SECURITY DEFINER` function from it has the same flaw, and so has any chain of them. It uses a restricted operation instead: an index build on a one-row table of the role.

A new table for each statement holds its locks until the commit, which a large migration can lack. A temporary one can be reused with `REINDEX`,
but prevents `PREPARE TRANSACTION`. It is used when `max_prepared_transactions` is 0, the default.

| Median of 101 `ALTER TABLE`, 600 tables, three alternating runs | ms |
|---|---|
| Before | 8.0, 6.5, 7.0 |
| With a new table for each statement | 12.3, 11.5, 11.5 |

`cell add` took 2.4 and 2.9 s (one run each). All on PostgreSQL 18 in `/dev/shm`, at a load average near 60 on 32 cores.

## Isolation

`pg_restore` evaluates partition keys, generated columns and indexes while it creates them, but extensions need the superuser. The archive's list is
split into runs of entries by owner and kind, and the role restores those of its owners, with privileges that are revoked after each run.

## Managed services

I found no service that documents `EXECUTE` on the replication origin functions or `SET` on `deadlock_timeout`, and `cell add` required both.
Neither protects a row, so both became warnings. A function's `SET` clause needs the privilege at creation, so it is added afterwards where allowed.
Aurora's error for `pg_stat_get_wal_receiver()` is `feature_not_supported` (dalibo/pg_activity issue 301); the test revokes the function instead.

## Left open

- The role had `REPLICATION`, which [a second login](bugs/table-owner-obtains-cell-role.md) now has.
- An administrator with `CREATEROLE` and no superuser cannot be relied on to grant `REPLICATION`, so it gets no role of its own.
- A superuser that writes a fenced table runs the role's trigger function, and a superuser's materialized view or foreign key over an application's table is still planned as the superuser.
