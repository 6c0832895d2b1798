# A router ended sessions on a cell with an earlier schema

**Found by** CI.

**Symptom.** Between the restore of an earlier release's dump and the upgrade of its schema, reads got FATAL `08006`.

**Cause.** The router opened backends there, and its checks of session state then called functions that the schema lacked.

**Fix.** A backend whose login finds such a schema is not used, so the cell counts as unavailable: a request waits, and then gets `57P03`.

**Cost.** No further query. A router that is upgraded before the controllers, against the documented order, serves nothing until they have upgraded the cell.

**Tests.** `test/bugs/upgrades/router-ends-session-on-cell-with-earlier-schema.sh`.
