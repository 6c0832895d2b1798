# The `direct` package read another fleet's cell

- **Found by** the independent check of clients. While a cell's address led to another fleet's cell, `RunTransaction` returned that fleet's tenant with the same key.
- **Cause:** `check_owner` says that a database owns a key, and not which database it is. Controllers, movers and routers [compare the identity](session-without-identity.md); the package did not.
- **Fix:** each new connection makes the routers' comparison, which both now take from `pg.CheckCellIdentity`. It is part of the connection's validation, so a wrong host does not hide the cell's next one. Pools are keyed by the identity too, so a cell that is added again at the same address gets a new one.
- **Test:** `test/bugs/direct-clients/direct-client-reads-misdirected-address.sh`.
- **Cost and limit:** one query for each new connection. A schema of an earlier release lacks the function and passes, because a rolling upgrade needs that.
