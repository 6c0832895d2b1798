# Restored servers served departed tenants

- **Found by** the independent checks of administration and ownership, with `pg_restore --clean`, a recovery in progress, a restarted standby, a lost arrival and a restored target of a revert.
- **Cause:** the confirmation ignored recreated tables, exempted every server in recovery, and accepted a missing row and any row during an attempt.
- **Fix:** it records the OID of `cellshift.ownership`, and a server in recovery must have reached its primary. The controller registers a refusing row for a lost arrival, and seals an outdated target.
- **What failed:** the first version did not update the OID at a confirmation, so a restored dump refused its tenants for good (`TestRestoredDumpReplacesItsCell`). The first guess was a missing confirmation in `cell add`.
- **Tests,** under test/bugs: `administration/dump-restored-in-place-*`, `restored-owner-without-fence-row-*`, `ownership/recovering-server-*`, `restored-revert-target-*`, `documented/restarted-standby-*`.
- **Cost and limits:** a restarted standby refuses guarded reads until it has caught up. Files restored in place and volume snapshots still look like a restart. Refusing every restarted server would close that, but breaks the promise that a restart needs no controller unless routers can confirm; that was not built.
