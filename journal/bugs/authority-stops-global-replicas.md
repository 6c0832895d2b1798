# An empty or full authority stopped the global replicas

**Found by** the independent check of the operator's commands. A write that referenced a new global row failed after 5 s, although it succeeds while no controller runs.

**Cause.** A new authority that waits for its restore assigns no replication. One whose etcd has no space stores no heartbeat, so every lease lapsed and the job was withdrawn.

**Fix.** A mover keeps its links while the authority has no tenancy file. A controller withdraws the job only to give it to another mover.

**Remainder.** The replicas stop from a `tenancy apply` until the restore or the `cell add` that follows it, and if the mover reconnects while etcd is full.

**Tests,** under test/bugs/operator: `empty-authority-stops-global-replicas.sh`, `etcd-space-alarm-stops-global-replicas.sh`.
