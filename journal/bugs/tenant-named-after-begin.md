# No replay if the session had another tenant at `BEGIN`

- **Found by** a tester of the clients. A pooled session got a needless 40001 at a cutover.
- **Cause:** a history began only with a transaction's first request, and only if the tenant of that moment was moving.
- **Fix:** it can begin with any request before the first query, since the prelude rebuilds the earlier ones. It is skipped only outside a transaction block, for a session on its startup tenant.
- **Test:** `test/bugs/router/tenant-named-after-begin-is-not-replayed.sh`.
- **Cost,** not measured: the router hashes the first results of more transactions. **Limit:** one request with `BEGIN`, a change away from a resident startup tenant and a query is not recorded.
