# A standby that was cut off passed `check_owner` after the move

**Found by** the fixer of [unconfirmed servers](unconfirmed-server-serves.md), by reading. A suspended proxy in the replication stream then showed a stale guarded read on an unlisted standby, and on a listed cascading one.

**Cause.** A standby that is cut off cannot tell that from an idle primary, until `wal_receiver_timeout`, and a cascading one never can if the cut is above its upstream. The seal waited only for the primary's own WAL senders.

**Fix.** The standbys that serve guarded reads and those that a cutover asks are now the same set.

- The coordinator records the start time of each standby of the cell's DSN in `cellshift.listed_standby`. A standby without its own row refuses `check_owner` and `is_owned`.
- The mover keeps the sessions with which its gate has asked those standbys. After the seal, each must confirm that it has received it, or the attempt is aborted. The model needs no change: it has no reads on standbys, and an attempt can already abort there.

| Rejected, not built | Reason |
|---|---|
| Refusing on every standby once a cutover is announced | A cutover that waits an hour for a writer would refuse the tenant's readers for that hour. |
| A heartbeat whose age the standby checks | It needs clocks, running controllers, and a minimum duration of each cutover. |
| Refusing on cascading standbys | Nothing matches a WAL receiver to its sender reliably. |
| New connections inside the pause | A login for each standby would be added to it. |

**Cost.** An unlisted standby refuses guarded direct reads, and a restarted one does until a controller has reached it, normally within 5 s. The pause has one more round trip to the source and one to each of its listed standbys.
The coordinator logs in to each host of a cell with standbys every 5 s. Routers' standby reads are unaffected.

**A regression,** found by the check of this fix: the coordinator compared the hosts with its own memory of the record, so a restored dump left a standby refusing for good. It now compares them with the table (`recovery/restored-dump-unlists-standby`).

**Limit.** A standby that is removed from the DSN while it is cut off keeps its row until it notices the cut.

**Tests.** `test/bugs/standbys/cut-off-unlisted-standby-passes-check-owner.sh`, `cut-off-cascading-standby-passes-check-owner.sh`, `TestStandbyOfAManagedCellServesOnlyWhatItHasReceived`.
