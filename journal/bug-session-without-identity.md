# The controllers wrote to whichever database an address reached

- **Found by** the independent checks of administration and ownership. A misdirected address revoked another cell's tenants, and `cell add` accepted a physical copy of a running cell.
- **Cause:** only `cell add` compared identities, and without the start time.
- **Fix:** each new session of a controller compares the identity and requires a complete schema first.
- **What failed:** the test of a complete schema did not fix `controller-writes-into-dump-being-restored.sh`. Before `pg_restore` has created the schema `cellshift`, the empty database looks like a cell that is restored from before `cell add`.
- **Tests,** under test/bugs: `administration/misdirected-address-*`, `cell-add-accepts-physical-copy-of-running-cell.sh`, `ownership/reused-address-revokes-another-cell.sh`.
- **Cost and limits:** three queries for each session. Movers and routers do not compare the identity.
