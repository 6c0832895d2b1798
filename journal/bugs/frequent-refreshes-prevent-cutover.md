# Frequent refreshes of a view prevented a cutover

**Found by** the independent check of the core, as a result of [an earlier fix](writes-that-no-trigger-sees.md).

**How it showed.** A job refreshed a materialized view on the source every second, and the move stayed `ready` (`materialized-views/periodic-view-refresh-prevents-cutover`).

**Cause.** The target's view must be at least as new as the source's, which takes a round and a refresh. Each refresh on the source started that again.

**Fix.** After two such restarts, the mover holds a `ROW SHARE` lock on the source's views until the cutover. That delays a concurrent refresh, and no reader.
`LOCK` refuses a materialized view, and so does the execution of `SELECT … FOR SHARE`, but parsing that query takes the lock, without a transaction ID or a privilege.

**Rejected.** Skipping the target's refresh while the tenant has not written would pass the script, and help no tenant that works.

**Cost.** The source's refreshes wait for the target's, and for up to 30 s more, at most three times in a run.

**Remainder.** A refresh without `CONCURRENTLY` would queue readers behind it, so it ends the hold. If those are frequent, the move fails at its timeout, and names the line for `allowed_differences`.
