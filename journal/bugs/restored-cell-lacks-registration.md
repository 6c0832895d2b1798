# A restored cell took a departed tenant for a sign-up

**Found by** the independent check of the operator's tools.

**Symptom.** A tenant signed up after a cell's backup, and moved away. After the restore, the cell acknowledged 8 to 41 of its guarded writes, which were lost.

**Cause.** The fence admits a key without a row. The confirmation looked only at rows that exist and at lost arrivals; other keys were registered a moment later, and waiting clients were released into that moment.

**Fix.** Before the confirmation, each tenant that the cell has once owned gets a row: a sealed one if its root row exists, and otherwise a foreign one. Registering every key there would have delayed each restart by the number of tenants.

**Test.** `test/bugs/recovery/restored-cell-serves-tenant-newer-than-its-backup.sh`.

**Cost.** One more query before a confirmation.
