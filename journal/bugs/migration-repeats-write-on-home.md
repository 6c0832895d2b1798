# Every cell's run wrote the home

**Found by** an independent test.

**Symptom.** With the guide's connection for global models, `credits * 100` ran on the home once for each cell.

**Cause.** All runs presented one ID, and a router admitted it to any named cell.

**Fix.** A run presents `ID@CELL`. Only that cell stores it, a router refuses it for another cell, and the home refuses another cell's write of a global table. The recipes use the migrated cell's connection. Cells also store the plain ID, for the command of the previous release.
Redirecting the connection to the run's cell was rejected: a job that a migration enqueues on the home would land in a table that no worker reads.
A driver that ignores `PGOPTIONS`, and a direct connection that writes another cell's own tenants, are still not noticed.

**Test.** `test/bugs/global-tables/migration-repeats-write-on-home.sh` and `TestHomeRefusesTheRunOfAnotherCell`.

**Cost.** One condition in the home's trigger: 0.15 µs for each firing, measured in a PL/pgSQL loop. A migrator with the earlier recipe is refused as soon as it connects to the home.
