# Provisioning a cell

**Problem.** A schema dump of a registered cell printed 949 errors on restore, and left the history of migrations empty. `isolate` already copied a database, but only on the same server.

| Question | Options | Choice |
|---|---|---|
| Where to build | In the operator's empty database, with a comment that marks it as unfinished; or under a temporary name | The temporary name. A repeated command would have to drop an unfinished database, into which someone may have written since. The swap drops the empty one only after checking it again. |
| The new database's encoding and locale | Those of the empty database, as its template; or the other cell's | The other cell's. A different encoding would refuse every move later. The price is that grants inside the empty database are lost. |
| Which roles | All, as `pg_dumpall` does; or those on which the database depends, with their members and those members' groups | The second. The first would give another application's logins access to the new server. |
| Who evaluates the application's expressions | The superuser; or the role that the cell will have | That role, which exists only during the restore. It also tests `pg_hba.conf` before any long work. |
| Rows of `local` tables | Copy all; copy none; refuse until declared | Refuse, with `on_isolate`. A job queue and a table of seeds look the same. |

The dump has grants to the other cell's own role. A placeholder of that name exists during the restore. We first meant to run `DROP OWNED` for every such role,
but that also revokes the grants on databases and parameters of a live cell on the same server. So only placeholders, which have a comment, are dropped.

## Times

One run each, at a load of about 100 on 32 cores. `cell check` took 0.1 s for 4 and for 401 tables. `cell add --from` took 3.6 s and 40 s.
The profile of the second showed that the copy was not the cost: a plain `cell add` took 49 s. The fence's own `REVOKE` on each table's function fired the event trigger, which scanned the catalogs 1,208 times.
[The fence's installation](fence-session-memory.md) no longer does that.

`cell purge` deleted the old copies of 150 small tenants in 10 s, where 304 single commands had taken 221 s. Purges had no limit on their number, so the scheduler now applies that of moves.
