# A direct `check_owner` refuses on every standby

**Problem.** No mover waits for a standby's transactions, so the guard refused one during which the tenant had left and returned. It compared the primary's time of the return with the standby's start of the transaction.
With the standby's clock 120 s ahead, a transaction passed both checks and counted 0 of 2 rows.

**Options.** A WAL position in place of the time needs state for the transaction, which a rollback to a savepoint removes. The standby also needed a list of reachable standbys, a controller's loop to keep it, a wait for received WAL that reads clocks,
and a wait in the pause. All of that served direct reads only: a router asks the primary for the tenant's epoch before it returns a standby's rows. So direct checks now always refuse, and that code is deleted.

**A wrong guess.** I expected this to end [the wait for a silent standby](bugs/silent-standby-blocks-cutover.md) too. But a promoted server trusts a router, and a router that has just lost the controllers trusts its route.
Only the state `exporting` from the old timeline makes the promoted server refuse that router, so a cutover still waits until each listed standby has received the start of the move.

**Test.** `test/bugs/standbys/standby-clock-skew-admits-read-of-purged-copy.sh`.
