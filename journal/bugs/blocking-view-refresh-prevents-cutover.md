# Frequent refreshes without CONCURRENTLY prevented a cutover

**Found by** the independent check of the core.

**Symptom.** A job refreshed a view twice a second, the target's refresh took 5 s, and the move stayed `ready`.

**Cause.** The mover held refreshes by a lock on the view. Readers queue behind a waiting `ACCESS EXCLUSIVE` request, so such a request ended the hold.

**Fix.** The event trigger `cellshift_view_refresh` runs before a refresh locks its view, and locks the empty table `cellshift.view_refresh`. The hold takes a conflicting lock, so the refresh waits where it delays no reader. The hold ends if the waiting transaction already excludes another relation's readers.

**Rejected.** An advisory lock, with which any role could stop all refreshes.

**A fault of this fix,** found by its independent check. Every hold took the new lock, so a long refresh of an unrelated view prevented it (`materialized-views/unrelated-view-refresh-prevents-cutover`). A hold now takes that lock only after a blocking request has ended its first try.

**Cost and limits.** The trigger does not know the view, so such a hold waits for and delays the refreshes of all views on the source. A refresh in replica role, or on a cell without the trigger, still ends the hold.

**Test.** `test/bugs/materialized-views/periodic-blocking-view-refresh-prevents-cutover.sh`.
