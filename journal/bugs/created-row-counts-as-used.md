# A created shared row stayed behind although nobody else used it

**Found by** a tester.

**Symptom.** After a move, the owner lacked an unreferenced row that the tenant had created through a router.

| Cause | Fix | Test in `test/bugs/sharing` |
|---|---|---|
| Its reference to a built-in row counted as a tie to another tenant. | Only a referenced row with another owner does. | `created-shared-row-with-built-in-reference-stays-behind.sh` |
| A `local` job referenced it at the move's start, and nothing looked again. | A cutover gate requests the remaining created rows again. | `created-shared-row-of-finished-job-stays-behind.sh` |

**Cost.** The gate reads the tenant's creator records. It also reads a table's keys if one of those records has no assignment.
