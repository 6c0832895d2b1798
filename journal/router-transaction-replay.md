# Transactions that span a flip without having written

**Problem.** The freeze waits only for writers. A transaction that had only read got 40001 at its next statement, which failed the drivers'
test under load. One that held only row or advisory locks committed on the old cell, while another client held the same locks on the new one.

**COMMIT.** A plain guard before COMMIT would also fail every transaction that has only read, whose results are all valid. The guard therefore raises only
if the transaction has an ID or a lock above ACCESS SHARE. It reads the lock table only after the tenant has left. It cannot be limited to tenants
that the router knows to be moving, because a router can be stale. It shares the round trip of COMMIT, and is left out if that already has a guard.
A refused COMMIT is never replayed: the client has finished the work that the lock was to protect.

**Replay.** The router records the requests of a moving tenant's transaction, and a hash of each one's results. Other tenants record nothing. After a refusal it
runs them again through the ordinary request path, with the output discarded, so waiting, prepared statements and type OIDs need no second implementation.

| Question | Choice |
|---|---|
| What is compared? | Rows, tags, error codes and transaction statuses. Descriptions hold the OIDs of one cell's tables, and always differ. |
| May rows differ? | Under READ COMMITTED, if a probe before the refused statement showed no transaction ID, lock or cursor. A request that assigns a setting or suspends a portal must still be equal. |
| After a difference? | The client gets the original 40001, and only a rollback of the whole transaction works. A savepoint's name could otherwise resolve to an earlier one. |

**The probe** read the server's whole lock table twice before each statement, about 700 µs, for as long as the tenant was moving. It now does so once, and only while the
route shows an attempt. A freeze can precede that news, so the router also judges a transaction by its statements and the cell's code: plain reads need only a test of the
isolation level before the first write, and the lock table is read there only if an advisory lock is possible. A probe that ran only after the guard's lookup had failed was
rejected on paper: a write is refused after its guard has passed. router-read-guard.md has the costs.

## Different rows were wrong

The row "May rows differ?" above was a mistake. `SELECT withdraw(100)` returned false and wrote nothing, so the probe found no transaction ID. After a deposit its replay returned true
and withdrew the money, and the client committed a record of a declined withdrawal. The argument, that READ COMMITTED lets the next statement see other rows anyway, holds only for
statements that write in neither run. That path, its second probe and the flags for "lasting" values are deleted. Equality alone was not enough, and `TestReplayHidesNoDifference` has the other members:

| Hidden by equal rows | Rule |
|---|---|
| A `void` function or a `WITH` clause writes only in the replay, or takes an advisory lock only there | The probe also runs after the replay. |
| It wrote only in the first run, to a table that no freeze waits for | The probe counts a transaction ID together with a table lock above ROW SHARE as a write. A row lock has the ID alone, and an UPDATE of no row the lock alone. |
| The outcome is in a notice, or in the text of an error with the same code | Both are hashed. |
| After a remap, an equal result can come from another row | No replay. |
| A single request delivered a notice, was refused, and took another branch in its retry | A notice waits up to 1 s for its request's end, and its delivery ends the retries. That replaced the code which suppressed repeated acknowledgements. |

A tag that reports written rows now ends the recording, so a writer no longer pays for probes during an attempt. Reads that are repeated to warm the target have no such fault:
they run in a READ ONLY transaction that is always rolled back, and no client sees them.
