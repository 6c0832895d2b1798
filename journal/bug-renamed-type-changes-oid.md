# A renamed or new type had another OID on new connections

**Found by** testers of [the numbers of types](bug-type-oids-across-connections.md), as regressions that need no move.

**Symptom.** A pool that had cached a type's OID returned its values as strings, after `ALTER TYPE ... RENAME`, and after Django's `HStoreExtension` in the same process.

**Cause.** The number derived only from the name. And a router read only committed types, so the creating transaction saw the cell's OID.

**Fix.**

- The coordinator compares each cell's types with its last sample. If an OID has a new name, the authority stores the old number for that name. Routers get those overrides with their shares, and backups have them.
- A router that sees the rename first applies it provisionally, until the coordinator has sampled the cell. Its own decision cannot be final, because routers see different intermediate states.
- A name that some cell already has gets no override. Otherwise the usual replacement of an enum would change the number on cells that are not migrated yet.
- Before a catalog query that follows DDL in a transaction block, the router reads the types on the client's own backend.

**Rejected.** A table in each cell: a cell that is added after the rename would disagree.

**Cost,** not measured. The coordinator reads a cell's types when its code changes. A migration reads all types once for each catalog query after DDL.

**Not fixed.** A rename that no coordinator sees, because it or the cell restarts between two samples; that of a table's row type; and any after 2,000 overrides. A router that starts without a coordinator lacks the overrides until one answers.

**No fix for an OID inside JSON, or from an application's view.** `to_json` gives the same bytes for the OID 20000 and for a column's default of 20000, so translation by value corrupts data.
Translation by key misses aliases, and would break tools that join the OIDs of one document. Showing the cell's own OIDs until a move repairs this case, but breaks a pool that serves tenants of two cells. None of these was built.

**Tests.** `clients/renamed-type-keeps-oid-across-move-and-restart`, `clients/django-migration-caches-uncommitted-hstore-oid`, `internal/typenumber`. `clients/type-oid-differs-in-json-and-after-rename` now fails only for JSON and a row type.

**A composite type's key** depended on the client's `search_path` while it was uncommitted, because `regtype` printed its attributes' types. The tester of this fix found that.
`pg_identify_object` now prints them, with the same text as before for a committed type, so no number changes (`clients/uncommitted-composite-with-enum-gets-other-oid`, `TestCompositeTypeNamesEqualThoseOfRegtype`).
