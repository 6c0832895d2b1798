# A restore fails a move without a webhook event

**Found by** the independent check of the operator's commands. Automation that waits for the move's last phase never gets it.

**Cause.** A restore writes each record without its previous version, from which events are derived.

**Not fixed,** and not tried.

**Test.** `test/bugs/operator/restore-fails-move-without-webhook-event.sh`, an expected failure.
