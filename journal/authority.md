# The authority: one record per tenant, and no lease that needs a clock

## Problem

Prepare, decide and complete are inside the clients' pause, so each must be one durable write. An abort that races with a commit needs
one winner. A tenant must be writable within 2 s of any one process dying or hanging. Any controller must show fresh progress.

## Decisions

The options were compared by reasoning. Only the chosen ones were built; their figures are in [route-distribution.md](route-distribution.md).

| Question | Chosen | Rejected, and why |
|---|---|---|
| Layout | One etcd key per tenant holds route, counters, move, job and attempt. Transitions are pure functions on it, which a property test drives with stale leases and attempts. | Separate keys: each transition becomes a multi-key transaction, and a watcher can see a route without its attempt. |
| Cost of a step | The first compare-and-swap guesses from the mirror, and a failed one returns the current value. A step is one Raft round. | Read, then write: two rounds per step, six in the pause. |
| Mover leases | A heartbeat rewrites the mover's record. The coordinator expires it after 2 s without a change, counted on its own monotonic clock and only while it has a quorum. | etcd leases: whole seconds, extended by each election, and the progress needs a write anyway. |
| Progress | The summary is in the heartbeat's record. Per-table figures are written for one job per heartbeat. | Everything in each heartbeat: 32 jobs of 400 tables are about 2 MB/s of Raft log. Forwarding between controllers: a second channel, with its own failures. |
| Who recovers a cutover | Every controller, 1 s after it has seen the attempt. Each step is idempotent. | The coordinator alone: its 1.2 s takeover would come on top. |
| Who schedules | A coordinator, elected through a record. | The etcd leader: it does not exist with an external etcd. |
| A paused controller | The client probes `/readyz` after 100 ms of silence, and sends the call to the next controller only if the probe fails. | A timeout per call: `cell add` and `move plan` are legitimately slow. Always sending twice: doubles those. |
| A proposal sent to a dead leader | etcd never answers it. Each try is cancelled when the leader changes, and repeated. | etcd's own request timeout is over 5 s. |
| Reverse jobs | At most 32; those of the smallest tenants end first. | No limit: 5,000 moves an hour with a 24 h limit would leave 120,000 jobs. Oldest first: small moves would displace the one tenant whose copy takes hours to compare. |

## Mistakes found

- Sending a call again is not enough. A paused controller can wake with the first copy of an abort and apply it to the tenant's next move.
  A call is now refused if its controller has lost the quorum since the call arrived.
- Deleting a tenant's record with its cell reset its epoch and generation, which the other cells would then reject. Records are never deleted.
- A client that kept its cursor through an interrupted complete listing would have missed removals. The first message of a listing now clears it.
- `cell remove` failed right after a purge: a mover's idle session still held a replication origin. It now ends those sessions.
- A committed attempt could stay unfinished forever if the target promoted a standby without the final round. `move abort` now returns
  the tenant to the source at a new epoch. It is not automatic, because the deposed primary may hold acknowledged writes.
