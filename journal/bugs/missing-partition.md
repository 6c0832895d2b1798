# A target's missing partition failed writes after the cutover

**Found by** the independent check of field failures.

**Symptom.** The target lacked next month's partition, in which the tenant had no row yet. The move succeeded, and the tenant's inserts then failed.

**Cause.** The comparison ignored the partition layout, and with it the covered range.

**Fix.** Preflight and each cutover's gates compare the trees. If a leaf of the source has no equal one on the target, they try every bound of both cells against both cells' partition constraints, because each gap begins at a bound. For the tenant column they try only the tenant's key. Requiring equal layouts was rejected: a cell with a partition per tenant could never be a target.

**Cost and limits.** A target also needs the source's old partitions, unless `allowed_differences` exempts the table. Under an expression key, only an equal layout or a default partition passes. An incomplete set of hash partitions can go unnoticed.

**Test.** `preflight/missing-partition-fails-writes-after-cutover.sh` in `test/bugs`; `TestTargetMustAcceptTheRowsThatTheSourceAccepts`.
