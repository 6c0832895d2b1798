# A move waited without an end

**Found by** the reproduction of the documented limits.

| How it showed | Cause | Script in `documented/` |
|---|---|---|
| `ready` after 150 s under overlapping writers of 6 s | No wait had a timeout, and holds repeated every minute for ever. | `overlapping-writers-prevent-cutover` |
| `ready` after 90 s with a suspended router | Its open transaction held the tenant's lock. | `suspended-router-blocks-cutover` |
| `preflight` after 60 s, despite `--cancel-writers-after` | The flag applied only to the holders of the tenant's lock. | `neighbour-open-transaction-blocks-copy`, `awaited-neighbours-are-cancelled` |
| A new tenant's insert timed out after 5 s | A deferred index was built under a `SHARE` lock, chosen when the cell was empty. | `index-build-blocks-new-tenant` |

**Fix.** `internal/mover/delay` sums a job's waits, and fails the move with the reason at a timeout. The flag applies to each transaction that the move
waits for: at the slot's creation, at the start, for pending keys and for shared rows. A request of a cutover makes at most nine holds and long freezes.
A due cutover cancels the tenant's own writer once its client has been silent for a minute. A blocking index build ends when a write waits for it, and is repeated concurrently.

**Rejected.** A default for `--cancel-writers-after` would terminate migrations and neighbours that nobody has agreed to lose. One short timeout for all
moves would discard hours of copying, so a timeout is never shorter than the copy that it discards.

**Cost.** A small move fails if the tenant's writers delay it for 2 minutes, and any move can fail after an hour's wait for the operator.
A client that stays idle in a write transaction for a minute during a cutover gets FATAL `40001`.

**Remainder.** The slot's creation must wait for every open writer, and a transaction that has looked up more than 32 shared rows has no record of which.
Both still delay a move until the flag or the timeout. Hashing those rows into more locks would pass the script with its 40 rows, and fail again at a few hundred, so I did not.
A restarted mover starts the sums again. Outages, aborts and purges have no timeout.
