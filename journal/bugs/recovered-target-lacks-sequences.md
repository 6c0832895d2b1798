# A target that was recovered into its cutover was activated

**Found by** the independent check of the operator's tools.

**Symptom.** After a point-in-time recovery between the drain record and the sequences' step, ticket numbers started again at 1.

**Cause.** Only `restore` read the mark of pending steps. The reconciliation required just the drain record.

**Fix.** With that mark, the owner counts as having lost the move, so the documented remedies apply.

**Test.** `test/bugs/sequences/recovered-target-is-activated-without-sequences.sh`.

**Cost.** An asynchronous failover in that interval now needs the operator too.
