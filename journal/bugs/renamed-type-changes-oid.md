# A renamed or new type had another OID on new connections

**Found by** testers of [the numbers of types](type-oids-across-connections.md), as regressions that need no move.

**Symptom.** A pool that had cached a type's OID returned its values as strings, after `ALTER TYPE ... RENAME`, and after Django's `HStoreExtension` in the same process.

**Cause.** The number derived only from the name. And a router read only committed types, so the creating transaction saw the cell's OID.

**First fix, since replaced.**

- The coordinator compares each cell's types with its last sample. If an OID has a new name, the authority stores the old number for that name. Routers get those overrides with their shares, and backups have them.
- A router that sees the rename first applies it provisionally, until the coordinator has sampled the cell. Its own decision cannot be final, because routers see different intermediate states.
- A name that some cell already has gets no override. Otherwise the usual replacement of an enum would change the number on cells that are not migrated yet.
- Before a catalog query that follows DDL in a transaction block, the router reads the types on the client's own backend.

**Rejected.** A table in each cell: a cell that is added after the rename would disagree.

**Cost,** not measured. The coordinator reads a cell's types when its code changes. A migration reads all types once for each catalog query after DDL.

**What it left.** A rename that no coordinator sees, because it or the cell restarts between two samples; that of a table's row type; and any after 2,000 overrides. A router that starts without a coordinator lacks the overrides until one answers.

**No fix for an OID inside JSON, or from an application's view.** `to_json` gives the same bytes for the OID 20000 and for a column's default of 20000, so translation by value corrupts data.
Translation by key misses aliases, and would break tools that join the OIDs of one document. Showing the cell's own OIDs until a move repairs this case, but breaks a pool that serves tenants of two cells. None of these was built.

**Row types, reconsidered and not built.** Overrides never expire, and each is in every answer to the routers. A rotated table would spend two of the 2,000 at each rename, after which no enum keeps its number.
A separate quota only postpones the fault. It would also give a new table that takes the old name another number, which breaks the clients that have cached it.

**A composite type's key** depended on the client's `search_path` while it was uncommitted, because `regtype` printed its attributes' types. The tester of this fix found that.
`pg_identify_object` now prints them, with the same text as before for a committed type, so no number changes (`types/uncommitted-composite-with-enum-gets-other-oid`, `TestCompositeTypeNamesEqualThoseOfRegtype`).

## The number derives from the first name

**Problem.** Row types, renames that no coordinator had sampled, and renames to a name that had just been in use still changed a number. A prepared statement then failed with 0A000 after a move.
Three mechanisms had grown around that: the coordinator's overrides, a router's provisional ones, and the numbers that a session inherited from its previous cell.

| Option | Result |
|---|---|
| The coordinator compares catalog versions, for all types | It sees a cell only between transactions, and not while it is down. Routers must still guess until it has. |
| The authority assigns a number to each OID | A router sees a new type before the coordinator does, and must work without one. |
| Record only renames in the cell | `ddl_command_end` does not have the old name, and `ddl_command_start` does not have the object. |
| **Each cell records the name of a type when it is created** | Chosen. Nothing happens at a rename, so nothing can miss one. |

- The numbers of existing types do not change, because the installation records their current names. Stored overrides still apply, and nothing adds to them.
- A name that is used again while its first holder exists gets the next generation. The least free one would depend on when each cell drops its rotated tables.
- The objection to a table in each cell was a cell that is added after a rename. `cell add` now copies the origins by current name, before a router can show any.

**What no rule can do.** Cell 1 shows a number for `a` and renames it to `b`. Cell 2 creates `b` and shows a number for that. Either one number changes, or the two differ.
So preflight refuses such a move, and prints the statement that changes the target's. It skips partitions, whose names need not denote the same rows on both cells.

**A change.** `ALTER TYPE status RENAME TO old; CREATE TYPE status` now gives the new type a new number, as PostgreSQL gives it a new OID. Before, the name kept its number and `old` lost it.

**Cost.** One row for each type that is not an array, and one more call in each DDL statement. A request has no new statement. The coordinator no longer parses the cells' types. `CREATE VIEW` took 1.97, 2.24 and 2.45 ms instead of 1.67, 1.86 and 2.07: medians of 200 alternating statements, with a superuser as the cell's role, on a loaded machine.
A dump that omits a table or schema, but has the rows of `cellshift.type_origin`, reports an error for those at its restore.

**Tests.** `TestTypeKeepsItsNumberThroughRenames`, `types/renamed-type-keeps-oid-across-move-and-restart`, `types/cell-from-dump-shows-other-oid-for-renamed-type`, the three `types/prepared-statement-fails-after-type-rename-*`.
