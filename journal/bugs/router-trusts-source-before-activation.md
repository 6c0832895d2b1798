# A router used a source that was restored before the activation

**Found by** the maintainer, by reading, while fixing [the controllers' confirmation](source-restored-during-cutover.md).

**Symptom.** The activation is delayed, and the source is restored from a copy of its files. A router acknowledged an insert there, which the owner lacked afterwards.

**Cause.** A router trusts an unconfirmed server unless it knows a later epoch, which a target has only from its activation.

**A wrong guess.** The known issue named only a router that is cut off. One with current routes lost a row too, in a neighbour's session: during an attempt it admits the source's earlier epoch, because a void can return the tenant.

**Fix.** The target records an attempt before its seal. A router that is cut off reads those records, and then the epochs; the model has a counterexample for the other order. It refuses a server that serves such a tenant without a record of that attempt's end.
A router with current routes asks no other cell, since a hung one would delay it: it refuses an unconfirmed server that serves a tenant with an open attempt, and waits for the controllers.

**Cost.** If a source restarts during an attempt, before its seal, routers refuse all its tenants until a mover or controller ends that attempt. Routers and cells of an earlier release lack the check.

**A regression.** The independent check showed that cost after a plain restart, with the mover and all controllers down (`test/bugs/cutover/restart-during-freeze-stops-neighbours.sh`).
Ignoring an attempt without a drain record would be unsafe: the seal is concurrent with that record, which can still arrive. A router would have to void the attempt, and has that right only with a token from the seal.
It needs no right to make the source refuse more, though. A router that is cut off now calls `suspend_exports`, which gives the exporting tenant the state that it has after a failover, and then serves the neighbours. The attempt's unseal or a controller ends that state.
Refusing the tenant in the router alone would again admit its rows in a neighbour's transaction. The moving tenant still waits for a controller, and so does the whole cell if it was restored to a time before the export, or the router's role can write no table.

**Tests.** `test/bugs/recovery/source-restored-before-activation-serves-router.sh` loses both rows without the fix. `spec/confirmation.pml` has the guards `CHECK_BEGUN_ATTEMPT`, `READ_ATTEMPT_FIRST` and `SUSPEND_EXPORT`.
