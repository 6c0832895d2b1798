# Isolation refreshed materialized views out of order

**Found by** a tester.

**Symptom.** Every isolation failed with "materialized view has not been populated".

**Cause.** Views were refreshed in the order of their OIDs, and `CREATE OR REPLACE VIEW` can make an older one read a newer one.

**Fix.** A view that fails in that way is refreshed after the others. Unlike an order from `pg_depend`, that also covers a read through a function. It costs only the failed refreshes.

**Test.** `test/bugs/isolation/isolate-refreshes-views-out-of-order.sh`.
