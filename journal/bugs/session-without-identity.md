# The controllers wrote to whichever database an address reached

- **Found by** the independent checks of administration and ownership. A misdirected address revoked another cell's tenants, a running `pg_restore` got duplicate fence rows, and `cell add` accepted a physical copy of a running cell.
- **Cause:** only `cell add` compared identities, and without the start time.
- **Fix:** each new session of a controller compares the identity and requires a complete schema first. A mover's DSN carries the expected identity, which the code that opens every session compares. A router compares it after each login.
- **What failed:** the first attempt left `controller-writes-into-dump-being-restored.sh` failing. The script passed once a confirmation also recorded the new OID of `cellshift.ownership` (see restored-server-serves.md).
- **Tests,** under test/bugs: `administration/misdirected-address-*`, `controller-writes-into-dump-being-restored.sh`, `cell-add-accepts-physical-copy-of-running-cell.sh`, `operations/reused-address-revokes-another-cell.sh`, `router-writes-to-misdirected-address.sh`; `TestSessionOnAnotherCellIsRefused`.
- **Cost and limits:** three queries for each session. The `direct` package [followed later](direct-client-identity.md).
