# A cell that is restored with its memory accepts a departed tenant's writes (open)

**Found by** the design of [the confirmation of servers](unconfirmed-server-serves.md), by reading. It needs no virtual machine to show:
the primary is suspended, its standby is promoted and confirmed, the tenant moves, and the suspended server continues while the controller is down. It accepts a direct write. With a restart instead, it refuses.

**Cause.** The fence knows a restore only by a new start time or timeline. This server has neither.

**Why no fix is possible in the cell.** Take two histories with the controllers down. In one, the server is paused and continues, and no tenant has moved: the promises require it to accept the write.
In the other, it is restored to the same instant after a move: it must refuse. Its disk, its memory and the client's bytes are equal in both, so it decides alike. A fix must give up the first case, or bring in a message from outside.

| Option, none built | Why not |
|---|---|
| A lease that the controllers renew | Every direct write of every tenant would stop a few seconds into an outage of the controllers. It also misses the real case: a restored guest's clock continues from the snapshot until it is set, so the lease is still valid. |
| Treating a pause like a restart | SQL has no process that runs by itself, so an idle period equals a pause. It has the same problem with the clock. |
| Asking the other cells in each write | A round trip per transaction, `dblink` on every cell, and one cell's outage would stop all. |
| Noticing that the standbys are gone | A cell need have none. With a synchronous one, PostgreSQL already withholds the acknowledgement. |

**A prototype: a pause counts as a restart.** The second row's reason was a wrong guess, since a backend outlives its client. A procedure wrote the time to an unlogged sequence every 100 ms, and ended at a gap of 2 s. A row trigger refused a write if that time was 2 s old. On a plain PostgreSQL 18 server, one run each:

| Event | The next write |
|---|---|
| The procedure's client is killed, as in an outage of the controllers | Accepted, rightly |
| All processes are stopped for 5 s | Refused, and so is every later one |
| The same, and a preloaded library sets the clock back by those 5 s, as a guest's is after a restore | **Accepted** |

It was not kept. It detects the script's suspension, whose clock goes on, but not a restore that includes the clock. Any stall of 2 s during an outage of the controllers would stop all direct clients until they return, and each written row would need a check that is a constant today.

**Test.** `test/bugs/recovery/cell-restored-with-memory-accepts-write.sh`, an expected failure.
