# The router missed a tenant's name, or a table's

**Found by** the independent check of clients. Each read another cell than the tenant's, without an error.

| How it showed | Cause | Fix | Script in `clients/` |
|---|---|---|---|
| node-postgres with `app%401` in its URL had no tenant. | It does not decode `%40` or `%3A`. | The router accepts both. | `node-postgres-url-loses-tenant` |
| `set_config(key, value, true) FROM json_each_text(...)` changed the setting but not the cell. | A computed name is unknown before the statement runs. | A check follows such a statement or function call, and fails it with 0A000. | `computed-setting-name-hides-tenant` |
| An SJIS query without a tenant read a table. | One caller scanned unmasked text. | It masks the text, as do two more that did not. | `multibyte-query-without-tenant-reads-any-cell` |

**Cost,** not measured. One statement, and no round trip, after each `set_config` with a computed name.

**Rejected.** Refusing computed names: PostGraphile and others assign all their settings that way.

A setting with bytes that are not UTF-8 also ended its session on a `SQL_ASCII` cell (`sql-ascii-application-writes`), because the router read settings as UTF-8. It now keeps the bytes on such a cell.
