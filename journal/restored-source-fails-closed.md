# A restored source fails closed for its shared tables

**Problem.** A source that is restored to a time before a move has no record of the shared rows that have left. Only the owner knows those that the tenant referenced after the backup.
Whenever that owner did not answer within 5 s, or the search failed, the cell accepted writes of such rows, and the owner never got them.

| Option | Result |
|---|---|
| Leave the whole cell unconfirmed | One hung owner stops every tenant. A test forbids it. |
| Make all shared rows read-only until the owner has answered | Tenants keep their own tables. Chosen. |

The state is a record of `cellshift.departed_row` with an empty key. A table of its own would have needed its own query in each lookup, its own flag, and its own removal at the tenant's return.
The record is written before the search, and the search's transaction removes it, so every failure leaves it. The monitor asks again every 2 s, first with a ping, so that a hung owner cannot hold it for the 5 minutes of a search.

**Rows that only other shared rows lead to** were unknown once the owner had released its assignments. An import records the tenant as the creator of each row, and that outlasts them, so the owner's answer now includes those.

**Remap.** The cells are compared by key, so a remap may no longer shift a shared table. Refusing `remap: true` in the file was rejected: the check of old IDs for a tenant that is already remapped depends on that line.
The price is real: two Django cells that both have user 1 now need `isolate`. Translating the keys through `cellshift.key_mapping` would restore that, and was not tried.

**A tenant that both arrived and left after the backup** has only a foreign row on the restored cell, so no seal starts a search. The confirmation now does, and marks that row as departed so that a later restart does not repeat it.

That test of the row was too narrow: a tenant that had left before the backup, or was being imported at it, and then arrived and left, still started no search. The rule now compares epochs.
The cell searches unless its latest seal is too recent for another period of ownership to fit before the tenant's current arrival. The fence row's own epoch is no evidence, because an import raises it before the confirmation.
The authority stores only the previous owner, so a tenant that has made four or more moves since it left causes one needless search at the cell's next restart. `lease.searched_epoch` prevents a second one.

**The seal of an aborted attempt.** A backup taken between the seal and the unseal of an attempt has the same epoch as the seal of a later attempt, so it started no search (`source-restored-to-aborted-seal-writes-later-shared-row.sh`).
A seal now counts only if it is that of the authority's committed attempt, or an import on a confirmed server has followed it. A reverse job can begin before the confirmation, so that import keeps the attempt in `lease.unconfirmed_attempt`.
Refusing that import was rejected by reading: the controller's own corrections begin imports before they confirm. A tenant that has moved on, and has left an old copy without reverse replication, causes one needless search.

**Routers bypassed both searches.** They use an unconfirmed server unless it shows a departed tenant as owned, which a sealed or foreign row does not. So a neighbour could write such a row before the controller arrived.

| Option | Result |
|---|---|
| The router refuses such a server | It knows neither attempts nor former cells, so every restarted cell of a fleet with moves would wait for a controller. Only reasoned. |
| A write of a shared row waits for the confirmation, also in a router's session | Chosen. On a confirmed server the planner reduces the check to a constant, as before. Without controllers, a restarted cell's shared tables are read-only. |

**That wait failed neighbours after a failover.** The random fault test found a neighbour's read-modify-write of a shared row's child refused with `40001` within 50 ms of a promotion.
The full check of a transaction's first request assigns `max_wait_ms = 0`, because the router can repeat that request. A cached admission of an active tenant never replaced the value, since nothing could wait under it, so the second request had no time to wait.
The first reproduction missed this: only a transaction that begins with the full check has the 0.

| Option | Result |
|---|---|
| The wait ignores a `max_wait_ms` of 0 | Requests that could wait in the router would hold backends and row locks. Only reasoned. |
| Every cached guard assigns the wait | A cost on each request of a confirmed cell. Only reasoned. |
| An unconfirmed server returns no admission, so each request has the full check | Chosen. A confirmed server does no more work. |

Two more paths gave a neighbour `40001`. If any move revoked admissions during the wait, the trigger's plan was outdated and the write was refused; the trigger now waits in a statement of its own, so the next one is planned afresh.
On single-row transactions that statement's cost was below the noise: 31.8 against 32.1 µs at best, and 51.5 against 50.0 µs in the median of 60 alternating runs, at a load average of 110. And the timeout was reported as a cutover's; the router now reports an unavailable cell, `57P03`.
