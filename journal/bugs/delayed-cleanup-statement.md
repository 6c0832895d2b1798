# A delayed statement of an abort hid a cascade from the next move

**Found by** an independent test. A mover was paused during an abort, and the network delayed its `DELETE FROM cellshift.cascaded_change`.
The statement arrived during the next move, after a cascade had deleted a row of the copy. The cutover committed without that row.

**Cause.** The statement did not check its lease.

**Fix.** `ClearCascadedChanges` checks the lease in the same statement. A search of every write of a mover found four more without one, which now have it:
the mark of audited migration writes, the record of a covered ledger, the deletion of former assignment requests, and the settlement of removed edges.

**Left without a lease.** `ClearRecords`, the spool and the release of assignments check the tenant's state instead. A late request for a shared row, a late
record of an unfenced table and a late revocation of a global exemption only add work.

**Cost.** One more statement in the batch that reads removed edges, outside the pause. No further round trip there.

**Test.** `test/bugs/cutover/delayed-abort-statement-hides-cascade.sh`. The other four have no test of a delay.
