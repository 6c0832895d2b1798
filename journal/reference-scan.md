# The reference scan of a large tenant

## Problem

A move scanned the tenant's references twice, in preflight and before the cutover, and the copy waited for both. One statement also read every row that
names a small table: ranges of the referenced table bound nothing when 100 members have a billion notes. Nearly all of those referrers are the tenant's own.

## Which check can move into the copy

| Check | Who can break it later | So |
|---|---|---|
| The tenant's rows name only rows that move, or equal ones | The tenant, whose writes are logged | A scan at any time, and then every round |
| No other row names the tenant's rows | A neighbour, a `local` table, a row without a tenant. None of these is logged. | Only a recent scan helps. |
| No resident names a key that the tenant brings | | It needs the complete copy. |

| Option | Result |
|---|---|
| The checks in each chunk's own pass, and no scan at the gate | Not built. A neighbour's reference from after the chunk would pass, however long the move then waits for its cutover. `TestCutoverAndRevertWaitForBrokenReferences` requires that refusal. Rounds would also pay for their checks during the whole move. |
| The fence logs a neighbour's reference to an exporting tenant | Not built. It adds a lookup for each foreign key to every neighbour's write, and misses `local` tables. |
| The gate's scan starts at 60% of the copy, if the cutover is allowed by then | Chosen. The gate already reused a slow scan for four times its duration, and the same rule applies. |
| Preflight of `move start` reads two ranges of each table | Chosen. It still finds a fault of the schema or the rules before the copy. A single row is found at the gate, where the move waits and keeps its copy. |

The early scan ends earlier than the gate's did, so a neighbour's new reference has a longer window. The purge refuses it, as it does one from after the flip.

The tenant's own references stay exact, under two conditions. Rounds used to check only the keys of copied chunks, and now check all. And a round lists the descendants of a
departed parent only if the target has that parent, so the scan starts after a complete round that follows the copy of every parent table.

## Bounding a statement

| Reference | Statements |
|---|---|
| The referenced table is one chunk, or a key has more than a chunk of referrers, and the tenant has an eighth of the referencing table | One for each range of that table, over all tenants |
| No index on the referencing columns | The same |
| Otherwise | One for each range of the referenced table, divided by a hash until a part has about a chunk of referrers |

Ranges of `ctid` would be sequential and need no plan, but an update can move a row into a page that was already read.

**Wrong first version.** I added the range to the join's condition. That lets the planner start from the referenced table for each range, and one statement
read 194,000 pages. With the range behind `OFFSET 0` it read 15,500. I had also used child ranges for large referenced tables, which costs a lookup for each neighbour's row.

The owner of a referrer below a parent rule is now looked up once for each parent, and not for each row.
