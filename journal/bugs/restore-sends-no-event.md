# A restore fails a move without a webhook event

**Found by** the independent check of the operator's commands. Automation that waits for the move's last phase never gets it.

**Cause.** A restore writes each record without its previous version, from which events are derived.

**Fix.** The backup's own record is the previous version, so the event is stored in the transaction that restores the tenant. The restore first waits until the mirror has the webhook's URL.

**Cost.** The event can report a failure for a move that ended after the backup, as `move status` does.

**Test.** `test/bugs/recovery/restore-fails-move-without-webhook-event.sh`.
